package dev.candor.cli.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.request.TargetOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CanaryClientTest {
  @Test
  void readsWithoutTheWriteToken(@TempDir Path directory) throws Exception {
    List<Boolean> hadToken = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          hadToken.add(exchange.getRequestHeaders().containsKey("Authorization"));
          exchange.sendResponseHeaders(503, -1);
        });
    server.start();
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Path tokenFile = Files.writeString(directory.resolve("token"), "write-token-0123456789");
    TargetOptions target =
        CommandLine.populateCommand(
            new TargetOptions(), "--url=" + url, "--token-file=" + tokenFile);
    try (CanaryClient client = new CanaryClient(target)) {
      await()
          .until(
              () -> {
                var _ = client.readKeys(new EdgeList.Edge("edge", url), List.of("/candor-audit/a"));
                return !hadToken.isEmpty();
              });
      assertThat(hadToken).containsOnly(false);
    } finally {
      server.stop(0);
    }
  }
}
