package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the shards of each site into groups, and gives each group two aggregators in that site.
 * Gateways with the same inputs compute the same plan, so a leader sends two copies for all
 * regions. Different plans cost only further copies.
 */
final class AggregationPlan {
  /** The rows of this many shards fill one datagram at the reference rate. */
  static final int MAX_GROUP_SIZE = 8;

  /** Each gateway of a region uses another one, so that their paths are independent. */
  static final int AGGREGATOR_COUNT = 2;

  private final Map<Integer, Peer> leadersByShard;
  private final List<Peer> candidates;
  private final Map<Integer, List<Address>> aggregatorsByShard = new HashMap<>();
  private final Map<Integer, Address> sparesByShard = new HashMap<>();
  private final Map<String, Integer> groupCountsByHost = new HashMap<>();
  private final Map<Address, Integer> groupCountsByNode = new HashMap<>();

  /**
   * Computes the plan.
   *
   * @param leadersByShard the last known leaders, whose regions are the sites
   * @param candidates the origin replicas that answer
   */
  AggregationPlan(Map<Integer, Peer> leadersByShard, List<Peer> candidates) {
    this.leadersByShard = leadersByShard;
    this.candidates = candidates;
    leadersByShard.keySet().stream()
        .sorted(
            Comparator.comparing((Integer shard) -> getLeader(shard).address().host())
                .thenComparingInt(shard -> shard))
        .collect(
            Collectors.groupingBy(
                shard -> getLeader(shard).region(), TreeMap::new, Collectors.toList()))
        .forEach(this::addSite);
  }

  boolean hasInputs(Map<Integer, Peer> otherLeadersByShard, List<Peer> otherCandidates) {
    return leadersByShard.equals(otherLeadersByShard) && candidates.equals(otherCandidates);
  }

  /** Returns whether {@code shard} is the only one of its site, so that a relay saves nothing. */
  boolean isAlone(int shard) {
    return leadersByShard.containsKey(shard) && !aggregatorsByShard.containsKey(shard);
  }

  /** Lists up to {@link #AGGREGATOR_COUNT} distinct aggregators of {@code shard}. */
  List<Address> listAggregators(int shard) {
    return aggregatorsByShard.getOrDefault(shard, List.of());
  }

  /**
   * Returns the replica that replaces a late aggregator of {@code shard}, if its site has a third.
   */
  @Nullable Address findSpare(int shard) {
    return sparesByShard.get(shard);
  }

  private void addSite(String site, List<Integer> shards) {
    int groupCount = shards.size() == 1 ? 0 : Math.ceilDiv(shards.size(), MAX_GROUP_SIZE);
    for (int group = 0; group < groupCount; group++) {
      addGroup(
          site,
          shards.subList(
              shards.size() * group / groupCount, shards.size() * (group + 1) / groupCount));
    }
  }

  /**
   * Prefers the host of most of the leaders, whose rows then cross no network; then the least used
   * host and replica; then a follower, which no commit delays.
   */
  private void addGroup(String site, List<Integer> shards) {
    List<String> hosts = shards.stream().map(shard -> getLeader(shard).address().host()).toList();
    String medianHost = hosts.get(hosts.size() / 2);
    boolean hasMajority = 2 * Collections.frequency(hosts, medianHost) > hosts.size();
    Comparator<Peer> order =
        Comparator.comparing(
                (Peer peer) -> !(hasMajority && peer.address().host().equals(medianHost)))
            .thenComparingInt(peer -> groupCountsByHost.getOrDefault(peer.address().host(), 0))
            .thenComparingInt(peer -> groupCountsByNode.getOrDefault(peer.address(), 0))
            .thenComparing(leadersByShard::containsValue)
            .thenComparingLong(peer -> Rendezvous.computeWeight(peer.address(), 0));
    List<Address> aggregators = new ArrayList<>();
    for (int index = 0; index < AGGREGATOR_COUNT; index++) {
      candidates.stream()
          .filter(peer -> peer.region().equals(site) && !aggregators.contains(peer.address()))
          .min(order)
          .map(Peer::address)
          .ifPresent(
              address -> {
                aggregators.add(address);
                groupCountsByHost.merge(address.host(), 1, Integer::sum);
                groupCountsByNode.merge(address, 1, Integer::sum);
              });
    }
    shards.forEach(shard -> aggregatorsByShard.put(shard, aggregators));
    // An aggregator is usually late because its host is.
    Set<String> usedHosts = aggregators.stream().map(Address::host).collect(Collectors.toSet());
    candidates.stream()
        .filter(peer -> peer.region().equals(site) && !aggregators.contains(peer.address()))
        .min(
            Comparator.comparing((Peer peer) -> usedHosts.contains(peer.address().host()))
                .thenComparing(order))
        .ifPresent(spare -> shards.forEach(shard -> sparesByShard.put(shard, spare.address())));
  }

  private Peer getLeader(int shard) {
    return Objects.requireNonNull(leadersByShard.get(shard));
  }
}
