package dev.candor.core.edge;

import dev.candor.core.cache.EntryBudget;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.causal.CausalState;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.read.ShardBudget;
import dev.candor.core.region.Fetcher;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Holds waiting reads, advances them when a fill or a stream does, and enforces their limits. */
final class ReadScheduler {
  static final int MAX_WAITING_KEY_COUNT = 65_536;

  /** Blocked reads also depend on time: the dependency timeout and the lease's age. */
  private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Spaces out scans of a long list, so that they take a bounded share of the mesh thread. */
  private static final long SCAN_DELAY_PER_READ_NANOS = 500;

  private record Hedge(PendingRead read, long dueNanos) {}

  private record Waiter(Consumer<ReadResult> callback, int budgetShard, int keyCount) {}

  private final PendingRead.Context context;

  /** In arrival order, which is also deadline order apart from {@link #shortReads}. */
  private final LinkedHashMap<PendingRead, Waiter> waiters = new LinkedHashMap<>();

  /** The reads with less than the full timeout. Each stays until its deadline. */
  private final PriorityQueue<PendingRead> shortReads =
      new PriorityQueue<>(
          (first, second) -> Long.compare(first.getDeadlineNanos(), second.getDeadlineNanos()));

  private final ArrayDeque<PendingRead> fetchedReads = new ArrayDeque<>();
  private final ArrayDeque<PendingRead> blockedReads = new ArrayDeque<>();
  private final ArrayDeque<Hedge> hedges = new ArrayDeque<>();
  private final ShardBudget budget;
  private long scannedRevision;
  private long scannedNanos = Stamps.NONE;

  ReadScheduler(
      Topology topology,
      CausalState state,
      EntryStore store,
      HitPath hitPath,
      Fetcher fetcher,
      MemoryBudget snapshotBudget) {
    budget = new ShardBudget(topology.shardCount(), MAX_WAITING_KEY_COUNT);
    context =
        new PendingRead.Context(
            topology,
            state,
            store,
            hitPath,
            fetcher,
            fetchedReads::add,
            new EntryBudget(store.getHeapSize(), snapshotBudget));
  }

  int getWaitingCount() {
    return waiters.size();
  }

  void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    int keyCount = request.keys().size();
    PendingRead read = new PendingRead(context, request, nowNanos + request.timeoutNanos());
    int shard = read.selectBusiestShard(budget);
    if (!budget.tryAcquire(shard, keyCount)) {
      callback.accept(new ReadResult.Refused(ReadResult.Cause.OVERLOADED, shard));
      return;
    }
    waiters.put(read, new Waiter(callback, shard, keyCount));
    advance(read, nowNanos);
    if (request.timeoutNanos() < ReadRequest.TIMEOUT_NANOS && waiters.containsKey(read)) {
      shortReads.add(read);
    }
    if (keyCount > 1 && waiters.containsKey(read)) {
      hedges.add(new Hedge(read, nowNanos + ReadRequest.HEDGE_DELAY_NANOS));
    }
  }

  void advanceReads(long nowNanos) {
    while (!fetchedReads.isEmpty()) {
      advance(fetchedReads.removeFirst(), nowNanos);
    }
    if (nowNanos >= getScanNanos()) {
      scannedRevision = context.state().getRevision();
      scannedNanos = nowNanos;
      for (int remaining = blockedReads.size(); remaining > 0; remaining--) {
        advance(blockedReads.removeFirst(), nowNanos);
      }
    }
    startDueHedges(nowNanos);
    while (!shortReads.isEmpty() && nowNanos >= shortReads.element().getDeadlineNanos()) {
      PendingRead read = shortReads.remove();
      if (waiters.containsKey(read)) {
        complete(read, read.createRefusal());
      }
    }
    while (nowNanos >= getExpiryNanos()) {
      PendingRead read = waiters.sequencedKeySet().getFirst();
      complete(read, read.createRefusal());
    }
  }

  /** Returns the time by which {@link #advanceReads} must run again. */
  long getDeadlineNanos(long nowNanos) {
    return fetchedReads.isEmpty()
        ? Math.min(getHedgeNanos(), Math.min(getScanNanos(), getExpiryNanos()))
        : nowNanos;
  }

  private void startDueHedges(long nowNanos) {
    while (nowNanos >= getHedgeNanos()) {
      PendingRead read = hedges.removeFirst().read;
      if (waiters.containsKey(read) && nowNanos < read.getDeadlineNanos()) {
        hedges.add(new Hedge(read, nowNanos + ReadRequest.HEDGE_DELAY_NANOS));
        if (read.isFetching() && budget.getTotalCount() <= ReadRequest.MAX_HEDGED_KEY_COUNT) {
          advance(read.createAttempt(), nowNanos);
        }
      }
    }
  }

  private long getHedgeNanos() {
    return hedges.isEmpty() ? Long.MAX_VALUE : hedges.getFirst().dueNanos;
  }

  private long getScanNanos() {
    if (blockedReads.isEmpty()) {
      return Long.MAX_VALUE;
    }
    boolean isChanged = scannedRevision != context.state().getRevision();
    return scannedNanos
        + blockedReads.size() * SCAN_DELAY_PER_READ_NANOS
        + (isChanged ? 0 : MAX_SCAN_INTERVAL_NANOS);
  }

  private long getExpiryNanos() {
    long expiryNanos =
        waiters.isEmpty()
            ? Long.MAX_VALUE
            : waiters.sequencedKeySet().getFirst().getDeadlineNanos();
    return shortReads.isEmpty()
        ? expiryNanos
        : Math.min(expiryNanos, shortReads.element().getDeadlineNanos());
  }

  private void advance(PendingRead read, long nowNanos) {
    if (!waiters.containsKey(read.getFirstAttempt())) {
      return;
    }
    ReadResult result = read.advance(nowNanos);
    if (result != null) {
      complete(read.getFirstAttempt(), result);
    } else if (!read.isFetching()) {
      blockedReads.add(read);
    }
  }

  private void complete(PendingRead read, ReadResult result) {
    Waiter waiter = Objects.requireNonNull(waiters.remove(read));
    budget.release(waiter.budgetShard, waiter.keyCount);
    read.releaseEntries();
    waiter.callback.accept(result);
  }
}
