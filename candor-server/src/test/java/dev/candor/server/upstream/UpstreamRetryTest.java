package dev.candor.server.upstream;

import static dev.candor.server.upstream.TestRequests.sendGet;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ByteSize;
import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.HostAddresses;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class UpstreamRetryTest {
  @AutoClose("shutdownGracefully")
  private final EventLoopGroup loops = EventLoops.createGroup("http", 1);

  @Test
  void getSucceedsAlthoughAnAddressRefusesAndEveryPooledConnectionCloses() throws Exception {
    try (var listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serveConnection(listener));
      Duration timeout = Duration.ofSeconds(20);
      ByteSize size = new ByteSize(1 << 10);
      // Nothing listens on the first address.
      InetAddress[] addresses = {InetAddress.ofLiteral("::1"), listener.getInetAddress()};
      var server =
          new UpstreamServer(
              Ports.parseHttpUrl("http://shop_web_1:" + listener.getLocalPort()),
              new PagesConfig(size, size, timeout, timeout, timeout, timeout, 16),
              64,
              new HostAddresses("shop_web_1", _ -> addresses, System::nanoTime),
              System::nanoTime,
              SslContextBuilder.forClient());
      // Calls that start in one task each open a connection.
      List<CompletableFuture<String>> outcomes =
          loops
              .submit(() -> Stream.generate(() -> sendGet(server, loops.next())).limit(3).toList())
              .get();
      assertThat(outcomes).map(CompletableFuture::join).containsOnly("204");

      assertThat(sendGet(server, loops.next()).get()).isEqualTo("204");
    }
  }

  /** Answers the first request of a connection, and closes it at the second. */
  private static void serveConnection(ServerSocket listener) {
    try (Socket socket = listener.accept()) {
      Thread.startVirtualThread(() -> serveConnection(listener));
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
      var _ = reader.lines().anyMatch(String::isEmpty);
      socket.getOutputStream().write("HTTP/1.1 204 No Content\r\n\r\n".getBytes(US_ASCII));
      var _ = reader.read();
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }
}
