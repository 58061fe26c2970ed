package dev.candor.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Lineage;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryStoreTest {
  private static final long TICK = 1_000;

  private final CausalState state = new CausalState(2, 0);
  private final EntryStore store = new EntryStore(state, new MapEntryCache(), _ -> {});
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

    assertThat(joinStream(0, 1)).isEqualTo(DeltaSink.Outcome.REJECTED);
    assertThat(state.getStream(0).isLeaseLive(1)).isFalse();
    assertThat(store.runDropStep()).isTrue();
    assertThat(store.runDropStep()).isTrue();
    assertThat(store.runDropStep()).isFalse();

    assertThat(joinStream(0, 1)).isEqualTo(DeltaSink.Outcome.JOINED);
    assertThat(entries)
        .allMatch(entry -> entry.isInvalidated() && store.getNewest(entry.getKey()) == null);
    assertThat(store.find(otherEntry.getKey(), TICK, true)).isSameAs(otherEntry);
    assertThat(otherEntry.isInvalidated()).isFalse();
  }

  private DeltaSink.Outcome joinStream(int shard, long incarnation) {
    long epoch = 8 + 8 * incarnation;
    receiver.acceptChain(
        shard, new EpochChain(incarnation, List.of(new EpochChain.Link(epoch, 0, 0))), 1);
    return receiver.acceptDelta(
        new Delta(
            shard,
            new Lineage(incarnation, epoch, 0),
            TICK - 10,
            TICK,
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
        keyId % 2 == 0,
        1);
  }
}
