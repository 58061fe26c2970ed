package dev.candor.simulator.cluster;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A shard's durable state: one disk, or the committed log of its replicas. */
public final class SimulatedDisk {
  private static final long RETRY_NANOS = 20 * Scheduler.MILLISECOND;
  private static final long MEAN_LOOKUP_NANOS = 100 * Scheduler.MICROSECOND;
  private static final long MEAN_SCAN_NANOS = 5 * Scheduler.MILLISECOND;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final long commitNanos;
  private MemoryStore store = new MemoryStore();
  private long extraLatencyNanos;
  private long fullUntilNanos;

  SimulatedDisk(Scheduler scheduler, RandomGenerator random, long commitNanos) {
    this.scheduler = scheduler;
    this.random = random;
    this.commitNanos = commitNanos;
  }

  byte @Nullable [] readValue(byte[] key) {
    return store.openSnapshot().get(key);
  }

  public MemoryStore createBackup() {
    return store.createCopy();
  }

  /** Replaces the contents. Every replica must be down. */
  public void restoreBackup(MemoryStore backup) {
    store = backup;
  }

  /** Adds up to {@code latencyNanos} to each operation. */
  public void slowDownFor(long latencyNanos, long durationNanos) {
    extraLatencyNanos += latencyNanos;
    scheduler.scheduleAfter(durationNanos, () -> extraLatencyNanos -= latencyNanos);
  }

  /** Blocks commits, as a full disk does. */
  public void blockCommitsFor(long durationNanos) {
    fullUntilNanos = Math.max(fullUntilNanos, scheduler.getNowNanos() + durationNanos);
  }

  /** Returns the storage of one leader term, whose commits wait while it lacks a quorum. */
  Storage openStorage(Host host, BooleanSupplier hasQuorum) {
    return new TermStorage(host, hasQuorum);
  }

  private long drawLatencyNanos(long meanNanos) {
    return meanNanos / 2 + random.nextLong(meanNanos + extraLatencyNanos + 1);
  }

  private record Commit(
      Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {}

  /** A crash in the first half of a commit drops it; in the second, only its acknowledgement. */
  private final class TermStorage implements Storage {
    private final Host host;
    private final BooleanSupplier hasQuorum;
    private final ArrayDeque<Commit> commits = new ArrayDeque<>();

    TermStorage(Host host, BooleanSupplier hasQuorum) {
      this.host = host;
      this.hasQuorum = hasQuorum;
    }

    @Override
    public void commit(Function<StoreView, Mutations> builder, Consumer<StoreSnapshot> onDurable) {
      commits.add(new Commit(builder, onDurable));
      if (commits.size() == 1) {
        startCommit();
      }
    }

    @Override
    public <T> void read(ReadKind kind, Supplier<T> task, Consumer<@Nullable T> callback) {
      long meanNanos = kind == ReadKind.SCAN ? MEAN_SCAN_NANOS : MEAN_LOOKUP_NANOS;
      host.scheduleTask(drawLatencyNanos(meanNanos), _ -> callback.accept(task.get()));
    }

    private void startCommit() {
      host.scheduleTask(drawLatencyNanos(commitNanos) / 2, _ -> applyCommit());
    }

    private void applyCommit() {
      if (scheduler.getNowNanos() < fullUntilNanos || !hasQuorum.getAsBoolean()) {
        host.scheduleTask(RETRY_NANOS, _ -> applyCommit());
        return;
      }
      store.apply(commits.getFirst().builder.apply(store.openSnapshot()));
      StoreSnapshot snapshot = store.openSnapshot();
      host.scheduleTask(drawLatencyNanos(commitNanos) / 2, _ -> completeCommit(snapshot));
    }

    private void completeCommit(StoreSnapshot snapshot) {
      Commit commit = commits.removeFirst();
      if (!commits.isEmpty()) {
        startCommit();
      }
      commit.onDurable.accept(snapshot);
    }
  }
}
