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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets the permits of {@code pages.max_requests}. */
@Timeout(60)
class RequestLimitIT {
  private static final int MAX_REQUESTS = 8;

  @TempDir static Path directory;
  @AutoClose private static ScriptedApplication application;
  @AutoClose private static LocalCluster cluster;
  private static Node edge;

  private final CountDownLatch release = new CountDownLatch(1);
  @AutoClose private final ResourceStack sockets = new ResourceStack();

  @BeforeAll
  static void startCluster() throws IOException {
    application = new ScriptedApplication();
    application.addCounter("/healthy");
    cluster = application.startCluster(directory, "192MiB", "pages.max_requests=" + MAX_REQUESTS);
    edge = cluster.getEdges().getFirst();
  }

  @AfterEach
  void releaseRequests() {
    release.countDown();
  }

  @Test
  void missesAboveLimitWaitForPermit() {
    AtomicInteger activeCount = new AtomicInteger();
    AtomicInteger peakCount = new AtomicInteger();
    application.addPath(
        "/wide/",
        (exchange, _) -> {
          peakCount.accumulateAndGet(activeCount.incrementAndGet(), Math::max);
          Thread.sleep(100);
          activeCount.decrementAndGet();
          send(exchange, 200, "page", "Surrogate-Key", "site");
        });

    List<CompletableFuture<String>> bodies =
        IntStream.range(0, 8 * MAX_REQUESTS)
            .mapToObj(index -> readAsync("/wide/" + index))
            .toList();

    assertThat(bodies).map(CompletableFuture::join).containsOnly("page");
    assertThat(peakCount).hasValueLessThanOrEqualTo(MAX_REQUESTS);
  }

  @ParameterizedTest
  @CsvSource({
    "fin,      false, 1, Accept: */*",
    "reset,    true,  1, Accept: */*",
    "repeated, false, 3, Accept: */*",
    "personal, false, 1, Authorization: Bearer a",
    "body,     false, 1, Transfer-Encoding: chunked"
  })
  void requestWithoutClientYieldsItsPermit(
      String name, boolean isReset, int clientsPerPage, String field) throws IOException {
    String prefix = "/abandoned/" + name + "/";
    AtomicInteger requestCount = application.addPath(prefix, (_, _) -> release.await());
    for (int index = 0; index < MAX_REQUESTS * clientsPerPage; index++) {
      Socket client = sendRequest(prefix + index % MAX_REQUESTS, field);
      client.setSoLinger(isReset, 0);
      if (field.contains("chunked")) {
        WebApplicationIT.writeText(client, "0\r\n\r\n");
      }
    }
    await().until(() -> requestCount.get() >= MAX_REQUESTS);
    sockets.close();

    assertThat(cluster.get(edge, "/healthy").statusCode()).isEqualTo(200);
  }

  @Test
  void stalledPathLeavesPermitsForOtherPaths() throws IOException {
    AtomicInteger requestCount = application.addPath("/search", (_, _) -> release.await());
    for (int index = 0; index < 2 * MAX_REQUESTS; index++) {
      var _ = sendRequest("/search?q=" + index, "Accept: */*");
    }
    await().until(() -> requestCount.get() >= MAX_REQUESTS - 1);

    for (int count = 0; count < 10; count++) {
      assertThat(cluster.get(edge, "/healthy").statusCode()).isEqualTo(200);
    }
  }

  @Test
  void belowLimitRenderOutlivesItsClientAndHalfClosedClientIsAnswered() throws Exception {
    AtomicInteger requestCount =
        application.addPath(
            "/slow/",
            (exchange, _) -> {
              release.await();
              send(exchange, 200, "page", "Cache-Control", "max-age=600");
            });
    Socket departed = sendRequest("/slow/departed", "Accept: */*");
    Socket halfClosed = sendRequest("/slow/half-closed", "Accept: */*");
    await().until(() -> requestCount.get() == 2);
    departed.setSoLinger(true, 0);
    departed.close();
    halfClosed.shutdownOutput();
    Thread.sleep(300);
    release.countDown();

    assertThat(WebApplicationIT.readHead(halfClosed)).startsWith("HTTP/1.1 200");
    assertThat(WebApplicationIT.readHead(sendRequest("/slow/departed", "Accept: */*")))
        .startsWith("HTTP/1.1 200");
    assertThat(requestCount).hasValue(2);
  }

  private static CompletableFuture<String> readAsync(String target) {
    return CompletableFuture.supplyAsync(
        () -> cluster.get(edge, target).body(), Thread::startVirtualThread);
  }

  private Socket sendRequest(String target, String field) throws IOException {
    Socket client = sockets.push(new Socket(edge.url().getHost(), edge.url().getPort()));
    WebApplicationIT.writeText(
        client, "GET " + target + " HTTP/1.1\r\nHost: a\r\n" + field + "\r\n\r\n");
    return client;
  }
}
