package dev.candor.cli.auditor;

import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Violation;
import dev.candor.checker.Write;
import dev.candor.client.Version;
import dev.candor.core.causal.EpochChain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Finds the versions that {@code candor store accept-loss} has given to canary keys. A client knows
 * them by their jump of ticks, and by the index 0, which no write has.
 *
 * @param writes one for each such version, as if its body had been written again
 * @param violations one for each of those whose body is not the last acknowledged one
 */
record AcceptedLosses(List<Write> writes, List<Violation> violations) {
  /** {@code knownWrites} must include each key's last acknowledged write before {@code reads}. */
  static AcceptedLosses findLosses(List<Write> knownWrites, List<Read> reads) {
    var losses = new AcceptedLosses(new ArrayList<>(), new ArrayList<>());
    List<Write> allWrites = new ArrayList<>(knownWrites);
    reads.stream()
        .filter(read -> read.outcome() == Read.Outcome.SERVED)
        .sorted(Comparator.comparingLong(Read::completedNanos))
        .forEachOrdered(
            read -> read.items().forEach(item -> losses.addItem(item, read, allWrites)));
    return losses;
  }

  private void addItem(Item item, Read read, List<Write> allWrites) {
    Version version = Objects.requireNonNull(item.version());
    List<Write> ownWrites =
        allWrites.stream().filter(write -> getItem(write).key().equals(item.key())).toList();
    Write previous =
        ownWrites.stream()
            .filter(write -> write.outcome() == Write.Outcome.ACKNOWLEDGED)
            .filter(write -> getVersion(write).compareTo(version) <= 0)
            .max(Comparator.comparing(AcceptedLosses::getVersion))
            .orElse(null);
    if (previous == null
        || version.index() != 0
        || version.tick() - getVersion(previous).tick() < EpochChain.LOSS_JUMP_TICKS / 2) {
      return;
    }
    var raise =
        new Write(
            Math.min(previous.completedNanos(), read.completedNanos()),
            read.completedNanos(),
            Write.Outcome.ACKNOWLEDGED,
            List.of(item),
            List.of());
    allWrites.add(raise);
    writes.add(raise);
    if (getItem(previous).bodyHash() != item.bodyHash()
        && ownWrites.stream()
            .filter(write -> write.outcome() == Write.Outcome.INDETERMINATE)
            .noneMatch(write -> getItem(write).bodyHash() == item.bodyHash())) {
      violations.add(
          new Violation(
              Promise.DURABILITY,
              read.completedNanos(),
              "shard %d lost the write %s of %s, and serves an earlier state as %s after accept-loss"
                  .formatted(version.shard(), getVersion(previous), item.key(), version)));
    }
  }

  private static Item getItem(Write write) {
    return write.items().getFirst();
  }

  private static Version getVersion(Write write) {
    return Objects.requireNonNull(getItem(write).version());
  }
}
