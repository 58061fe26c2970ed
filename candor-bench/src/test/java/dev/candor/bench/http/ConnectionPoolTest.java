package dev.candor.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionPoolTest {
  @Test
  void eachBatchUsesOneConnectionAndEachRequestGetsItsOwnResponse() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ClientLoop loop = new ClientLoop("test", RunClock.createSystemClock(), Credentials.NONE)) {
      Thread.startVirtualThread(() -> acceptConnections(server));
      ConnectionPool pool =
          loop.createEndpoint(URI.create("http://127.0.0.1:" + server.getLocalPort()), 8);
      Map<String, CompletableFuture<String>> bodies = new HashMap<>();
      List<List<String>> batches = List.of(List.of("/a", "/b", "/c"), List.of("/d", "/e"));
      for (List<String> targets : batches) {
        List<Exchange> batch = targets.stream().map(target -> createRead(target, bodies)).toList();
        loop.execute(() -> pool.submitBatch(batch));
      }

      for (List<String> targets : batches) {
        String port =
            Objects.requireNonNull(bodies.get(targets.getFirst()))
                .get(10, TimeUnit.SECONDS)
                .split(" ", -1)[0];
        for (String target : targets) {
          assertThat(Objects.requireNonNull(bodies.get(target)).get(10, TimeUnit.SECONDS))
              .isEqualTo(port + " " + target);
        }
      }
    }
  }

  private static Exchange createRead(String target, Map<String, CompletableFuture<String>> bodies) {
    CompletableFuture<String> body = new CompletableFuture<>();
    bodies.put(target, body);
    return new Exchange(target) {
      @Override
      protected void onResponse(Response response, long nowNanos) {
        body.complete(getSentNanos() == 0 ? "no send time" : response.getText());
      }
    };
  }

  private static void acceptConnections(ServerSocket server) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> answerRequests(socket));
      }
    } catch (IOException _) {
      // The test has closed the server.
    }
  }

  /** Answers with the client's port and the request's target. */
  private static void answerRequests(Socket socket) {
    try (socket) {
      var input =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        if (line.startsWith("GET ")) {
          String body = socket.getPort() + " " + line.split(" ", -1)[1];
          String response =
              "HTTP/1.1 200 OK\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
          socket.getOutputStream().write(response.getBytes(StandardCharsets.US_ASCII));
        }
      }
    } catch (IOException _) {
      // The test has closed the client.
    }
  }
}
