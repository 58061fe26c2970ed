package dev.candor.server.upstream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Role;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.Ports;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.HostAddresses;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class UpstreamTlsTest {
  @AutoClose("shutdownGracefully")
  private final EventLoopGroup loops = EventLoops.createGroup("http", 1);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "Connection: close, true, 200",
    "Connection: close, false, UPSTREAM_UNREACHABLE",
    "Content-Length: 4, false, 200"
  })
  void bodyEndsAtItsLengthOrAtAClosureAlert(String framing, boolean sendsAlert, String expected)
      throws Exception {
    CertificateAuthority.openOrCreate(directory)
        .issue("app", Role.ORIGIN, List.of("127.0.0.1"), Duration.ofDays(1), directory);
    var serverContext =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    directory.resolve("app.crt").toFile(), directory.resolve("app.key").toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    try (var listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var server =
          new UpstreamServer(
              Ports.parseHttpUrl("https://127.0.0.1:" + listener.getLocalPort()),
              ConfigLoader.parse("{}").pages(),
              64,
              HostAddresses.getShared("127.0.0.1"),
              System::nanoTime,
              SslContextBuilder.forClient().trustManager(directory.resolve("ca.crt").toFile()));
      CompletableFuture<String> outcome = TestRequests.sendGet(server, loops.next());
      try (Socket plain = listener.accept()) {
        Socket secure = serverContext.context().getSocketFactory().createSocket(plain, null, true);
        assertThat(
                new BufferedReader(new InputStreamReader(secure.getInputStream(), US_ASCII))
                    .lines()
                    .anyMatch(String::isEmpty))
            .isTrue();
        secure
            .getOutputStream()
            .write(("HTTP/1.1 200 OK\r\n" + framing + "\r\n\r\nbody").getBytes(US_ASCII));
        (sendsAlert ? secure : plain).shutdownOutput();

        assertThat(outcome.get()).isEqualTo(expected);
      }
    }
  }
}
