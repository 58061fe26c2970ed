package dev.candor.core.cache;

import static dev.candor.core.cache.PagedLog.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.client.Version;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * The versions that an owner or a follower holds of one shard, outside the heap
 * (journal/slot-log.md). The control thread writes, and {@link #findVersion} runs on any thread.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>{@code byKey} has each key's newest record, from which {@code older} links its versions in
 *       descending order. The tail ends a list.
 *   <li>A record at or above the tail is open exactly if {@code openById} reaches it through {@code
 *       nextOpen}, in descending order of address. So a delta closes every record under its ID.
 *   <li>An open record is current through the shard's received tick, unless missed ticks leave it
 *       unconfirmed. A record is opened only as it is appended, and only if the stream shows no
 *       change since its {@code currentThrough}.
 * </ul>
 */
public final class SlotLog {
  /** A replaced version answers snapshots of recent ticks for this long. */
  static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A scan of {@link #openById} costs about this many probes of it for each of its entries. */
  private static final int SCAN_COST_FACTOR = 4;

  private static final int LARGE_RECORD_BYTES = 4 << 10;

  /**
   * The reads of a period.
   *
   * @param keyCount the distinct keys among them, by a sample that saturates
   * @param largeBytes the sizes of the large values that were read, each counted once
   */
  public record Reads(long count, long keyCount, long largeBytes) {}

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  final PagedLog pages;
  final Records records;
  final ShardStream stream;
  final RecentReads reads = new RecentReads();
  private final AddressIndex byKey;
  private final AddressIndex openById;
  private final int[] hashes = new int[AddressIndex.MAX_PREFETCH_COUNT];

  /** Spares a log of small records the lookup of {@link #hasLargeVersion}. */
  private volatile boolean mayHaveLargeRecords;

  private long keyCount;
  private long replacedBytes;
  private long totalReplacedBytes;

  SlotLog(int shard, ShardStream stream, PagePool pool) {
    this.stream = stream;
    pages = new PagedLog(pool);
    records = new Records(shard, stream, pages);
    byKey = new AddressIndex(pool, pages);
    openById = new AddressIndex(pool, pages);
  }

  /** Returns the newest version of {@code key} at or below {@code tick}, or null. Thread-safe. */
  public @Nullable StoredVersion findVersion(String key, long tick) {
    // A delta closes records before it publishes its tick, so the tick is loaded first.
    long receivedTick = stream.getReceivedTick();
    long address = findFloor(key, tick);
    return address == NONE ? null : records.readVersion(address, receivedTick);
  }

  /** As {@link HeldValues#hasLargeVersion}. Thread-safe. */
  boolean hasLargeVersion(String key, long tick) {
    long address = mayHaveLargeRecords ? findFloor(key, tick) : NONE;
    return address != NONE && records.getSize(address) >= LARGE_RECORD_BYTES;
  }

  /** As {@link #findVersion}, but null unless that version is current through {@code minTick}. */
  @Nullable StoredVersion findCurrent(String key, long tick, long minTick) {
    long receivedTick = stream.getReceivedTick();
    long address = findFloor(key, tick);
    return address == NONE || records.getCurrentThrough(address, receivedTick) < minTick
        ? null
        : records.readVersion(address, receivedTick);
  }

  /** Lists the versions of {@code key} that may have been current at {@code fromTick} or later. */
  public List<HeldVersion> listVersions(String key, long fromTick) {
    List<HeldVersion> versions = new ArrayList<>(1);
    for (long address = findNewest(key);
        address != NONE;
        address = records.getTick(address) > fromTick ? records.getOlder(address) : NONE) {
      long currentThrough = records.getCurrentThrough(address, stream.getReceivedTick());
      versions.add(
          new HeldVersion(records.getVersion(address), currentThrough, records.isValid(address)));
    }
    return versions;
  }

  /** Returns whether the leader has pushed the newest version of {@code key}. */
  public boolean isPushed(String key) {
    long address = findNewest(key);
    return address != NONE && records.getSource(address) == SlotLogs.PUSH_SOURCE;
  }

  /** Returns {@code version} of {@code key}, or null if it is not held. */
  public @Nullable StoredVersion loadVersion(String key, Version version) {
    long address = findNewest(key);
    while (address != NONE && records.getVersion(address).compareTo(version) > 0) {
      address = records.getOlder(address);
    }
    return address != NONE && records.getVersion(address).equals(version)
        ? records.readVersion(address, stream.getReceivedTick())
        : null;
  }

  /** Passes a sample of the keys that were read since the last call to {@code consumer}. */
  public Reads takeReads(Consumer<String> consumer) {
    MutableLong largeBytes = new MutableLong();
    MutableLong sampledCount = new MutableLong();
    long count =
        reads.takeReads(
            key -> {
              consumer.accept(key);
              sampledCount.increment();
              largeBytes.addAndGet(markReferenced(key));
            });
    return new Reads(count, sampledCount.get(), largeBytes.get());
  }

  /**
   * Records a version, and returns the tick through which it is known to be current.
   *
   * @param isNews whether followers must be sent the version even if this log has it
   */
  long appendVersion(String key, StoredVersion fill, int source, boolean isNews, long nowNanos) {
    byte[] keyBytes = key.getBytes(UTF_8);
    if (keyBytes.length > Records.MAX_KEY_BYTES) {
      return fill.currentThrough();
    }
    Version version = fill.value().version();
    int hash = hashKey(key);
    long newest = findNewest(hash, keyBytes);
    long successor = NONE;
    long held = newest;
    while (held != NONE && records.getVersion(held).compareTo(version) > 0) {
      successor = held;
      held = records.getOlder(held);
    }
    boolean isHeld = held != NONE && records.getVersion(held).equals(version);
    long heldThrough = isHeld ? records.getCurrentThrough(held, stream.getReceivedTick()) : 0;
    long validThrough = Math.max(heldThrough, fill.currentThrough());
    if (isHeld && !isNews && (records.isOpen(held) || heldThrough == validThrough)) {
      records.setValidity(held, validThrough, records.isOpen(held));
      return records.getCurrentThrough(held, stream.getReceivedTick());
    }
    int flags = successor == NONE && held != NONE ? inheritFlags(held, isHeld, nowNanos) : 0;
    long address = records.appendRecord(keyBytes, fill, flags, source, nowNanos);
    if (records.getSize(address) >= LARGE_RECORD_BYTES) {
      mayHaveLargeRecords = true;
    }
    records.setValidity(address, validThrough, false);
    records.setOlder(address, isHeld ? records.getOlder(held) : held);
    if (!stream.mayHaveChanged(fill.keyId(), validThrough)) {
      openRecord(address);
    } else if (source == SlotLogs.PUSH_SOURCE || source == SlotLogs.LEADER_SOURCE) {
      // Snapshots need the ticks before the overtaking delta (journal/bugs/overtaken-pushes.md).
      records.setValidity(address, stream.findUnchangedThrough(fill.keyId(), validThrough), false);
    }
    if (successor != NONE) {
      markReplaced(address, 0, nowNanos);
      records.setOlder(successor, address);
    } else if (newest != NONE) {
      byKey.replaceAddress(hash, newest, address);
    } else if (byKey.tryAdd(hash, address)) {
      keyCount++;
    } else {
      markReplaced(address, 0, nowNanos);
    }
    if (isHeld || (successor == NONE && held != NONE)) {
      markReplaced(held, isHeld ? Records.DUPLICATE : 0, nowNanos);
    }
    return records.getCurrentThrough(address, stream.getReceivedTick());
  }

  /** Visits {@code fills} in order, after the loads that appending each of them needs. */
  void forEachPrefetched(List<Fill> fills, Consumer<Fill> appender) {
    for (int start = 0; start < fills.size(); start += hashes.length) {
      int count = Math.min(hashes.length, fills.size() - start);
      for (int index = 0; index < count; index++) {
        hashes[index] = hashKey(fills.get(start + index).key());
      }
      byKey.prefetchAddresses(hashes, count);
      for (int index = 0; index < count; index++) {
        hashes[index] = hashId(fills.get(start + index).stored().keyId());
      }
      openById.prefetchAddresses(hashes, count);
      fills.subList(start, start + count).forEach(appender);
    }
  }

  /**
   * Closes every record under {@code keyIds[start, end)} that is not known to be current at {@code
   * toTick}.
   */
  void closeRecords(int[] keyIds, int start, int end, long toTick) {
    for (int offset = start; offset < end; offset += hashes.length) {
      int count = Math.min(hashes.length, end - offset);
      for (int index = 0; index < count; index++) {
        hashes[index] = hashId(keyIds[offset + index]);
      }
      for (long found = openById.prefetchAddresses(hashes, count); found != 0; found &= found - 1) {
        int index = Long.numberOfTrailingZeros(found);
        closeRecords(keyIds[offset + index], hashes[index], toTick);
      }
    }
  }

  /** Like the other {@code closeRecords}, through the smaller of {@code keyIds} and this log. */
  void closeRecords(KeySet keyIds, long toTick) {
    if (keyIds.size() <= SCAN_COST_FACTOR * openById.getCapacity()) {
      keyIds.forEachBatch((batch, count) -> closeRecords(batch, 0, count, toTick));
      return;
    }
    IntArrayList openIds = new IntArrayList();
    openById.forEachAddress(
        first -> {
          for (long address = first; address != NONE; address = records.getNextOpen(address)) {
            openIds.addInt(records.getKeyId(address));
          }
        });
    int[] sortedIds = openIds.toIntArray();
    Arrays.sort(sortedIds);
    keyIds.forEachContained(
        sortedIds, sortedIds.length, keyId -> closeRecords(keyId, hashId(keyId), toTick));
  }

  private void closeRecords(int keyId, int hash, long toTick) {
    long previous = NONE;
    for (long address = openById.findAddress(hash, _ -> true), next;
        address != NONE;
        address = next) {
      next = records.getNextOpen(address);
      if (records.getKeyId(address) != keyId || records.getValidThrough(address) >= toTick) {
        previous = address;
        continue;
      }
      records.setValidity(
          address, records.getCurrentThrough(address, stream.getReceivedTick()), false);
      if (previous == NONE) {
        openById.replaceAddress(hash, address, next);
      } else {
        records.setNextOpen(previous, next);
      }
    }
  }

  /** Returns whether the record at {@code address} was replaced too long ago for any read. */
  boolean isExpired(long address, long nowNanos) {
    return records.hasFlags(address, Records.REPLACED)
        && records.getAgeNanos(address, nowNanos) >= RETENTION_NANOS;
  }

  /**
   * Removes the record at the tail. With {@code keepsVersion}, its version moves to the head, with
   * {@code clearedFlags} cleared.
   */
  void removeTail(boolean keepsVersion, int clearedFlags) {
    long address = pages.getTail();
    int size = records.getSize(address);
    boolean isReplaced = records.hasFlags(address, Records.REPLACED);
    boolean isOpen = records.isOpen(address);
    long successor = keepsVersion && isReplaced ? findSuccessor(address) : NONE;
    long copy = NONE;
    if (keepsVersion && (!isReplaced || successor != NONE)) {
      copy = records.copyRecord(address);
      int flags = records.getFlags(copy) & ~(clearedFlags | Records.STREAK);
      records.setFlags(copy, flags | Records.MOVED);
      if (isOpen) {
        openRecord(copy);
      }
    }
    if (isOpen) {
      // No open record has a lower address, so the tail ends a list that has others.
      openById.replaceAddress(hashId(records.getKeyId(address)), address, NONE);
    }
    if (successor != NONE) {
      records.setOlder(successor, copy);
    } else if (isReplaced) {
      replacedBytes -= size;
    } else {
      byKey.replaceAddress(hashKey(records.readKey(address)), address, copy);
      keyCount -= copy == NONE ? 1 : 0;
    }
    pages.raiseTail(address + size);
  }

  long getKeyCount() {
    return keyCount;
  }

  long getRecordBytes() {
    return pages.getHead() - pages.getTail();
  }

  /** Returns the bytes of the records and of the indexes' growth. */
  long getUsedBytes() {
    return getRecordBytes() + byKey.getGrownBytes() + openById.getGrownBytes();
  }

  /** Returns the bytes of the replaced records that the log still has. */
  long getReplacedBytes() {
    return replacedBytes;
  }

  /** Returns the bytes of all records that were ever replaced. */
  long getTotalReplacedBytes() {
    return totalReplacedBytes;
  }

  /** Releases the memory. Lookups that are in progress find nothing. */
  void close() {
    pages.close();
    byKey.close();
    openById.close();
  }

  /** Returns the size of the key's newest record if that is large, and otherwise 0. */
  private int markReferenced(String key) {
    long address = findNewest(key);
    if (address == NONE) {
      return 0;
    }
    records.setFlags(address, records.getFlags(address) | Records.REFERENCED);
    return records.getSize(address) >= LARGE_RECORD_BYTES ? records.getSize(address) : 0;
  }

  private int inheritFlags(long replaced, boolean isSameVersion, long nowNanos) {
    int flags = records.getFlags(replaced);
    int streak = (flags & Records.STREAK) + Integer.lowestOneBit(Records.STREAK);
    boolean isStreak =
        !isSameVersion && records.getAgeNanos(replaced, nowNanos) < Copy.MAX_DELAY_NANOS;
    return (flags & Records.REFERENCED) | (isStreak ? Math.min(streak, Records.STREAK) : 0);
  }

  private void markReplaced(long address, int flags, long nowNanos) {
    if (!records.hasFlags(address, Records.REPLACED)) {
      replacedBytes += records.getSize(address);
      totalReplacedBytes += records.getSize(address);
    }
    records.setFlags(address, records.getFlags(address) | Records.REPLACED | flags);
    records.setTime(address, nowNanos);
  }

  /** The record must be the last of the log. It stays closed if the index has no room. */
  private void openRecord(long address) {
    int hash = hashId(records.getKeyId(address));
    long first = openById.findAddress(hash, _ -> true);
    records.setNextOpen(address, first);
    if (first != NONE) {
      openById.replaceAddress(hash, first, address);
    }
    boolean isIndexed = first != NONE || openById.tryAdd(hash, address);
    records.setValidity(address, records.getValidThrough(address), isIndexed);
  }

  private long findSuccessor(long address) {
    long newer = findNewest(records.readKey(address));
    while (newer != NONE && records.getOlder(newer) != address) {
      newer = records.getOlder(newer);
    }
    return newer;
  }

  private long findFloor(String key, long tick) {
    long address = findNewest(key);
    while (address != NONE && records.getTick(address) > tick) {
      address = records.getOlder(address);
    }
    return address;
  }

  private long findNewest(String key) {
    return findNewest(hashKey(key), key.getBytes(UTF_8));
  }

  private long findNewest(int hash, byte[] key) {
    return byKey.findAddress(hash, address -> records.hasKey(address, key));
  }

  static int hashKey(String key) {
    return AddressIndex.reduceHash(HASHER.hashCharsToLong(key));
  }

  private static int hashId(int keyId) {
    long product = keyId * 0x9E3779B97F4A7C15L;
    return AddressIndex.reduceHash((product ^ product >>> Integer.SIZE) * 0xD6E8FEB86659FD93L);
  }
}
