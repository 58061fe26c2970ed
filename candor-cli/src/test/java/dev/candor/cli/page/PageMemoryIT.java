package dev.candor.cli.page;

import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.admin.ResourceStack;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Page reads ask a 64 MiB edge to hold several times its heap. */
@Timeout(60)
class PageMemoryIT {
  @TempDir static Path directory;
  @AutoClose private static ScriptedApplication application;
  @AutoClose private static LocalCluster cluster;
  private static Node edge;

  @BeforeAll
  static void startCluster() throws IOException {
    application = new ScriptedApplication();
    application.addCounter("/small");
    cluster = application.startCluster(directory, "64MiB", "pages.cache_size=4MiB");
    edge = cluster.getEdges().getFirst();
  }

  @Test
  void survivesReadsThatClientsAbandonOnAStalledPage() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    application.addPath("/stalled", (_, _) -> release.await());
    String padding = "x".repeat(15_000);
    try {
      for (int round = 0; round < 50; round++) {
        try (ResourceStack sockets = new ResourceStack()) {
          for (int count = 0; count < 32; count++) {
            sockets
                .push(sendRequest("/stalled?" + padding, "Cookie: a=" + padding))
                .setSoLinger(true, 0);
          }
          Thread.sleep(30);
        }
      }
      awaitServing();
    } finally {
      release.countDown();
    }
  }

  @Test
  void survivesFinishedRendersThatAwaitValidation() throws Exception {
    // No stream reaches this tick, so each validation lasts until its timeout.
    String inputs = "\"/price\";v=\"0:999999999999999:0\"";
    String body = "x".repeat(1_000_000);
    Semaphore renderEnds = new Semaphore(0);
    application.addPath(
        "/large",
        (exchange, _) -> {
          send(exchange, 200, body, "Candor-Inputs", inputs);
          renderEnds.release();
        });
    try (ResourceStack sockets = new ResourceStack()) {
      List<Socket> clients = new ArrayList<>();
      for (int index = 0; index < 80; index++) {
        clients.add(sockets.push(sendRequest("/large?" + index, "Accept: */*")));
        // Concurrent renders would meet the limit on unfinished bodies.
        var _ = renderEnds.tryAcquire(20, TimeUnit.MILLISECONDS);
        Thread.sleep(5);
      }
      for (Socket client : clients) {
        assertThat(WebApplicationIT.readHead(client)).startsWith("HTTP/1.1 503");
      }
    }
    awaitServing();
  }

  @Test
  void largePagesCountWithTheirPadding() {
    // The collector gives each of these bodies 2 MiB.
    String body = "x".repeat(300_000);
    application.addPath(
        "/padded", (exchange, _) -> send(exchange, 200, body, "Cache-Control", "max-age=600"));
    List<String> targets = IntStream.range(0, 6).mapToObj(index -> "/padded/" + index).toList();
    targets.forEach(target -> cluster.get(edge, target));

    assertThat(targets.stream().map(target -> cluster.get(edge, target)))
        .allMatch(response -> response.body().equals(body))
        .filteredOn(
            response -> PageCluster.getField(response, "Cache-Status").equals("candor; hit"))
        .hasSizeLessThan(3);
  }

  private static Socket sendRequest(String target, String field) throws IOException {
    Socket client = new Socket(edge.url().getHost(), edge.url().getPort());
    WebApplicationIT.writeText(
        client, "GET " + target + " HTTP/1.1\r\nHost: a\r\n" + field + "\r\n\r\n");
    return client;
  }

  private static void awaitServing() throws IOException {
    await().ignoreExceptions().until(() -> cluster.get(edge, "/small").statusCode() == 200);
    assertThat(cluster.readLog(edge.name())).doesNotContain("OutOf");
  }
}
