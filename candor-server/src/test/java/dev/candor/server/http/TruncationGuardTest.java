package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Role;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.HttpsCertificate;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a streamed response to HTTP/1.0, which only the connection's close marks. */
@Timeout(20)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TruncationGuardTest {
  @Parameter boolean isSecure;
  @AutoClose private final ResourceStack resources = new ResourceStack();
  private HttpExchange exchange;
  private BufferedReader response;

  @BeforeEach
  void startResponse(@TempDir Path directory) throws Exception {
    HttpOptions options = HttpOptions.createDefault();
    SocketFactory sockets = SocketFactory.getDefault();
    if (isSecure) {
      CertificateAuthority.openOrCreate(directory)
          .issue("node", Role.ORIGIN, List.of("127.0.0.1"), Duration.ofDays(1), directory);
      Path chain = directory.resolve("node.crt");
      Path key = directory.resolve("node.key");
      options = options.withTls(resources.push(HttpsCertificate.load(chain, key))::newHandler);
      sockets =
          resources
              .push(Credentials.load(chain, key, directory.resolve("ca.crt")))
              .getClientContext()
              .getSocketFactory();
    }
    TestHandler handler = new TestHandler();
    InetSocketAddress address =
        resources.push(new TestServers()).startServer(options, handler).getAddress();
    Socket client = resources.push(sockets.createSocket(address.getAddress(), address.getPort()));
    client
        .getOutputStream()
        .write("GET /held HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    exchange = handler.heldExchanges.take();
    exchange.execute(
        () -> {
          exchange.startResponse(Responses.create(HttpResponseStatus.OK));
          var _ = exchange.writeChunk(Unpooled.copiedBuffer("part\n", StandardCharsets.US_ASCII));
        });
    response =
        new BufferedReader(
            new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII));
    assertThat(response.lines().anyMatch("part"::equals)).isTrue();
  }

  @Test
  void completeResponseEndsWithAnOrderlyClose() throws IOException {
    exchange.execute(exchange::endResponse);
    assertThat(response.readLine()).isNull();
  }

  @Test
  void abortedResponseEndsWithAReset() {
    exchange.execute(exchange::abort);
    assertThatThrownBy(response::readLine).hasMessageContaining("reset");
  }
}
