package dev.candor.server.origin;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.origin.IdempotencyKey;
import dev.candor.core.origin.OriginMessage.RepeatAnswer;
import dev.candor.core.origin.OriginMessage.RepeatQuery;
import dev.candor.core.origin.PlacementChange;
import dev.candor.core.origin.PriorResults;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.core.origin.WriteResult.Cause;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.Placement;
import dev.candor.server.store.CommitLog;
import dev.candor.server.store.StoreIdentity;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes an idempotency key hold across a {@link PlacementChange}. Each shard remembers only its own
 * writes, so a write of a key that has moved here waits until the key's former shards have said
 * that it is no repeat. An instance belongs to one leadership, and to the mesh thread.
 */
final class FormerOwnerCheck {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Waiter(
      RepeatQuery query,
      BitSet awaitedShards,
      long startNanos,
      boolean isWrite,
      Consumer<@Nullable WriteResult> callback) {}

  private final NodeContext context;
  private final CommitLog log;
  private final Storage storage;
  private final int shard;
  private final long fingerprint;

  private final PriorResults priorResults;
  private final Map<Long, Waiter> waitersByQueryId = new LinkedHashMap<>();
  private volatile List<Placement> formerPlacements;
  private long remainingNanos = PlacementChange.RETENTION_NANOS;
  private long lastPollNanos;

  FormerOwnerCheck(NodeContext context, CommitLog log, Storage storage) {
    this.context = context;
    this.log = log;
    this.storage = storage;
    shard = context.config().origin().shard();
    fingerprint = context.config().computePlacementFingerprint();

    PlacementChange change =
        Objects.requireNonNullElse(
            log.ownership().recentChange(), new PlacementChange(List.of(), 0));
    priorResults = new PriorResults(shard, change.tick());
    formerPlacements =
        change.formerRules().stream()
            .map(rules -> Placement.parseRules(context.topology().shardCount(), rules))
            .toList();
    lastPollNanos = context.clock().readNanos();
  }

  /** Returns whether any write may have to wait. Thread-safe. */
  boolean isActive() {
    return !formerPlacements.isEmpty();
  }

  /** Calls back with null if {@code request} may be written here, and otherwise with its result. */
  void checkWrite(WriteRequest request, Consumer<@Nullable WriteResult> callback, long nowNanos) {
    IdempotencyKey key = request.delivery().idempotencyKey();
    if (key != null && isActive()) {
      BitSet formerShards = findFormerShards(request.changes().getKeys());
      if (!formerShards.isEmpty()) {
        addWaiter(new Waiter(createQuery(key), formerShards, nowNanos, true, callback));
        return;
      }
    }
    callback.accept(null);
  }

  /** Calls back with the result that {@code formerShard} recorded before its change, or null. */
  void queryShard(
      int formerShard,
      IdempotencyKey key,
      Consumer<@Nullable WriteResult> callback,
      long nowNanos) {
    BitSet shards = new BitSet();
    shards.set(formerShard);
    addWaiter(new Waiter(createQuery(key), shards, nowNanos, false, callback));
  }

  /** Thread-safe. */
  List<Placement> listFormerPlacements() {
    return formerPlacements;
  }

  /** Answers {@code query}. The caller has proven that this replica still leads. */
  void onQuery(Address sender, RepeatQuery query) {
    if (query.fingerprint() == fingerprint) {
      storage.read(
          Storage.ReadKind.SCAN,
          () -> createAnswer(query),
          answer -> {
            if (answer != null) {
              context.transport().send(sender, answer);
            }
          });
    }
  }

  void onAnswer(RepeatAnswer answer) {
    Waiter waiter = waitersByQueryId.get(answer.queryId());
    if (waiter == null) {
      return;
    }
    waiter.awaitedShards.clear(answer.shard());
    WriteResult result =
        switch (answer.kind()) {
          case NONE -> null;
          case WRITTEN ->
              new WriteResult.Written(new Version(answer.shard(), answer.tick(), answer.index()));
          case PRECONDITION_FAILED -> new WriteResult.Refused(Cause.PRECONDITION_FAILED);
          case OTHER_CONTENT -> new WriteResult.Refused(Cause.IDEMPOTENCY_KEY_REUSED);
        };
    if (answer.kind() == RepeatAnswer.Kind.OTHER_CONTENT && waiter.isWrite) {
      // That can be another part of the same batch. If this shard's log has the key, it answers.
      waitersByQueryId.remove(answer.queryId());
      storage.read(
          Storage.ReadKind.SCAN,
          () -> hasOwnResult(waiter.query.key()),
          hasResult -> {
            if (hasResult == null) {
              waiter.callback.accept(new WriteResult.Refused(Cause.NOT_SERVING));
            } else {
              waiter.callback.accept(hasResult ? null : result);
            }
          });
    } else if (result != null || waiter.awaitedShards.isEmpty()) {
      completeWaiter(waiter, result);
    }
  }

  void poll(long nowNanos) {
    if (nowNanos - lastPollNanos < QUERY_INTERVAL_NANOS) {
      return;
    }
    // A jump of the clock is no elapsed time.
    remainingNanos -= (nowNanos - lastPollNanos) % LeaseClock.JUMP_NANOS;
    lastPollNanos = nowNanos;
    if (!context.transport().getAdmission().getShardsByOriginWithOtherRules().isEmpty()) {
      // Such an origin still splits batches by the former rules.
      remainingNanos = PlacementChange.RETENTION_NANOS;
    }
    for (Waiter waiter : List.copyOf(waitersByQueryId.values())) {
      if (nowNanos - waiter.startNanos > TIMEOUT_NANOS) {
        completeWaiter(waiter, new WriteResult.Refused(Cause.PLACEMENT_CHANGING));
      } else {
        sendQueries(waiter);
      }
    }
    if (remainingNanos < 0 && isActive()) {
      formerPlacements = List.of();
      storage.commit(_ -> PlacementChange.createDelete(), StoreSnapshot::close);
    }
  }

  void refuseWaiters() {
    List.copyOf(waitersByQueryId.values())
        .forEach(waiter -> completeWaiter(waiter, new WriteResult.Refused(Cause.NOT_SERVING)));
  }

  private RepeatQuery createQuery(IdempotencyKey key) {
    return new RepeatQuery(StoreIdentity.createId(), fingerprint, key);
  }

  private void addWaiter(Waiter waiter) {
    waitersByQueryId.put(waiter.query.queryId(), waiter);
    sendQueries(waiter);
  }

  private void completeWaiter(Waiter waiter, @Nullable WriteResult result) {
    waitersByQueryId.remove(waiter.query.queryId());
    waiter.callback.accept(result);
  }

  private BitSet findFormerShards(List<String> keys) {
    BitSet shards = new BitSet();
    for (String key : keys) {
      if (!Keys.isReserved(key)) {
        formerPlacements.forEach(placement -> shards.set(placement.applyAsInt(key)));
      }
    }
    shards.clear(shard);
    return shards;
  }

  private void sendQueries(Waiter waiter) {
    waiter.awaitedShards.stream()
        .mapToObj(context.topology().origins()::get)
        .flatMap(List::stream)
        .forEach(replica -> context.transport().send(replica, waiter.query));
  }

  private boolean hasOwnResult(IdempotencyKey key) {
    try (StoreSnapshot view = log.openSnapshot()) {
      return new PriorResults(shard, Long.MAX_VALUE).findResult(view, key) != null;
    }
  }

  private RepeatAnswer createAnswer(RepeatQuery query) {
    try (StoreSnapshot view = log.openSnapshot()) {
      WriteResult result = priorResults.findResult(view, query.key());
      if (result instanceof WriteResult.Written(Version version)) {
        return new RepeatAnswer(
            query.queryId(), shard, RepeatAnswer.Kind.WRITTEN, version.tick(), version.index());
      }
      RepeatAnswer.Kind kind = RepeatAnswer.Kind.NONE;
      if (result instanceof WriteResult.Refused(Cause cause)) {
        kind =
            cause == Cause.PRECONDITION_FAILED
                ? RepeatAnswer.Kind.PRECONDITION_FAILED
                : RepeatAnswer.Kind.OTHER_CONTENT;
      }
      return new RepeatAnswer(query.queryId(), shard, kind, 0, 0);
    }
  }
}
