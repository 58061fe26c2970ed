package dev.candor.server.postgres;

import dev.candor.core.lease.Stamps;
import dev.candor.server.postgres.failover.FenceAuthority;
import dev.candor.server.postgres.failover.StandbyMonitor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The streamed fences that the {@link StandbyMonitor} has not proven. The stream's thread calls it.
 */
final class PendingFences {
  /** Over 2 s of fences. An older one yields no lease, and its version requests have timed out. */
  private static final int MAX_FENCE_COUNT = 512;

  private static final long REPORT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Every commit before {@code instant} has been streamed. */
  record Fence(long startNanos, long commitLsn, long instant) {}

  private final StandbyMonitor standbys;
  private final SourceStatus status;
  private final Deque<Fence> fences = new ArrayDeque<>();
  private final long sessionStartNanos;
  private long completedNanos = Stamps.NONE;
  private long provenLsn;
  private long provenInstant;

  PendingFences(StandbyMonitor standbys, SourceStatus status, long sessionStartNanos) {
    this.sessionStartNanos = sessionStartNanos;
    this.standbys = standbys;
    this.status = status;
  }

  void addFence(Fence fence) {
    if (fences.size() == MAX_FENCE_COUNT) {
      fences.removeFirst();
    }
    fences.addLast(fence);
    Fence oldest = fences.getFirst();
    status.setMissingStandby(
        fence.startNanos - oldest.startNanos > REPORT_DELAY_NANOS
            ? standbys.findProblem(oldest.startNanos)
            : null);
  }

  /** Returns the start of the latest fence that counts, or {@link Stamps#NONE}. */
  long getCompletedNanos() {
    return completedNanos;
  }

  /** Returns an instant before which no other server had a commit of the application, or 0. */
  long getProvenInstant() {
    return provenInstant;
  }

  /**
   * Blocks until no standby can have been promoted before {@code commit}, or no lease is left. Its
   * write claims that the shard has every commit before its instant.
   *
   * @param commit starts after the transaction had committed
   */
  void awaitProof(Fence commit, LongSupplier clock) throws InterruptedException {
    // The lease of an earlier session or leader may still be live.
    long deadlineNanos =
        Math.max(completedNanos, sessionStartNanos) + FenceAuthority.LEASE_EXPIRY_WAIT.toNanos();
    while (standbys.findProblem(commit.startNanos) != null && clock.getAsLong() < deadlineNanos) {
      Thread.sleep(1);
    }
    recordProvenCommit(commit.commitLsn, commit.instant);
  }

  /** Records a commit that was made while this server was the application's primary. */
  private void recordProvenCommit(long commitLsn, long instant) {
    if (commitLsn > provenLsn) {
      provenLsn = commitLsn;
      provenInstant = instant;
    }
  }

  /** Returns the latest fence that counts, or null if it has been returned before. */
  @Nullable Fence takeCompleted() {
    Fence latest = null;
    while (!fences.isEmpty() && standbys.findProblem(fences.getFirst().startNanos) == null) {
      latest = fences.removeFirst();
    }
    if (latest == null) {
      return null;
    }
    completedNanos = latest.startNanos;
    recordProvenCommit(latest.commitLsn, latest.instant);
    return latest;
  }
}
