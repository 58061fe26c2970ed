package dev.candor.core.causal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DependencyHistoryTest {
  private final CausalState state = new CausalState(3, 0);
  private final DependencyHistory history = state.getDependencies();
  private long nowNanos;

  @BeforeEach
  void joinStreams() {
    for (int shard = 0; shard < 3; shard++) {
      addDelta(shard, 8 + shard);
    }
    addDelta(0, 20);
    addDelta(1, 20);
  }

  @Test
  void joinHidesEarlierDependencies() {
    assertThat(history.hasNewDependency(0, nowNanos - 2)).isTrue();
    assertThat(history.hasNewDependency(0, nowNanos)).isFalse();
    assertThat(history.findDependencyTick(0, 30)).isEqualTo(10);
  }

  @Test
  void repeatedDependencyIsNewOnlyIfItsTickWasNotSeenSealed() {
    addDelta(1, 30, 15);
    assertThat(history.hasNewDependency(0, nowNanos)).isTrue();
    addDelta(1, 40, 15);
    assertThat(history.hasNewDependency(0, nowNanos)).isFalse();
    addDelta(1, 50, 45);
    addDelta(1, 60, 25);
    assertThat(history.hasNewDependency(0, nowNanos)).isTrue();
  }

  @Test
  void unreceivedDependencyMayLeadToAnyShard() {
    addDelta(1, 50, 0, 0, 40);
    assertThat(history.findDependencyTick(0, 50)).isEqualTo(50);
    addDelta(2, 40, 15);
    assertThat(history.findDependencyTick(0, 50)).isEqualTo(15);
  }

  private void addDelta(int shard, long toTick, long... dependencyTicks) {
    ShardStream stream = state.getStream(shard);
    state.advance(
        DeltaRow.of(
            new Delta(
                shard,
                new Lineage(1, 1, 0),
                stream.receivedTick,
                toTick,
                KeySet.EMPTY,
                Dependencies.of(dependencyTicks),
                0)),
        new int[0],
        0,
        0,
        ++nowNanos);
    stream.highestTick = toTick;
    state.finishRows(nowNanos);
  }
}
