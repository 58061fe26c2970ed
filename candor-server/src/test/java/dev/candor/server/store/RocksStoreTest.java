package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.core.origin.StoreView;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
  private static final byte[] KEY = {1};

  @TempDir Path root;

  @Test
  void snapshotsAgreeWithTheMemoryStoreAndSurviveReopening() throws IOException {
    SplittableRandom random = new SplittableRandom(3);
    MemoryStore expected = new MemoryStore();
    try (DataDirectory directory = DataDirectory.lock(root)) {
      try (RocksStore store = RocksStore.open(directory, 1 << 20)) {
        Map<StoreSnapshot, StoreSnapshot> snapshots = new HashMap<>();
        for (int commitIndex = 0; commitIndex < 30; commitIndex++) {
          Mutations mutations = createMutations(random);
          expected.apply(mutations);
          store.writeDurably(mutations);
          snapshots.put(store.openSnapshot(), expected.openSnapshot());
        }
        snapshots.forEach(
            (actual, model) -> assertThat(listRows(actual)).isEqualTo(listRows(model)));
      }
      try (RocksStore store = RocksStore.open(directory, 1 << 20)) {
        assertThat(listRows(store.openSnapshot()))
            .isNotEmpty()
            .isEqualTo(listRows(expected.openSnapshot()));
      }
    }
  }

  @Test
  void snapshotOfAClosedStoreThrows() throws IOException {
    StoreSnapshot snapshot;
    try (DataDirectory directory = DataDirectory.lock(root);
        RocksStore store = RocksStore.open(directory, 1 << 20)) {
      snapshot = store.openSnapshot();
    }
    assertThatThrownBy(() -> snapshot.get(KEY)).hasMessageContaining("closed");
  }

  @Test
  void directoryOfAnotherShardOrFormatIsRejected() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(root)) {
      StoreIdentity.open(directory, 1, 4).saveFields(Map.of());
      assertThatThrownBy(() -> StoreIdentity.open(directory, 2, 4))
          .hasMessageContaining("has shard 1");
      assertThatThrownBy(() -> StoreIdentity.open(directory, 1, 8))
          .hasMessageContaining("shard_count 4");
      directory.writeFile(DataDirectory.IDENTITY_FILE, "format_version=99");
      assertThatThrownBy(() -> StoreIdentity.open(directory, 1, 4))
          .hasMessageContaining("format_version 99");
    }
  }

  @Test
  void restoresOnlyAnIntactBackupAndNeverOverAStore() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    List<String> expectedRows;
    try (DataDirectory directory = DataDirectory.lock(root.resolve("source"))) {
      StoreIdentity.open(directory, 0, 1).saveFields(Map.of());
    }
    try (DataDirectory directory = DataDirectory.lock(root.resolve("source"));
        RocksStore store = RocksStore.open(directory, 1 << 20)) {
      Mutations mutations = createMutations(new SplittableRandom(1));
      store.writeDurably(mutations);
      expectedRows = listRows(store.openSnapshot());
      BackupArchive.write(new SingleCopyStore(store, directory, 0), directory, output);
    }
    byte[] intact = output.toByteArray();
    byte[] corrupt = intact.clone();
    corrupt[new String(intact, StandardCharsets.ISO_8859_1).indexOf("shard_count")] ^= 1;
    Path archive = root.resolve("backup.zip");

    try (DataDirectory directory = DataDirectory.lock(root.resolve("target"))) {
      for (byte[] damaged : List.of(Arrays.copyOf(intact, intact.length / 2), corrupt)) {
        Files.write(archive, damaged);
        assertThatThrownBy(() -> BackupArchive.restore(archive, directory))
            .hasMessageContaining("not a complete");
      }
      BackupArchive.restore(Files.write(archive, intact), directory);
      assertThatThrownBy(() -> BackupArchive.restore(archive, directory))
          .hasMessageContaining("already holds");
      try (RocksStore store = RocksStore.open(directory, 1 << 20)) {
        assertThat(listRows(store.openSnapshot())).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void snapshotsCountTheWrittenBytesAcrossFlushes() throws IOException {
    try (DataDirectory directory = DataDirectory.lock(root);
        RocksStore store = RocksStore.open(directory, 1 << 20)) {
      for (int count = 1; count <= 3; count++) {
        Mutations mutations = new Mutations();
        mutations.put(KEY, new byte[100_000]);
        store.writeDurably(mutations);
        store.flush();
        try (StoreSnapshot snapshot = store.openSnapshot()) {
          assertThat(snapshot.getWrittenBytes()).isBetween(count * 100_000L, count * 101_000L);
        }
      }
    }
  }

  private static Mutations createMutations(SplittableRandom random) {
    Mutations mutations = new Mutations();
    for (int count = 0; count < 20; count++) {
      byte[] key = new byte[random.nextBoolean() ? 1 : 200];
      key[0] = (byte) random.nextInt(120, 140);
      byte[] value = new byte[random.nextInt(300)];
      random.nextBytes(value);
      if (random.nextInt(4) == 0) {
        mutations.delete(key);
      } else {
        mutations.put(key, value);
      }
    }
    return mutations;
  }

  private static List<String> listRows(StoreView view) {
    List<String> rows = new ArrayList<>();
    view.scan(
        new byte[] {122},
        new byte[] {(byte) 135},
        (key, value) -> {
          assertThat(view.get(key)).isEqualTo(value);
          rows.add(Arrays.toString(key) + Arrays.toString(value));
        });
    return rows;
  }
}
