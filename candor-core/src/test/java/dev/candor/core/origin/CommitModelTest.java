package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random commits of ranged bodies and repeated keys, against a map. */
class CommitModelTest {
  private static final int KEY_COUNT = 300;
  private static final int REQUESTS_PER_COMMIT = 4;
  private static final int MAX_BATCH_SIZE = 100;

  private record Expected(Change change, Version version) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final MemoryStore store = new MemoryStore();
  private final ShardMetadata metadata = new ShardMetadata();
  private final Map<String, Expected> expectedByKey = new HashMap<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storeConditionsAndPushesShowTheLastChangeOfEachKey(boolean isIndexLoaded) {
    for (int tick = 1; tick <= 200; tick++) {
      KeyIndex keyIndex = new KeyIndex(tick, 1 << 20);
      if (isIndexLoaded) {
        keyIndex.loadRecords(store.openSnapshot(), Long.MAX_VALUE);
      }
      Mutations mutations = new Mutations();
      var records =
          new RecordWriter(
              0,
              store.openSnapshot(),
              keyIndex,
              metadata,
              mutations,
              REQUESTS_PER_COMMIT * MAX_BATCH_SIZE);
      for (int index = 0; index < REQUESTS_PER_COMMIT; index++) {
        Version version = new Version(0, tick, index);
        records.apply(createBatch(version), version);
        String key = drawKey();
        Expected expected = expectedByKey.get(key);
        assertThat(records.findVersion(key))
            .isEqualTo(
                expected == null || expected.change.body() == null ? null : expected.version);
      }
      int[] changedIds = records.finish();
      store.apply(mutations);
      assertPushesMatchTheStore(RecordWriterTest.listVisibleFills(records), changedIds, tick);
    }
  }

  private void assertPushesMatchTheStore(List<Fill> pushes, int[] changedIds, long tick) {
    assertThat(pushes)
        .map(Fill::key)
        .containsExactlyInAnyOrderElementsOf(
            expectedByKey.values().stream()
                .filter(expected -> expected.version.tick() == tick)
                .map(expected -> expected.change.key())
                .toList());
    var reader =
        new VersionReader(
            0,
            0,
            tick,
            List.of(new SnapshotHistory.Entry(tick, store.openSnapshot())),
            new RecentCollections());
    for (Fill push : pushes) {
      Change expected = expectedByKey.get(push.key()).change;
      ShardReader.StoredVersion stored =
          reader.readPrefix(List.of(new ShardReader.Lookup(push.key(), tick))).getFirst().getLast();
      assertThat(stored.value().body())
          .isEqualTo(expected.body())
          .isEqualTo(push.stored().value().body());
      assertThat(stored.value().contentType())
          .isEqualTo(expected.body() == null ? "" : expected.contentType())
          .isEqualTo(push.stored().value().contentType());
      assertThat(push.getVersion()).isEqualTo(stored.value().version());
      assertThat(push.stored().keyId()).isEqualTo(stored.keyId());
      assertThat(changedIds).contains(stored.keyId());
    }
  }

  private ChangeBatch createBatch(Version version) {
    byte[] bodies = new byte[400];
    random.nextBytes(bodies);
    ChangeBatch batch = new ChangeBatch(0);
    for (int count = random.nextInt(MAX_BATCH_SIZE + 1); count > 0; count--) {
      String key = drawKey();
      String contentType = List.of("", "a/b", "c/é").get(random.nextInt(3));
      boolean isDelete = random.nextInt(3) == 0;
      int offset = random.nextInt(200);
      int length = isDelete ? 0 : random.nextInt(200);
      batch.append(key, contentType, isDelete ? null : bodies, offset, length);
      byte[] body = isDelete ? null : Arrays.copyOfRange(bodies, offset, offset + length);
      expectedByKey.put(key, new Expected(new Change(key, contentType, body), version));
    }
    return batch;
  }

  private String drawKey() {
    int number = random.nextInt(KEY_COUNT);
    return (number % 10 == 0 ? "/é" : "/") + number;
  }
}
