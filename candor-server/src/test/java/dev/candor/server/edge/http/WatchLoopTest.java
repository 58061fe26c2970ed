package dev.candor.server.edge.http;

import static dev.candor.server.http.RawClient.formatHead;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.edge.CaffeineEntryCache;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.HttpServer;
import dev.candor.server.http.Problem;
import dev.candor.server.http.RawClient;
import dev.candor.server.http.Responses;
import dev.candor.server.http.TestServers;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Watches on a real port, with a fake clock and a scripted read rule. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchLoopTest implements EdgeReader {
  private static final Version LOST_VERSION = new Version(0, 0, 1);
  private static final Version FUTURE_VERSION = new Version(0, 9_000, 0);
  private static final byte[] SHARED_BODY = "é\"".repeat(700_000).getBytes(StandardCharsets.UTF_8);

  @AutoClose private final TestServers servers = new TestServers();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong nowMillis = new AtomicLong();
  private final AtomicInteger futureReadCount = new AtomicInteger();
  private final AtomicInteger unansweredReadCount = new AtomicInteger();
  private final AtomicInteger answeredReadCount = new AtomicInteger();
  private final AtomicInteger maxReadCount = new AtomicInteger(Integer.MAX_VALUE);
  private final AtomicLong tick = new AtomicLong(5);
  private final AtomicLong wallStepMillis = new AtomicLong();
  private final CausalState state = new CausalState(1, 0);
  private final WatchSource source =
      new WatchSource(
          this,
          new HitPath(state, new CaffeineEntryCache(1 << 20)),
          state,
          ConfigLoader.parse("{}").toTopology(),
          new LeaseClock(
              () -> nowMillis.get() * 1_000_000, () -> nowMillis.get() + wallStepMillis.get()),
          new RequestMetrics(new PrometheusRegistry()));
  private HttpServer server =
      startServer(
          new WatchHandler(source, AccessControl.OPEN, new MemoryBudget(Long.MAX_VALUE), _ -> {}));

  @AfterEach
  void stopClient() {
    http.shutdownNow();
    timer.shutdownNow();
  }

  @Override
  public Entry findHit(String key, List<Version> after) {
    if (key.equals("/defect")) {
      throw new IllegalStateException("a scripted defect");
    }
    return null;
  }

  @Override
  public Version getReceivedVersion(String key) {
    throw new AssertionError("a watch asked for the received version of " + key);
  }

  @Override
  public void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
    if (request.after().contains(FUTURE_VERSION)) {
      futureReadCount.incrementAndGet();
      return;
    }
    if (request.keys().contains("/withheld")) {
      executor.execute(
          () -> callback.accept(new ReadResult.Refused(ReadResult.Cause.ROW_WITHHELD, 0)));
      return;
    }
    if (answeredReadCount.get() >= maxReadCount.get()) {
      unansweredReadCount.incrementAndGet();
      return;
    }
    byte[] body =
        request.keys().getFirst().startsWith("/shared")
            ? SHARED_BODY
            : "x".repeat(200_000).getBytes(StandardCharsets.UTF_8);
    ReadResult result =
        request.after().contains(LOST_VERSION)
            ? new ReadResult.Refused(ReadResult.Cause.LOST_VERSION, 0)
            : request.keys().contains("/p/1999")
                ? new ReadResult.Refused(ReadResult.Cause.TIMEOUT, 0)
                : new ReadResult.Served(
                    List.of(new Value(new Version(0, tick.get(), 0), "", body)),
                    ReadResult.Source.HIT);
    executor.execute(
        () -> {
          callback.accept(result);
          answeredReadCount.incrementAndGet();
        });
  }

  @Test
  void heartbeatsNameTheStampOfTheSnapshotAndRenewItBeforeItExpires() throws Exception {
    setTimes(10_000, 9_600);
    long startNanos = System.nanoTime();
    Iterator<String> lines = openWatch("/a", "");
    assertThat(readEvent(lines)).isEqualTo(":");
    assertThat(readEvent(lines)).startsWith("event: snapshot").endsWith("}]}");
    String heartbeat = readEvent(lines);
    // 400 ms on a clock that NTP slows by 8.3%.
    assertThat(parseAgeMillis(heartbeat)).isEqualTo(437);
    assertThat(parseMillis(heartbeat, "sent_at_ms"))
        .isBetween(0L, (System.nanoTime() - startNanos) / 1_000_000);

    // The clock stands still, so a read that spanned its step would defer the next one forever.
    await().until(() -> answeredReadCount.get() == 2);
    setTimes(10_200, 9_800);
    assertThat(parseAgeMillis(readEvent(lines))).isEqualTo(437);

    setTimes(11_000, 9_800);
    assertThat(readEvent(lines)).startsWith("event: stale");
    assertThat(readEvent(lines)).isEqualTo(":");
    setTimes(11_500, 9_800);
    assertThat(readEvent(lines)).isEqualTo(":");
  }

  @Test
  void jumpOfTheLeaseClockDoesNotAdvanceTheCountOfHeartbeats() throws Exception {
    startClock();
    long startNanos = System.nanoTime();
    Iterator<String> lines = openWatch("/a", "");
    readEvent(lines, "event: heartbeat");
    wallStepMillis.set(100);
    tick.set(6);
    readEvent(lines, "event: snapshot.id: 0:6:0");
    assertThat(parseMillis(readEvent(lines, "event: heartbeat"), "current_at_ms"))
        .isLessThanOrEqualTo((System.nanoTime() - startNanos) / 1_000_000);
  }

  @Test
  void statusCountsTheHeartbeatsOfFreshAndRefusedWatches() throws Exception {
    startClock();
    Iterator<String> lines = openWatch("/a", "");
    readEvent(lines, "event: snapshot");
    await().until(() -> source.metrics().countReads().servedCount() > 0);

    readEvent(openWatch("/withheld", ""), "event: stale");

    await()
        .untilAsserted(
            () ->
                assertThat(source.metrics().countReads().refusedCountsByCause())
                    .hasEntrySatisfying(
                        "row_withheld", count -> assertThat(count).isGreaterThan(1)));
  }

  @Test
  void clientThatChecksNoAgeIsRefused() throws Exception {
    var response = servers.connectClient(server).sendRequest("GET /_candor/watch?key=/a");

    assertThat(response.status()).isEqualTo(400);
    assertThat(response.body()).contains("unchecked_age", "checks_age");
  }

  @Test
  void watchIsNotStaleWhileItsFirstReadRunsUnderALiveLease() throws Exception {
    setTimes(10_000, 9_600);
    Iterator<String> lines = openWatch("/a", FUTURE_VERSION.toString());
    assertThat(readEvent(lines)).isEqualTo(":");
    setTimes(10_500, 10_100);
    assertThat(readEvent(lines)).isEqualTo(":");
    setTimes(11_100, 10_100);
    assertThat(readEvent(lines)).startsWith("event: stale").contains("shard_unreachable");
  }

  @Test
  void watcherThatSkippedASnapshotIsStaleWhenItsOwnExpires() throws Exception {
    maxReadCount.set(3);
    setTimes(10_000, 10_000);
    // The client does not read yet, so its socket takes only a part of the first snapshot.
    Iterator<String> lines = openWatch("/shared", "");
    await().pollInterval(Duration.ofMillis(5)).until(() -> answeredReadCount.get() == 2);
    tick.set(6);
    setTimes(10_400, 10_400);

    await().until(() -> answeredReadCount.get() == 3);
    // The group's snapshot stays fresh, and the client's expires within 500 ms.
    Thread.sleep(1_000);

    readEvent(lines, "event: heartbeat");
    assertThat(readEvent(lines, "event: s")).startsWith("event: stale");
  }

  @Test
  void headRequestLeavesTheConnectionOpenForTheWatch() throws Exception {
    RawClient client = servers.connectClient(server);
    for (String method : List.of("HEAD", "GET")) {
      client.sendText(
          formatHead(
              method + " /_candor/watch?key=/a" + (method.equals("GET") ? "&checks_age" : "")));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
  }

  @Test
  void pipelinedWatchThatStartsInsideAPollDoesNotStopTheLoop() throws Exception {
    var loop = new AtomicReference<WatchLoop>();
    server =
        startServer(
            exchange -> {
              loop.compareAndSet(
                  null,
                  new WatchLoop(
                      source,
                      new WatchBudget(new MemoryBudget(Long.MAX_VALUE)),
                      new LargeReadBudget(1),
                      exchange.getEventLoop()));
              exchange.startResponse(Responses.create(HttpResponseStatus.OK));
              Runnable tokenCheck =
                  () -> {
                    if (exchange.getPath().equals("/expired")) {
                      throw Problem.createRefusal("invalid_token", "expired").toException();
                    }
                  };
              loop.get()
                  .addWatcher(
                      new ReadRequest(List.of("/a"), List.of()),
                      () -> new Watcher(exchange, tokenCheck, source.clock()));
            });
    RawClient client = servers.connectClient(server);
    client.sendText(formatHead("GET /expired").repeat(3));
    for (int index = 0; index < 3; index++) {
      assertThat(client.readResponse().body()).contains("invalid_token");
    }
    assertSnapshotArrives();
  }

  @Test
  void defectEndsOnlyTheWatchesOfItsGroup() throws Exception {
    assertThat(
            servers
                .connectClient(server)
                .sendRequest("GET /_candor/watch?checks_age&key=/defect")
                .body())
        .contains("event: stale", "internal_error");
    assertSnapshotArrives();
  }

  @Test
  void watchesAfterAFutureTickDoNotTakeTheReadsOfOthers() throws Exception {
    for (int index = 0; index < 260; index++) {
      RawClient client = servers.connectClient(server);
      client.sendText(
          formatHead(
              "GET /_candor/watch?checks_age&key=/" + index, "Last-Event-ID: " + FUTURE_VERSION));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
    await().until(() -> futureReadCount.get() == 256);
    assertSnapshotArrives();
  }

  @Test
  void readsOfLargeWatchesAreLimitedByTheirKeysAndDelayNoSmallOne() throws Exception {
    String sharedKeys =
        IntStream.range(1, 128).mapToObj(index -> "&key=/s" + index).collect(Collectors.joining());
    for (int index = 0; index <= 80; index++) {
      RawClient client = servers.connectClient(server);
      client.sendText(
          formatHead(
              "GET /_candor/watch?checks_age&key=/" + index + (index < 80 ? sharedKeys : ""),
              "Last-Event-ID: " + FUTURE_VERSION));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
    await().until(() -> futureReadCount.get() > 64);

    assertSnapshotArrives();
    assertThat(futureReadCount).hasValue(8_192 / 128 + 1);
  }

  @Test
  void largeWatchesReadConcurrentlyUpToTheLimitOfTheEdge() throws Exception {
    maxReadCount.set(0);
    String sharedKeys =
        IntStream.range(1, 4_096)
            .mapToObj(index -> "&key=/s" + index)
            .collect(Collectors.joining());
    for (int index = 0; index <= 14; index++) {
      // The last watch is small, and waits for none of the others.
      String form = "key=/" + index + (index < 14 ? sharedKeys : "");
      RawClient client = servers.connectClient(server);
      client.sendText(
          formatHead("POST /_candor/watch?checks_age", "Content-Length: " + form.length()) + form);
      assertThat(client.readHead().status()).isEqualTo(200);
    }

    await().during(Duration.ofMillis(100)).until(() -> unansweredReadCount.get() == 12 + 1);
  }

  @Test
  void eventsOfDifferentGroupsCountASharedBodyOnce() throws Exception {
    setTimes(10_000, 9_600);
    Duration timeout = Duration.ofMinutes(1);
    server =
        servers.startServer(
            new HttpOptions(64, 4L * SHARED_BODY.length, timeout, timeout, null),
            new WatchHandler(
                source, AccessControl.OPEN, new MemoryBudget(Long.MAX_VALUE), _ -> {}));
    // These clients do not read, so their events stay held.
    for (int index = 0; index < 8; index++) {
      RawClient client = servers.connectClient(server);
      client.sendText(formatHead("GET /_candor/watch?checks_age&key=/shared" + index));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
    await().until(() -> answeredReadCount.get() >= 8);
    assertThat(readEvent(openWatch("/shared", ""), "event: "))
        .isEqualTo(
            "event: snapshot|id: 0:5:0|data: {\"entries\":[{\"key\":\"/shared\",\"version\":\"0:5:0\",\"value\":\"%s\"}]}",
            "é\\\"".repeat(700_000));
  }

  @Test
  void distinctKeyListsAreRefusedBeyondTheBudgetUntilAWatchEnds() throws Exception {
    startClock();
    server =
        startServer(
            new WatchHandler(source, AccessControl.OPEN, new MemoryBudget(1_500_000), _ -> {}));
    RawClient first = postLargeWatch("/first");
    assertThat(first.readHead().status()).isEqualTo(200);
    assertThat(postLargeWatch("/second").readHead().status()).isEqualTo(200);

    postLargeWatch("/third").readResponse().assertProblem(503, "overloaded");
    assertThat(postLargeWatch("/second").readHead().status()).isEqualTo(200);
    assertSnapshotArrives();

    first.close();
    await().until(() -> postLargeWatch("/third").readHead().status() == 200);
  }

  @Test
  void openWatchesLeaveTheBodyBudgetToOtherRequests() throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    server =
        servers.startServer(
            new HttpOptions(64, 200_000, timeout, timeout, null),
            new WatchHandler(
                source, AccessControl.OPEN, new MemoryBudget(Long.MAX_VALUE), _ -> {}));
    for (int index = 0; index < 12; index++) {
      assertThat(postLargeWatch("/posted").readHead().status()).isEqualTo(200);
      RawClient client = servers.connectClient(server);
      client.sendText(formatHead("GET /_candor/watch?checks_age&" + formatKeys("/long", 2_000)));
      assertThat(client.readHead().status()).isEqualTo(200);
    }
  }

  @Test
  void longHeadsCountAgainstTheWatchBudgetUntilTheirWatchEnds() throws Exception {
    startClock();
    server =
        startServer(
            new WatchHandler(source, AccessControl.OPEN, new MemoryBudget(40_000), _ -> {}));
    RawClient first = openWatchWithLongHead();
    assertThat(first.readHead().status()).isEqualTo(200);

    openWatchWithLongHead().readResponse().assertProblem(503, "overloaded");

    first.close();
    await().until(() -> openWatchWithLongHead().readHead().status() == 200);
  }

  @Test
  void lostLastEventIdIsClearedAndTheStreamEnds() throws Exception {
    Iterator<String> lines = openWatch("/a", LOST_VERSION.toString());
    assertThat(readEvent(lines)).isEqualTo(":");
    assertThat(readEvent(lines)).startsWith("event: stale|id:|").contains("lost_version");
    assertThat(lines).isExhausted();
  }

  /** Advances the clock no faster than real time, and keeps the lease new. */
  private void startClock() {
    Runnable advanceClock =
        () -> {
          nowMillis.addAndGet(10);
          setLeaseStamp(source.clock().readNanos());
        };
    var _ = timer.scheduleWithFixedDelay(advanceClock, 0, 10, TimeUnit.MILLISECONDS);
  }

  private RawClient openWatchWithLongHead() throws IOException {
    RawClient client = servers.connectClient(server);
    client.sendText(
        formatHead("GET /_candor/watch?checks_age&key=/a", "Cookie: " + "x".repeat(20_000)));
    return client;
  }

  private RawClient postLargeWatch(String firstKey) throws IOException {
    String form = formatKeys(firstKey, 4_096);
    RawClient client = servers.connectClient(server);
    client.sendText(
        formatHead("POST /_candor/watch?checks_age", "Content-Length: " + form.length()) + form);
    return client;
  }

  private static String formatKeys(String firstKey, int keyCount) {
    return IntStream.range(1, keyCount)
        .mapToObj(index -> "&key=/p/" + index)
        .collect(Collectors.joining("", "key=" + firstKey, ""));
  }

  private void assertSnapshotArrives() throws IOException, InterruptedException {
    Iterator<String> lines = openWatch("/other", "");
    String event = readEvent(lines);
    assertThat(event.equals(":") ? readEvent(lines) : event).startsWith("event: snapshot");
  }

  private HttpServer startServer(HttpHandler handler) {
    return servers.startServer(HttpOptions.createDefault(), handler);
  }

  private Iterator<String> openWatch(String key, String lastEventId)
      throws IOException, InterruptedException {
    URI url =
        URI.create(
            "http://127.0.0.1:"
                + server.getAddress().getPort()
                + "/_candor/watch?checks_age&key="
                + key);
    return http.send(
            HttpRequest.newBuilder(url).header("Last-Event-ID", lastEventId).build(),
            HttpResponse.BodyHandlers.ofLines())
        .body()
        .iterator();
  }

  /** Returns the lines of the next event, separated by {@code |}. */
  private static String readEvent(Iterator<String> lines) {
    StringBuilder event = new StringBuilder(lines.next());
    for (String line = lines.next(); !line.isEmpty(); line = lines.next()) {
      event.append('|').append(line);
    }
    return event.toString();
  }

  /** Returns the next event whose start matches {@code pattern}. */
  private static String readEvent(Iterator<String> lines, String pattern) {
    String event = readEvent(lines);
    while (!Pattern.compile(pattern).matcher(event).lookingAt()) {
      event = readEvent(lines);
    }
    return event;
  }

  private static long parseAgeMillis(String heartbeat) {
    return parseMillis(heartbeat, "sent_at_ms") - parseMillis(heartbeat, "current_at_ms");
  }

  private static long parseMillis(String heartbeat, String name) {
    assertThat(heartbeat).startsWith("event: heartbeat|");
    return Long.parseLong(heartbeat.replaceAll(".*\"" + name + "\":(-?\\d+).*", "$1"));
  }

  private void setLeaseStamp(long stampNanos) {
    try {
      Field stamp = ShardStream.class.getDeclaredField("stampNanos");
      stamp.setAccessible(true);
      stamp.setLong(state.getStream(0), stampNanos);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("ShardStream has no field stampNanos", e);
    }
  }

  private void setTimes(long clockMillis, long leaseStampMillis) {
    setLeaseStamp(leaseStampMillis * 1_000_000);
    nowMillis.set(clockMillis);
  }
}
