package dev.candor.core.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The results in the {@link IdempotencyLog} that precede a {@link PlacementChange}. No commit adds
 * to them. Confined to the thread that scans the store.
 */
public final class PriorResults {
  private final int shard;
  private final long endTick;
  private long @Nullable [] sortedHashes;

  public PriorResults(int shard, long endTick) {
    this.shard = shard;
    this.endTick = endTick;
  }

  /** Returns the answer to a repeat, or null if no write before the change had {@code key}. */
  public @Nullable WriteResult findResult(StoreView view, IdempotencyKey key) {
    if (sortedHashes == null) {
      LongStream.Builder hashes = LongStream.builder();
      scanRecords(
          view,
          (_, outcomes) -> outcomes.forEach(outcome -> hashes.add(outcome.key().firstHash())));
      sortedHashes = hashes.build().sorted().toArray();
    }
    List<WriteResult> results = new ArrayList<>();
    if (Arrays.binarySearch(sortedHashes, key.firstHash()) >= 0) {
      scanRecords(
          view,
          (tick, outcomes) ->
              Optional.ofNullable(IdempotencyLog.matchOutcome(outcomes, key, shard, tick))
                  .ifPresent(results::add));
    }
    return results.isEmpty() ? null : results.getFirst();
  }

  private void scanRecords(StoreView view, BiConsumer<Long, List<IdempotencyLog.Outcome>> visitor) {
    view.scan(
        StoreKeys.forIdempotencyLog(0),
        StoreKeys.forIdempotencyLog(endTick),
        (key, value) ->
            visitor.accept(StoreKeys.getNumber(key), IdempotencyLog.decodeRecord(value)));
  }
}
