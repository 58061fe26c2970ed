package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Crashes, power cuts and disk errors at each stage of a single copy's commit: in the log, in a
 * frozen buffer, in a new table, and ingested. Closing a store flushes nothing, so it is a crash.
 * Each test begins with key 1 in a table and key 2 in the log.
 */
class SingleCopyCrashTest {
  private static final String BOUND_FILE = "synced-sequence";

  private DataDirectory directory;
  private Path storeDirectory;
  private RocksStore store;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    directory = DataDirectory.lock(root);
    SingleCopyStore.create(directory);
    storeDirectory = directory.resolve(DataDirectory.STORE_DIRECTORY);
    store = RocksStore.openDirectory(storeDirectory, 0);
    writeKey(1);
    store.flush();
    writeKey(2);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
    directory.close();
  }

  /** The file has the first {@code keptBytes} of the record, and then nothing or zeros. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 8, 20, -3, -8, -20})
  void powerCutDuringAnAppendLosesOnlyThatCommit(int keptBytes) throws IOException {
    Path segment = findSegment(2);
    int syncedLength = FileDamage.findLogEnd(segment);
    byte[] bound = Files.readAllBytes(storeDirectory.resolve(BOUND_FILE));
    writeKey(3);
    store.close();
    byte[] complete = Files.readAllBytes(segment);
    byte[] torn = Arrays.copyOf(complete, syncedLength + Math.abs(keptBytes));
    Files.write(segment, keptBytes < 0 ? Arrays.copyOf(torn, complete.length) : torn);
    Files.write(storeDirectory.resolve(BOUND_FILE), bound);

    assertThat(restartAndListKeys()).containsExactly(1, 2);
    writeKey(4);
    assertThat(restartAndListKeys()).containsExactly(1, 2, 4);
  }

  /** A sync that changes a file's length waits for the file system's journal. */
  @Test
  void smallCommitKeepsTheLengthOfItsSegment() throws IOException {
    Path segment = findSegment(2);
    long length = Files.size(segment);

    writeKey(3);

    assertThat(findSegment(3)).isEqualTo(segment).hasSize(length);
  }

  /** The records end inside, across and beyond the zeros that the segment was extended by. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100 << 10, 300 << 10})
  void commitsThatEndInZerosAreReplayed(int valueBytes) throws IOException {
    for (int key = 20; key < 35; key++) {
      Mutations mutations = new Mutations();
      mutations.put(new byte[] {(byte) key}, new byte[valueBytes]);
      store.writeDurably(mutations);
    }

    assertThat(restartAndListKeys()).containsExactly(1, 2);
    try (StoreSnapshot view = store.openSnapshot()) {
      assertThat(view.get(new byte[] {34})).isEqualTo(new byte[valueBytes]);
    }
  }

  @Test
  void interruptedThreadStillCommits() throws IOException {
    Thread.currentThread().interrupt();
    writeKey(3);
    assertThat(Thread.interrupted()).isTrue();

    assertThat(restartAndListKeys()).containsExactly(1, 2, 3);
    try (var bound = new SyncedSequence(storeDirectory)) {
      assertThat(bound.readBound().batchIndex()).isGreaterThanOrEqualTo(5);
    }
  }

  /** Otherwise damage in an acknowledged record could pass as a power cut during its append. */
  @Test
  void eachCommitSyncsItsBound() throws IOException {
    try (var bound = new SyncedSequence(storeDirectory);
        var _ = FileDamage.failSyncs(storeDirectory.resolve(BOUND_FILE), "EIO", 1)) {
      assertThatThrownBy(() -> bound.raiseBound(3)).isInstanceOf(SyncFailedException.class);
    }
  }

  @Test
  void powerCutThatLosesTheBoundLosesNoCommit() throws IOException {
    store.close();
    Files.write(storeDirectory.resolve(BOUND_FILE), new byte[0]);

    assertThat(restartAndListKeys()).containsExactly(1, 2);
  }

  @Test
  void powerCutInTheFirstRecordOfASegmentLeavesNothingOfIt() throws IOException {
    store.flush();
    byte[] bound = Files.readAllBytes(storeDirectory.resolve(BOUND_FILE));
    writeKey(3);
    store.close();
    FileDamage.flipBit(findSegment(3), 0);
    Files.write(storeDirectory.resolve(BOUND_FILE), bound);

    assertThat(restartAndListKeys()).containsExactly(1, 2);
    assertThat(FileDamage.findFiles(storeDirectory, ".*", formatValue(3))).isEmpty();
  }

  @Test
  void crashDuringAnIngestionDamagesNoTable() throws IOException {
    store.close();
    // RocksDB links the new table into the database, and then removes its first name.
    Path table = FileDamage.findFiles(storeDirectory, ".*sst", formatValue(1)).getFirst();
    Files.createLink(storeDirectory.resolve(RocksDatabase.NEW_TABLE_FILE), table);

    assertThat(restartAndListKeys()).containsExactly(1, 2);
    assertThat(restartAndListKeys()).containsExactly(1, 2);
  }

  /** An ingestion syncs the MANIFEST twice, and the second record lists its table. */
  @ParameterizedTest
  @CsvSource({"EIO, 1, false", "EIO, 2, false", "EIO, 2, true", "ENOSPC, 2, false"})
  void failedSyncOfTheManifestLosesNoCommit(String error, int syncNumber, boolean isRetried)
      throws IOException {
    try (var _ = FileDamage.failSyncs(findManifest(), error, syncNumber)) {
      assertThatThrownBy(store::flush).hasMessageContaining("MANIFEST");
      if (isRetried) {
        assertThatThrownBy(store::flush).isInstanceOf(UncheckedIOException.class);
      }
    }

    assertThat(restartAndListKeys()).containsExactly(1, 2);
    writeKey(3);
    assertThat(restartAndListKeys()).containsExactly(1, 2, 3);
  }

  @Test
  void leftoverOfAnotherIngestionReplacesNoMissingTable() throws IOException {
    store.flush();
    writeKey(3);
    store.flush();
    store.close();
    Path missing = FileDamage.findFiles(storeDirectory, ".*sst", formatValue(2)).getFirst();
    Path other = FileDamage.findFiles(storeDirectory, ".*sst", formatValue(3)).getFirst();
    assertThat(Files.size(other)).isEqualTo(Files.size(missing));
    Files.delete(missing);
    Files.createLink(storeDirectory.resolve(RocksDatabase.NEW_TABLE_FILE), other);

    assertThatThrownBy(this::restartAndListKeys).isInstanceOf(DamagedStoreException.class);
    assertThat(missing).doesNotExist();
  }

  @Test
  void commitThatFailsInTheBufferNeverBecomesVisibleInPart() throws IOException {
    Mutations firstPart = new Mutations();
    firstPart.delete(new byte[] {1});
    ByteBuffer undecodablePart = ByteBuffer.wrap(new byte[] {1, 100});

    assertThatThrownBy(() -> store.write(firstPart.getEncoded(), undecodablePart))
        .isInstanceOf(RuntimeException.class);

    assertThatThrownBy(() -> writeKey(3))
        .isInstanceOfSatisfying(
            UncheckedIOException.class,
            failure -> assertThat(StoreFiles.requiresReopening(failure)).isTrue());
    assertThatThrownBy(store::flush).isInstanceOf(UncheckedIOException.class);
    assertThat(listKeys()).containsExactly(1, 2);
    assertThat(restartAndListKeys()).containsExactly(1, 2);
  }

  @Test
  void flushThreadOutlivesAnUnexpectedException() throws Exception {
    var attempts = new CountDownLatch(2);
    try (var thread = new FlushThread()) {
      thread.start(
          _ -> {
            attempts.countDown();
            throw new IllegalStateException("a failure that is no I/O error");
          });

      assertThat(attempts.await(1, TimeUnit.MINUTES)).isTrue();
    }
  }

  @Test
  void flushedSegmentThatOutlivesACrashIsNotReplayed() throws IOException {
    Path segment = findSegment(2);
    byte[] flushed = Files.readAllBytes(segment);
    store.flush();
    deleteKey(2);
    store.flush();
    writeKey(3);
    Files.write(segment, flushed);

    assertThat(restartAndListKeys()).containsExactly(1, 3);
    assertThat(segment).doesNotExist();
  }

  @Test
  void damageBeforeTheLastSegmentIsRefusedEvenWithoutTheBound() throws IOException {
    Mutations segmentFiller = new Mutations();
    segmentFiller.put(new byte[] {0}, new byte[8 << 20]);
    store.writeDurably(segmentFiller);
    writeKey(3);
    store.close();
    FileDamage.flipBit(findSegment(2), 100);
    Files.delete(storeDirectory.resolve(BOUND_FILE));

    assertThatThrownBy(this::restartAndListKeys).isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void refusedAppendIsInvisibleAndLaterOnesSucceed() throws IOException {
    store.flush();
    // Indexes 1 and 2 are from the store's creation.
    try (var _ = FileDamage.blockFile(storeDirectory.resolve("commits-5.log"))) {
      assertRefused(3);
    }
    writeKey(4);

    assertThat(listKeys()).containsExactly(1, 2, 4);
    assertThat(restartAndListKeys()).containsExactly(1, 2, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedFlushKeepsTheLogAndRefusesWritesUntilARetry(boolean crashes) throws IOException {
    try (var _ = FileDamage.blockFlushes(directory.getRoot())) {
      assertThatThrownBy(store::flush).isInstanceOf(UncheckedIOException.class);
      assertRefused(3);
      assertThat(listKeys()).containsExactly(1, 2);
    }
    if (crashes) {
      assertThat(restartAndListKeys()).containsExactly(1, 2);
    } else {
      store.flushIfDue(System.nanoTime());
    }
    writeKey(4);

    assertThat(restartAndListKeys()).containsExactly(1, 2, 4);
  }

  @Test
  void compactionRemovesAValueThatTheBufferDeletedUnderARecentSnapshot() throws IOException {
    deleteKey(1);
    deleteKey(2);
    Path segment = findSegment(2);
    StoreSnapshot snapshot = store.openSnapshot();

    CompletableFuture<Void> compaction = CompletableFuture.runAsync(store::compactFully);
    await().atMost(Duration.ofSeconds(60)).until(() -> Files.notExists(segment));
    snapshot.close();
    compaction.join();

    store.close();
    assertThat(FileDamage.findFiles(storeDirectory, ".*", formatValue(1))).isEmpty();
    assertThat(FileDamage.findFiles(storeDirectory, ".*", formatValue(2))).isEmpty();
  }

  private void assertRefused(int key) {
    assertThatThrownBy(() -> writeKey(key))
        .hasCauseInstanceOf(WriteAheadLog.IncompleteWriteException.class);
  }

  private void writeKey(int key) {
    Mutations mutations = new Mutations();
    mutations.put(new byte[] {(byte) key}, formatValue(key).getBytes(StandardCharsets.UTF_8));
    store.writeDurably(mutations);
  }

  private void deleteKey(int key) {
    Mutations mutations = new Mutations();
    mutations.delete(new byte[] {(byte) key});
    store.writeDurably(mutations);
  }

  private List<Integer> restartAndListKeys() throws IOException {
    store.close();
    store = RocksStore.openDirectory(storeDirectory, 0);
    return listKeys();
  }

  private List<Integer> listKeys() {
    List<Integer> keys = new ArrayList<>();
    try (StoreSnapshot view = store.openSnapshot()) {
      view.scan(
          new byte[] {1},
          new byte[] {10},
          (key, value) -> {
            assertThat(value).asString(StandardCharsets.UTF_8).isEqualTo(formatValue(key[0]));
            keys.add((int) key[0]);
          });
    }
    return keys;
  }

  private Path findManifest() throws IOException {
    return storeDirectory.resolve(Files.readString(storeDirectory.resolve("CURRENT")).strip());
  }

  private Path findSegment(int key) throws IOException {
    return FileDamage.findFiles(storeDirectory, WriteAheadLog.NAME_PATTERN, formatValue(key))
        .getFirst();
  }

  /** Returns text that compression leaves unchanged. */
  private static String formatValue(int key) {
    return UUID.nameUUIDFromBytes(new byte[] {(byte) key}).toString();
  }
}
