package dev.candor.server.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.causal.CausalState;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CaffeineEntryCacheTest {
  private static final Value VALUE = new Value(new Version(0, 1, 0), "", new byte[150]);

  @Test
  void deletedKeysDoNotDisplaceLiveKeys() {
    int capacityBytes = 4 << 20;
    int liveCount = 2_000;
    var cache = new CaffeineEntryCache(capacityBytes);
    var store = new EntryStore(new CausalState(1, 0), cache);
    int missCount = 0;
    for (int keyId = 0; keyId < 100_000; keyId++) {
      installKey(store, keyId);
      int deletedId = keyId - liveCount;
      if (deletedId >= 0) {
        for (int read = 0; read < 4; read++) {
          missCount += cache.get("/orders/" + deletedId) == null ? 1 : 0;
        }
        store.invalidate(
            new Delta(0, new Lineage(1, 1, 0), 1, 2, KeySet.of(deletedId), Dependencies.NONE, 0));
      }
    }

    assertThat(missCount).isZero();
    assertThat(cache.getByteCount()).isLessThanOrEqualTo(capacityBytes);
  }

  @Test
  void iteratesOverEverySegment() {
    var cache = new CaffeineEntryCache(1 << 30);
    var store = new EntryStore(new CausalState(1, 0), cache);
    for (int keyId = 0; keyId < 40; keyId++) {
      installKey(store, keyId);
    }

    Set<String> keys = new HashSet<>();
    cache.iterateEntries().forEachRemaining(entry -> keys.add(entry.getKey()));

    assertThat(keys).hasSize(40);
  }

  @Test
  void deltaInvalidatesExactlyItsKeysInEveryIdRange() {
    var cache = new CaffeineEntryCache(1 << 30);
    var store = new EntryStore(new CausalState(1, 0), cache);
    int[] changedIds = new int[1_000];
    for (int index = 0; index < changedIds.length; index++) {
      changedIds[index] = index * index * 2_048;
      if (index % 3 != 0) {
        installKey(store, changedIds[index]);
        installKey(store, changedIds[index] - 1);
      }
    }

    store.invalidate(
        new Delta(0, new Lineage(1, 1, 0), 1, 2, KeySet.of(changedIds), Dependencies.NONE, 0));

    assertThat(cache.iterateEntries())
        .toIterable()
        .hasSize(1_332)
        .allMatch(entry -> entry.isInvalidated() == (entry.getKeyId() % 2 == 0));
  }

  private static void installKey(EntryStore store, int keyId) {
    store.install("/orders/" + keyId, new ShardReader.StoredVersion(keyId, VALUE, 1));
    store.releaseEvicted();
  }
}
