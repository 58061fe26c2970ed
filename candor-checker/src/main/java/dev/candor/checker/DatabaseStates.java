package dev.candor.checker;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The states of one database. State {@code n} is the result of its transaction at index n. */
final class DatabaseStates {
  private record Body(String key, long hash) {}

  private final List<Transaction> transactions;
  private final Map<Body, BitSet> statesByBody = new HashMap<>();

  /** By state, the latest time at which the COMMIT of it or of an earlier state was sent. */
  private final long[] sentNanos;

  /** By state, the earliest time at which the COMMIT of it or of a later state had returned. */
  private final long[] returnedNanos;

  DatabaseStates(List<Transaction> unordered) {
    transactions =
        unordered.stream().sorted(Comparator.comparingLong(Transaction::sequence)).toList();
    int stateCount = transactions.size();
    sentNanos = new long[stateCount];
    returnedNanos = new long[stateCount + 1];
    returnedNanos[stateCount] = PackedVersions.NEVER;
    for (int state = stateCount - 1; state >= 0; state--) {
      returnedNanos[state] =
          Math.min(returnedNanos[state + 1], transactions.get(state).completedNanos());
    }
    Map<String, BitSet> currentStatesByKey = new HashMap<>();
    for (int state = 0; state < stateCount; state++) {
      Transaction transaction = transactions.get(state);
      sentNanos[state] =
          Math.max(transaction.invokedNanos(), state == 0 ? Long.MIN_VALUE : sentNanos[state - 1]);
      for (Item item : transaction.items()) {
        BitSet replaced = currentStatesByKey.get(item.key());
        if (replaced == null) {
          getMutableStates(item.key(), Item.ABSENT).set(0, state);
        } else {
          replaced.clear(state, stateCount);
        }
        BitSet states = getMutableStates(item.key(), item.bodyHash());
        states.set(state, stateCount);
        currentStatesByKey.put(item.key(), states);
      }
    }
  }

  /** Returns the states that give {@code key} this body, and can exist at {@code servedNanos}. */
  BitSet findStates(String key, long bodyHash, long servedNanos) {
    return statesByBody
        .getOrDefault(new Body(key, bodyHash), new BitSet())
        .get(0, Indexes.countBelow(sentNanos, servedNanos + 1));
  }

  long getSentNanos(int state) {
    return sentNanos[state];
  }

  /** Returns when {@code state} was certainly replaced, or {@link PackedVersions#NEVER}. */
  long getReplacedNanos(int state) {
    return returnedNanos[state + 1];
  }

  String describeState(int state) {
    Transaction transaction = transactions.get(state);
    return "transaction " + transaction.sequence() + " of " + transaction.database();
  }

  private BitSet getMutableStates(String key, long bodyHash) {
    return statesByBody.computeIfAbsent(new Body(key, bodyHash), _ -> new BitSet());
  }
}
