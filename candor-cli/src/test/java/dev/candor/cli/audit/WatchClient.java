package dev.candor.cli.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.cli.audit.Guarantees.Guarantee;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.client.Entry;
import dev.candor.client.Snapshot;
import dev.candor.client.TrustStores;
import dev.candor.client.Version;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Records what watches show as reads. A comment line confirms the last snapshot unless a {@code
 * stale} event followed it. Comments are 500 ms apart, which bounds from below when each was sent.
 */
final class WatchClient implements AutoCloseable {
  private static final Duration COMMENT_INTERVAL = Duration.ofMillis(500);
  private static final int COMMENTS_PER_WATCH = 12;

  /** One comment may open the stream, and the next may follow at once on a shared timer. */
  private static final int IMMEDIATE_COMMENT_COUNT = 2;

  private final FaultContext context;
  private final List<ClusterManifest.Node> edges;
  private final HttpClient client;
  private final AtomicLong spliceCount = new AtomicLong();

  WatchClient(FaultContext context) throws IOException {
    this.context = context;
    edges = context.cluster().getEdges();
    String caFile = context.cluster().getManifest().caFile();
    client =
        (caFile == null
                ? HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1)
                : HttpClient.newBuilder().sslContext(TrustStores.createContext(Path.of(caFile))))
            .build();
  }

  /** Watches three keys at a random edge for about 6 s. */
  void watchKeys() throws InterruptedException {
    RandomGenerator random = ThreadLocalRandom.current();
    watchKeys(
        random.ints(0, 30).distinct().limit(3).mapToObj(AuditWorkload::formatKey).toList(), "");
  }

  /** Watches {@code keys} likewise. {@code parameters} is empty, or ends with an ampersand. */
  void watchKeys(List<String> keys, String parameters) throws InterruptedException {
    ClusterManifest.Node edge = edges.get(ThreadLocalRandom.current().nextInt(edges.size()));
    HttpRequest request =
        HttpRequest.newBuilder(
                edge.url()
                    .resolve(
                        "/_candor/watch?checks_age&"
                            + parameters
                            + "key="
                            + String.join("&key=", keys)))
            .build();
    long startNanos = context.clock().getNanos();
    try {
      HttpResponse<Stream<String>> response =
          client.send(request, HttpResponse.BodyHandlers.ofLines());
      try (Stream<String> lines = response.body()) {
        if (response.statusCode() == 200) {
          recordEvents(edge.name(), startNanos, lines.iterator());
        }
      }
    } catch (IOException | UncheckedIOException _) {
      // A killed edge ends its watches; the events until then are recorded.
    }
  }

  long getSpliceCount() {
    return spliceCount.get();
  }

  private void recordEvents(String edgeName, long startNanos, Iterator<String> lines)
      throws IOException {
    Map<String, Entry> entriesByKey = new LinkedHashMap<>();
    List<Item> items = List.of();
    String eventType = "";
    long currentAtMillis = Long.MIN_VALUE;
    for (int commentCount = 0; commentCount < COMMENTS_PER_WATCH && lines.hasNext(); ) {
      String line = lines.next();
      if (line.startsWith("event:")) {
        eventType = line.substring("event:".length()).strip();
      } else if (line.startsWith("data:") && eventType.matches("snapshot|changes")) {
        applyEvent(line.substring("data:".length()), entriesByKey);
        items = createItems(entriesByKey.values(), items);
        recordRead(edgeName, startNanos, items);
      } else if (line.startsWith("data:") && eventType.equals("heartbeat")) {
        long namedMillis =
            Json.MAPPER
                .readTree(line.substring("data:".length()))
                .required("current_at_ms")
                .asLong();
        // Rounding can lower one stamp by 1 ms, but a later snapshot is never less current.
        currentAtMillis = Math.max(currentAtMillis, namedMillis);
        recordHeartbeat(edgeName, startNanos, currentAtMillis, items);
      } else if (line.startsWith(":")
          && ++commentCount > IMMEDIATE_COMMENT_COUNT
          && eventType.matches("snapshot|changes|heartbeat")) {
        // A separate node name, because a watch is not ordered with the edge's other reads.
        recordRead(
            edgeName + " watch " + startNanos,
            startNanos + (commentCount - IMMEDIATE_COMMENT_COUNT) * COMMENT_INTERVAL.toNanos(),
            items);
      }
    }
  }

  /** Records a read at the last instant at which a client may show {@code items}. */
  private void recordHeartbeat(
      String edgeName, long startNanos, long currentAtMillis, List<Item> items) {
    long expiryNanos =
        startNanos + Duration.ofMillis(currentAtMillis).toNanos() + Promise.FRESHNESS_NANOS;
    context
        .schedule()
        .accept(
            new Read(
                edgeName + " heartbeats " + startNanos,
                expiryNanos,
                Math.max(expiryNanos, context.clock().getNanos()),
                Read.Outcome.SERVED,
                items,
                List.of()));
  }

  /**
   * Applies splices without the client's code. No member of the audit contains a comma between
   * braces.
   */
  private void applyEvent(String json, Map<String, Entry> entriesByKey) throws IOException {
    Snapshot.parse(json.getBytes(StandardCharsets.UTF_8), "")
        .entries()
        .forEach(entry -> entriesByKey.put(entry.key(), entry));
    for (JsonNode collection : Json.MAPPER.readTree(json).path("collections")) {
      String key = collection.required("key").asText();
      String array = entriesByKey.get(key).getText();
      List<String> members =
          new ArrayList<>(
              List.of(array.substring(1, array.length() - 1).split("(?<=}),(?=\\{)", -1)));
      members.remove("");
      for (JsonNode splice : collection.required("splices")) {
        int index = splice.required("index").asInt();
        List<String> range = members.subList(index, index + splice.required("remove").asInt());
        range.clear();
        splice.required("insert").forEach(member -> range.add(member.asText()));
        spliceCount.incrementAndGet();
      }
      byte[] body = ("[" + String.join(",", members) + "]").getBytes(StandardCharsets.UTF_8);
      entriesByKey.put(
          key, new Entry(key, Version.parse(collection.required("version").asText()), body, ""));
    }
  }

  private List<Item> createItems(Collection<Entry> entries, List<Item> previous) {
    List<Item> items = entries.stream().map(ListWriter::createItem).toList();
    for (int index = 0; index < previous.size(); index++) {
      context
          .guarantees()
          .addCase(
              Guarantee.WATCH_ORDER,
              items.get(index).version().compareTo(previous.get(index).version()) >= 0,
              items.get(index) + " followed " + previous.get(index));
    }
    return items;
  }

  private void recordRead(String node, long invokedNanos, List<Item> items) {
    long nowNanos = context.clock().getNanos();
    context
        .schedule()
        .accept(
            new Read(
                node,
                Math.min(invokedNanos, nowNanos),
                nowNanos,
                Read.Outcome.SERVED,
                items,
                List.of()));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
