package dev.candor.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.core.page.PurgeKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Unsafe requests whose response never reaches a running edge, on real processes. */
@Timeout(90)
class PurgeLossIT {
  private static final String PAGE_PATH = "/article";

  /** Runs in the application, after it has received a POST and before it commits. */
  private interface Fault {
    void inject() throws Exception;
  }

  @TempDir private Path directory;
  private final AtomicReference<String> content = new AtomicReference<>("old");
  private ScriptedApplication application;
  private LocalCluster cluster;
  private Node reader;
  private Node forwarder;
  private int shardCount = 1;
  private volatile int postStatus = 303;

  @AfterEach
  void stopProcesses() {
    if (cluster != null) {
      cluster.close();
    }
    application.close();
  }

  @Test
  void pageIsPurgedAlthoughTheEdgeOfItsPostIsKilled() throws Exception {
    startCluster(1);
    postChange(PAGE_PATH, this::killForwarder);
    Thread.sleep(1_100);
    assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new");

    // The application may commit long after it received the request.
    content.set("late");
    Thread.sleep(1_100);
    assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("late");
  }

  @Test
  void nextLeaderPurgesThePageAndThenLetsItBeCached() throws Exception {
    startCluster(3, "--set=pages.response_timeout=10s");
    Node leader = await().until(this::findLeader, Optional::isPresent).orElseThrow();
    postChange(
        PAGE_PATH,
        () -> {
          cluster.getControl().killNode(leader.name());
          killForwarder();
        });
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> cluster.get(reader, PAGE_PATH).body().equals("new"));
    await().atMost(Duration.ofSeconds(40)).during(Duration.ofSeconds(2)).until(this::isHit);
  }

  @Test
  void slowRejectedPostLeavesThePageCached() throws Exception {
    startCluster(1);
    application.addPath(
        PAGE_PATH,
        (exchange, number) -> {
          boolean isPost = exchange.getRequestMethod().equals("POST");
          Thread.sleep(isPost ? 1_500 : 0);
          ScriptedApplication.send(
              exchange, isPost ? 403 : 200, "render " + number, "Cache-Control", "max-age=600");
        });
    Callable<Boolean> isKept =
        () -> {
          String body =
              await()
                  .until(() -> cluster.get(reader, PAGE_PATH), page -> page.statusCode() == 200)
                  .body();
          int status =
              cluster.send("POST", URI.create(forwarder.url() + PAGE_PATH), "").statusCode();
          Thread.sleep(1_100);
          return status == 403 && cluster.get(reader, PAGE_PATH).body().equals(body);
        };
    // An edge that stalls for half a second counts as dead, which costs a render.
    await().atMost(Duration.ofSeconds(30)).until(isKept);
  }

  @Test
  void pageIsPurgedAlthoughTheApplicationDoesNotAnswerItsPost() throws Exception {
    startCluster(1);
    postChange(
        PAGE_PATH,
        () -> {
          content.set("new");
          throw new IOException("the application crashes before it answers");
        });
    Thread.sleep(1_100);
    assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new");
  }

  @Test
  void pageIsPurgedAlthoughTheOriginRestartsWhileTheResponseIsLost() throws Exception {
    startCluster(1);
    String origin = cluster.getOrigin(0).name();
    postChange(
        PAGE_PATH,
        () -> {
          cluster.getControl().killNode(origin);
          content.set("new");
          throw new IOException("the application crashes before it answers");
        });
    cluster.getControl().startNode(origin);
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> cluster.get(reader, PAGE_PATH).body().equals("new"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void pageIsPurgedAlthoughTheEdgeOfItsPostAndAllReplicasAreKilled(int replicaCount)
      throws Exception {
    startCluster(replicaCount);
    postChange(
        PAGE_PATH,
        () -> {
          cluster.getOrigins().forEach(origin -> cluster.getControl().killNode(origin.name()));
          killForwarder();
        });
    cluster.getOrigins().forEach(origin -> cluster.getControl().startNode(origin.name()));
    await()
        .atMost(Duration.ofSeconds(45))
        .until(() -> cluster.get(reader, "/_candor/snapshot?key=/key").statusCode() == 200);
    // The application may commit long after it received the request.
    for (String body : List.of("new", "late")) {
      content.set(body);
      await()
          .atMost(Duration.ofSeconds(10))
          .untilAsserted(() -> assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo(body));
    }
  }

  @Test
  void pageIsPurgedAfterAGatewayErrorOfItsApplication() throws Exception {
    startCluster(1);
    postStatus = 504;
    postChange(PAGE_PATH, () -> {});
    Thread.sleep(1_100);
    assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new");
  }

  @Test
  void tagOfAStoppedShardIsPurgedAlthoughItsEdgeAndThePathsOriginAreKilled() throws Exception {
    shardCount = 2;
    startCluster(1);
    String postPath = cluster.findKey("/edit/", 0);
    String tag = cluster.findKey(PurgeKeys.forTag(""), 1).substring(PurgeKeys.forTag("").length());
    addTaggedPage(tag);
    application.addCounter(postPath, "Cache-Group-Invalidation", '"' + tag + '"');
    await().until(this::isHit);

    cluster.getControl().killNode(cluster.getOrigin(1).name());
    content.set("new");
    await()
        .atMost(Duration.ofSeconds(30))
        .until(
            () ->
                cluster
                    .send("POST", URI.create(forwarder.url() + postPath), "")
                    .body()
                    .contains("purge_unconfirmed"));
    killForwarder();
    cluster.getControl().killNode(cluster.getOrigin(0).name());
    cluster.getOrigins().forEach(origin -> cluster.getControl().startNode(origin.name()));
    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new"));
    await().during(Duration.ofSeconds(1)).until(this::isHit);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declaredTagIsPurgedAlthoughTheResponseIsLost(boolean killsEdge) throws Exception {
    shardCount = 2;
    startCluster(1);

    loseResponse("/accounts/ann%40example/orders", "account-ann@example", killsEdge);

    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new"));
  }

  @Test
  void declaredTagHasTheSpellingThatTheApplicationReceived() throws Exception {
    startCluster(1);

    loseResponse("/accounts/%7eann/orders", "account-%7eann", false);

    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new"));
  }

  /**
   * No node can tell which tags a lost response had (journal/bugs/edge-dies-before-its-purge.md).
   */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undeclaredTagIsPurgedAlthoughTheResponseIsLost() throws Exception {
    startCluster(1);

    loseResponse("/edit", "article", false);

    Thread.sleep(1_100);
    assertThat(cluster.get(reader, PAGE_PATH).body()).isEqualTo("new");
  }

  private void loseResponse(String postPath, String tag, boolean killsEdge) {
    addTaggedPage(tag);
    application.addPath(
        URI.create(postPath).getPath(),
        (_, _) -> {
          if (killsEdge) {
            killForwarder();
          }
          content.set("new");
          throw new IOException("the response that names the tag is lost");
        });
    await().until(this::isHit);
    await()
        .ignoreException(UncheckedIOException.class)
        .until(
            () ->
                content.get().equals("new")
                    || cluster.send("POST", URI.create(forwarder.url() + postPath), "").statusCode()
                        == 200);
  }

  @Test
  void stoppingEdgeWaitsForTheResponseThatNamesAPurge() throws Exception {
    startCluster(1);
    addTaggedPage("article");
    await().until(this::isHit);
    String settings =
        "region: stopping\nroutes: [{path: /**, access: public, upstream: '%s'}]"
            .formatted(application.getUrl());
    try (SeparateEdge edge = SeparateEdge.start(cluster, settings);
        HttpClient client = HttpClient.newHttpClient()) {
      var exitCode = new FutureTask<>(edge::stop);
      application.addPath(
          "/edit",
          (exchange, _) -> {
            Thread.startVirtualThread(exitCode);
            // Other requests get 5 s.
            Thread.sleep(7_000);
            content.set("new");
            ScriptedApplication.send(exchange, 200, "", "Cache-Group-Invalidation", "\"article\"");
          });
      await().until(() -> edge.getAdmin("/readyz?shard=0").statusCode() == 200);

      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + edge.getHttpPort() + "/edit"))
                  .POST(HttpRequest.BodyPublishers.noBody())
                  .build(),
              HttpResponse.BodyHandlers.ofString());

      assertThat(response.statusCode()).isEqualTo(200);
      assertThat(exitCode.get()).isZero();
      assertThat(
              cluster
                  .get(
                      reader,
                      PAGE_PATH,
                      "Candor-After",
                      PageCluster.getField(response, "Candor-Version"))
                  .body())
          .isEqualTo("new");
    }
  }

  private void addTaggedPage(String tag) {
    application.addPath(
        PAGE_PATH,
        (exchange, _) ->
            ScriptedApplication.send(exchange, 200, content.get(), "Surrogate-Key", tag));
  }

  private void startCluster(int replicaCount, String... flags) throws IOException {
    application = new ScriptedApplication();
    Stream<String> commonFlags =
        Stream.of(
            "--regions=2",
            "--edges-per-region=1",
            "--shards=" + shardCount,
            "--replicas=" + replicaCount,
            "--set=routes=[{path: /key, access: public}, {path: '/accounts/{id}/**', access: public, upstream: '%1$s', purged_tags: ['account-{id}']}, {path: /**, access: public, upstream: '%1$s'}]"
                .formatted(application.getUrl()));
    cluster =
        LocalCluster.start(
            directory, Stream.concat(commonFlags, Stream.of(flags)).toArray(String[]::new));
    reader = cluster.getEdges().getFirst();
    forwarder = cluster.getEdges().getLast();
  }

  /** Caches the page, and posts to {@code path} until the application has changed it. */
  private void postChange(String path, Fault fault) {
    application.addPath(
        PAGE_PATH,
        (exchange, _) -> {
          if (exchange.getRequestMethod().equals("POST")) {
            fault.inject();
            content.set("new");
            ScriptedApplication.send(exchange, postStatus, "", "Location", PAGE_PATH);
          } else {
            ScriptedApplication.send(exchange, 200, content.get(), "Cache-Control", "max-age=600");
          }
        });
    await().until(this::isHit);
    await()
        .ignoreException(UncheckedIOException.class)
        .until(
            () ->
                content.get().equals("new")
                    || cluster.send("POST", URI.create(forwarder.url() + path), "").statusCode()
                        == 303);
  }

  private void killForwarder() {
    cluster.getControl().killNode(forwarder.name());
  }

  private boolean isHit() {
    return PageCluster.getField(cluster.get(reader, PAGE_PATH), "Cache-Status")
        .equals("candor; hit");
  }

  private Optional<Node> findLeader() {
    return cluster.getOrigins().stream()
        .filter(
            origin ->
                cluster.send("PUT", URI.create(origin.url() + "/key"), "").statusCode() == 204)
        .findFirst();
  }
}
