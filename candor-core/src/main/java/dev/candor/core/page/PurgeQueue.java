package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.page.PageMessage.Intent.Phase;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed purges of one shard. Each is repeated until the shard confirms it. Those beyond
 * the window wait, one for each key.
 */
public final class PurgeQueue {
  static final int MAX_SENT_COUNT = 4_096;
  private static final int MAX_RELAYED_COUNT = 4 * MAX_SENT_COUNT;
  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** Sends one attempt of a purge. */
  public interface Sender {
    void send(PageMessage.Purge purge, int attemptIndex);
  }

  private record Waiter(Consumer<@Nullable Version> callback, long deadlineNanos) {}

  private static final class PendingPurge {
    final PageMessage.Purge message;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>(1);
    final long deadlineNanos;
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

  private final Sender sender;
  private final Map<Long, PendingPurge> sent = new LinkedHashMap<>();
  private final LinkedHashMap<String, PendingPurge> unsent = new LinkedHashMap<>();

  /**
   * Intents and relayed purges. They take no slot in the window, and all but an answer end at a
   * deadline.
   */
  private final Map<Long, PendingPurge> expiring = new LinkedHashMap<>();

  private long unsentBytes;
  private long nextId;

  public PurgeQueue(long firstId, Sender sender) {
    nextId = firstId;
    this.sender = sender;
  }

  /**
   * A purge that was sent earlier may already be durable, so only an unsent one covers this one.
   */
  public void add(String key, Consumer<@Nullable Version> callback, long nowNanos) {
    PendingPurge purge = unsent.get(key);
    if (purge == null) {
      purge = new PendingPurge(new PageMessage.Purge(nextId++, key, 0, null), Long.MAX_VALUE);
      unsent.put(key, purge);
    } else {
      unsentBytes -= purge.getWeight();
      removeOverdue(purge.waiters, nowNanos);
    }
    purge.waiters.add(new Waiter(callback, nowNanos + EdgePages.PURGE_TIMEOUT_NANOS));
    unsentBytes += purge.getWeight();
    fillWindow(nowNanos);
  }

  /**
   * Repeats an intent's phase until it is confirmed, or calls back with null at the timeout. A
   * renewal is sent once, and has no callback. An answer has no timeout, like the purges in it.
   */
  void sendIntent(
      String key, PageMessage.Intent intent, Consumer<@Nullable Version> callback, long nowNanos) {
    sendExpiring(new PageMessage.Purge(nextId++, key, 0, intent), callback, nowNanos);
  }

  /** Makes at most one attempt, for an edge that repeats {@code message} itself. */
  void relay(PageMessage.Purge message, Consumer<@Nullable Version> callback, long nowNanos) {
    if (expiring.size() < MAX_RELAYED_COUNT) {
      sendExpiring(
          new PageMessage.Purge(
              nextId++, message.key(), message.relayCount() + 1, message.intent()),
          callback,
          nowNanos);
    }
  }

  /** Returns whether {@code message} is the first confirmation of its purge. */
  public boolean onPurged(PageMessage.Purged message, long nowNanos) {
    PendingPurge purge = (sent.containsKey(message.id()) ? sent : expiring).remove(message.id());
    if (purge == null) {
      return false;
    }
    purge.waiters.forEach(waiter -> waiter.callback.accept(message.version()));
    fillWindow(nowNanos);
    return true;
  }

  boolean isIdle() {
    return sent.isEmpty() && expiring.isEmpty();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  public void checkTimeouts(long nowNanos) {
    for (PendingPurge purge :
        Stream.concat(sent.values().stream(), expiring.values().stream()).toList()) {
      if (nowNanos >= purge.deadlineNanos) {
        expiring.remove(purge.message.id());
        removeOverdue(purge.waiters, nowNanos);
      } else if (purge.message.relayCount() == 0 && nowNanos - purge.sentNanos >= RETRY_NANOS) {
        send(purge, nowNanos);
      }
    }
  }

  private static void removeOverdue(ArrayDeque<Waiter> waiters, long nowNanos) {
    while (!waiters.isEmpty() && nowNanos >= waiters.getFirst().deadlineNanos) {
      waiters.removeFirst().callback.accept(null);
    }
  }

  private void sendExpiring(
      PageMessage.Purge message, Consumer<@Nullable Version> callback, long nowNanos) {
    Phase phase = message.intent() == null ? null : message.intent().phase();
    boolean isOwnAnswer = phase == Phase.ANSWER && message.relayCount() == 0;
    PendingPurge purge =
        new PendingPurge(
            message, isOwnAnswer ? Long.MAX_VALUE : nowNanos + EdgePages.PURGE_TIMEOUT_NANOS);
    purge.waiters.add(new Waiter(callback, purge.deadlineNanos));
    if (phase != Phase.RENEW) {
      expiring.put(message.id(), purge);
    }
    send(purge, nowNanos);
  }

  private void fillWindow(long nowNanos) {
    while (!unsent.isEmpty() && sent.size() < MAX_SENT_COUNT) {
      PendingPurge purge = unsent.sequencedValues().removeFirst();
      unsentBytes -= purge.getWeight();
      sent.put(purge.message.id(), purge);
      send(purge, nowNanos);
    }
  }

  private void send(PendingPurge purge, long nowNanos) {
    purge.sentNanos = nowNanos;
    sender.send(purge.message, purge.attemptCount++);
  }
}
