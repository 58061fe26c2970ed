package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.replication.StarvationDetector;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderFitnessTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  /** Returns whether a replica misses a wake-up. It never misses that of each 100th ms. */
  private interface Throttle {
    boolean isThrottled(int index, boolean isLeader, long nowNanos);
  }

  private record Handover(long second, int successorIndex) {}

  private final LeaderFitness fitness = new LeaderFitness(0, true, 0);

  @Test
  void leaderYieldsTwoSecondsAfterItsDiskBeganToWait() {
    fitness.setFitness(1, 0, 0);
    fitness.setOwnFitness(LeaderFitness.DISK_BLOCKED, true, 200_000_000L);

    assertThat(fitness.hasFitterFollower(List.of(1), 1_900_000_000L)).isFalse();
    assertThat(fitness.hasFitterFollower(List.of(1), 2_000_000_000L)).isTrue();
  }

  @Test
  void starvedLeaderHandsOverOnce() {
    assertThat(listHandoverSeconds((index, _, _) -> index == 0)).containsExactly(3L);
  }

  @Test
  void singlePauseCausesNoHandover() {
    assertThat(listHandoverSeconds((_, isLeader, nanos) -> isLeader && nanos / SECOND % 10 == 0))
        .isEmpty();
  }

  @Test
  void singlePauseDoesNotRankAFollowerBelowARestartedOne() {
    var paused = new LeaderFitness(1, true, 0);
    paused.recordWakeUp(SECOND);
    paused.setOwnFitness(1, false, SECOND);
    var restarted = new LeaderFitness(2, true, SECOND);
    restarted.setOwnFitness(1, false, SECOND);

    assertThat(paused.getOwnFitness()).isEqualTo(restarted.getOwnFitness());
  }

  @Test
  void equallyStarvedReplicasKeepTheirLeader() {
    assertThat(listHandoverSeconds((_, _, _) -> true)).isEmpty();
  }

  @Test
  void followerThatIsHalfAsStarvedDoesNotTakeOver() {
    assertThat(
            listHandoverSeconds(
                (_, isLeader, nanos) -> isLeader || nanos / (100 * MILLISECOND) % 2 == 0))
        .isEmpty();
  }

  @Test
  void handoversBackOffIfOnlyTheLeadersWorkExceedsTheQuota() {
    List<Long> seconds = listHandoverSeconds((_, isLeader, _) -> isLeader);

    assertThat(seconds).filteredOn(second -> second < 30).hasSize(2);
    assertThat(seconds).filteredOn(second -> second >= 3_000).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void starvedLeaderKeepsItsShardFromAFollowerWithFewerRegions() {
    var follower = new LeaderFitness(1, true, 0);
    follower.setOwnFitness(29, false, 0);
    fitness.recordWakeUp(SECOND);
    fitness.setOwnFitness(30, true, SECOND);
    fitness.setFitness(1, follower.getOwnFitness(), SECOND);

    assertThat(LeaderFitness.isStarved(fitness.getOwnFitness())).isTrue();
    assertThat(fitness.hasFitterFollower(List.of(1), 10 * SECOND)).isFalse();
  }

  @Test
  void newLeaderDoesNotYieldForItsFitnessAsAFollower() {
    fitness.recordWakeUp(SECOND);
    fitness.setOwnFitness(1, false, SECOND);
    fitness.setFitness(1, fitness.getOwnFitness() + 1, SECOND);

    assertThat(fitness.hasFitterFollower(List.of(1), 10 * SECOND)).isFalse();
  }

  @Test
  void newLeaderDoesNotYieldToAnAdvantageFromBeforeItsElection() {
    fitness.setOwnFitness(1, false, 0);
    fitness.setFitness(1, fitness.getOwnFitness() + 1, 0);
    fitness.setOwnFitness(1, true, 10 * SECOND);

    assertThat(fitness.hasFitterFollower(List.of(1), 11 * SECOND)).isFalse();
    assertThat(fitness.hasFitterFollower(List.of(1), 12 * SECOND)).isTrue();
  }

  @Test
  void preferredReplicaThatYieldedForShortDelaysReturnsAfterTenMinutes() {
    LeaderFitness preferred = measureWakeUps(0, 15, true);
    LeaderFitness successor = measureWakeUps(1, 10, true);
    preferred.recordHandover(20 * SECOND);
    long nowNanos = 20 * SECOND;
    do {
      nowNanos += StarvationDetector.SLEEP_NANOS;
      preferred.recordWakeUp(nowNanos);
      preferred.setOwnFitness(1, false, nowNanos);
      successor.setFitness(0, preferred.getOwnFitness(), nowNanos);
    } while (!successor.isFitForPreference(0, nowNanos) && nowNanos < 1_000 * SECOND);

    assertThat(nowNanos).isEqualTo(620 * SECOND);
  }

  @Test
  void leaderOnACrowdedMachineHandsOverOnceToTheQuietest() {
    List<Handover> handovers = listHandovers(false, stallFor(20, 10, 0));

    assertThat(handovers).containsExactly(new Handover(8, 2));
  }

  @Test
  void shortDelaysMoveNoLeaderWithinOneMachine() {
    assertThat(listHandovers(true, stallFor(20, 10, 0))).isEmpty();
  }

  @Test
  void similarlyCrowdedMachinesKeepTheirLeader() {
    assertThat(listHandovers(false, stallFor(20, 10, 10))).isEmpty();
  }

  @Test
  void periodicStormsCauseNoHandover() {
    Throttle storms =
        (_, isLeader, nanos) -> isLeader && nanos / SECOND % 3 == 0 && isStalled(nanos, 50);

    assertThat(listHandovers(false, storms)).isEmpty();
  }

  @Test
  void handoversBackOffIfOnlyTheLeadersWorkCausesShortDelays() {
    List<Handover> handovers =
        listHandovers(false, (_, isLeader, nanos) -> isLeader && isStalled(nanos, 20));

    assertThat(handovers).filteredOn(handover -> handover.second >= 3_000).hasSizeBetween(1, 3);
  }

  @Test
  void delayedLeaderDoesNotYieldToARestartedFollower() {
    LeaderFitness leader = measureWakeUps(0, 15, true);
    var restarted = new LeaderFitness(1, false, 20 * SECOND);
    restarted.setOwnFitness(1, false, 20 * SECOND);

    assertThat(LeaderFitness.lacksCpuTime(leader.getOwnFitness())).isTrue();
    assertThat(restarted.getOwnFitness()).isLessThanOrEqualTo(leader.getOwnFitness());
  }

  @Test
  void preferredReplicaMayLeadUnlessItsMachineIsMoreCrowded() {
    LeaderFitness leader = measureWakeUps(0, 11, true);
    leader.setFitness(1, measureWakeUps(1, 11, false).getOwnFitness(), 20 * SECOND);
    leader.setFitness(2, measureWakeUps(2, 12, false).getOwnFitness(), 20 * SECOND);

    assertThat(leader.isFitForPreference(1, 20 * SECOND)).isTrue();
    assertThat(leader.isFitForPreference(2, 20 * SECOND)).isFalse();
  }

  @Test
  void preferredReplicaThatLedWithDelaysWaitsEvenForACrowdedSuccessor() {
    LeaderFitness successor = measureWakeUps(0, 15, true);
    successor.setFitness(1, measureWakeUps(1, 11, true).getOwnFitness(), 20 * SECOND);
    successor.recordLeader(1, 20 * SECOND);

    assertThat(successor.isFitForPreference(1, 619 * SECOND)).isFalse();
    assertThat(successor.isFitForPreference(1, 620 * SECOND)).isTrue();
  }

  /** Returns a replica that has woken every {@code intervalMillis} for 20 s. */
  private static LeaderFitness measureWakeUps(int index, int intervalMillis, boolean isLeader) {
    var replica = new LeaderFitness(index, false, 0);
    for (long nanos = 0; nanos <= 20 * SECOND; nanos += intervalMillis * MILLISECOND) {
      replica.recordWakeUp(nanos);
    }
    replica.setOwnFitness(1, isLeader, 20 * SECOND);
    return replica;
  }

  /** Stops each replica for its element of {@code stallMillis} in each 100 ms. */
  private static Throttle stallFor(int... stallMillis) {
    return (index, _, nanos) -> isStalled(nanos, stallMillis[index]);
  }

  private static boolean isStalled(long nowNanos, int stallMillis) {
    return nowNanos / MILLISECOND % 100 <= stallMillis;
  }

  private static List<Long> listHandoverSeconds(Throttle throttle) {
    return listHandovers(true, throttle).stream().map(Handover::second).toList();
  }

  /** Runs three replicas that one region reaches for an hour. Replica 0 leads first. */
  private static List<Handover> listHandovers(boolean sharesMachine, Throttle throttle) {
    List<LeaderFitness> replicas =
        IntStream.range(0, 3)
            .mapToObj(index -> new LeaderFitness(index, sharesMachine, 0))
            .toList();
    List<Handover> handovers = new ArrayList<>();
    int leaderIndex = 0;
    for (long step = 1; step <= 360_000; step++) {
      long nowNanos = step * StarvationDetector.SLEEP_NANOS;
      for (int index = 0; index < replicas.size(); index++) {
        if (step % 10 == 0 || !throttle.isThrottled(index, index == leaderIndex, nowNanos)) {
          replicas.get(index).recordWakeUp(nowNanos);
        }
      }
      if (step % 10 != 0) {
        continue;
      }
      LeaderFitness leader = replicas.get(leaderIndex);
      for (int index = 0; index < replicas.size(); index++) {
        replicas.get(index).setOwnFitness(1, index == leaderIndex, nowNanos);
        leader.setFitness(index, replicas.get(index).getOwnFitness(), nowNanos);
      }
      List<Integer> followers = List.of((leaderIndex + 1) % 3, (leaderIndex + 2) % 3);
      if (leader.hasFitterFollower(followers, nowNanos)) {
        leader.recordHandover(nowNanos);
        leaderIndex = Collections.min(followers, leader.orderSuccessors(nowNanos));
        handovers.add(new Handover(nowNanos / SECOND, leaderIndex));
      }
    }
    return handovers;
  }
}
