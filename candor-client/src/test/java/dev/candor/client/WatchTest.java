package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(20)
class WatchTest implements Watch.Listener {
  private static final String OLD_MEMBERS = "[{\"key\":\"/a/member\",\"version\":\"0:2:0\"}]";

  private final BlockingQueue<HttpExchange> exchanges = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private volatile Supplier<String> tokenSupplier = () -> "";
  private volatile Runnable snapshotAction = () -> {};

  @AutoClose private final ScriptedNode edge = new ScriptedNode().addHandler(exchanges::add);
  @AutoClose private final ScriptedNode origin = new ScriptedNode();

  @AutoClose
  private final CandorClient client =
      CandorClient.builder()
          .edges(List.of(edge.getUrl()))
          .origins(List.of(origin.getUrl()))
          .bearerTokenSupplier(() -> tokenSupplier.get())
          .build();

  private final Session session = client.openSession();

  @Override
  public void onSnapshot(Snapshot snapshot) {
    events.add(snapshot.entries().getFirst().getText());
    snapshotAction.run();
  }

  @Override
  public void onStale() {
    events.add("stale");
  }

  @Override
  public void onFailure(CandorException failure) {
    events.add("failure " + failure.getProblemCause());
  }

  @Test
  void slowListenerGetsNoSnapshotThatExpiredWhileItRan() throws Exception {
    var release = new CompletableFuture<Void>();
    snapshotAction = release::join;
    HttpExchange exchange = openWatch();
    sendSnapshot(exchange, 1);
    assertThat(events.take()).isEqualTo("1");
    sendSnapshot(exchange, 2);
    Thread.sleep(2_100);
    release.complete(null);
    assertThat(events.take()).isEqualTo("stale");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "get", "batch", "member"})
  void snapshotBelowAVersionOfTheSessionIsSkipped(String call) throws Exception {
    HttpExchange exchange = openWatch();
    sendSnapshot(exchange, 1);
    assertThat(events.take()).isEqualTo("1");
    origin.addVersion(204, call.equals("batch") ? "0:3:7" : "0:3:0");
    edge.addVersion(404, "0:3:0");
    long startNanos = System.nanoTime();

    switch (call) {
      case "put" -> session.put("/a", "3");
      case "get" -> session.get("/a");
      case "batch" -> session.writeBatch(Map.of(), List.of("/other", "/a"));
      default -> session.put("/a/member", "3");
    }
    sendSnapshot(exchange, 2);

    // The first snapshot expires meanwhile, and a session's version counts for 1 s.
    String event = events.poll(500, TimeUnit.MILLISECONDS);
    assertThat(!"2".equals(event) || System.nanoTime() - startNanos > 1e9).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", OLD_MEMBERS})
  void collectionBelowAMemberThatTheSessionHasReadIsSkipped(String members) throws Exception {
    HttpExchange exchange = openWatch();
    edge.addVersion(200, "0:3:0");
    long startNanos = System.nanoTime();
    session.get("/a/member");

    sendSnapshot(exchange, 2, members);

    // A session's version counts for 1 s.
    String event = events.poll(500, TimeUnit.MILLISECONDS);
    assertThat(!members.equals(event) || System.nanoTime() - startNanos > 1e9).isTrue();
  }

  @Test
  void onlyAnOlderCollectionThatListsAKeyWhichWasReadAsAbsentIsSkipped() {
    var floors = new VersionFloors(List.of("/a"));
    long startNanos = System.nanoTime();
    floors.recordRead(new Entry("/a/2", new Version(0, 3, 0), null, ""));

    boolean isSkipped = floors.isBelowFloor(createCollection(2, "/a/2"));

    // A session's version counts for 1 s.
    assertThat(isSkipped || System.nanoTime() - startNanos > 1e9).isTrue();
    assertThat(floors.isBelowFloor(createCollection(2, "/a/22"))).isFalse();
    assertThat(floors.isBelowFloor(createCollection(3, "/a/2"))).isFalse();
  }

  private static Snapshot createCollection(long tick, String lastKey) {
    String body = "[{\"key\":\"/a/1\"},{\"key\":\"%s\"}]".formatted(lastKey);
    var entry =
        new Entry(
            "/a",
            new Version(0, tick, 0),
            body.getBytes(StandardCharsets.UTF_8),
            "application/json; candor=collection");
    return new Snapshot(List.of(entry), "");
  }

  @Test
  void readOfARowSkipsNoCollectionOfRows() throws Exception {
    HttpExchange exchange = openWatch();
    edge.addVersion(200, "0:3:0");
    session.get("/a/member");

    sendSnapshot(exchange, 2, "[{\"id\":1}]");

    assertThat(events.take()).isEqualTo("[{\"id\":1}]");
  }

  @Test
  void transientExceptionOfTheListenerEndsTheWatch() throws Exception {
    snapshotAction =
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((_, _) -> events.add("uncaught"));
          throw new CandorException("a write of the listener failed", 503, null);
        };
    sendSnapshot(openWatch(), 1);
    assertThat(List.of(events.take(), events.take())).containsExactly("1", "uncaught");
  }

  @Test
  void exceptionOfTheTokenSupplierAtAReconnectionIsReported() throws Exception {
    HttpExchange exchange = openWatch();
    tokenSupplier =
        () -> {
          throw new IllegalStateException("the token service is unavailable");
        };
    exchange.close();

    assertThat(List.of(events.take(), events.take())).containsExactly("stale", "failure ");
  }

  @Test
  void oversizedEventEndsTheWatch() throws Exception {
    sendText(openWatch(), "event: stale\ndata: {\"status\":400,\"cause\":\"event_too_large\"}\n\n");
    assertThat(List.of(events.take(), events.take()))
        .containsExactly("stale", "failure event_too_large");
  }

  @Test
  void clientClosesAfterWatchesWereClosedAroundTheirResponses() throws Exception {
    for (int index = 0; index < 400; index++) {
      Watch watch = client.openSession().watchKeys(List.of("/a"), this);
      HttpExchange exchange = exchanges.take();
      if (index == 0) {
        watch.close();
      }
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().flush();
      // Sweeps the close across the HTTP client's handling of the head.
      for (long endNanos = System.nanoTime() + index * 2_000L; System.nanoTime() < endNanos; ) {
        Thread.onSpinWait();
      }
      watch.close();
      if (index == 0) {
        assertThat(events.poll(300, TimeUnit.MILLISECONDS)).isNull();
      }
    }
    client.close();
    assertThat(events).allMatch("stale"::equals);
  }

  private HttpExchange openWatch() throws IOException, InterruptedException {
    session.watchKeys(List.of("/a"), this);
    HttpExchange exchange = exchanges.take();
    exchange.sendResponseHeaders(200, 0);
    return exchange;
  }

  private static void sendSnapshot(HttpExchange exchange, int value) throws IOException {
    sendSnapshot(exchange, value, String.valueOf(value));
  }

  /** Every snapshot names one distant time, which the client maps to the arrival of the first. */
  private static void sendSnapshot(HttpExchange exchange, int tick, String body)
      throws IOException {
    String json =
        "{\"entries\":[{\"key\":\"/a\",\"version\":\"0:%d:0\",\"content_type\":\"application/json; candor=collection\",\"value\":\"%s\"}]}"
            .formatted(tick, body.replace("\"", "\\\""));
    sendText(exchange, WatchStateTest.formatSnapshot(json, 60_000));
  }

  private static void sendText(HttpExchange exchange, String text) throws IOException {
    exchange.getResponseBody().write(text.getBytes(StandardCharsets.UTF_8));
    exchange.getResponseBody().flush();
  }
}
