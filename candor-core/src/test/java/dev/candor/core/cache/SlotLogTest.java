package dev.candor.core.cache;

import static dev.candor.core.cache.LogFixture.START_TICK;
import static dev.candor.core.cache.LogFixture.createVersion;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader.StoredVersion;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlotLogTest {
  private final LogFixture edge = new LogFixture(Long.MAX_VALUE);

  @Test
  void deltaClosesEveryRecordUnderASharedId() {
    List<String> keys = List.of("/a", "/b", "/c", "/d");
    keys.forEach(key -> edge.pushVersion(key, 7, 10));
    edge.pushVersion("/other", 8, 10);
    edge.appendVersion("/pushed", createVersion("/pushed", 7, START_TICK + 10, 10));
    edge.receiveDelta(KeySet.of(7));
    edge.receiveDelta(KeySet.EMPTY);

    assertThat(keys).map(this::getCurrentThrough).containsOnly(START_TICK);
    assertThat(List.of("/other", "/pushed")).map(this::getCurrentThrough).containsOnly(edge.tick);
  }

  @Test
  void longListOfIdsClosesExactlyItsRecords() {
    IntStream.range(0, 600)
        .filter(id -> id % 3 > 0)
        .forEach(id -> edge.pushVersion("/" + id, id, 10));
    edge.store.invalidateIds(
        0,
        START_TICK,
        START_TICK + 10,
        IntStream.range(0, 300).map(index -> 2 * index).toArray(),
        5,
        200);

    assertThat(IntStream.range(0, 600).filter(id -> id % 3 > 0))
        .allMatch(
            id ->
                edge.store.findNewest(0, "/" + id).isOpen()
                    != (id % 2 == 0 && id >= 10 && id < 410));
  }

  @Test
  void eachFormOfInvalidationClosesRecords() {
    edge.pushVersion("/a", 7, 10);
    edge.pushVersion("/b", 8, 10);
    edge.pushVersion("/c", 9, 10);
    edge.store.invalidateIds(0, START_TICK, START_TICK + 10, new int[] {7, 8, 9}, 1, 1);
    edge.store.invalidate(edge.createDelta(KeySet.of(9)));

    assertThat(List.of("/a", "/b", "/c"))
        .map(key -> edge.store.findNewest(0, key).isOpen())
        .containsExactly(true, false, false);
  }

  @Test
  void versionThatADeltaHasOvertakenIsNotOpened() {
    edge.receiveDelta(KeySet.of(7));
    edge.appendVersion("/a", createVersion("/a", 7, START_TICK, 10));
    edge.receiveDelta(KeySet.EMPTY);

    assertThat(getCurrentThrough("/a")).isEqualTo(START_TICK);
  }

  @Test
  void keysWithOneHashAreToldApart() {
    Map<Integer, String> keysByHash = new HashMap<>();
    String first = null;
    String second = null;
    for (int index = 100_000; first == null; index++) {
      second = "/" + index;
      first = keysByHash.put(SlotLog.hashKey(second), second);
    }
    edge.pushVersion(first, 1, 10);
    assertThat(edge.store.findVersion(0, second, edge.tick)).isNull();

    edge.pushVersion(second, 2, 10);
    assertThat(edge.store.findVersion(0, first, edge.tick).keyId()).isEqualTo(1);
    assertThat(edge.store.findVersion(0, second, edge.tick).keyId()).isEqualTo(2);
  }

  @Test
  void memoryStaysWithinTheCapacityAndReadKeysSurvive() {
    LogFixture small = new LogFixture(2 << 20);
    assertThat(small.cache.getPageBytes()).isZero();
    small.pushVersion("/read", 0, 150);
    for (int index = 1; index < 100_000; index++) {
      small.pushVersion("/" + index, index, 150);
      if (index % 1_000 == 0) {
        assertThat(small.store.findVersion(0, "/read", small.tick)).isNotNull();
        small.getLog().takeReads(_ -> {});
      }
    }

    assertThat(small.cache.getPageBytes()).isBetween(2L << 20, (2L << 20) + (96 << 10));
    assertThat(small.store.findNewest(0, "/1")).isNull();
    assertThat(small.logs.getEvictedKeys().contains(0, "/1")).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A scanned key takes a whole turn of the log, in which a popular one must be read",
      withExceptions = AssertionError.class)
  void scanEvictsNoPopularKeys() {
    LogFixture small = new LogFixture(2 << 20);
    int popularCount = 1_000;
    for (int index = 0; index < popularCount; index++) {
      small.pushVersion("/popular/" + index, index, 1_000);
    }

    // The popular keys take over half of the log, and get a third of the reads.
    for (int index = 0; index < 20 * popularCount; index++) {
      small.pushVersion("/scan/" + index, popularCount + index, 1_000);
      small.logs.recordRead(0, "/scan/" + index);
      if (index % 2 == 0) {
        small.logs.recordRead(0, "/popular/" + index / 2 % popularCount);
      }
      small.getLog().takeReads(_ -> {});
    }

    assertThat(IntStream.range(0, popularCount))
        .allMatch(index -> small.store.findNewest(0, "/popular/" + index) != null);
  }

  @Test
  void largeValueThatChangesOftenDisplacesNoOtherKey() {
    LogFixture small = new LogFixture(16 << 20);
    for (int index = 1; index <= 10_000; index++) {
      small.pushVersion("/" + index, index, 150);
    }
    for (int count = 0; count < 400; count++) {
      small.receiveDelta(KeySet.of(0));
      small.pushVersion("/large", 0, 200_000);
      small.logs.runCompactionStep(small.getNowNanos());
      small.logs.runCompactionStep(small.getNowNanos());
    }

    assertThat(small.logs.getKeyCount()).isEqualTo(10_001);
  }

  /**
   * Compares the log with the true history, while fills arrive late and twice, keys share IDs, and
   * a slow follower's cursor is overtaken by compactions.
   */
  @ParameterizedTest
  @ValueSource(longs = {200_000, Long.MAX_VALUE})
  void logAndFollowerAgreeWithTheHistory(long capacityBytes) {
    LogFixture owner = new LogFixture(capacityBytes);
    boolean isLossless = capacityBytes == Long.MAX_VALUE;
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, TreeSet<Long>> writeTicks = new HashMap<>();
    List<Fill> inTransit = new ArrayList<>();
    Map<String, Long> newestTicks = new HashMap<>();
    Set<String> copied = new HashSet<>();
    owner.pushVersion("/first", 5_000, 1);
    var cursor = new LogCursor(owner.getLog(), 1, 0, false);
    for (int step = 0; step < 3_000; step++) {
      int[] indexes =
          random
              .ints(8, 0, 1_000)
              .map(bound -> random.nextInt(1 + 4 * bound) / (1 + bound % 2 * 200))
              .distinct()
              .toArray();
      owner.receiveDelta(
          KeySet.of(Arrays.stream(indexes).map(index -> index / 2).distinct().toArray()));
      for (int index : indexes) {
        writeTicks.computeIfAbsent(index, _ -> new TreeSet<>()).add(owner.tick);
        String key = "/" + index;
        int length = random.nextInt(200) == 0 ? 40_000 : random.nextInt(300);
        inTransit.add(new Fill(key, createVersion(key, index / 2, owner.tick, length), false));
      }
      while (inTransit.size() > 20) {
        int position = random.nextInt(inTransit.size());
        Fill fill = random.nextInt(10) == 0 ? inTransit.get(position) : inTransit.remove(position);
        owner.appendVersion(fill.key(), fill.stored());
        newestTicks.merge(fill.key(), fill.getVersion().tick(), Math::max);
        assertThat(owner.store.loadVersion(fill.key(), fill.getVersion())).isNotNull();
      }
      owner.logs.runCompactionStep(owner.getNowNanos());
      for (int index : indexes) {
        checkLookup(owner, index, owner.tick - 10L * random.nextInt(50), writeTicks.get(index));
      }
      if (step % 1_000 < 300 || step == 2_999) {
        copyLog(cursor, owner, step < 2_999, copied);
      }
    }

    assertThat(owner.logs.getUsedBytes()).isLessThan(isLossless ? 6 << 20 : capacityBytes + 50_000);
    assertThat(cursor.hasPassed(LogCursor.getHead(owner.getLog()))).isTrue();
    newestTicks.forEach(
        (key, tick) -> {
          HeldVersion held = owner.store.findNewest(0, key);
          if (held != null) {
            assertThat(copied).contains(key + "@" + held.version().tick());
          }
          assertThat(!isLossless || held.version().tick() == tick).as(key).isTrue();
        });
  }

  @Test
  void replacedVersionsSurviveCompactionsForTwoSeconds() {
    for (int step = 0; step < 3_000; step++) {
      // The key 0 changes in every tick, and each other one every 5 s.
      int index = 1 + step % 500;
      edge.receiveDelta(KeySet.of(0, index));
      edge.pushVersion("/0", 0, 5_000);
      edge.pushVersion("/" + index, index, 100);
      edge.logs.runCompactionStep(edge.getNowNanos());
      if (step > 700) {
        long oldTick = edge.tick - 1_950;
        assertThat(edge.store.findCovering(0, "/0", oldTick, true)).isNotNull();
        assertThat(edge.store.findCovering(0, "/" + (1 + (step - 190) % 500), oldTick, true))
            .isNotNull();
      }
    }

    assertThat(edge.logs.getUsedBytes()).isLessThan(5 << 20);
  }

  @Test
  void followerIsSentAMovedRecordOnlyIfTheTailOvertookIt() {
    edge.pushVersion("/copied", 1, 10);
    var cursor = new LogCursor(edge.getLog(), 1, 0, false);
    List<Fill> fills = new ArrayList<>();
    cursor.readFills(true, 1_000, fills, edge.getNowNanos());
    edge.getLog().removeTail(true, 0);
    cursor.readFills(true, 1_000, fills, edge.getNowNanos());
    assertThat(fills).map(Fill::key).containsExactly("/copied");

    edge.pushVersion("/missed", 2, 10);
    long head = LogCursor.getHead(edge.getLog());
    edge.getLog().removeTail(true, 0);
    edge.getLog().removeTail(true, 0);
    cursor.readFills(true, 1, fills, edge.getNowNanos());
    assertThat(cursor.hasPassed(head)).isFalse();
    cursor.readFills(true, 1_000, fills, edge.getNowNanos());
    assertThat(cursor.hasPassed(head)).isTrue();
    assertThat(fills).map(Fill::key).contains("/missed");
  }

  @Test
  void deltaOfAWholeShardClosesItsRecordsWithoutAProbeForEachId() {
    List<Integer> keyIds = List.of(3, 7, 7, 1_000_000, 1_999_999, 2_000_000);
    for (int index = 0; index < keyIds.size(); index++) {
      edge.pushVersion("/" + index, keyIds.get(index), 10);
    }
    BitSet changedIds = new BitSet();
    changedIds.set(4, 2_000_000);
    KeySet keySet = KeySet.of(changedIds);

    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int count = 0; count < 200; count++) {
      edge.receiveDelta(keySet);
    }

    // The probes would take over 5 s.
    assertThat(threads.getCurrentThreadCpuTime() - startNanos).isLessThan(1_000_000_000);
    assertThat(IntStream.range(0, keyIds.size()))
        .map(index -> edge.store.findNewest(0, "/" + index).isOpen())
        .containsExactly(true, false, false, false, false, true);
  }

  private static void copyLog(
      LogCursor cursor, LogFixture owner, boolean delaysHotKeys, Set<String> copied) {
    List<Fill> fills = new ArrayList<>();
    boolean hasBacklog = true;
    while (hasBacklog) {
      hasBacklog =
          cursor.readFills(delaysHotKeys, 4_000, fills, owner.getNowNanos()) && !delaysHotKeys;
    }
    fills.forEach(fill -> copied.add(fill.key() + "@" + fill.getVersion().tick()));
  }

  private static void checkLookup(
      LogFixture owner, int index, long tick, NavigableSet<Long> writeTicks) {
    String key = "/" + index;
    StoredVersion found = owner.store.findVersion(0, key, tick);
    if (found != null) {
      long versionTick = found.value().version().tick();
      assertThat(versionTick).isLessThanOrEqualTo(tick);
      assertThat(writeTicks.floor(found.currentThrough())).isEqualTo(versionTick);
      assertThat(found.value().body())
          .isEqualTo(LogFixture.createBody(key, versionTick, found.value().getBodyLength()));
    }
  }

  private long getCurrentThrough(String key) {
    return edge.store.findVersion(0, key, edge.tick).currentThrough();
  }
}
