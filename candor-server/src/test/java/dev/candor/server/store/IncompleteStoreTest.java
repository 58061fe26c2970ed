package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.Mutations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

/** Damage that fails no checksum of a table or a write-ahead log. */
class IncompleteStoreTest {
  private static final String KEY = "saved-key";

  private DataDirectory directory;
  private Path storeDirectory;

  @BeforeEach
  void lockDirectory(@TempDir Path root) throws IOException {
    directory = DataDirectory.lock(root);
    StoreIdentity.open(directory, 0, 1).saveFields(Map.of());
    storeDirectory = directory.resolve(DataDirectory.STORE_DIRECTORY);
  }

  @AfterEach
  void unlockDirectory() throws IOException {
    directory.close();
  }

  @ParameterizedTest
  @EnumSource
  void damagedManifestIsRefusedAndNoTableIsDeleted(ManifestDamage damage) throws IOException {
    try (RocksStore store = openStore()) {
      writeTable(store);
    }
    List<Path> tables = FileDamage.findFiles(storeDirectory, ".*sst", "");
    damage.applyTo(storeDirectory, KEY);

    assertThatThrownBy(this::openStore).isInstanceOf(DamagedStoreException.class);
    assertThat(tables).isNotEmpty().allMatch(Files::exists);
  }

  @Test
  void manifestThatIsDamagedWhileOpenGivesNoBackup() throws IOException {
    try (RocksStore store = openStore()) {
      writeTable(store);
      ManifestDamage.LENGTH_BIT.applyTo(storeDirectory, KEY);

      assertThatThrownBy(
              () ->
                  BackupArchive.write(
                      new SingleCopyStore(store, directory, 0),
                      directory,
                      OutputStream.nullOutputStream()))
          .hasMessageContaining("its MANIFEST lacks the tables");
      assertThat(store.getDamage()).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void missingWriteAheadLogIsRefused(int missingIndex) throws IOException {
    try (RocksStore store = openStore()) {
      for (int index = 0; index < 3; index++) {
        // The value exceeds a memtable, so the next one begins a new log.
        writeValue(store, KEY + index, 11 << 20);
      }
    }
    assertThat(FileDamage.findFiles(storeDirectory, ".*log", KEY)).hasSize(3);
    Files.delete(FileDamage.findFiles(storeDirectory, ".*log", KEY + missingIndex).getFirst());

    assertThatThrownBy(this::openStore).isInstanceOf(DamagedStoreException.class);
  }

  @Test
  void storeWithoutAWriteChainOpensAndIsThenCovered() throws Exception {
    StoreFiles.loadLibrary(directory);
    byte[] key = KEY.getBytes(StandardCharsets.UTF_8);
    try (RocksDB database = RocksDB.open(storeDirectory.toString())) {
      database.put(key, new byte[1]);
    }
    try (RocksStore store = openStore()) {
      assertThat(store.openSnapshot().get(key)).hasSize(1);
      writeValue(store, "later-key", 1);
    }
    ManifestDamage.LENGTH_BIT.applyTo(storeDirectory, KEY);

    assertThatThrownBy(this::openStore).isInstanceOf(DamagedStoreException.class);
  }

  /** Leaves {@link #KEY} in a table, and a later key in the write-ahead log. */
  private void writeTable(RocksStore store) {
    writeValue(store, KEY, 1);
    store.createCheckpoint(directory.resolve("flushed"));
    writeValue(store, "later-key", 1);
  }

  private static void writeValue(RocksStore store, String key, int byteCount) {
    Mutations mutations = new Mutations();
    mutations.put(key.getBytes(StandardCharsets.UTF_8), new byte[byteCount]);
    store.writeDurably(mutations);
  }

  private RocksStore openStore() throws IOException {
    return RocksStore.open(directory, 1 << 20);
  }
}
