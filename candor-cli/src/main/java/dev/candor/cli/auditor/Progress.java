package dev.candor.cli.auditor;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Where a restarted auditor continues, so that it writes the keys that the edges have cached.
 *
 * @param nextIndex the lowest index of the next round's group
 * @param cycle see {@link CanaryKeys#listKeys}
 * @param recentWrites saved before they are sent, since they may take effect during the next run
 */
record Progress(int nextIndex, long cycle, List<PlannedWrite> recentWrites) {
  /** Those of 32 rounds, which outlast the 15 s within which a write may take effect. */
  private static final int MAX_WRITE_COUNT = 64;

  record PlannedWrite(String key, String body) {
    /** Returns a write with a body that no other write has. */
    static PlannedWrite create(String key) {
      return new PlannedWrite(key, UUID.randomUUID().toString());
    }
  }

  /** Returns the progress during the round of {@code groupIndex}, which a restart repeats. */
  Progress startRound(int groupIndex) {
    return new Progress(groupIndex, groupIndex < nextIndex ? cycle + 1 : cycle, recentWrites);
  }

  Progress withWrites(List<PlannedWrite> writes) {
    return new Progress(
        nextIndex,
        cycle,
        Stream.concat(recentWrites.stream(), writes.stream())
            .skip(Math.max(0, recentWrites.size() + writes.size() - MAX_WRITE_COUNT))
            .toList());
  }

  Progress finishRound() {
    return new Progress(nextIndex + 1, cycle, recentWrites);
  }
}
