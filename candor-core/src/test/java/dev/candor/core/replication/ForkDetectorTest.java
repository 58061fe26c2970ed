package dev.candor.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the {@link ForkDetector} in seeded runs of a {@link ShardModel}. */
class ForkDetectorTest {
  private static final int SEED_COUNT = 1_000;
  private static final int BOOT_COUNT = 12;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void shardThatLosesNoCommittedEntryNeverForks(int replicaCount) {
    long writeCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      ShardModel shard = new ShardModel(replicaCount, seed);
      for (int bootIndex = 0; bootIndex < BOOT_COUNT; bootIndex++) {
        shard.rebootHosts();
        shard.replaceRedundantDisk();
        assertThat(shard.findFork()).as("seed %d", seed).isNull();
        shard.runUntilPowerLoss();
      }
      assertThat(shard.getRefusedCallCount()).as("seed %d", seed).isZero();
      writeCount += shard.getAcknowledgedCount();
    }
    assertThat(writeCount).isGreaterThan(10L * SEED_COUNT);
  }

  @Test
  void replicaThatPrecedesAForkRefusesBothSidesUntilOneIsEmpty() {
    SplittableRandom random = new SplittableRandom(1);
    BranchList common = BranchList.EMPTY.continueIn(2, 1, random);
    BranchList first = common.continueIn(2 * BranchList.JUMP_TERMS, 9, random);
    BranchList second = common.continueIn(2 * BranchList.JUMP_TERMS, 9, random);
    ForkDetector preceding = new ForkDetector(0, () -> common);
    ForkDetector decided = new ForkDetector(0, () -> first);

    assertThat(preceding.findFork(1, first, null)).isNull();
    assertThat(preceding.findFork(2, second, null)).contains("replica 1 has", "replica 2 has");
    assertThat(preceding.findFork(1, first, null)).isNotNull();
    assertThat(preceding.findFork(2, BranchList.EMPTY, null)).isNull();
    assertThat(preceding.findFork(1, first, null)).isNull();
    assertThat(decided.findFork(2, second, null)).isNotNull();
    assertThat(decided.findFork(1, first.continueIn(1L << 40, 20, random), null)).isNull();
  }

  /** A single copy keeps the list of its backup but not the terms, which restart at the clock. */
  @Test
  void logsThatContinueBelowTheTermOfTheirLastBranchFork() {
    SplittableRandom random = new SplittableRandom(1);
    BranchList restored = BranchList.EMPTY.continueIn(9 * BranchList.JUMP_TERMS, 1, random);
    BranchList first = restored.continueIn(2 * BranchList.JUMP_TERMS, 9, random);
    BranchList second = restored.continueIn(3 * BranchList.JUMP_TERMS, 9, random);

    assertThat(new ForkDetector(0, () -> first).findFork(1, second, null)).isNotNull();
    assertThat(first.continueIn(2 * BranchList.JUMP_TERMS + 1, 20, random)).isEqualTo(first);
  }

  /**
   * The disks return to arbitrary copies under arbitrary wall clocks. A write that the winner lacks
   * must then be one that the shard abandoned before the winner's last entry.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noLogWinsAnElectionOverALaterAcknowledgedWrite(int replicaCount) {
    int forkCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      ShardModel shard = new ShardModel(replicaCount, seed);
      for (int bootIndex = 0; bootIndex < BOOT_COUNT; bootIndex++) {
        shard.rebootHosts();
        shard.replaceArbitraryDisks();
        for (; shard.findFork() != null; forkCount++) {
          shard.emptyArbitraryDisk();
        }
        assertThat(shard.listLaterWritesMissingFromLongestLog()).as("seed %d", seed).isEmpty();
        shard.runUntilPowerLoss();
      }
    }
    assertThat(forkCount).isGreaterThan(SEED_COUNT);
  }
}
