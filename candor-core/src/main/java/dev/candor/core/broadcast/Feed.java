package dev.candor.core.broadcast;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.repair.FrameLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams that a node offers to its subscribers. Arrays are indexed by shard. */
final class Feed {
  static final long LOG_BYTES = 24 << 20;

  /** Inside a packed host, whose root has the rest: about 4 s of the reference stream. */
  static final long PACKED_LOG_BYTES = 4 << 20;

  private record Request(int shard, long tick) {}

  final FrameLog log;

  /** The heads of the log at the last flush: the ticks of a subscriber that has kept up. */
  final long[] flushedTicks;

  /** The last epoch of each chain, or 0. */
  final long[] epochs;

  private final int firstShard;
  private final @Nullable EpochChain[] chains;

  private final Map<Request, List<DeltaRow>> answers = new HashMap<>();

  /** Creates a feed of the shards {@code [firstShard, endShard)}. */
  Feed(int firstShard, int endShard) {
    this.firstShard = firstShard;
    log = new FrameLog(firstShard, endShard, LOG_BYTES);
    flushedTicks = new long[endShard];
    chains = new EpochChain[endShard];
    epochs = new long[endShard];
  }

  int getShardCount() {
    return chains.length - firstShard;
  }

  boolean hasShard(int shard) {
    return shard >= firstShard && shard < chains.length;
  }

  @Nullable EpochChain getChain(int shard) {
    return chains[shard];
  }

  /** Returns the last epoch of the shard's chain, or 0. */
  long getEpoch(int shard) {
    return epochs[shard];
  }

  void setChain(int shard, @Nullable EpochChain chain) {
    chains[shard] = chain;
    epochs[shard] = chain == null ? 0 : chain.getCurrentEpoch();
  }

  /** Reads the log. Subscribers at the same tick share one merge until the next flush. */
  List<DeltaRow> readSince(int shard, long tick) {
    return answers.computeIfAbsent(new Request(shard, tick), _ -> log.readSince(shard, tick));
  }

  void finishFlush() {
    log.copyHeadTicks(flushedTicks);
    answers.clear();
  }

  /** Discards every row of {@code shard}, as when its stream starts anew. */
  void clear(int shard) {
    log.clear(shard);
    flushedTicks[shard] = 0;
  }
}
