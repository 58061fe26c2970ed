package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.repair.DeltaLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One shard's stream as a node offers it to subscribers. */
final class Feed {
  final int shard;
  final DeltaLog log;
  @Nullable EpochChain chain;
  int subscriberCount;

  /** The head of the log at the last flush: the tick of a subscriber that has kept up. */
  long flushedTick;

  /** The deltas since the last flush, which such a subscriber gets without a read of the log. */
  List<Delta> unflushedDeltas = List.of();

  private long cachedTick;
  private List<Delta> cachedDeltas = List.of();

  Feed(int shard, long logBytes) {
    this.shard = shard;
    this.log = new DeltaLog(logBytes);
  }

  /** Returns the last epoch of {@code chain}, or 0. */
  static long getEpoch(@Nullable EpochChain chain) {
    return chain == null ? 0 : chain.getCurrentEpoch();
  }

  void append(Delta delta, boolean isRelay) {
    log.append(delta, isRelay);
    if (subscriberCount == 0) {
      finishFlush();
    } else if (!DeltaLog.isBulk(delta)) {
      if (unflushedDeltas.isEmpty()) {
        unflushedDeltas = new ArrayList<>(2);
      }
      unflushedDeltas.add(delta);
    }
  }

  /** Reads the log. Subscribers at the same tick share one merge until the next flush. */
  List<Delta> readSince(long tick) {
    if (cachedTick != tick) {
      cachedTick = tick;
      cachedDeltas = log.readSince(tick);
    }
    return cachedDeltas;
  }

  void finishFlush() {
    flushedTick = log.getHeadTick();
    // Storing a reference, even an unchanged one, makes the collector scan this object.
    if (cachedTick != 0 || !unflushedDeltas.isEmpty()) {
      cachedTick = 0;
      cachedDeltas = List.of();
      unflushedDeltas = List.of();
    }
  }

  /** Discards every delta, as when the stream starts anew. */
  void clear() {
    log.clear();
    finishFlush();
  }
}
