package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryType;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads through the write buffer, and its limits. The store has no thread that flushes. */
class WriteBufferTest {
  private static final byte[] KEY_BYTES = {0, 1, 'v', (byte) 0x80, (byte) 0xFF};
  private static final int MEBIBYTE = 1 << 20;

  private DataDirectory directory;
  private RocksStore store;

  @BeforeEach
  void openStore(@TempDir Path root) throws IOException {
    directory = DataDirectory.lock(root);
    SingleCopyStore.create(directory);
    store = RocksStore.openDirectory(directory.resolve(DataDirectory.STORE_DIRECTORY), MEBIBYTE);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    directory.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void snapshotsAgreeWithTheMemoryStoreAcrossFlushes(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    MemoryStore model = new MemoryStore();
    model.apply(WriteChain.createLink(0, 2));
    Map<StoreSnapshot, StoreSnapshot> snapshots = new HashMap<>();
    for (int commitIndex = 1; commitIndex <= 120; commitIndex++) {
      Mutations mutations = createMutations(random);
      model.apply(mutations);
      store.write(mutations.getEncoded());
      if (commitIndex % 40 == 0) {
        // The buffer stays frozen, so this snapshot has all three layers.
        try (var _ = FileDamage.blockFlushes(directory.getRoot())) {
          assertThatThrownBy(store::flush).isInstanceOf(UncheckedIOException.class);
        }
        snapshots.put(store.openSnapshot(), model.openSnapshot());
        store.flushIfDue(System.nanoTime());
      } else if (commitIndex % 7 == 0) {
        snapshots.put(store.openSnapshot(), model.openSnapshot());
      }
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        assertSameReads(snapshot, model.openSnapshot(), random);
      }
    }
    store.flushIfDue(System.nanoTime());
    snapshots.forEach((actual, expected) -> assertSameReads(actual, expected, random));
  }

  @Test
  void concurrentReaderSeesWholeCommitsInOrder() {
    int commitCount = 3_000;
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (int number = 1; number <= commitCount; number++) {
                Mutations mutations = new Mutations();
                mutations.put(encodeNumber(0), encodeNumber(number));
                mutations.put(encodeNumber(number), new byte[0]);
                store.write(mutations.getEncoded());
              }
            });
    for (int number = 0, readCount = 0; number < commitCount; readCount++) {
      assertThat(writer).isNotCompletedExceptionally();
      try (StoreSnapshot snapshot = store.openSnapshot()) {
        if (readCount % 64 == 0) {
          store.flush();
          store.flushIfDue(System.nanoTime());
        }
        byte[] stored = snapshot.get(encodeNumber(0));
        int previousNumber = number;
        number = stored == null ? 0 : ByteBuffer.wrap(stored).getInt();
        assertThat(number).isGreaterThanOrEqualTo(previousNumber);
        assertThat(listRows(snapshot, encodeNumber(1), encodeNumber(commitCount + 1), commitCount))
            .hasSize(number);
      }
    }
  }

  @Test
  void snapshotsKeepNoHeapForTheKeysOfFlushedBuffers() {
    int flushCount = 5;
    int keyCount = 200_000;
    List<StoreSnapshot> snapshots = new ArrayList<>();
    long initialBytes = measureLiveHeapBytes();
    for (int flushIndex = 0; flushIndex < flushCount; flushIndex++) {
      writeNumbers(flushIndex * keyCount, keyCount);
      snapshots.add(store.openSnapshot());
      store.flush();
    }

    assertThat(measureLiveHeapBytes() - initialBytes).isLessThan(3L * flushCount * keyCount);
    for (int flushIndex = 0; flushIndex < flushCount; flushIndex++) {
      int endNumber = (flushIndex + 1) * keyCount;
      byte[] fromKey = encodeNumber(endNumber - 3);
      assertThat(listRows(snapshots.get(flushIndex), fromKey, encodeNumber(endNumber + 3), 6))
          .hasSize(3);
    }
  }

  @Test
  void backlogBeginsBeforeWritesMustFlush() {
    Mutations mutations = new Mutations();
    mutations.put(encodeNumber(0), new byte[MEBIBYTE]);
    List<Boolean> backlogs = new ArrayList<>();
    for (long count = 0; count <= RocksStore.MAX_UNFLUSHED_BYTES / MEBIBYTE; count++) {
      store.write(mutations.getEncoded());
      backlogs.add(store.isBacklogged());
    }

    assertThat(backlogs.indexOf(true) + 1L).isEqualTo(RocksStore.BACKLOG_BYTES / MEBIBYTE);
    assertThat(backlogs).endsWith(true, false);
  }

  @Test
  void flushWaitsForTheEndOfAStormUpToTheLimit() {
    FlushSchedule schedule = new FlushSchedule(1_000, 0);
    schedule.recordCommit(FlushSchedule.MAX_BYTES - FlushSchedule.STORM_COMMIT_BYTES, 0);
    assertThat(schedule.isDue(FlushSchedule.STORM_GAP_NANOS - 1)).isFalse();
    assertThat(schedule.isDue(FlushSchedule.STORM_GAP_NANOS)).isTrue();

    schedule.recordCommit(FlushSchedule.STORM_COMMIT_BYTES, 0);
    assertThat(schedule.isDue(0)).isTrue();
    schedule.beginInterval();
    assertThat(schedule.isDue(FlushSchedule.STORM_GAP_NANOS)).isFalse();
  }

  private void writeNumbers(int firstNumber, int count) {
    Mutations mutations = new Mutations();
    for (int number = firstNumber; number < firstNumber + count; number++) {
      mutations.put(encodeNumber(number), new byte[0]);
    }
    store.write(mutations.getEncoded());
  }

  private static long measureLiveHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP)
        .mapToLong(pool -> pool.getCollectionUsage().getUsed())
        .sum();
  }

  private static void assertSameReads(StoreView actual, StoreView model, SplittableRandom random) {
    for (int count = 0; count < 10; count++) {
      byte[] key = createKey(random);
      assertThat(actual.get(key)).isEqualTo(model.get(key));
      byte[] toKey = count % 2 == 0 ? new byte[] {-1, -1} : createKey(random);
      if (Arrays.compareUnsigned(key, toKey) <= 0) {
        int maxCount = 1 << random.nextInt(12);
        assertThat(listRows(actual, key, toKey, maxCount))
            .isEqualTo(listRows(model, key, toKey, maxCount));
      }
    }
  }

  private static Mutations createMutations(SplittableRandom random) {
    Mutations mutations = new Mutations();
    for (int count = random.nextInt(100); count >= 0; count--) {
      byte[] value = new byte[random.nextInt(2_000) == 0 ? 200_000 : random.nextInt(4)];
      random.nextBytes(value);
      if (random.nextInt(4) == 0) {
        mutations.delete(createKey(random));
      } else {
        mutations.put(createKey(random), value);
      }
    }
    return mutations;
  }

  /** Keys repeat, share long prefixes, and differ only by trailing zeros. */
  private static byte[] createKey(SplittableRandom random) {
    byte[] key = new byte[random.nextInt(1, 14)];
    for (int count = 0; count < 3; count++) {
      key[count == 0 ? 0 : random.nextInt(key.length)] =
          KEY_BYTES[random.nextInt(KEY_BYTES.length)];
    }
    return key;
  }

  private static List<String> listRows(StoreView view, byte[] fromKey, byte[] toKey, int maxCount) {
    List<String> rows = new ArrayList<>();
    view.scanWhile(
        fromKey,
        toKey,
        (key, value) -> {
          rows.add(HexFormat.of().formatHex(key) + ":" + Arrays.hashCode(value));
          return rows.size() < maxCount;
        });
    return rows;
  }

  private static byte[] encodeNumber(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
