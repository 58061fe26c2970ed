package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the purges that follow an unsafe request, and repeats each until its origin confirms it.
 */
final class PurgeClient {
  static final int MAX_PENDING_COUNT = 4_096;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final class PendingPurge {
    final PageMessage.Purge message;
    final Consumer<@Nullable Version> callback;
    final long deadlineNanos;
    long sentNanos;
    int attemptCount;

    PendingPurge(
        PageMessage.Purge message, Consumer<@Nullable Version> callback, long deadlineNanos) {
      this.message = message;
      this.callback = callback;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final PageContext context;
  private final Map<Long, PendingPurge> purges = new LinkedHashMap<>();
  private long nextId;

  PurgeClient(PageContext context) {
    this.context = context;
    this.nextId = context.environment().self().bootId();
  }

  void purge(String key, Consumer<@Nullable Version> callback, long nowNanos) {
    start(key, callback, TIMEOUT_NANOS, nowNanos);
  }

  /** Makes one attempt for an edge that cannot reach the origin itself. */
  void relay(Address sender, PageMessage.Purge message, long nowNanos) {
    Consumer<@Nullable Version> callback =
        version -> {
          if (version != null) {
            context.send(sender, new PageMessage.Purged(message.id(), version));
          }
        };
    start(message.key(), callback, RETRY_NANOS, nowNanos);
  }

  void onPurged(PageMessage.Purged message) {
    PendingPurge purge = purges.remove(message.id());
    if (purge != null) {
      purge.callback.accept(message.version());
    }
  }

  boolean isIdle() {
    return purges.isEmpty();
  }

  void checkTimeouts(long nowNanos) {
    for (PendingPurge purge : List.copyOf(purges.values())) {
      if (nowNanos >= purge.deadlineNanos) {
        purges.remove(purge.message.id());
        purge.callback.accept(null);
      } else if (nowNanos - purge.sentNanos >= RETRY_NANOS) {
        send(purge, nowNanos);
      }
    }
  }

  private void start(
      String key, Consumer<@Nullable Version> callback, long timeoutNanos, long nowNanos) {
    if (purges.size() >= MAX_PENDING_COUNT) {
      callback.accept(null);
      return;
    }
    var purge =
        new PendingPurge(new PageMessage.Purge(nextId++, key), callback, nowNanos + timeoutNanos);
    purges.put(purge.message.id(), purge);
    send(purge, nowNanos);
  }

  /** Tries the leader and each detour in turn. */
  private void send(PendingPurge purge, long nowNanos) {
    int shard = context.environment().topology().getShard(purge.message.key());
    List<Address> hops = new ArrayList<>(List.of(context.fills().getLeader(shard)));
    if (purge.attemptCount > 0) {
      hops.addAll(context.environment().detours().apply(shard));
    }
    purge.sentNanos = nowNanos;
    context.send(hops.get(purge.attemptCount++ % hops.size()), purge.message);
  }
}
