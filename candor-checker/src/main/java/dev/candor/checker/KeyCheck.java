package dev.candor.checker;

import dev.candor.checker.KeyTimeline.Change;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Checks the promises that concern one key at a time: integrity, durability and freshness. */
final class KeyCheck {
  private final History history;
  private final Findings findings;
  private final DependencyGraph graph;
  private final CommitOrderCheck commitOrder;
  private final long[] replacementVersions;
  private final boolean[] recentInputs;

  KeyCheck(History history, Findings findings, DependencyGraph graph) {
    this.history = history;
    this.findings = findings;
    this.graph = graph;
    commitOrder = new CommitOrderCheck(history);
    replacementVersions = new long[history.inputKeys.size()];
    recentInputs = new boolean[replacementVersions.length];
  }

  /**
   * Checks every key and adds the dependencies of its writes to the graph.
   *
   * @return for each served input, the lowest version of its shard at which it was certainly
   *     replaced, or {@link PackedVersions#NEVER}
   */
  long[] checkKeys() {
    int keyCount = history.keys.size();
    int[][] inputs =
        Indexes.groupRows(history.inputKeys.size(), keyCount, history.inputKeys::getInt);
    int[][] writes =
        Indexes.groupRows(history.writes.size(), keyCount, row -> history.writes.get(row).keyId());
    IntStream.range(0, keyCount)
        .parallel()
        .forEach(keyId -> checkKey(keyId, writes[keyId], inputs[keyId]));
    commitOrder.checkReads(findings);
    return replacementVersions;
  }

  /**
   * Returns whether freshness alone would have allowed the version before that of {@code input}.
   */
  boolean isRecentVersion(int input) {
    return recentInputs[input];
  }

  private void checkKey(int keyId, int[] writeRows, int[] inputs) {
    int[] servedInputs =
        Arrays.stream(inputs)
            .filter(input -> history.inputVersions.getLong(input) != PackedVersions.UNKNOWN)
            .toArray();
    if (history.derivedKeyIds.get(keyId)) {
      checkDerivedKey(servedInputs);
      return;
    }
    var writes = Arrays.stream(writeRows).mapToObj(history.writes::get).toList();
    var timeline = new KeyTimeline(history, findings, graph, keyId, writes, servedInputs);
    List<Change> changes = timeline.resolveChanges();
    timeline.checkWriteOrder();
    commitOrder.addKey(changes, servedInputs);

    // Suffix minima: element i describes changes i and above, which a read below change i misses.
    int changeCount = changes.size();
    long[] minVersions = changes.stream().mapToLong(Change::minVersion).toArray();
    long[] lowestVersions = new long[changeCount + 1];
    long[] earliestBindings = new long[changeCount + 1];
    lowestVersions[changeCount] = PackedVersions.NEVER;
    earliestBindings[changeCount] = PackedVersions.NEVER;
    for (int index = changeCount - 1; index >= 0; index--) {
      Change change = changes.get(index);
      lowestVersions[index] = Math.min(lowestVersions[index + 1], change.maxVersion());
      earliestBindings[index] = Math.min(earliestBindings[index + 1], change.bindingNanos());
    }
    for (int input : servedInputs) {
      int missed = Indexes.countBelow(minVersions, history.inputVersions.getLong(input) + 1);
      while (history.unlistedInputs.get(input) && leavesUnlisted(changes, missed)) {
        missed++;
      }
      replacementVersions[input] = lowestVersions[missed];
      checkFreshness(history, findings, input, earliestBindings[missed]);
      recentInputs[input] =
          missed > 0
              && changes.get(missed - 1).write() != null
              && earliestBindings[missed - 1]
                  >= history.readInvocations.getLong(history.inputReads.getInt(input))
                      - Promise.FRESHNESS_NANOS;
    }
  }

  /**
   * Returns whether an absent key is still absent at the end of the tick of the change at {@code
   * index}. Its collection then keeps its version.
   */
  private static boolean leavesUnlisted(List<Change> changes, int index) {
    if (index == changes.size()) {
      return false;
    }
    long tickStart = PackedVersions.getTickStart(changes.get(index).minVersion());
    int last = index;
    while (last + 1 < changes.size()
        && PackedVersions.getTickStart(changes.get(last + 1).maxVersion()) == tickStart) {
      last++;
    }
    return changes.get(last).bodyHash() == Item.ABSENT;
  }

  /** Requires one body for each version. Other checks compare that body with its sources. */
  private void checkDerivedKey(int[] servedInputs) {
    Map<Long, Integer> inputsByVersion = new HashMap<>();
    for (int input : servedInputs) {
      replacementVersions[input] = PackedVersions.NEVER;
      Integer other = inputsByVersion.putIfAbsent(history.inputVersions.getLong(input), input);
      if (other != null
          && history.inputHashes.getLong(other) != history.inputHashes.getLong(input)) {
        findings.addCase(
            Promise.INTEGRITY,
            false,
            history.readCompletions.getLong(history.inputReads.getInt(input)),
            () ->
                history.describeInput(input)
                    + " with another body than the "
                    + history.describeInput(other));
      }
    }
  }

  /** A stale answer from an origin means that the write itself is lost. */
  static void checkFreshness(History history, Findings findings, int input, long replacedNanos) {
    int read = history.inputReads.getInt(input);
    long invokedNanos = history.readInvocations.getLong(read);
    findings.addCase(
        history.isOrigin(history.readNodes.getInt(read)) ? Promise.DURABILITY : Promise.FRESHNESS,
        replacedNanos >= invokedNanos - Promise.FRESHNESS_NANOS,
        invokedNanos,
        () ->
            "%s, but a newer version was acknowledged %d ms earlier"
                .formatted(
                    history.describeInput(input), (invokedNanos - replacedNanos) / 1_000_000));
  }
}
