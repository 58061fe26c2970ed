package dev.candor.server.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class LargeReadBudgetTest {
  private static final int[] SLOW_SHARD = {0};

  private final LargeReadBudget budget = new LargeReadBudget(2);
  private final BitSet blockedShards = new BitSet();

  @Test
  void slowShardDelaysOnlyTheReadsThatNeedIt() {
    Runnable release = budget.tryAcquire(SLOW_SHARD, LargeReadBudget.MAX_KEY_COUNT, blockedShards);

    assertThat(budget.tryAcquire(new int[] {1, 0}, 40, blockedShards)).isNull();
    assertThat(budget.tryAcquire(new int[] {1}, 4_096, blockedShards)).isNotNull();

    release.run();
    assertThat(budget.tryAcquire(new int[] {1, 0}, 40, new BitSet())).isNotNull();
  }

  @Test
  void smallerReadDoesNotOvertakeOneThatWaits() {
    int keyCount = LargeReadBudget.MAX_KEY_COUNT - 100;
    assertThat(budget.tryAcquire(SLOW_SHARD, keyCount, blockedShards)).isNotNull();

    assertThat(budget.tryAcquire(SLOW_SHARD, 4_096, blockedShards)).isNull();
    assertThat(budget.tryAcquire(SLOW_SHARD, 40, blockedShards)).isNull();
    assertThat(budget.tryAcquire(SLOW_SHARD, 40, new BitSet())).isNotNull();
  }
}
