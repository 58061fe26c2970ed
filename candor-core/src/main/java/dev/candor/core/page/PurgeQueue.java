package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.node.Topology;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed purges of one shard. Each is repeated until the shard confirms it. Those beyond
 * the window wait, one for each key.
 */
final class PurgeQueue {
  static final int MAX_SENT_COUNT = 4_096;
  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** For this long after a confirmation, the shard counts as taking purges. */
  private static final long CONFIRMATION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Sends one attempt of a purge. */
  interface Sender {
    void send(PageMessage.Purge purge, int attemptIndex);
  }

  private record Waiter(Consumer<@Nullable Version> callback, long deadlineNanos) {}

  private static final class PendingPurge {
    final PageMessage.Purge message;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);
    long deadlineNanos;
    long sentNanos;
    int attemptCount;

    PendingPurge(PageMessage.Purge message, long deadlineNanos) {
      this.message = message;
      this.deadlineNanos = deadlineNanos;
    }

    long getWeight() {
      return message.key().length() + (2L + waiters.size()) * PageSlot.OVERHEAD_BYTES;
    }
  }

  private final String probeKey;
  private final Sender sender;
  private final Map<Long, PendingPurge> sent = new LinkedHashMap<>();
  private final LinkedHashMap<String, PendingPurge> unsent = new LinkedHashMap<>();
  private final ArrayDeque<Waiter> confirmationWaiters = new ArrayDeque<>();
  private @Nullable PendingPurge probe;
  private @Nullable Version confirmedVersion;
  private long confirmedNanos;
  private long unsentBytes;
  private long nextId;

  PurgeQueue(int shard, long firstId, Sender sender) {
    probeKey = Topology.PROBE_KEY_PREFIX + shard;
    nextId = firstId;
    this.sender = sender;
  }

  /**
   * A purge that was sent earlier may already be durable, so only an unsent one covers this one.
   */
  void add(String key, Consumer<@Nullable Version> callback, long nowNanos) {
    PendingPurge purge = unsent.get(key);
    if (purge == null) {
      purge = createPurge(key, 0, Long.MAX_VALUE);
      unsent.put(key, purge);
    } else {
      unsentBytes -= purge.getWeight();
      removeOverdue(purge.waiters, nowNanos);
    }
    purge.waiters.add(new Waiter(callback, nowNanos + EdgePages.PURGE_TIMEOUT_NANOS));
    unsentBytes += purge.getWeight();
    fillWindow(nowNanos);
  }

  /** Makes at most one attempt, for a caller that repeats the purge itself. */
  void sendOnce(String key, int relayCount, Consumer<@Nullable Version> callback, long nowNanos) {
    if (sent.size() < MAX_SENT_COUNT) {
      PendingPurge purge = createPurge(key, relayCount, nowNanos + RETRY_NANOS);
      purge.waiters.add(new Waiter(callback, purge.deadlineNanos));
      send(purge, nowNanos);
    }
  }

  /**
   * Calls back with the version of a purge that the shard has just confirmed, or with null at the
   * timeout. Without a recent one, it purges a tag that no page has.
   */
  void awaitConfirmation(Consumer<@Nullable Version> callback, long nowNanos) {
    if (confirmedVersion != null && nowNanos - confirmedNanos < CONFIRMATION_LIFETIME_NANOS) {
      callback.accept(confirmedVersion);
      return;
    }
    long deadlineNanos = nowNanos + EdgePages.PURGE_TIMEOUT_NANOS;
    confirmationWaiters.add(new Waiter(callback, deadlineNanos));
    if (probe != null && sent.containsKey(probe.message.id())) {
      probe.deadlineNanos = deadlineNanos;
    } else {
      probe = createPurge(probeKey, 0, deadlineNanos);
      send(probe, nowNanos);
    }
  }

  /** Returns whether {@code message} is the first confirmation of its purge. */
  boolean onPurged(PageMessage.Purged message, long nowNanos) {
    PendingPurge purge = sent.remove(message.id());
    if (purge == null) {
      return false;
    }
    confirmedVersion = message.version();
    confirmedNanos = nowNanos;
    purge.waiters.addAll(confirmationWaiters);
    confirmationWaiters.clear();
    purge.waiters.forEach(waiter -> waiter.callback.accept(message.version()));
    fillWindow(nowNanos);
    return true;
  }

  boolean isIdle() {
    return sent.isEmpty();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  void checkTimeouts(long nowNanos) {
    removeOverdue(confirmationWaiters, nowNanos);
    sent.values().removeIf(purge -> nowNanos >= purge.deadlineNanos);
    for (PendingPurge purge : List.copyOf(sent.values())) {
      if (nowNanos - purge.sentNanos >= RETRY_NANOS) {
        send(purge, nowNanos);
      }
    }
    fillWindow(nowNanos);
  }

  private static void removeOverdue(ArrayDeque<Waiter> waiters, long nowNanos) {
    while (!waiters.isEmpty() && nowNanos >= waiters.getFirst().deadlineNanos) {
      waiters.removeFirst().callback.accept(null);
    }
  }

  private PendingPurge createPurge(String key, int relayCount, long deadlineNanos) {
    return new PendingPurge(new PageMessage.Purge(nextId++, key, relayCount), deadlineNanos);
  }

  private void fillWindow(long nowNanos) {
    while (!unsent.isEmpty() && sent.size() < MAX_SENT_COUNT) {
      PendingPurge purge = unsent.sequencedValues().removeFirst();
      unsentBytes -= purge.getWeight();
      send(purge, nowNanos);
    }
  }

  private void send(PendingPurge purge, long nowNanos) {
    sent.put(purge.message.id(), purge);
    purge.sentNanos = nowNanos;
    sender.send(purge.message, purge.attemptCount++);
  }
}
