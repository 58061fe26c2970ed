package dev.candor.cli.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument that is a URL does not take the token away from the node that the user has named. */
class TokenDestinationTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "purge --url NODE tag SITE/page",
        "purge SITE/page",
        "purge --url NODE --prefix SITE/pages",
        "put --url NODE SITE/key 1",
        "delete --data-dir DIR SITE/key",
        "get NODE/a SITE/b"
      })
  void refusesAUrlOfAnotherHost(String command, @TempDir Path directory) throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          requests.add(exchange.getRequestURI().toString());
          exchange.sendResponseHeaders(403, -1);
        });
    server.start();
    try {
      Path tokenFile = Files.writeString(directory.resolve("token"), "write-token-0123456789");
      Files.writeString(directory.resolve("cluster.json"), "{\"origins\": [], \"edges\": []}");
      int port = server.getAddress().getPort();
      String[] arguments =
          (command + " --token-file " + tokenFile)
              .replace("NODE", "http://localhost:" + port)
              .replace("SITE", "http://127.0.0.1:" + port)
              .replace("DIR", directory.toString())
              .split(" ", -1);

      assertThat(Main.createCommandLine(arguments[0]).execute(arguments)).isEqualTo(2);
      assertThat(requests).isEmpty();
    } finally {
      server.stop(0);
    }
  }
}
