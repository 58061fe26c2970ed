package dev.candor.core.origin;

import dev.candor.core.page.PageMessage.Intent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The unsafe requests of a shard that have not ended, and when each is due for a purge. */
final class IntentTable {
  /** The silence before the first purge, and the time between purges. */
  static final long PURGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Map<IntentKey, IntentState> states = new LinkedHashMap<>();
  private long byteCount;

  /** Adds a stored intent, whose timeout begins again. */
  void restore(IntentKey key, IntentState state, long nowNanos) {
    state.deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(state.storedTimeoutMillis);
    if (states.putIfAbsent(key, state) == null) {
      byteCount += key.getWeight() + state.computeResponseWeight();
    }
  }

  /** Adds or updates the intent of {@code key} with a message of its edge. */
  IntentState renew(IntentKey key, Intent intent, long nowNanos) {
    IntentState state = states.get(key);
    boolean postponesPurge = state == null || key.requestId() != Intent.LOST_RESPONSES_ID;
    if (state == null) {
      state = new IntentState();
      states.put(key, state);
      byteCount += key.getWeight();
    }
    if (state.responseKeys.isEmpty()) {
      state.responseKeys = intent.responseKeys();
      byteCount += state.computeResponseWeight();
    } else if (intent.phase() == Intent.Phase.ANSWER) {
      // An edge repeats this for as long as the disk is full.
      postponesPurge = false;
    }
    if (postponesPurge) {
      state.purgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
    }
    // After a jump of its own clock, an edge names too little remaining time.
    long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(intent.timeoutMillis());
    state.deadlineNanos = Math.max(state.deadlineNanos, deadlineNanos);
    return state;
  }

  void remove(IntentKey key) {
    IntentState state = states.remove(key);
    if (state != null) {
      byteCount -= key.getWeight() + state.computeResponseWeight();
    }
  }

  @Nullable IntentState find(IntentKey key) {
    return states.get(key);
  }

  List<IntentKey> listDueKeys(long nowNanos) {
    return states.entrySet().stream()
        .filter(entry -> nowNanos >= entry.getValue().purgeNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the earliest {@link IntentState#getOverdueNanos}, or {@code Long.MAX_VALUE}. */
  long findFirstOverdueNanos() {
    return states.values().stream()
        .mapToLong(IntentState::getOverdueNanos)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void extendDeadlines(long extensionNanos) {
    states.values().forEach(state -> state.deadlineNanos += extensionNanos);
  }

  long getByteCount() {
    return byteCount;
  }
}
