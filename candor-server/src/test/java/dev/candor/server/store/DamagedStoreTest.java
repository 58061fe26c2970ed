package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.Mutations;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedStoreTest {
  private static final int KEY_COUNT = 20;

  @TempDir Path root;
  private DataDirectory directory;

  @BeforeEach
  void writeKeys() throws IOException {
    directory = DataDirectory.lock(root.resolve("source"));
    StoreIdentity.open(directory, 0, 1).saveFields(Map.of());
    try (RocksStore store = openStore()) {
      for (int index = 0; index < KEY_COUNT; index++) {
        Mutations mutations = new Mutations();
        mutations.put(
            new byte[] {(byte) index}, formatValue(index).getBytes(StandardCharsets.UTF_8));
        store.writeDurably(mutations);
      }
    }
  }

  @AfterEach
  void unlockDirectory() throws IOException {
    directory.close();
  }

  /** The offsets are in the first record's checksum, length and value, and in the last record. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 30, -1})
  void damagedWriteAheadLogIsRefusedAndPreserved(int offset) throws IOException {
    Path log = findFile(".*log");
    long fileOffset = Math.floorMod(offset, FileDamage.findLogEnd(log));
    FileDamage.flipBit(log, fileOffset);
    assertThatThrownBy(this::openStore).isInstanceOf(DamagedStoreException.class);

    FileDamage.flipBit(log, fileOffset);
    try (RocksStore store = openStore()) {
      assertThat(store.openSnapshot().get(new byte[] {KEY_COUNT - 1})).isNotNull();
    }
  }

  @Test
  void incompleteLastRecordIsDiscarded() throws IOException {
    Path log = findFile(".*log");
    byte[] halfRecord = Arrays.copyOf(Arrays.copyOf(Files.readAllBytes(log), 30), 200);
    Files.write(log, Arrays.copyOf(Files.readAllBytes(log), FileDamage.findLogEnd(log)));
    Files.write(log, halfRecord, StandardOpenOption.APPEND);

    try (RocksStore store = openStore()) {
      assertThat(store.openSnapshot().get(new byte[] {KEY_COUNT - 1})).isNotNull();
    }
  }

  @Test
  void damagedTableIsNeitherBackedUpNorRestored() throws IOException {
    try (RocksStore store = openStore()) {
      Path table = findFile(".*sst");
      FileDamage.flipBit(table, FileDamage.findOffset(table, formatValue(0)));
      assertThatThrownBy(() -> createBackup(store)).hasMessageContaining("is damaged");
      assertThat(store.getDamage()).isNotNull();
    }
    Path archive = root.resolve("backup.zip");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(archive));
        Stream<Path> files = Files.list(directory.resolve(DataDirectory.STORE_DIRECTORY))) {
      for (Path file :
          Stream.concat(files, Stream.of(directory.resolve(DataDirectory.IDENTITY_FILE)))
              .toList()) {
        zip.putNextEntry(new ZipEntry(directory.getRoot().relativize(file).toString()));
        Files.copy(file, zip);
      }
    }

    try (DataDirectory target = DataDirectory.lock(root.resolve("target"))) {
      assertThatThrownBy(() -> BackupArchive.restore(archive, target))
          .hasMessageContaining("is damaged");
      assertThat(target.resolve(DataDirectory.STORE_DIRECTORY)).doesNotExist();
    }
  }

  @Test
  void deletedValueIsInNoLaterBackupAndLeavesTheDiskWithTheNextCompaction() throws IOException {
    try (RocksStore store = openStore()) {
      Mutations mutations = new Mutations();
      mutations.delete(new byte[] {0});
      store.writeDurably(mutations);

      assertThat(createBackup(store)).contains(formatValue(1)).doesNotContain(formatValue(0));
      store.compactFully();
    }
    assertThat(FileDamage.findFiles(directory.getRoot(), ".*", formatValue(0))).isEmpty();
  }

  @Test
  void restartsDoNotPostponeTheRemovalOfADeletedValue() throws IOException {
    for (int hour = 0; hour <= 22; hour++) {
      try (RocksStore store = openStore();
          StoreMaintenance maintenance = new StoreMaintenance()) {
        maintenance.compactIfDue(store, hour * 3_600L);
        if (hour == 0) {
          Mutations mutations = new Mutations();
          mutations.delete(new byte[] {0});
          store.writeDurably(mutations);
        }
      }
    }
    assertThat(FileDamage.findFiles(directory.getRoot(), ".*", formatValue(0))).isEmpty();
  }

  private String createBackup(RocksStore store) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BackupArchive.write(new SingleCopyStore(store, directory, 0), directory, output);
    return output.toString(StandardCharsets.ISO_8859_1);
  }

  private RocksStore openStore() throws IOException {
    return RocksStore.open(directory, 1 << 20);
  }

  private Path findFile(String namePattern) throws IOException {
    return FileDamage.findFiles(directory.getRoot(), namePattern, formatValue(0)).getFirst();
  }

  /** Returns text that compression leaves unchanged. */
  private static String formatValue(int index) {
    return UUID.nameUUIDFromBytes(new byte[] {(byte) index}).toString();
  }
}
