package dev.candor.core.origin;

import dev.candor.core.delta.CommitTimes;
import dev.candor.core.delta.KeyHashes;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the ticks of one epoch from crossing the instants of a source's commits, and describes them
 * in each delta. On a shard without a source it has no effect.
 */
final class CommitInstants {
  private final StampAuthority authority;

  /** 0 until the first fence, whose instant is not before any that an earlier leader sealed. */
  private long openInstant;

  private long sealedInstant;
  private long queuedInstant;

  private CommitTimes.@Nullable Span runningSpan;
  private List<PendingWrite> runningWrites = List.of();

  CommitInstants(StampAuthority authority) {
    this.authority = authority;
  }

  /**
   * Returns the last instant that the next commit may include. A shard that is several instants
   * behind must skip boundaries. It keeps the multiple of the highest power of two, so that slow
   * shards keep the same ones.
   */
  long selectLastInstant(Collection<PendingWrite> queue) {
    long first = findFirstInstant(queue);
    long last = queuedInstant - 1;
    return first == 0 || last < first
        ? Long.MAX_VALUE
        : last & -Long.highestOneBit((first - 1) ^ last);
  }

  void recordQueued(WriteRequest request) {
    queuedInstant = request.instant() == 0 ? queuedInstant : request.instant();
  }

  /** Returns whether a sealed commit ended at a boundary, and left later writes in the queue. */
  boolean hasRemainder() {
    return sealedInstant != 0 && queuedInstant > sealedInstant;
  }

  void startCommit(long tick, List<PendingWrite> writes) {
    if (authority.hasDatabase() && !writes.isEmpty()) {
      long first = findFirstInstant(writes);
      runningWrites = writes;
      runningSpan =
          first == 0
              ? new CommitTimes.Span(tick - 1, tick, getLatestInstant(), getLatestInstant())
              : new CommitTimes.Span(tick - 1, tick, first, findFirstInstant(writes.reversed()));
    }
  }

  /** Returns the times of the delta {@code (fromTick, toTick]}. */
  @Nullable CommitTimes sealTicks(long fromTick, long toTick) {
    if (!authority.hasDatabase()) {
      return null;
    }
    List<CommitTimes.Span> spans = List.of();
    if (runningSpan != null && runningSpan.toTick() <= toTick) {
      spans =
          List.of(
              runningSpan.withMargins(
                  collectKeys(runningSpan.firstInstant(), CommitTimes.Margin.START),
                  collectKeys(runningSpan.lastInstant(), CommitTimes.Margin.END)));
      runningWrites = List.of();
      sealedInstant = runningSpan.lastInstant();
      runningSpan = null;
    }
    boolean isFirst = openInstant == 0;
    // The first times describe all history, which needs a new tick to reach the edges.
    openInstant =
        authority.getFenceInstant() == 0 || (isFirst && fromTick == toTick)
            ? 0
            : getLatestInstant();
    return isFirst && openInstant != 0
        ? describeHistory(toTick)
        : new CommitTimes(openInstant, authority.getClockOffset(), spans);
  }

  /** Returns the times of a delta that ends at the sealed {@code tick}, and may start anywhere. */
  @Nullable CommitTimes describeHistory(long tick) {
    return authority.hasDatabase()
        ? new CommitTimes(openInstant, authority.getClockOffset(), List.of()).withoutHistory(tick)
        : null;
  }

  private KeyHashes collectKeys(long instant, CommitTimes.Margin margin) {
    KeyHashes keys = KeyHashes.NONE;
    for (PendingWrite write : runningWrites) {
      if (write.getRequest().margin() == margin && write.getRequest().instant() == instant) {
        keys = keys.union(write.getMarginKeys());
      }
    }
    return keys;
  }

  private long getLatestInstant() {
    return Math.max(sealedInstant, authority.getFenceInstant());
  }

  private long findFirstInstant(Collection<PendingWrite> writes) {
    return queuedInstant == 0
        ? 0
        : writes.stream()
            .mapToLong(write -> write.getRequest().instant())
            .filter(instant -> instant != 0)
            .findFirst()
            .orElse(0);
  }
}
