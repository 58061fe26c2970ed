package dev.candor.core.origin;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The positions that peers have reported and that no chain of this store has covered yet. */
final class Witnesses {
  private static final int MAX_EPOCH_COUNT = 64;

  private record Witness(String peerName, Position position) {}

  private static final Comparator<Witness> ORDER =
      Comparator.<Witness>comparingLong(witness -> witness.position.lineage().incarnation())
          .thenComparingLong(witness -> witness.position.lineage().writeCount())
          .thenComparingLong(witness -> witness.position.tick());

  private final Map<Long, Witness> furthestByEpoch = new LinkedHashMap<>();

  void add(String peerName, Position position) {
    furthestByEpoch.merge(
        position.lineage().epoch(),
        new Witness(peerName, position),
        (known, reported) -> ORDER.compare(reported, known) > 0 ? reported : known);
    if (furthestByEpoch.size() > MAX_EPOCH_COUNT) {
      furthestByEpoch.values().remove(Collections.min(furthestByEpoch.values(), ORDER));
    }
  }

  /** Discards what {@code chain} covers, and returns the furthest remaining position, if any. */
  OriginStatus.@Nullable Rollback findRollback(EpochChain chain) {
    furthestByEpoch.values().removeIf(witness -> !chain.contradicts(witness.position));
    if (furthestByEpoch.isEmpty()) {
      return null;
    }
    Witness furthest = Collections.max(furthestByEpoch.values(), ORDER);
    // The store's history left the witness's when the first later epoch began.
    EpochChain.Link divergence =
        chain.links().stream()
            .filter(link -> link.startTick() >= furthest.position.tick())
            .findFirst()
            .orElse(chain.links().getLast());
    return new OriginStatus.Rollback(
        furthest.peerName, furthest.position, divergence.startWriteCount());
  }
}
