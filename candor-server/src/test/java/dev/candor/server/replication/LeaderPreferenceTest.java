package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderPreferenceTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final List<Integer> FOLLOWERS = List.of(0, 2);

  @ParameterizedTest
  @CsvSource({"6, 3, 0", "6, 3, 1", "22, 11, 1", "64, 32, 1"})
  void eachHostLeadsEquallyManyShards(int shardCount, int hostCount, int rotation) {
    List<List<Replica>> shards = createShards(shardCount, hostCount, rotation);
    int[] indexes = LeaderPreference.computePreferredIndexes(shards);

    assertThat(
            IntStream.range(0, shardCount)
                .mapToObj(shard -> shards.get(shard).get(indexes[shard]).address().host())
                .collect(Collectors.groupingBy(host -> host, Collectors.counting()))
                .values())
        .hasSize(hostCount)
        .containsOnly((long) shardCount / hostCount);
  }

  @Test
  void waitsForARestartedReplicaToWarmUpAndBacksOff() {
    var preference = new LeaderPreference(createShards(1, 3, 0), 0, 1, 0, _ -> 100 * SECOND);

    assertThat(
            IntStream.range(100, 200)
                .filter(second -> preference.tryStartHandover(FOLLOWERS, 0, second * SECOND)))
        .containsExactly(110, 120, 140, 180);
  }

  @Test
  void waitsAfterAFailover() {
    var preference = new LeaderPreference(createShards(1, 3, 0), 0, 1, 0, _ -> 0);

    assertThat(preference.tryStartHandover(FOLLOWERS, 100 * SECOND, 109 * SECOND)).isFalse();
    assertThat(preference.tryStartHandover(FOLLOWERS, 100 * SECOND, 110 * SECOND)).isTrue();
  }

  @Test
  void staysWhileAReplicaLagsOrThePreferredOneLeavesOrSharesTheHost() {
    List<List<Replica>> shards = createShards(1, 3, 0);

    assertThat(new LeaderPreference(shards, 0, 1, 0, _ -> 0).tryStartHandover(FOLLOWERS, 0, SECOND))
        .isTrue();
    assertThat(
            new LeaderPreference(shards, 0, 1, 0, _ -> 0).tryStartHandover(List.of(0), 0, SECOND))
        .isFalse();
    assertThat(
            new LeaderPreference(shards, 0, 1, 0, _ -> Long.MAX_VALUE)
                .tryStartHandover(FOLLOWERS, 0, SECOND))
        .isFalse();
    assertThat(
            new LeaderPreference(createShards(1, 1, 0), 0, 1, 0, _ -> 0)
                .tryStartHandover(FOLLOWERS, 0, SECOND))
        .isFalse();
  }

  @Test
  void shardsOfAStoppingHostChooseDifferentSuccessors() {
    assertThat(
            Stream.of(0, 3)
                .map(shard -> new LeaderPreference(createShards(6, 3, 0), shard, 0, 0, _ -> 0))
                .map(preference -> Stream.of(1, 2).min(preference.orderSuccessors(SECOND)).get()))
        .containsExactly(1, 2);
  }

  private static List<List<Replica>> createShards(int shardCount, int hostCount, int rotation) {
    return IntStream.range(0, shardCount)
        .mapToObj(
            shard ->
                IntStream.range(0, 3)
                    .mapToObj(
                        index ->
                            new Replica(
                                index,
                                new Address("host-" + (rotation * shard + index) % hostCount, 7400),
                                0,
                                0,
                                null,
                                true))
                    .toList())
        .toList();
  }
}
