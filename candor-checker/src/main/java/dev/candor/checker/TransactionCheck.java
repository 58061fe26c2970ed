package dev.candor.checker;

import dev.candor.client.Version;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Checks the keys of {@link Transaction}s against their database's states. A body can belong to
 * several states, so a promise is violated only if none of them satisfies it.
 */
final class TransactionCheck {
  /** What one read shows of one database: a state from {@code first} to {@code last}. */
  private record View(int input, DatabaseStates database, int first, int last) {}

  private final History history;
  private final Findings findings;
  private final Map<Integer, DatabaseStates> databasesByKeyId = new HashMap<>();

  /** By input, the earliest state that its version can show; -1 unless it is checked here. */
  private final int[] firstStates;

  /** By shard and version, the latest state that this version or a lower one certainly shows. */
  private final Map<Integer, NavigableMap<Long, Integer>> firstStatesByShard = new HashMap<>();

  TransactionCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    for (List<Transaction> transactions :
        history.transactions.stream()
            .collect(Collectors.groupingBy(Transaction::database))
            .values()) {
      DatabaseStates database = new DatabaseStates(transactions);
      transactions.stream()
          .flatMap(transaction -> transaction.items().stream())
          .forEach(item -> databasesByKeyId.put(history.keys.internName(item.key()), database));
    }
    firstStates = new int[databasesByKeyId.isEmpty() ? 0 : history.inputKeys.size()];
    Arrays.fill(firstStates, -1);
  }

  void checkReads() {
    if (firstStates.length == 0) {
      return;
    }
    int[][] inputsByKey =
        Indexes.groupRows(firstStates.length, history.keys.size(), history.inputKeys::getInt);
    databasesByKeyId.forEach((keyId, database) -> checkKey(database, inputsByKey[keyId]));
    for (NavigableMap<Long, Integer> statesByVersion : firstStatesByShard.values()) {
      int latestState = 0;
      for (Map.Entry<Long, Integer> entry : statesByVersion.entrySet()) {
        latestState = Math.max(latestState, entry.getValue());
        entry.setValue(latestState);
      }
    }
    int[][] readsByNode =
        Indexes.groupRows(
            history.getReadCount(), history.nodeNames.size(), history.readNodes::getInt);
    IntStream.range(0, readsByNode.length)
        .parallel()
        .filter(nodeId -> !history.isOrigin(nodeId))
        .forEach(nodeId -> checkEdge(readsByNode[nodeId]));
  }

  /** A higher version never shows an earlier state. */
  private void checkKey(DatabaseStates database, int[] inputs) {
    int[] servedInputs =
        Arrays.stream(inputs)
            .filter(input -> history.isServed(history.inputReads.getInt(input)))
            .toArray();
    int lowerVersionState = 0;
    for (int input : Indexes.sortRows(servedInputs, history.inputVersions::getLong)) {
      int read = history.inputReads.getInt(input);
      BitSet states = findStates(database, input);
      int firstState = states.nextSetBit(lowerVersionState);
      findings.addCase(
          Promise.INTEGRITY,
          firstState >= 0,
          history.readCompletions.getLong(read),
          () ->
              history.describeInput(input)
                  + (states.isEmpty()
                      ? ", whose body no transaction sent by then produced"
                      : ", whose body precedes that of a lower version"));
      if (firstState >= 0) {
        firstStates[input] = firstState;
        lowerVersionState = firstState;
        firstStatesByShard
            .computeIfAbsent(history.getInputShard(input), _ -> new TreeMap<>())
            .merge(history.inputVersions.getLong(input), firstState, Math::max);
        KeyCheck.checkFreshness(
            history, findings, input, database.getReplacedNanos(states.length() - 1));
      }
    }
  }

  private void checkEdge(int[] reads) {
    Map<Integer, Collection<View>> viewsByRead = new HashMap<>();
    Arrays.stream(reads).forEach(read -> viewsByRead.put(read, checkPage(read)));
    int[] byCompletion = Indexes.sortRows(reads, history.readCompletions::getLong);
    Map<DatabaseStates, View> latestViews = new HashMap<>();
    int completedCount = 0;
    for (int read : Indexes.sortRows(reads, history.readInvocations::getLong)) {
      long invokedNanos = history.readInvocations.getLong(read);
      while (history.readCompletions.getLong(byCompletion[completedCount]) < invokedNanos) {
        for (View view : Objects.requireNonNull(viewsByRead.get(byCompletion[completedCount++]))) {
          latestViews.merge(
              view.database, view, (latest, next) -> next.first > latest.first ? next : latest);
        }
      }
      for (View view : Objects.requireNonNull(viewsByRead.get(read))) {
        View latest = latestViews.get(view.database);
        if (latest != null) {
          checkCausalOrder(view, latest.first, "an earlier read of that edge");
        }
        for (Version after : history.readDependencies.get(read)) {
          checkCandorAfter(view, after);
        }
      }
    }
  }

  private void checkCandorAfter(View view, Version after) {
    if (after.shard() == history.getInputShard(view.input)) {
      Map.Entry<Long, Integer> required =
          Objects.requireNonNull(firstStatesByShard.get(after.shard()))
              .floorEntry(PackedVersions.pack(after));
      if (required != null) {
        checkCausalOrder(view, required.getValue(), "Candor-After " + after);
      }
    }
  }

  private void checkCausalOrder(View view, int requiredState, String source) {
    findings.addCase(
        Promise.CAUSAL_ORDER,
        view.last >= requiredState,
        history.readInvocations.getLong(history.inputReads.getInt(view.input)),
        () ->
            "%s, but %s is in the past of %s"
                .formatted(
                    history.describeInput(view.input),
                    view.database.describeState(requiredState),
                    source));
  }

  /** Requires one state for all inputs of a database, and returns the view of each database. */
  private Collection<View> checkPage(int read) {
    Map<DatabaseStates, BitSet> commonStates = new HashMap<>();
    Map<DatabaseStates, View> views = new LinkedHashMap<>();
    for (int index = history.getInputStart(read); index < history.getInputEnd(read); index++) {
      int input = index;
      if (firstStates[input] < 0) {
        continue;
      }
      DatabaseStates database =
          Objects.requireNonNull(databasesByKeyId.get(history.inputKeys.getInt(input)));
      BitSet states = findStates(database, input);
      states.clear(0, firstStates[input]);
      BitSet earlierStates = commonStates.get(database);
      if (earlierStates != null) {
        states.and(earlierStates);
        findings.addCase(
            Promise.CONSISTENT_PAGE,
            !states.isEmpty(),
            history.readInvocations.getLong(read),
            () ->
                history.describeInput(input)
                    + ", which no state of its database has together with the earlier inputs");
      }
      if (!states.isEmpty()) {
        commonStates.put(database, states);
        views.put(database, new View(input, database, states.nextSetBit(0), states.length() - 1));
      }
    }
    checkCommitOrder(read, views.values());
    return views.values();
  }

  private void checkCommitOrder(int read, Collection<View> views) {
    for (View shown : views) {
      for (View other : views) {
        if (!other.equals(shown)) {
          findings.addCase(
              Promise.COMMIT_ORDER,
              other.database.getReplacedNanos(other.last)
                  >= shown.database.getSentNanos(shown.first),
              history.readInvocations.getLong(read),
              () ->
                  "%s, which was replaced before %s in the same response was sent"
                      .formatted(
                          history.describeInput(other.input),
                          shown.database.describeState(shown.first)));
        }
      }
    }
  }

  private BitSet findStates(DatabaseStates database, int input) {
    return database.findStates(
        history.keys.getName(history.inputKeys.getInt(input)),
        history.inputHashes.getLong(input),
        history.readCompletions.getLong(history.inputReads.getInt(input)));
  }
}
