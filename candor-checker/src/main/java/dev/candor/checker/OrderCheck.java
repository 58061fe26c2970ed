package dev.candor.checker;

import dev.candor.client.Version;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/**
 * Checks causal order, consistent pages and no resurrection. Each edge's reads are visited in order
 * of invocation, against everything that the edge had finished serving by then.
 */
final class OrderCheck {
  private final History history;
  private final Findings findings;
  private final DependencyGraph graph;
  private final long[] replacementVersions;
  private final IntPredicate isRecentVersion;
  private final LongAdder decisiveCaseCount = new LongAdder();

  OrderCheck(
      History history,
      Findings findings,
      DependencyGraph graph,
      long[] replacementVersions,
      IntPredicate isRecentVersion) {
    this.isRecentVersion = isRecentVersion;
    this.history = history;
    this.findings = findings;
    this.graph = graph;
    this.replacementVersions = replacementVersions;
  }

  /** Returns {@link CheckReport#decisiveCausalCaseCount}. */
  long checkEdges() {
    int[][] reads =
        Indexes.groupRows(
            history.getReadCount(), history.nodeNames.size(), history.readNodes::getInt);
    IntStream.range(0, reads.length)
        .parallel()
        .filter(nodeId -> !history.isOrigin(nodeId))
        .forEach(
            nodeId -> checkEdge(Arrays.stream(reads[nodeId]).filter(history::isServed).toArray()));
    return decisiveCaseCount.sum();
  }

  private void checkEdge(int[] reads) {
    int[] byCompletion = Indexes.sortRows(reads, history.readCompletions::getLong);
    Past servedPast =
        new Past(
            graph, Arrays.stream(reads).mapToLong(this::getLowestQueriedVersion).min().orElse(0));
    var highestInputByKey = new Int2IntHashMap(-1);
    int completedCount = 0;
    for (int read : Indexes.sortRows(reads, history.readInvocations::getLong)) {
      long invokedNanos = history.readInvocations.getLong(read);
      while (history.readCompletions.getLong(byCompletion[completedCount]) < invokedNanos) {
        forEachInput(
            byCompletion[completedCount++],
            input -> {
              servedPast.addVersion(history.getInputShard(input), getVersion(input), input);
              int keyId = history.inputKeys.getInt(input);
              int highest = highestInputByKey.get(keyId);
              if (!history.unlistedInputs.get(input)
                  && (highest < 0 || getVersion(input) > getVersion(highest))) {
                highestInputByKey.put(keyId, input);
              }
            });
      }
      forEachInput(
          read,
          input -> {
            // A collection's version is not comparable with that of its member's own 404.
            int highest =
                history.unlistedInputs.get(input)
                    ? -1
                    : highestInputByKey.get(history.inputKeys.getInt(input));
            boolean isMonotonic = highest < 0 || getVersion(input) >= getVersion(highest);
            if (highest >= 0) {
              findings.addCase(
                  Promise.NO_RESURRECTION,
                  isMonotonic,
                  invokedNanos,
                  () ->
                      history.describeInput(input)
                          + " after the "
                          + history.describeInput(highest));
            }
            if (isMonotonic) {
              checkInput(Promise.CAUSAL_ORDER, input, servedPast, history::describeInput);
            }
            if (isRecentVersion.test(input)
                && (highest < 0 || getVersion(input) > getVersion(highest))
                && servedPast.containsVersion(history.getInputShard(input), getVersion(input))) {
              decisiveCaseCount.increment();
            }
          });
      checkPage(read);
      checkCandorAfter(read);
    }
  }

  private void checkPage(int read) {
    if (history.getInputEnd(read) - history.getInputStart(read) > 1) {
      Past past = new Past(graph, getLowestQueriedVersion(read));
      forEachInput(
          read, input -> past.addVersion(history.getInputShard(input), getVersion(input), input));
      forEachInput(
          read, input -> checkInput(Promise.CONSISTENT_PAGE, input, past, history::describeInput));
    }
  }

  private void checkCandorAfter(int read) {
    List<Version> after = history.readDependencies.get(read);
    if (after.isEmpty()) {
      return;
    }
    Past past = new Past(graph, getLowestQueriedVersion(read));
    for (int index = 0; index < after.size(); index++) {
      past.addVersion(after.get(index).shard(), PackedVersions.pack(after.get(index)), index);
    }
    forEachInput(
        read,
        input ->
            checkInput(
                Promise.CAUSAL_ORDER, input, past, index -> "Candor-After " + after.get(index)));
  }

  private void checkInput(
      Promise promise, int input, Past past, IntFunction<String> describeSource) {
    if (history.derivedKeyIds.get(history.inputKeys.getInt(input))) {
      return;
    }
    int shard = history.getInputShard(input);
    findings.addCase(
        promise,
        !past.containsVersion(shard, replacementVersions[input]),
        history.readInvocations.getLong(history.inputReads.getInt(input)),
        () ->
            "%s, but its replacement %s is in the past of: %s"
                .formatted(
                    history.describeInput(input),
                    PackedVersions.unpack(shard, replacementVersions[input]),
                    describeSource.apply(past.getSource(shard))));
  }

  private long getLowestQueriedVersion(int read) {
    long lowest = PackedVersions.NEVER;
    for (int input = history.getInputStart(read); input < history.getInputEnd(read); input++) {
      lowest =
          Math.min(
              lowest, isRecentVersion.test(input) ? getVersion(input) : replacementVersions[input]);
    }
    return lowest;
  }

  private long getVersion(int input) {
    return history.inputVersions.getLong(input);
  }

  private void forEachInput(int read, IntConsumer action) {
    for (int input = history.getInputStart(read); input < history.getInputEnd(read); input++) {
      action.accept(input);
    }
  }
}
