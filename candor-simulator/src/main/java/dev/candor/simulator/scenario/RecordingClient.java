package dev.candor.simulator.scenario;

import dev.candor.checker.Event;
import dev.candor.checker.Item;
import dev.candor.checker.Node;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.client.Version;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.node.Role;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.SimulatedDatabase;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends operations to the cluster, and records what was sent and received as a history. */
final class RecordingClient {
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Consumer<Event> history;
  private final FillRecorder fills;

  /** For each unanswered operation, the action that records its timeout, and its start. */
  private final Map<Runnable, Long> timeouts = new LinkedHashMap<>();

  private long availableFromNanos = Long.MAX_VALUE;

  RecordingClient(Cluster cluster, Consumer<Event> history) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.history = history;
    fills = new FillRecorder(scheduler, history);
    cluster.setFillObserver(fills);
  }

  /** Requires every operation that is invoked from now on to succeed. */
  void requireAvailability() {
    availableFromNanos = Math.min(availableFromNanos, scheduler.getNowNanos());
  }

  void writeKeys(List<Change> changes, List<Version> after, Consumer<Version> onAcknowledged) {
    long invokedNanos = scheduler.getNowNanos();
    SimulatedDatabase database = cluster.getShardOf(changes.getFirst().key()).getDatabase();
    if (database != null) {
      List<Item> items =
          changes.stream().map(change -> Item.of(change.key(), null, change.body())).toList();
      history.accept(new Write(invokedNanos, invokedNanos, Write.Outcome.COMMITTED, items, after));
      database.commitChanges(
          changes,
          after,
          version -> {
            changes.forEach(change -> fills.recordWrite(change.key(), version));
            scheduler.scheduleAfter(1, () -> onAcknowledged.accept(version));
          });
      return;
    }
    WriteRequest request = new WriteRequest(changes, after);
    Runnable timeout = () -> recordWrite(request, invokedNanos, new WriteResult.Indeterminate());
    timeouts.put(timeout, invokedNanos);
    cluster
        .getShardOf(changes.getFirst().key())
        .writeKeys(
            request,
            result -> {
              timeouts.remove(timeout);
              recordWrite(request, invokedNanos, result);
              if (result instanceof WriteResult.Written(Version version)) {
                changes.forEach(change -> fills.recordWrite(change.key(), version));
                scheduler.scheduleAfter(1, () -> onAcknowledged.accept(version));
              }
            });
  }

  void readKeys(SimulatedEdge edge, ReadRequest request, Consumer<List<Value>> onServed) {
    readThrough(edge::readKeys, edge, request, onServed);
  }

  /** Records a read that {@code reader} performs at {@code edge}. */
  void readThrough(
      BiConsumer<ReadRequest, Consumer<ReadResult>> reader,
      SimulatedEdge edge,
      ReadRequest request,
      Consumer<List<Value>> onServed) {
    long invokedNanos = scheduler.getNowNanos();
    Runnable timeout = () -> recordRead(edge.getHost(), request, invokedNanos, null);
    timeouts.put(timeout, invokedNanos);
    reader.accept(
        request,
        result -> {
          timeouts.remove(timeout);
          recordRead(edge.getHost(), request, invokedNanos, result);
          if (result instanceof ReadResult.Served served) {
            scheduler.scheduleAfter(1, () -> onServed.accept(served.values()));
          }
        });
  }

  /** Reads {@code key} from its leader's store, which shows whether its writes are durable. */
  void readAtOrigin(String key) {
    long invokedNanos = scheduler.getNowNanos();
    SimulatedShard shard = cluster.getShardOf(key);
    Host host = shard.selectLeader().orElseThrow();
    Consumer<ShardReader.@Nullable Result> callback =
        result ->
            recordRead(
                host,
                new ReadRequest(List.of(key), List.of()),
                invokedNanos,
                result == null
                    ? null
                    : new ReadResult.Served(
                        List.of(result.versions().getFirst().getLast().value()),
                        ReadResult.Source.MISS));
    var lookup = new ShardReader.Lookup(key, ShardReader.Lookup.LATEST);
    host.executeTask(_ -> shard.getNode(host).getReader().read(List.of(lookup), callback));
  }

  /** Returns whether every operation that must succeed has been answered. */
  boolean isIdle() {
    return timeouts.values().stream().allMatch(invokedNanos -> invokedNanos < availableFromNanos);
  }

  /** Records each unanswered operation as timed out, and declares the nodes. */
  void completeHistory() {
    availableFromNanos = Long.MAX_VALUE;
    timeouts.keySet().forEach(Runnable::run);
    declareNodes();
  }

  FillRecorder getFillRecorder() {
    return fills;
  }

  private void declareNodes() {
    boolean aggregates =
        cluster.getSpec().edgeSettings().broadcast().usesAggregators(cluster.getShards().size());
    for (SimulatedShard shard : cluster.getShards()) {
      for (Host host : shard.getHosts()) {
        history.accept(
            Node.createOrigin(
                host.getName(), host.getPeer().region(), shard.getIndex(), aggregates));
      }
    }
    for (Host host : cluster.getNetwork().listHosts()) {
      if (host.getPeer().role() == Role.EDGE) {
        history.accept(Node.createEdge(host.getName(), host.getPeer().region()));
      }
    }
  }

  private void recordWrite(WriteRequest request, long invokedNanos, WriteResult result) {
    Version version = result instanceof WriteResult.Written written ? written.version() : null;
    Write.Outcome outcome =
        switch (result) {
          case WriteResult.Written _ -> Write.Outcome.ACKNOWLEDGED;
          case WriteResult.Refused _ -> Write.Outcome.REJECTED;
          case WriteResult.Indeterminate _ -> Write.Outcome.INDETERMINATE;
        };
    List<Item> items =
        request.changes().stream()
            .map(change -> Item.of(change.key(), version, change.body()))
            .toList();
    history.accept(
        new Write(invokedNanos, scheduler.getNowNanos(), outcome, items, request.after()));
    Invariant.AVAILABILITY.require(
        version != null || invokedNanos < availableFromNanos,
        () -> "the write of " + items.getFirst().key() + " ended as " + result);
  }

  private void recordRead(
      Host host, ReadRequest request, long invokedNanos, @Nullable ReadResult result) {
    List<Item> items = new ArrayList<>();
    Read.Outcome outcome = result == null ? Read.Outcome.FAILED : Read.Outcome.REFUSED;
    for (String key : request.keys()) {
      if (result instanceof ReadResult.Served served) {
        Value value = served.values().get(items.size());
        items.add(Item.of(key, value.version(), value.body()));
        outcome = Read.Outcome.SERVED;
      } else {
        items.add(Item.of(key, null, null));
      }
    }
    history.accept(
        new Read(
            host.getName(),
            invokedNanos,
            scheduler.getNowNanos(),
            outcome,
            items,
            request.after()));
    Invariant.AVAILABILITY.require(
        outcome == Read.Outcome.SERVED || invokedNanos < availableFromNanos,
        () -> host.getName() + " answered " + request + " with " + result);
  }
}
