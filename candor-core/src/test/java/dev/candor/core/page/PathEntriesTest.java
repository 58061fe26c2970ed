package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.cache.MapEntryCache;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PathEntriesTest {
  private static final int KEY_ID = 7;

  private final CausalState state = new CausalState(1, 0);
  private final EntryStore store = new EntryStore(state, new MapEntryCache());
  private final DeltaReceiver receiver = new DeltaReceiver(state, store, 0);
  private final PathEntries paths = new PathEntries(_ -> 0, state, store, _ -> KEY_ID);

  @BeforeEach
  void joinStream() {
    receiver.acceptChain(0, new EpochChain(0, List.of(new EpochChain.Link(8, 0, 0))), 1);
    receiveDelta(100, KeySet.EMPTY);
  }

  @Test
  void pathsWithOneIdShareAnEntryUntilAPurge() {
    receiveDelta(110, KeySet.of(KEY_ID + 1));
    Entry entry = findUnchanged("/a", 100);
    assertThat(entry.isInvalidated()).isFalse();
    assertThat(findUnchanged("/b", 110)).isSameAs(entry);

    receiveDelta(120, KeySet.of(KEY_ID));

    assertThat(entry.isInvalidated()).isTrue();
    assertThat(findUnchanged("/a", 110)).isNull();
  }

  @Test
  void laterRenderDoesNotConfirmOneFromBeforeAPurge() {
    receiveDelta(110, KeySet.of(KEY_ID));

    assertThat(findUnchanged("/a", 100)).isNull();
    assertThat(findUnchanged("/a", 110)).isNotNull();
    assertThat(findUnchanged("/a", 100)).isNull();
  }

  @Test
  void renderFromBeforeTheJoinIsNotConfirmed() {
    assertThat(findUnchanged("/a", 80)).isNull();
  }

  private Entry findUnchanged(String path, long throughTick) {
    var dependency =
        new Dependency(PurgeKeys.forPath(path), new Version(0, throughTick, 0), throughTick);
    return paths.findUnchanged(dependency, 0);
  }

  private void receiveDelta(long tick, KeySet keyIds) {
    var _ =
        receiver.acceptDelta(
            new Delta(0, new Lineage(0, 8, 0), tick - 10, tick, keyIds, Dependencies.NONE, 1), 1);
  }
}
