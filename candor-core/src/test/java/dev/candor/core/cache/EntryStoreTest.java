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
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryStoreTest {
  private static final long TICK = 1_000;

  private final CausalState state = new CausalState(2, 0);
  private final MapEntryCache cache = new MapEntryCache();
  private final EntryStore store = new EntryStore(state, cache);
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
        .allMatch(entry -> entry.isInvalidated() && store.findNewest(0, entry.getKey()) == null);
    assertThat(store.find(1, otherEntry.getKey(), TICK, true)).isSameAs(otherEntry);
    assertThat(otherEntry.isInvalidated()).isFalse();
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

  /** The version is also in the slot's log. */
  private Entry installEntry(int shard, int keyId) {
    Value value = new Value(new Version(shard, 1, 0), "", new byte[1]);
    String key = "/" + shard + "/" + keyId;
    var stored = new ShardReader.StoredVersion(keyId, value, TICK);
    store.getLogs().appendVersion(key, stored, SlotLogs.LEADER_SOURCE, true, 1);
    return store.install(key, stored);
  }
}
