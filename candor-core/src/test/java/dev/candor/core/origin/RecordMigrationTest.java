package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.causal.ColdStart;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.page.PurgeKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordMigrationTest {
  private final MemoryStore store = new MemoryStore();

  @ParameterizedTest
  @CsvSource({"2, 100, 0", "3, 90, 0", "4, 90, 12345"})
  void chainKeepsWhatItsFormatRecorded(int format, long inheritedTick, long tag) {
    WireWriter writer = new WireWriter();
    // The incarnation, the link count, and the link's epoch, start tick and write count.
    LongStream.of(2, 1, 7, 100, 5).forEach(writer::writeVarLong);
    if (format > 2) {
      writer.writeVarLong(10);
    }
    if (format > 3) {
      LongStream.of(1, tag, 100, 10).forEach(writer::writeVarLong);
    }
    Mutations mutations = new Mutations();
    mutations.put(StoreKeys.forEpochChain(), writer);
    mutations.put(StoreKeys.forDeletedTagRecords(), new byte[0]);
    store.apply(mutations);
    var expected =
        new EpochChain(
            2,
            List.of(new EpochChain.Link(7, 100, 5, inheritedTick)),
            List.of(new ColdStart(tag, 100, inheritedTick)));

    assertThat(StoredHistory.load(store.openSnapshot()).chain()).isEqualTo(expected);
    assertThat(migrateStore()).isEqualTo(format < 4 ? 1 : 0);
    byte[] migrated = store.openSnapshot().get(StoreKeys.forEpochChain());
    assertThat(EpochChain.decode(new WireReader(migrated))).isEqualTo(expected);
  }

  @Test
  void tagRecordsAreDeletedInBoundedCommitsAndFreeTheirIds() {
    Mutations mutations = new Mutations();
    ShardMetadata metadata = new ShardMetadata();
    for (int index = 0; index <= RecordMigration.TAG_DELETES_PER_COMMIT + 1; index++) {
      WireWriter record = new WireWriter();
      new KeyRecord(metadata.nextKeyId++, 1, 0).encode(record);
      mutations.put(StoreKeys.forRecord(index == 0 ? "/a" : PurgeKeys.forTag("t" + index)), record);
    }
    metadata.save(mutations);
    store.apply(mutations);

    assertThat(migrateStore()).isEqualTo(2);
    List<byte[]> recordKeys = new ArrayList<>();
    store
        .openSnapshot()
        .scan(StoreKeys.forRecord(""), new byte[] {'w'}, (key, _) -> recordKeys.add(key));
    assertThat(recordKeys).containsExactly(StoreKeys.forRecord("/a"));
    assertThat(ShardMetadata.load(store.openSnapshot()).getKeyCount()).isEqualTo(1);
  }

  /** Returns the number of commits. */
  private int migrateStore() {
    int commitCount = 0;
    for (; commitCount < 10 && RecordMigration.isDue(store.openSnapshot()); commitCount++) {
      Mutations mutations = new Mutations();
      RecordMigration.addStep(store.openSnapshot(), mutations);
      store.apply(mutations);
    }
    return commitCount;
  }
}
