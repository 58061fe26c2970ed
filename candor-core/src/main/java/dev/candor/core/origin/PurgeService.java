package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PageMessage.Intent;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.Lane;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Writes the purges that edges ask for, and those of the unsafe requests whose edges have fallen
 * silent. Until such a request has a response, the application may commit it at any time, so its
 * path is purged repeatedly until its timeout. After a response, its path and the response's keys
 * are purged once. Each intent is stored, and a new leader begins its timeout again.
 *
 * <p>No stamp passes a purge that is overdue, so edges refuse a shard that cannot store one.
 */
final class PurgeService {
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A requested purge is overdue so early that the leases end before its client gets 504. */
  private static final long REQUEST_OVERDUE_NANOS =
      EdgePages.PURGE_TIMEOUT_NANOS - TimeUnit.SECONDS.toNanos(1);

  /** The senders repeat the further ones. */
  private static final int MAX_FAILED_PURGE_COUNT = 4_096;

  private static final long MAX_INTENT_BYTES = 16 << 20;

  private record StoredPurges(Map<IntentKey, IntentState> intents, List<String> outboxKeys) {}

  private final ShardContext context;
  private final Sequencer sequencer;
  private final PurgeOutbox outbox;
  private final IntentTable intents = new IntentTable();

  /** By ascending number, when each requested purge whose write has no result is overdue. */
  private final Map<Long, Long> pendingPurges = new LinkedHashMap<>();

  /** By key, when each requested purge that could not be stored is overdue. */
  private final Map<String, Long> failedPurges = new LinkedHashMap<>();

  /** The store may hold an overdue purge, so no stamp precedes its load. */
  private long stampLimitNanos = Stamps.NONE;

  private long nextPurgeNumber;
  private long scanNanos = Stamps.NONE;
  private long polledNanos = Stamps.NONE;

  /** The first poll after the last jump of the clock. */
  private long resumedNanos = Stamps.NONE;

  private boolean isLoading;
  private boolean isLoaded;
  private boolean isWriting;

  /** Creates the service of {@code sequencer}, which seals the ticks of {@code epoch}. */
  PurgeService(ShardContext context, Sequencer sequencer, long epoch) {
    this.context = context;
    this.sequencer = sequencer;
    // The epoch is random, and the factor spreads it over all 64 bits.
    outbox =
        new PurgeOutbox(
            context,
            epoch * 0x9E3779B97F4A7C15L,
            records -> write(List.of(), records, _ -> {}, polledNanos));
  }

  /**
   * Returns the time at which the first unwritten purge is overdue, or an earlier one. It is never
   * one that a jump of the clock has skipped, which a peer would translate into the future.
   */
  long getStampLimitNanos(long nowNanos) {
    long jumpEndNanos = nowNanos - polledNanos >= LeaseClock.JUMP_NANOS ? nowNanos : resumedNanos;
    return stampLimitNanos < jumpEndNanos ? Stamps.NONE : stampLimitNanos;
  }

  void onMessage(Peer sender, PageMessage message, long nowNanos) {
    if (message instanceof PageMessage.Purged purged) {
      outbox.onPurged(purged, nowNanos);
    } else if (message instanceof PageMessage.Purge purge && isOwnKey(purge.key())) {
      onPurge(sender, purge, nowNanos);
    }
  }

  /** Purges the keys that are due, and returns the time by which it must run again. */
  long poll(long nowNanos) {
    // A jump of the clock is no time that the application has had.
    long pauseNanos = polledNanos == Stamps.NONE ? 0 : nowNanos - polledNanos;
    polledNanos = nowNanos;
    if (pauseNanos >= LeaseClock.JUMP_NANOS) {
      resumedNanos = nowNanos;
      intents.extendDeadlines(pauseNanos);
    }
    if (nowNanos >= scanNanos) {
      scanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      if (isLoaded) {
        outbox.checkTimeouts(nowNanos);
        writeDuePurges(nowNanos);
        updateStampLimit();
      } else if (!isLoading) {
        loadStoredPurges(nowNanos);
      }
    }
    return scanNanos;
  }

  /** A sender repeats its message until it is confirmed, so a failure needs no answer. */
  private void onPurge(Peer sender, PageMessage.Purge message, long nowNanos) {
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
      writeRequestedPurge(PurgeKeys.listDeletedKeys(message.key()), confirmation, nowNanos);
    } else if (sender.role() == Role.EDGE && (isLoaded || intent.phase() == Intent.Phase.BEGIN)) {
      // Before the load, a later phase would overwrite a record, or be undone by it.
      IntentKey key = new IntentKey(intent.edge(), intent.requestId(), message.key());
      if (intent.phase() == Intent.Phase.END) {
        endIntent(key, confirmation, nowNanos);
      } else if (hasRoomFor(key, intent.phase())) {
        recordIntent(key, intent, confirmation, nowNanos);
      } else if (key.requestId() == Intent.LOST_RESPONSES_ID) {
        // Without room for the intent, each of its renewals purges the path.
        writeRequestedPurge(List.of(key.purgeKey()), _ -> {}, nowNanos);
      }
    }
  }

  private void writeRequestedPurge(
      List<String> keys, Consumer<WriteResult> callback, long nowNanos) {
    long purgeNumber = nextPurgeNumber++;
    long overdueNanos = nowNanos + REQUEST_OVERDUE_NANOS;
    pendingPurges.put(purgeNumber, overdueNanos);
    stampLimitNanos = Math.min(stampLimitNanos, overdueNanos);
    write(
        keys,
        new Mutations(),
        result -> {
          pendingPurges.remove(purgeNumber);
          if (!(result instanceof WriteResult.Written)
              && failedPurges.size() < MAX_FAILED_PURGE_COUNT) {
            keys.forEach(key -> failedPurges.merge(key, overdueNanos, Math::min));
          }
          callback.accept(result);
        },
        nowNanos);
  }

  private void loadStoredPurges(long nowNanos) {
    isLoading = true;
    sequencer.<StoredPurges>readStore(
        view -> new StoredPurges(IntentKey.loadIntents(view), PurgeOutbox.loadKeys(view)),
        stored -> {
          isLoading = false;
          if (stored != null) {
            isLoaded = true;
            scanNanos = Stamps.NONE;
            stored.intents.forEach((key, state) -> intents.restore(key, state, polledNanos));
            stored.outboxKeys.forEach(key -> outbox.add(key, polledNanos));
            updateStampLimit();
          }
        },
        nowNanos);
  }

  /**
   * The lost responses of a failing application must leave room for new requests, and those for
   * their responses' keys.
   */
  private boolean hasRoomFor(IntentKey key, Intent.Phase phase) {
    long usedBytes = intents.getByteCount() + outbox.getByteCount();
    return switch (phase) {
      case ANSWER -> usedBytes < 2 * MAX_INTENT_BYTES;
      case BEGIN -> usedBytes < MAX_INTENT_BYTES || intents.find(key) != null;
      case RENEW, END -> usedBytes < MAX_INTENT_BYTES / 2 || intents.find(key) != null;
    };
  }

  private void recordIntent(
      IntentKey key, Intent intent, Consumer<WriteResult> confirmation, long nowNanos) {
    IntentState state = intents.renew(key, intent, nowNanos);
    stampLimitNanos = Math.min(stampLimitNanos, state.getOverdueNanos());
    boolean isRenewal = intent.phase() == Intent.Phase.RENEW;
    if (!isRenewal || intent.timeoutMillis() > state.storedTimeoutMillis) {
      state.storedTimeoutMillis = intent.timeoutMillis();
      write(
          // Purging the path itself would let a rejected request empty the cache.
          intent.phase() == Intent.Phase.BEGIN
              ? List.of(Topology.PROBE_KEY_PREFIX + context.shard())
              : List.of(),
          key.createPut(state),
          result -> {
            if (!(result instanceof WriteResult.Written)) {
              state.storedTimeoutMillis = 0;
            } else if (!isRenewal) {
              confirmation.accept(result);
            }
          },
          nowNanos);
    }
  }

  private void endIntent(IntentKey key, Consumer<WriteResult> callback, long nowNanos) {
    intents.remove(key);
    write(List.of(), key.createDelete(), callback, nowNanos);
  }

  /** Writes the purges of all silent intents and the failed purges at once. */
  private void writeDuePurges(long nowNanos) {
    if (isWriting) {
      return;
    }
    List<IntentKey> silentKeys = intents.listDueKeys(nowNanos);
    List<String> failedKeys = List.copyOf(failedPurges.keySet());
    if (silentKeys.isEmpty() && failedKeys.isEmpty()) {
      return;
    }
    Set<String> purgeKeys = new LinkedHashSet<>(failedKeys);
    Mutations outboxRecords = new Mutations();
    silentKeys.forEach(key -> collectPurges(key, purgeKeys, outboxRecords, nowNanos));
    isWriting = true;
    write(
        purgeKeys,
        outboxRecords,
        result -> {
          isWriting = false;
          if (result instanceof WriteResult.Written) {
            failedKeys.forEach(failedPurges::remove);
            silentKeys.forEach(key -> onIntentPurged(key, nowNanos));
            updateStampLimit();
          }
        },
        nowNanos);
  }

  /** Adds the purges of a silent intent to {@code ownKeys}, or to the outbox and its records. */
  private void collectPurges(
      IntentKey key, Set<String> ownKeys, Mutations outboxRecords, long nowNanos) {
    IntentState state = Objects.requireNonNull(intents.find(key));
    ownKeys.add(key.purgeKey());
    if (state.responseKeys.isEmpty()) {
      return;
    }
    ownKeys.add(PurgeKeys.toOrderKey(key.purgeKey()));
    for (String responseKey : state.responseKeys) {
      if (isOwnKey(responseKey)) {
        ownKeys.addAll(PurgeKeys.listDeletedKeys(responseKey));
      } else {
        if (!state.isTakenOver) {
          outbox.add(responseKey, nowNanos);
        }
        outbox.putRecord(responseKey, outboxRecords);
      }
    }
    state.isTakenOver = true;
  }

  /** Ends or postpones an intent after a durable purge that began at {@code startNanos}. */
  private void onIntentPurged(IntentKey key, long startNanos) {
    IntentState state = intents.find(key);
    if (state == null) {
      return;
    }
    if (state.isTakenOver || startNanos >= state.deadlineNanos) {
      endIntent(key, _ -> {}, polledNanos);
    } else {
      state.purgeNanos = Math.max(state.purgeNanos, startNanos + IntentTable.PURGE_INTERVAL_NANOS);
    }
  }

  private void updateStampLimit() {
    stampLimitNanos =
        Stream.concat(pendingPurges.values().stream().limit(1), failedPurges.values().stream())
            .reduce(intents.findFirstOverdueNanos(), Math::min);
  }

  private boolean isOwnKey(String purgeKey) {
    return context.topology().getShard(purgeKey) == context.shard();
  }

  private void write(
      Collection<String> purgeKeys,
      Mutations ownRecords,
      Consumer<WriteResult> callback,
      long nowNanos) {
    List<Change> purges = purgeKeys.stream().map(Change::createDelete).toList();
    sequencer.write(WriteRequest.createInternal(purges, ownRecords), callback, nowNanos);
  }
}
