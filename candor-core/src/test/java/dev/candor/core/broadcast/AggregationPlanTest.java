package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AggregationPlanTest {
  private static final int SHARD_COUNT = 64;

  private final Map<Integer, Peer> leadersByShard = new HashMap<>();
  private final List<Peer> replicas = new ArrayList<>();

  /** Spreads the shards over the sites, and three replicas of each over the hosts of its site. */
  private AggregationPlan createPlan(int siteCount, int hostsPerSite) {
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      for (int replica = 0; replica < 3; replica++) {
        String site = "site-" + shard % siteCount;
        String host = site + "-" + (shard / siteCount + replica) % hostsPerSite;
        replicas.add(
            new Peer("origin", Role.ORIGIN, site, new Address(host, 1 + replicas.size()), 1));
        leadersByShard.putIfAbsent(shard, replicas.getLast());
      }
    }
    return new AggregationPlan(leadersByShard, replicas);
  }

  private static List<Address> listAllAggregators(AggregationPlan plan) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(plan::listAggregators)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  @Test
  void leadersOfOneHostGetTwoFollowersOnThatHost() {
    AggregationPlan plan = createPlan(1, 8);
    assertThat(listAllAggregators(plan))
        .hasSize(8 * 2)
        .doesNotContainAnyElementsOf(leadersByShard.values().stream().map(Peer::address).toList());
    leadersByShard.forEach(
        (shard, leader) ->
            assertThat(plan.listAggregators(shard))
                .extracting(Address::host)
                .containsExactly(leader.address().host(), leader.address().host()));
  }

  @Test
  void scatteredLeadersGetAggregatorsOnDistinctHostsOfTheirSite() {
    AggregationPlan plan = createPlan(3, 15);
    assertThat(listAllAggregators(plan))
        .extracting(Address::host)
        .hasSize(9 * 2)
        .doesNotHaveDuplicates();
    leadersByShard.forEach(
        (shard, leader) ->
            assertThat(plan.listAggregators(shard))
                .hasSize(2)
                .allMatch(address -> address.host().startsWith(leader.region())));
  }

  @Test
  void silenceOfAnotherReplicaMovesNoAggregator() {
    List<Address> aggregators = listAllAggregators(createPlan(3, 15));
    List<Peer> remaining =
        replicas.stream().filter(peer -> aggregators.contains(peer.address())).toList();
    assertThat(listAllAggregators(new AggregationPlan(leadersByShard, remaining.reversed())))
        .isEqualTo(aggregators);
  }

  @Test
  void onlyShardOfASiteGetsNoAggregator() {
    AggregationPlan plan = createPlan(SHARD_COUNT, 3);
    assertThat(listAllAggregators(plan)).isEmpty();
    assertThat(plan.isAlone(0)).isTrue();
  }
}
