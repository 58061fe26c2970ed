package dev.candor.checker;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks that no response shows a commit without one that had returned before it was sent. */
final class CommitOrderCheck {
  private final History history;

  /** For each input, when the commit that it shows was sent. */
  private final long[] sentNanos;

  /** For each input, when the first commit that it certainly misses had returned. */
  private final long[] missedNanos;

  CommitOrderCheck(History history) {
    this.history = history;
    boolean hasCommits =
        history.writes.stream().anyMatch(write -> write.outcome() == Write.Outcome.COMMITTED);
    sentNanos = new long[hasCommits ? history.inputKeys.size() : 0];
    missedNanos = new long[sentNanos.length];
    Arrays.fill(sentNanos, Long.MIN_VALUE);
    Arrays.fill(missedNanos, Long.MAX_VALUE);
  }

  /** Records the inputs of one key, whose {@code changes} are ordered. Thread-safe across keys. */
  void addKey(List<KeyTimeline.Change> changes, int[] servedInputs) {
    if (sentNanos.length == 0) {
      return;
    }
    NavigableMap<Long, Long> earliestReturns =
        new TreeMap<>(Map.of(Long.MAX_VALUE, Long.MAX_VALUE));
    Map<Long, Long> earliestSendsByHash = new HashMap<>();
    for (KeyTimeline.Change change : changes.reversed()) {
      History.KeyWrite write = change.write();
      if (write != null && write.outcome() == Write.Outcome.COMMITTED) {
        earliestReturns.put(
            change.minVersion(),
            Math.min(write.completedNanos(), earliestReturns.firstEntry().getValue()));
        earliestSendsByHash.merge(write.bodyHash(), write.invokedNanos(), Math::min);
      }
    }
    earliestSendsByHash.remove(Item.ABSENT); // A 404 does not identify its delete.
    for (int input : servedInputs) {
      sentNanos[input] =
          earliestSendsByHash.getOrDefault(history.inputHashes.getLong(input), Long.MIN_VALUE);
      missedNanos[input] =
          earliestReturns.higherEntry(history.inputVersions.getLong(input)).getValue();
    }
  }

  void checkReads(Findings findings) {
    for (int read = 0; sentNanos.length > 0 && read < history.getReadCount(); read++) {
      List<Integer> inputs =
          IntStream.range(history.getInputStart(read), history.getInputEnd(read)).boxed().toList();
      if (inputs.size() < 2) {
        continue;
      }
      int latest = Collections.max(inputs, Comparator.comparingLong(input -> sentNanos[input]));
      int stalest = Collections.min(inputs, Comparator.comparingLong(input -> missedNanos[input]));
      if (sentNanos[latest] != Long.MIN_VALUE) {
        findings.addCase(
            Promise.COMMIT_ORDER,
            missedNanos[stalest] >= sentNanos[latest],
            history.readInvocations.getLong(read),
            () ->
                history.describeInput(stalest)
                    + ", which was replaced before the commit of "
                    + history.keys.getName(history.inputKeys.getInt(latest))
                    + " in the same response was sent");
      }
    }
  }
}
