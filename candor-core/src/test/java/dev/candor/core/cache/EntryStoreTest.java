package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryStoreTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long TICK = 1_000;

  private final CausalState state = new CausalState(2, 0);
  private final MapEntryCache cache = new MapEntryCache();
  private final EntryStore store = new EntryStore(state, cache, _ -> {}, _ -> {});
  private final DeltaReceiver receiver = new DeltaReceiver(state, store, 0);

  @Test
  void replacedHistoryIsDroppedInStepsBeforeItsStreamIsJoined() {
    joinStream(0, 0);
    joinStream(1, 0);
    List<Entry> entries =
        IntStream.range(0, 3 * EntryStore.DROP_STEP_SIZE)
            .mapToObj(keyId -> installEntry(0, keyId))
            .toList();
    Entry otherEntry = installEntry(1, 0);

    joinStream(0, 1, TICK);
    assertThat(state.getStream(0).getReceivedTick()).isZero();
    assertThat(state.getStream(0).isLeaseLive(1)).isFalse();
    assertThat(store.runDropStep()).isTrue();
    assertThat(store.runDropStep()).isTrue();
    assertThat(store.runDropStep()).isFalse();

    joinStream(0, 1, TICK + 10);
    assertThat(state.getStream(0).getReceivedTick()).isEqualTo(TICK + 10);
    assertThat(entries)
        .allMatch(entry -> entry.isInvalidated() && store.getNewest(entry.getKey()) == null);
    assertThat(store.find(otherEntry.getKey(), TICK, true)).isSameAs(otherEntry);
    assertThat(otherEntry.isInvalidated()).isFalse();
  }

  /** Compares the store with the rule: an owner's version is held for 2 s after its last fill. */
  @Test
  void pinnedVersionsSurviveEvictionsAndReorderingAndThenExpire() {
    joinStream(0, 0);
    SplittableRandom random = new SplittableRandom(1);
    Map<Fill, Long> installMillis = new LinkedHashMap<>();
    long nowMillis = 0;
    for (; nowMillis < 60_000; nowMillis += 10) {
      String key = "/" + random.nextInt(random.nextBoolean() ? 2 : 100);
      long tick = 1 + Math.max(0, nowMillis - 10L * random.nextInt(random.nextBoolean() ? 1 : 50));
      var stored =
          new ShardReader.StoredVersion(1, new Value(new Version(0, tick, 0), "", null), tick);
      store.install(key, stored, EntryStore.Source.PUSH, nowMillis * MILLISECOND);
      installMillis.put(new Fill(key, stored, false), nowMillis);
      if (random.nextInt(3) == 0 && cache.get(key) != null) {
        cache.evictKey(key);
      }
      if (random.nextBoolean()) {
        store.removeExpired(nowMillis * MILLISECOND);
      }

      long expiredMillis = nowMillis - 2_000;
      installMillis.values().removeIf(millis -> millis <= expiredMillis);
      installMillis
          .keySet()
          .forEach(
              fill ->
                  assertThat(store.find(fill.key(), fill.getVersion().tick(), true))
                      .extracting(Entry::getVersion)
                      .isEqualTo(fill.getVersion()));
    }

    store.removeExpired((nowMillis + 2_000) * MILLISECOND);
    for (int index = 0; index < 100; index++) {
      assertThat(store.listVersions("/" + index, 0))
          .hasSize(cache.get("/" + index) == null ? 0 : 1);
    }
  }

  private void joinStream(int shard, long incarnation) {
    joinStream(shard, incarnation, TICK);
  }

  private void joinStream(int shard, long incarnation, long tick) {
    long epoch = 8 + 8 * incarnation;
    receiver.acceptChain(
        shard, new EpochChain(incarnation, List.of(new EpochChain.Link(epoch, 0, 0))), 1);
    receiver.acceptDelta(
        new Delta(
            shard,
            new Lineage(incarnation, epoch, 0),
            tick - 10,
            tick,
            KeySet.EMPTY,
            Dependencies.NONE,
            1),
        1);
  }

  /** Every second entry is also pinned. */
  private Entry installEntry(int shard, int keyId) {
    Value value = new Value(new Version(shard, 1, 0), "", new byte[1]);
    return store.install(
        "/" + shard + "/" + keyId,
        new ShardReader.StoredVersion(keyId, value, TICK),
        keyId % 2 == 0 ? EntryStore.Source.PUSH : EntryStore.Source.QUERY,
        1);
  }
}
