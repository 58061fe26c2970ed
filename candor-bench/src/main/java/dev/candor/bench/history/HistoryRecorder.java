package dev.candor.bench.history;

import static dev.candor.checker.Node.createEdge;
import static dev.candor.checker.Node.createOrigin;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import dev.candor.checker.Event;
import dev.candor.checker.Exclusion;
import dev.candor.checker.Item;
import dev.candor.checker.Preload;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.client.Version;
import dev.candor.core.broadcast.BroadcastSettings;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns exchanges into history events. To bound a history's size, a run records every operation on
 * one workload key in {@code samplingPeriod}.
 */
public record HistoryRecorder(Consumer<Event> events, int samplingPeriod) {
  /** Declares the nodes, and that keys may have been written before the history began. */
  public void declareCluster(Cluster cluster) {
    events.accept(new Preload("/bench/", List.of()));
    events.accept(new Exclusion(Exclusion.Cause.SHORT_PAUSE));
    boolean aggregates = BroadcastSettings.DEFAULT.usesAggregators(cluster.getShardCount());
    cluster
        .origins()
        .forEach(
            node ->
                events.accept(createOrigin(node.name(), node.region(), node.shard(), aggregates)));
    cluster.edges().forEach(node -> events.accept(createEdge(node.name(), node.region())));
  }

  public boolean isSampled(int keyIndex) {
    return keyIndex % samplingPeriod == 0;
  }

  /** Records a write of one shard's {@code items}, whose versions come from {@code response}. */
  public void recordWrite(
      List<Item> items, @Nullable String after, Interval time, Response response) {
    Write.Outcome outcome =
        response.isRejected() ? Write.Outcome.REJECTED : Write.Outcome.INDETERMINATE;
    List<Item> results = items;
    if (response.isAcknowledged()) {
      Version version = response.getVersion();
      outcome = Write.Outcome.ACKNOWLEDGED;
      results = items.stream().map(item -> new Item(item.key(), version, item.bodyHash())).toList();
    }
    events.accept(
        new Write(
            time.startNanos(),
            time.endNanos(),
            outcome,
            results,
            after == null ? List.of() : List.of(Version.parse(after))));
  }

  public void recordRead(Node edge, String key, Interval time, Response response) {
    Item item =
        Item.of(
            key,
            response.isServed() ? response.getVersion() : null,
            response.status() == 200 ? response.body() : null);
    recordItems(edge, List.of(item), time, response);
  }

  /** Records the entries of a snapshot response whose key is in {@code keys}. */
  public void recordSnapshot(Node edge, List<String> keys, Interval time, Response response) {
    List<Item> items =
        response.isServed()
            ? SnapshotBody.parse(response).entries().stream()
                .filter(entry -> keys.contains(entry.key()))
                .map(
                    entry ->
                        Item.of(
                            entry.key(),
                            Version.parse(entry.version()),
                            entry.value() == null
                                ? null
                                : entry.value().getBytes(StandardCharsets.UTF_8)))
                .toList()
            : keys.stream().map(key -> Item.of(key, null, null)).toList();
    recordItems(edge, items, time, response);
  }

  private void recordItems(Node edge, List<Item> items, Interval time, Response response) {
    Read.Outcome outcome = response.status() == 503 ? Read.Outcome.REFUSED : Read.Outcome.FAILED;
    events.accept(
        new Read(
            edge.name(),
            time.startNanos(),
            time.endNanos(),
            response.isServed() ? Read.Outcome.SERVED : outcome,
            items,
            List.of()));
  }
}
