package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderFitnessTest {
  @Test
  void leaderYieldsTwoSecondsAfterItsDiskBeganToWait() {
    LeaderFitness fitness = new LeaderFitness(0);
    fitness.setFitness(1, 0, 0);
    fitness.setFitness(0, LeaderFitness.DISK_BLOCKED, 200_000_000L);

    assertThat(fitness.hasFitterFollower(List.of(1), 1_900_000_000L)).isFalse();
    assertThat(fitness.hasFitterFollower(List.of(1), 2_000_000_000L)).isTrue();
  }
}
