package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.candor.client.Version;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.page.PurgeKeys;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key has one version at a tick, whether a region is pushed it or requests it. */
class RecordWriterTest {
  private static final long TICK = 10;

  @Test
  void deletesThatShareAnAbsentSlotArePushedWithItsVersion() {
    assertDeletesArePushedAsStored(
        listCollidingKeys(
            index -> "/" + index, key -> StoreKeys.computeAbsentSlot(StoreKeys.forRecord(key)), 2));
  }

  @Test
  void purgesThatOverflowTheirBucketArePushedWithItsVersion() {
    assertDeletesArePushedAsStored(
        listCollidingKeys(
            index -> PurgeKeys.forTag("tag-" + index),
            StoreKeys::computeAbsentId,
            PurgeBucket.MAX_PURGE_COUNT + 2));
  }

  @Test
  void manyWithholdingsInvalidateEachIdOnce() {
    var records =
        new RecordWriter(
            0,
            new MemoryStore().openSnapshot(),
            new KeyIndex(1, 1 << 17),
            new ShardMetadata(),
            new Mutations(),
            3);
    for (int index = 0; index < 3; index++) {
      records.apply(
          createBatch(WithheldKeys.createWithholding("/" + index + "/*", "copy")),
          new Version(0, TICK, 0));
    }
    int idCount = records.finish().length;

    assertThat(idCount).isEqualTo(StoreKeys.FIRST_KEY_ID);
  }

  @Test
  void invalidationOfAWholeShardCopiesItsIdsTwice() {
    var store = new MemoryStore();
    var metadata = new ShardMetadata();
    var keyIndex = new KeyIndex(1, 1 << 17);
    var load = new Mutations();
    var loader = new RecordWriter(0, store.openSnapshot(), keyIndex, metadata, load, 20);
    for (int index = 0; index < 20; index++) {
      var change = new Change("/rows/" + index, "", new byte[1 << 20]);
      loader.apply(createBatch(change), new Version(0, TICK, index));
    }
    loader.finish();
    store.apply(load);
    metadata.nextKeyId = 20_000_000;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    var mutations = new Mutations();
    var records = new RecordWriter(0, store.openSnapshot(), keyIndex, metadata, mutations, 1);
    records.apply(
        createBatch(WithheldKeys.createWithholding("/rows/*", "copy")),
        new Version(0, TICK + 1, 0));
    int[] changedIds = records.finish();
    new ChangeIndex(0).append(TICK + 1, changedIds, mutations);

    assertThat(KeySet.ofUnsorted(changedIds).size()).isEqualTo(metadata.nextKeyId);
    // One copy has 80 MB, and the ticks of the epoch's changes take 34.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(240_000_000);
  }

  /** In {@code changes}, a digit is a put of that many bytes, and a hyphen is a delete. */
  @ParameterizedTest
  @CsvSource({"123, 3", "1-2, 2", "12-,", "1-2-,"})
  void commitStoresOnlyTheLastValueOfAKey(String changes, Integer expectedLength) {
    MemoryStore store = new MemoryStore();
    Mutations mutations = new Mutations();
    var records =
        new RecordWriter(
            0,
            store.openSnapshot(),
            new KeyIndex(1, 1 << 17),
            new ShardMetadata(),
            mutations,
            changes.length());
    for (int index = 0; index < changes.length(); index++) {
      byte[] body = changes.charAt(index) == '-' ? null : new byte[changes.charAt(index) - '0'];
      records.apply(createBatch(new Change("/key", "", body)), new Version(0, TICK, index));
    }
    records.finish();
    store.apply(mutations);

    List<byte[]> storedValues = new ArrayList<>();
    mutations.forEach((key, value) -> storedValues.add(StoreKeys.isRecord(key, 0) ? value : null));
    assertThat(storedValues).filteredOn(Objects::nonNull).hasSize(expectedLength == null ? 0 : 1);
    byte[] body =
        new VersionReader(
                0,
                0,
                TICK,
                List.of(new SnapshotHistory.Entry(TICK, store.openSnapshot())),
                new RecentCollections())
            .readPrefix(List.of(new ShardReader.Lookup("/key", TICK)))
            .getFirst()
            .getLast()
            .value()
            .body();
    assertThat(body == null ? null : body.length).isEqualTo(expectedLength);
  }

  static List<Fill> listVisibleFills(RecordWriter records) {
    SealedChanges changes = records.getChanges();
    return IntStream.range(0, changes.size())
        .filter(changes::isVisible)
        .mapToObj(changes::createFill)
        .toList();
  }

  private static ChangeBatch createBatch(Change change) {
    return ChangeBatch.of(List.of(change));
  }

  private static List<String> listCollidingKeys(
      IntFunction<String> keyFactory, ToIntFunction<String> hasher, int keyCount) {
    int hash = hasher.applyAsInt(keyFactory.apply(0));
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(keyFactory)
        .filter(key -> hasher.applyAsInt(key) == hash)
        .limit(keyCount)
        .toList();
  }

  private static void assertDeletesArePushedAsStored(List<String> keys) {
    MemoryStore store = new MemoryStore();
    Mutations mutations = new Mutations();
    var records =
        new RecordWriter(
            0,
            store.openSnapshot(),
            new KeyIndex(1, 1 << 17),
            new ShardMetadata(),
            mutations,
            keys.size());
    for (int index = 0; index < keys.size(); index++) {
      records.apply(createBatch(Change.createDelete(keys.get(index))), new Version(0, TICK, index));
    }
    records.finish();
    List<Fill> pushes = listVisibleFills(records);
    store.apply(mutations);

    var history = List.of(new SnapshotHistory.Entry(TICK, store.openSnapshot()));
    List<Version> storedVersions =
        new VersionReader(0, 0, TICK, history, new RecentCollections())
                .readPrefix(keys.stream().map(key -> new ShardReader.Lookup(key, TICK)).toList())
                .stream()
                .map(versions -> versions.getLast().value().version())
                .toList();
    assertThat(pushes).map(Fill::getVersion).isEqualTo(storedVersions);
  }
}
