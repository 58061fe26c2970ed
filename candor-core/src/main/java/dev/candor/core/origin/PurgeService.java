package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PageMessage.Intent;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the purges that edges ask for, and those of the unsafe requests whose edges have fallen
 * silent. The application may commit such a request at any time, so its path is purged repeatedly
 * until its timeout. Each intent is stored, and a new leader begins its timeout again.
 */
final class PurgeService {
  /** The silence before the first purge, and the time between purges. */
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_PURGES_PER_WRITE = 1_024;
  private static final long MAX_INTENT_BYTES = 16 << 20;

  private static final class Schedule {
    long purgeNanos;
    long deadlineNanos = Stamps.NONE;

    /** The timeout in the intent's record, or 0 if it may have none. */
    int storedTimeoutMillis;

    Schedule(long nowNanos) {
      purgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
    }
  }

  private final ShardContext context;
  private final Sequencer sequencer;
  private final LinkedHashMap<IntentKey, Schedule> intents = new LinkedHashMap<>();
  private long intentBytes;
  private long scanNanos = Stamps.NONE;
  private long polledNanos = Stamps.NONE;
  private boolean isLoading;
  private boolean isLoaded;
  private boolean isWriting;

  /** Creates the service of the epoch of {@code sequencer}. */
  PurgeService(ShardContext context, Sequencer sequencer) {
    this.context = context;
    this.sequencer = sequencer;
  }

  boolean usesSequencer(Sequencer other) {
    return sequencer.equals(other);
  }

  /** An edge repeats its message until it is confirmed, so a failure needs no answer. */
  void onPurge(Peer sender, PageMessage.Purge message, long nowNanos) {
    if (context.topology().getShard(message.key()) != context.shard()) {
      return;
    }
    Consumer<WriteResult> confirmation =
        result -> {
          if (result instanceof WriteResult.Written(Version version)) {
            context.network().send(sender.address(), new PageMessage.Purged(message.id(), version));
            if (message.relayCount() > 0) {
              // The relay may be behind a one-way cut, which no TCP connection crosses.
              context
                  .network()
                  .send(
                      sender.address(),
                      new PageMessage.Purged(message.id(), version, Lane.DATAGRAM));
            }
          }
        };
    Intent intent = message.intent();
    if (intent == null) {
      write(PurgeKeys.listDeletedKeys(message.key()), null, confirmation, nowNanos);
    } else if (sender.role() == Role.EDGE) {
      IntentKey key = new IntentKey(intent.edge(), intent.requestId(), message.key());
      if (intent.phase() != Intent.Phase.END) {
        recordIntent(key, intent, confirmation, nowNanos);
      } else if (isLoaded) {
        // An earlier end would be undone by the load.
        endIntent(key, confirmation, nowNanos);
      }
    }
  }

  /** Purges the paths that are due, and returns the time by which it must run again. */
  long poll(long nowNanos) {
    // A jump of the clock is no time that the application has had.
    long pauseNanos = polledNanos == Stamps.NONE ? 0 : nowNanos - polledNanos;
    polledNanos = nowNanos;
    if (pauseNanos >= LeaseClock.JUMP_NANOS) {
      intents.values().forEach(schedule -> schedule.deadlineNanos += pauseNanos);
    }
    if (isLoaded && intents.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= scanNanos) {
      scanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      if (isLoaded) {
        purgeSilentIntents(nowNanos);
      } else if (!isLoading) {
        loadIntents(nowNanos);
      }
    }
    return scanNanos;
  }

  private void loadIntents(long nowNanos) {
    isLoading = true;
    sequencer.<Map<IntentKey, Integer>>scanStore(
        IntentKey::loadTimeouts,
        timeouts -> {
          isLoading = false;
          if (timeouts != null) {
            isLoaded = true;
            timeouts.forEach(
                (key, timeoutMillis) ->
                    putIntent(key, timeoutMillis, nowNanos).storedTimeoutMillis = timeoutMillis);
          }
        },
        nowNanos);
  }

  private void recordIntent(
      IntentKey key, Intent intent, Consumer<WriteResult> confirmation, long nowNanos) {
    boolean isBegin = intent.phase() == Intent.Phase.BEGIN;
    // The lost responses of a failing application must leave room for new requests.
    if (!intents.containsKey(key) && intentBytes >= MAX_INTENT_BYTES / (isBegin ? 1 : 2)) {
      if (key.requestId() == Intent.LOST_RESPONSES_ID) {
        // Without room for the intent, each of its renewals purges the path.
        write(List.of(key.purgeKey()), null, _ -> {}, nowNanos);
      }
      return;
    }
    int timeoutMillis = intent.timeoutMillis();
    Schedule schedule = putIntent(key, timeoutMillis, nowNanos);
    if (isBegin || timeoutMillis > schedule.storedTimeoutMillis) {
      schedule.storedTimeoutMillis = timeoutMillis;
      write(
          // Purging the path itself would let a rejected request empty the cache.
          isBegin ? List.of(Topology.PROBE_KEY_PREFIX + context.shard()) : List.of(),
          key.createPut(timeoutMillis),
          result -> {
            if (!(result instanceof WriteResult.Written)) {
              schedule.storedTimeoutMillis = 0;
            } else if (isBegin) {
              confirmation.accept(result);
            }
          },
          nowNanos);
    }
  }

  private Schedule putIntent(IntentKey key, int timeoutMillis, long nowNanos) {
    Schedule schedule = intents.get(key);
    if (schedule == null) {
      schedule = new Schedule(nowNanos);
      intents.put(key, schedule);
      intentBytes += key.getWeight();
    } else if (key.requestId() != Intent.LOST_RESPONSES_ID) {
      schedule.purgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
    }
    // After a jump of its own clock, an edge names too little remaining time.
    schedule.deadlineNanos =
        Math.max(schedule.deadlineNanos, nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    return schedule;
  }

  private void endIntent(IntentKey key, Consumer<WriteResult> callback, long nowNanos) {
    if (intents.remove(key) != null) {
      intentBytes -= key.getWeight();
    }
    write(List.of(), key.createDelete(), callback, nowNanos);
  }

  private void purgeSilentIntents(long nowNanos) {
    List<IntentKey> dueKeys =
        intents.entrySet().stream()
            .filter(entry -> nowNanos >= entry.getValue().purgeNanos)
            .map(Map.Entry::getKey)
            .limit(isWriting ? 0 : MAX_PURGES_PER_WRITE)
            .toList();
    if (dueKeys.isEmpty()) {
      return;
    }
    for (IntentKey key : dueKeys) {
      Schedule schedule = Objects.requireNonNull(intents.get(key));
      schedule.purgeNanos = nowNanos + PURGE_INTERVAL_NANOS;
      intents.putLast(key, schedule);
    }
    isWriting = true;
    write(
        dueKeys.stream().map(IntentKey::purgeKey).distinct().toList(),
        null,
        result -> {
          isWriting = false;
          if (result instanceof WriteResult.Written) {
            dueKeys.forEach(key -> endIfExpired(key, nowNanos));
          }
        },
        nowNanos);
  }

  /** Ends an intent whose deadline preceded a durable purge that began at {@code purgeNanos}. */
  private void endIfExpired(IntentKey key, long purgeNanos) {
    Schedule schedule = intents.get(key);
    if (schedule != null && purgeNanos >= schedule.deadlineNanos) {
      endIntent(key, _ -> {}, purgeNanos);
    }
  }

  private void write(
      List<String> purgeKeys,
      @Nullable Mutations intentRecord,
      Consumer<WriteResult> callback,
      long nowNanos) {
    List<Change> purges = purgeKeys.stream().map(Change::createDelete).toList();
    sequencer.write(WriteRequest.createInternal(purges, intentRecord), callback, nowNanos);
  }
}
