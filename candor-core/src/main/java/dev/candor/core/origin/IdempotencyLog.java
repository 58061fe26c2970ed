package dev.candor.core.origin;

import dev.candor.client.TickRange;
import dev.candor.client.Version;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent writes by idempotency key. A commit stores one record with all of its
 * results, so they survive whatever the writes survive and cost no store key each. The heap maps
 * each key's first hash to the tick of its record, and only a repeat reads the store.
 *
 * <p>An instance belongs to the commit tasks of one epoch.
 */
final class IdempotencyLog {
  /** The most heap that a key takes: a slot of 16 bytes in a table that is a third full. */
  static final int BYTES_PER_KEY = 50;

  /** Lasts for the promised time on a clock that runs 8.3% fast. */
  static final long RETENTION_NANOS =
      TimeUnit.MILLISECONDS.toNanos(TickRange.IDEMPOTENCY_TICKS) * 1_083 / 1_000;

  private static final int DELETES_PER_COMMIT = 32;
  private static final long NO_TICK = -1;

  /** A result: the index of the write's version, or -1 if its precondition failed. */
  record Outcome(IdempotencyKey key, long index) {
    static Outcome decode(WireReader reader) {
      var key = new IdempotencyKey(reader.readLong(), reader.readLong(), reader.readInt());
      return new Outcome(key, reader.readSignedVarLong());
    }

    void encode(WireWriter writer) {
      writer.writeLong(key.firstHash());
      writer.writeLong(key.secondHash());
      writer.writeInt(key.fingerprint());
      writer.writeSignedVarLong(index);
    }
  }

  private record StoredCommit(long tick, long expiryNanos) {}

  private final int shard;
  private final long maxKeyCount;

  /** Many small tables, so that no resize delays a commit. */
  private final Long2LongHashMap[] ticksByHash = new Long2LongHashMap[256];

  private final Queue<StoredCommit> storedCommits = new ArrayDeque<>();
  private final Map<Long, Outcome> uncommitted = new LinkedHashMap<>();
  private long keyCount;
  private boolean isLoaded;
  private long lastBeginNanos;

  /** The node's clock without its jumps, or less. Records expire by it. */
  private long elapsedNanos;

  IdempotencyLog(int shard, long maxBytes) {
    this.shard = shard;
    maxKeyCount = maxBytes / BYTES_PER_KEY;
    Arrays.setAll(ticksByHash, _ -> new Long2LongHashMap(NO_TICK));
  }

  /**
   * Begins the commit at {@code tick}. A record expires by both clocks: ticks can jump ahead, and a
   * client reasons in ticks.
   */
  void begin(StoreView view, long tick, long nowNanos, Mutations mutations) {
    elapsedNanos += (nowNanos - lastBeginNanos) % LeaseClock.JUMP_NANOS;
    lastBeginNanos = nowNanos;
    if (!isLoaded) {
      isLoaded = true;
      view.scan(
          StoreKeys.forIdempotencyLog(0),
          StoreKeys.forIdempotencyLog(Long.MAX_VALUE),
          (key, value) -> addCommit(StoreKeys.getNumber(key), decodeRecord(value)));
    }
    for (int count = 0; count < DELETES_PER_COMMIT; count++) {
      StoredCommit oldest = storedCommits.peek();
      if (oldest == null
          || oldest.expiryNanos > elapsedNanos
          || oldest.tick + TickRange.IDEMPOTENCY_TICKS >= tick) {
        return;
      }
      byte[] storeKey = StoreKeys.forIdempotencyLog(storedCommits.remove().tick);
      for (Outcome outcome : decodeRecord(view.get(storeKey))) {
        getTable(outcome.key).remove(outcome.key.firstHash());
        keyCount--;
      }
      mutations.delete(storeKey);
    }
  }

  /** Returns the answer to a repeat in the commit at {@code tick}, or null if the key is new. */
  @Nullable WriteResult findResult(StoreView view, IdempotencyKey key, long tick) {
    Outcome pending = uncommitted.get(key.firstHash());
    if (pending != null) {
      return matchOutcome(List.of(pending), key, shard, tick);
    }
    long storedTick = getTable(key).get(key.firstHash());
    return storedTick == NO_TICK
        ? null
        : matchOutcome(
            decodeRecord(view.get(StoreKeys.forIdempotencyLog(storedTick))),
            key,
            shard,
            storedTick);
  }

  boolean isFull() {
    return keyCount + uncommitted.size() >= maxKeyCount;
  }

  /** Records a write at {@code version}, or a failed precondition if that is null. */
  void recordResult(IdempotencyKey key, @Nullable Version version) {
    uncommitted.put(key.firstHash(), new Outcome(key, version == null ? -1 : version.index()));
  }

  /** Stores the results of the commit at {@code tick}. */
  void finish(long tick, Mutations mutations) {
    if (!uncommitted.isEmpty()) {
      List<Outcome> outcomes = List.copyOf(uncommitted.values());
      uncommitted.clear();
      WireWriter writer = new WireWriter();
      writer.writeList(outcomes, Outcome::encode);
      mutations.put(StoreKeys.forIdempotencyLog(tick), writer);
      addCommit(tick, outcomes);
    }
  }

  static @Nullable WriteResult matchOutcome(
      List<Outcome> outcomes, IdempotencyKey key, int shard, long tick) {
    for (Outcome outcome : outcomes) {
      if (outcome.key.equals(key)) {
        return outcome.index < 0
            ? new WriteResult.Refused(WriteResult.Cause.PRECONDITION_FAILED)
            : new WriteResult.Written(new Version(shard, tick, outcome.index));
      }
      if (outcome.key.firstHash() == key.firstHash()
          && outcome.key.secondHash() == key.secondHash()) {
        return new WriteResult.Refused(WriteResult.Cause.IDEMPOTENCY_KEY_REUSED);
      }
    }
    return null;
  }

  private void addCommit(long tick, List<Outcome> outcomes) {
    storedCommits.add(new StoredCommit(tick, elapsedNanos + RETENTION_NANOS));
    keyCount += outcomes.size();
    outcomes.forEach(outcome -> getTable(outcome.key).put(outcome.key.firstHash(), tick));
  }

  private Long2LongHashMap getTable(IdempotencyKey key) {
    return ticksByHash[Math.floorMod(key.secondHash(), ticksByHash.length)];
  }

  static List<Outcome> decodeRecord(byte @Nullable [] encoded) {
    return new WireReader(Objects.requireNonNull(encoded)).readList(Outcome::decode);
  }
}
