package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.RowSource;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WithheldKeysTest {
  private static final String PATTERN = "/prices/*";

  private final MemoryStore store = new MemoryStore();
  private final ShardMetadata metadata = new ShardMetadata();
  private final KeyIndex keyIndex = new KeyIndex(1, 1 << 17);
  private final List<SnapshotHistory.Entry> history = new ArrayList<>();
  private List<Fill> sealedChanges;
  private long tick;

  @Test
  void versionsRiseThroughAWithholdingAndItsRelease() {
    commitChanges(createPut("/prices/a"), createPut("/prices/a/note"), createPut("/other"));
    int rowId = readVersion("/prices/a").keyId();
    int absentId = readVersion("/prices/b").keyId();

    assertThat(commitChanges(WithheldKeys.createWithholding(PATTERN, "copying")))
        .contains(rowId, absentId)
        .doesNotContain(readVersion("/other").keyId());
    assertThat(readVersion("/prices/a").value().getWithheldReason()).isEqualTo("copying");
    assertThat(readVersion("/prices/b").value().isWithheld()).isTrue();
    assertThat(readVersion("/prices/a/note").value().isWithheld()).isFalse();
    assertThat(readVersion("/prices/").value().isWithheld()).isFalse();

    int markerId = readVersion("/prices/a").keyId();
    assertThat(commitChanges(WithheldKeys.createRelease(PATTERN))).contains(markerId);
    for (String key : List.of("/prices/a", "/prices/b")) {
      assertThat(readVersion(key).value().isWithheld()).isFalse();
      assertThat(readVersion(key).value().version().tick()).isEqualTo(3);
    }
    assertThat(readVersion("/other").value().version().tick()).isOne();
    assertThat(commitChanges(WithheldKeys.createRelease(PATTERN))).isEmpty();
  }

  @Test
  void rowsCollectionsAndPushesCarryTheirSourceFromANewVersionOn() {
    var source = new RowSource(new WildcardPattern(PATTERN), 1, 2, 3);
    Change row = new Change("/prices/a", RowSource.PUBLIC_TYPE, new byte[] {'1'});
    commitChanges(
        row,
        new Change("/other", RowSource.PUBLIC_TYPE, new byte[] {'1'}),
        CollectionCatalog.createChange(
            CollectionCatalog.Source.ROUTES,
            List.of(CollectionDefinition.forStoredKeys("/prices"))));
    int rowId = readVersion("/prices/a").keyId();
    int collectionId = readVersion("/prices").keyId();

    assertThat(commitChanges(RowSources.createChange(List.of(source))))
        .contains(rowId, collectionId);
    assertThat(RowSource.parseType(readVersion("/prices/a").value().contentType()))
        .isEqualTo(source);
    assertThat(CollectionType.parseSources(readVersion("/prices").value().contentType()))
        .containsExactly(source);
    assertThat(List.of("/prices/a", "/prices"))
        .allMatch(key -> readVersion(key).value().version().tick() == tick);
    assertThat(readVersion("/other").value().contentType()).isEqualTo(RowSource.PUBLIC_TYPE);

    commitChanges(WithheldKeys.createWithholding(PATTERN, "copying"));
    commitChanges(WithheldKeys.createRelease(PATTERN), row);
    assertThat(sealedChanges.getFirst().stored().value().contentType())
        .isEqualTo(source.formatType());

    assertThat(commitChanges(RowSources.createChange(List.of()))).contains(rowId);
    assertThat(readVersion("/prices/a").value().contentType()).isEqualTo(RowSource.PUBLIC_TYPE);
  }

  @Test
  void withheldChangesAreNotPushed() {
    commitChanges(
        createPut("/prices/a"),
        WithheldKeys.createWithholding(PATTERN, "copying"),
        createPut("/other"));
    assertThat(sealedChanges).extracting(applied -> applied.key()).containsExactly("/other");
  }

  @Test
  void patternBeyondTheScanLimitInvalidatesItsLastKey() {
    for (int index = 10; index < 40; index++) {
      commitChanges(new Change("/prices/" + index, "", new byte[1 << 20]));
    }
    int lastId = readVersion("/prices/39").keyId();
    assertThat(commitChanges(WithheldKeys.createWithholding(PATTERN, "copying"))).contains(lastId);
  }

  private int[] commitChanges(Change... changes) {
    Mutations mutations = new Mutations();
    var records =
        new RecordWriter(0, store.openSnapshot(), keyIndex, metadata, mutations, changes.length);
    tick++;
    records.apply(ChangeBatch.of(List.of(changes)), new Version(0, tick, 0));
    int[] changedIds = records.finish();
    sealedChanges = RecordWriterTest.listVisibleFills(records);
    store.apply(mutations);
    history.add(new SnapshotHistory.Entry(tick, store.openSnapshot()));
    return changedIds;
  }

  private ShardReader.StoredVersion readVersion(String key) {
    return new VersionReader(0, 0, tick, history, new RecentCollections())
        .readPrefix(List.of(new ShardReader.Lookup(key, ShardReader.Lookup.LATEST)))
        .getFirst()
        .getLast();
  }

  private static Change createPut(String key) {
    return new Change(key, "", new byte[1]);
  }
}
