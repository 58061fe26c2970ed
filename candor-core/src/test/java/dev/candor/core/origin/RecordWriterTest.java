package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.page.PurgeKeys;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
            0, store.openSnapshot(), new KeyIndex(1, 1 << 17), new ShardMetadata(), mutations);
    for (int index = 0; index < keys.size(); index++) {
      records.apply(Change.createDelete(keys.get(index)), new Version(0, TICK, index));
    }
    records.finish();
    List<Fill> pushes = records.getChanges();
    store.apply(mutations);

    var history = List.of(new SnapshotHistory.Entry(TICK, store.openSnapshot()));
    List<Version> storedVersions =
        new VersionReader(0, 0, TICK, history)
                .readPrefix(keys.stream().map(key -> new ShardReader.Lookup(key, TICK)).toList())
                .stream()
                .map(versions -> versions.getLast().value().version())
                .toList();
    assertThat(pushes).map(Fill::getVersion).isEqualTo(storedVersions);
  }
}
