package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The positions that peers have reported and that no chain of this store has covered yet. */
final class PeerPositions {
  private static final int MAX_EPOCH_COUNT = 64;

  private record SeenPosition(String peerName, Position position) {}

  private static final Comparator<SeenPosition> ORDER =
      Comparator.<SeenPosition>comparingLong(
              seenPosition -> seenPosition.position.lineage().incarnation())
          .thenComparingLong(seenPosition -> seenPosition.position.lineage().writeCount())
          .thenComparingLong(seenPosition -> seenPosition.position.tick());

  private final Map<Long, SeenPosition> furthestByEpoch = new LinkedHashMap<>();

  void add(String peerName, Position position) {
    furthestByEpoch.merge(
        position.lineage().epoch(),
        new SeenPosition(peerName, position),
        (known, reported) -> ORDER.compare(reported, known) > 0 ? reported : known);
    if (furthestByEpoch.size() > MAX_EPOCH_COUNT) {
      furthestByEpoch.values().remove(Collections.min(furthestByEpoch.values(), ORDER));
    }
  }

  Position findFurthestPosition() {
    return furthestByEpoch.values().stream()
        .max(ORDER)
        .map(SeenPosition::position)
        .orElse(Position.NONE);
  }

  /**
   * Discards what {@code chain} covers, and returns the furthest remaining position, if any.
   *
   * @param metadata the store's counters, with the writes of the current epoch
   */
  OriginStatus.@Nullable Rollback findRollback(EpochChain chain, ShardMetadata metadata) {
    furthestByEpoch.values().removeIf(seenPosition -> !chain.contradicts(seenPosition.position));
    if (furthestByEpoch.isEmpty()) {
      return null;
    }
    SeenPosition furthest = Collections.max(furthestByEpoch.values(), ORDER);
    // The store's history left the seen position's when the first later epoch began.
    EpochChain.Link divergence =
        chain.links().stream()
            .filter(link -> link.startTick() >= furthest.position.tick())
            .findFirst()
            .orElse(chain.links().getLast());
    // A placement update raises only the count, and a write without changes only the tick.
    boolean hasLaterWrites =
        metadata.writeCount > divergence.startWriteCount()
            && metadata.lastWriteTick > divergence.startTick();
    return new OriginStatus.Rollback(
        furthest.peerName, furthest.position, divergence.startWriteCount(), hasLaterWrites);
  }
}
