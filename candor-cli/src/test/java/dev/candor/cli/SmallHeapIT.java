package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Stalled clients ask 64 MiB nodes to hold several times their heap. */
class SmallHeapIT {
  /** Above the connection limit that this heap selects. */
  private static final int CLIENT_COUNT = 300;

  private static final String LARGE_BODY = "x".repeat(1 << 20);
  private static final String HEAD_END = " HTTP/1.1\r\nHost: a\r\n\r\n";

  @Test
  void survivesStalledClientsAndServesAfterwards(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--edge-heap=64MiB",
            "--origin-heap=64MiB")) {
      Node edge = cluster.getEdges().getFirst();
      Node origin = cluster.getOrigin(0);
      assertThat(cluster.put("/large", LARGE_BODY).statusCode()).isEqualTo(204);
      awaitServing(cluster, edge);
      for (String request :
          List.of(
              ("GET /large" + HEAD_END).repeat(10_000),
              "GET /_candor/snapshot?" + "key=/large&".repeat(256) + HEAD_END,
              "GET /large HTTP/1.1\r\n" + "a:\r\n".repeat(16_000))) {
        sendFromStalledClients(edge, request);
        awaitServing(cluster, edge);
      }
      String putHead = "PUT /other HTTP/1.1\r\nHost: a\r\nContent-Length: 1048576\r\n\r\n";
      for (String request :
          List.of(
              putHead + LARGE_BODY.substring(1),
              ("GET /large" + HEAD_END).repeat(10),
              // Each such body takes a page of 2 MiB.
              putHead + LARGE_BODY.substring(0, 257 << 10))) {
        sendFromStalledClients(origin, request);
        awaitServing(cluster, origin);
      }
      assertThat(cluster.put("/other", LARGE_BODY).statusCode()).isEqualTo(204);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void heapLimitsTheDefaultNumberOfEventLoops(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--edge-heap=64MiB",
            "--edge-java-options=-XX:ActiveProcessorCount=32")) {
      Node edge = cluster.getEdges().getFirst();
      // A loop's thread starts with its first connection.
      sendFromStalledClients(edge, "GET /absent" + HEAD_END);

      String threads =
          new String(
              new ProcessBuilder("sh", "-c", "cat /proc/" + edge.pid() + "/task/*/comm")
                  .start()
                  .getInputStream()
                  .readAllBytes(),
              StandardCharsets.UTF_8);
      assertThat(threads.lines().filter(name -> name.startsWith("http-"))).hasSizeBetween(1, 4);
    }
  }

  @Test
  void edgesOfOneProcessDivideItsHeap(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            "--regions=1",
            "--edges-per-region=4",
            "--edges-per-process=4",
            "--shards=1",
            "--edge-heap=256MiB")) {
      Node edge = cluster.getEdges().getFirst();
      assertThat(cluster.put("/large", LARGE_BODY).statusCode()).isEqualTo(204);
      awaitServing(cluster, edge);
      StringBuilder target = new StringBuilder("/_candor/snapshot?key=/large");
      // With their padding, these take 16 MiB: under 1/8 of the heap, and over an edge's part.
      for (int index = 1; index < 8; index++) {
        assertThat(cluster.put("/large" + index, LARGE_BODY).statusCode()).isEqualTo(204);
        target.append("&key=/large").append(index);
      }

      await()
          .during(Duration.ofSeconds(2))
          .until(() -> cluster.get(edge, target.toString()).body().contains("overloaded"));
      awaitServing(cluster, edge);
    }
  }

  @Test
  void edgesOfOneProcessShareItsConnectionLimit(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory,
                "--regions=1",
                "--edges-per-region=2",
                "--edges-per-process=2",
                "--shards=1",
                "--edge-heap=128MiB");
        ResourceStack sockets = new ResourceStack()) {
      List<String> statuses = new ArrayList<>();
      for (int index = 0; index < 400; index++) {
        URI url = cluster.getEdges().get(index % 2).url();
        Socket socket = sockets.push(new Socket(url.getHost(), url.getPort()));
        socket.setSoTimeout(30_000);
        String request = "GET /_candor/watch?checks_age&key=/any" + HEAD_END;
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        statuses.add(new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII));
      }

      // Each connection may hold 256 KiB of 96 MiB.
      assertThat(statuses.subList(0, 380)).containsOnly("HTTP/1.1 200");
      assertThat(statuses.getLast()).isEqualTo("HTTP/1.1 503");
    }
  }

  private static void awaitServing(LocalCluster cluster, Node node) throws IOException {
    assertThat(cluster.readLog(node.name())).doesNotContain("OutOf");
    await().ignoreExceptions().until(() -> cluster.get(node, "/large").body().equals(LARGE_BODY));
  }

  /** Each client sends as much of {@code request} as the node takes, and reads nothing. */
  private static void sendFromStalledClients(Node node, String request) throws Exception {
    ByteBuffer bytes = StandardCharsets.US_ASCII.encode(request);
    Map<SocketChannel, ByteBuffer> clients = new LinkedHashMap<>();
    try (ResourceStack sockets = new ResourceStack()) {
      for (int i = 0; i < CLIENT_COUNT; i++) {
        SocketChannel socket = sockets.push(SocketChannel.open());
        socket.setOption(StandardSocketOptions.SO_RCVBUF, 4_096);
        socket.connect(new InetSocketAddress(node.url().getHost(), node.url().getPort()));
        socket.configureBlocking(false);
        clients.put(socket, bytes.duplicate());
      }
      for (int round = 0; round < 10; round++) {
        clients.entrySet().removeIf(client -> !tryWrite(client.getKey(), client.getValue()));
        Thread.sleep(100);
      }
    }
  }

  private static boolean tryWrite(SocketChannel socket, ByteBuffer bytes) {
    try {
      socket.write(bytes);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
