package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoredPlacement;
import dev.candor.core.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SingleCopyStoreTest {
  private static final byte[] METADATA_KEY = {'m', 0, 0, 0, 0, 0, 0, 0, 1};
  private static final byte[] UNDONE_TICK_KEY = {'m', 0, 0, 0, 0, 0, 0, 0, 18};

  @TempDir Path root;

  @Test
  void reservedTickSurvivesARestartAndNeverFalls() throws Exception {
    try (DataDirectory directory = DataDirectory.lock(root)) {
      TickReservation reservation = new TickReservation(directory);
      reservation.raiseTick(2_000);
      reservation.raiseTick(1_000);

      try (SingleCopyStore store = SingleCopyStore.open(directory, 1 << 20)) {
        assertThat(store.openSnapshot().getReservedTick()).isEqualTo(2_000);
        // A change of the rules takes the tick above the ceiling, as a new epoch does.
        for (String rules : List.of("first", "second")) {
          store.append(StoredPlacement.createUpdate(store.openSnapshot(), rules, List.of()));
        }
        assertThat(StoredPlacement.load(store.openSnapshot()).tick()).isEqualTo(2_001);
      }
    }
  }

  @Test
  void backupWithAnUndoneCommitFails() throws Exception {
    try (DataDirectory directory = DataDirectory.lock(root);
        SingleCopyStore store = SingleCopyStore.open(directory, 1 << 20)) {
      directory.writeFile(DataDirectory.IDENTITY_FILE, "");
      long sealedTick = 10;
      long lastWriteTick = 20;
      Mutations mutations = new Mutations();
      mutations.put(METADATA_KEY, encodeNumbers(520, sealedTick, lastWriteTick, 0, 1, 1 << 18, 0));
      mutations.put(UNDONE_TICK_KEY, encodeNumbers(lastWriteTick));
      store.append(mutations);

      assertThatThrownBy(
              () -> BackupArchive.write(store, directory, OutputStream.nullOutputStream()))
          .hasMessageContaining("last commit was too slow");
    }
  }

  @Test
  void backupOmitsTruncatedRows() throws Exception {
    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    try (DataDirectory directory = DataDirectory.lock(root);
        SingleCopyStore store = SingleCopyStore.open(directory, 1 << 20)) {
      directory.writeFile(DataDirectory.IDENTITY_FILE, "");
      store.append(TruncatedStore.createMutations());

      BackupArchive.write(store, directory, backup);
    }

    assertThat(backup.toString(StandardCharsets.ISO_8859_1))
        .contains(TruncatedStore.LIVE_BODY)
        .doesNotContain(TruncatedStore.TRUNCATED_BODY);
  }

  private static WireWriter encodeNumbers(long... numbers) {
    WireWriter writer = new WireWriter();
    Arrays.stream(numbers).forEach(writer::writeVarLong);
    return writer;
  }
}
