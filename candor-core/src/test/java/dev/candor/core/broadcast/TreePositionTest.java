package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TreePositionTest {
  private static final List<Peer> MEMBERS =
      IntStream.range(0, 400)
          .mapToObj(
              index ->
                  new Peer("edge-" + index, Role.EDGE, "region", new Address("host", index), index))
          .toList();

  private static Map<Address, TreePosition> computeTree(List<Peer> members, int stripe) {
    return members.stream()
        .collect(
            Collectors.toMap(
                Peer::address,
                member ->
                    TreePosition.compute(
                        member.address(), members, stripe, 4, BroadcastSettings.DEFAULT)));
  }

  private static Stream<Address> listParents(Map<Address, TreePosition> tree) {
    return tree.values().stream()
        .filter(position -> position.depth() > 0)
        .map(position -> position.parents().getFirst());
  }

  @Test
  void treeIsShallowAndAcyclic() {
    Map<Address, TreePosition> tree = computeTree(MEMBERS, 0);
    assertThat(tree.values()).filteredOn(position -> position.depth() == 0).hasSize(2);
    assertThat(tree.values())
        .filteredOn(position -> position.depth() > 0)
        .allMatch(position -> position.depth() <= 4 && position.parents().size() >= 2)
        .allMatch(
            position ->
                position.parents().stream()
                    .allMatch(parent -> tree.get(parent).rank() < position.rank()));
  }

  @Test
  void noEdgeHasMuchMoreThanOneFanoutOfChildrenOverAllStripes() {
    Map<Address, Long> childCounts =
        Stream.of(0, 1, 2, 3)
            .flatMap(stripe -> listParents(computeTree(MEMBERS, stripe)))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    assertThat(Collections.max(childCounts.values()))
        .isLessThanOrEqualTo(BroadcastSettings.DEFAULT.fanout() + 1);
  }

  private static Map<Address, TreePosition> computeGroupedTree(int edgesPerHost) {
    BroadcastSettings settings = BroadcastSettings.DEFAULT.with("group-by-host", "true");
    List<Peer> members =
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    new Peer(
                        "edge",
                        Role.EDGE,
                        "region",
                        new Address("host-" + index / edgesPerHost, index),
                        index))
            .toList();
    Map<Address, TreePosition> tree = new HashMap<>();
    members.forEach(
        member ->
            tree.put(
                member.address(), TreePosition.compute(member.address(), members, 0, 2, settings)));
    return tree;
  }

  @Test
  void groupingSendsAStripeToEachHostOnce() {
    Map<Address, TreePosition> tree = computeGroupedTree(10);

    assertThat(tree.keySet())
        .filteredOn(
            address -> !tree.get(address).parents().getFirst().host().equals(address.host()))
        .extracting(Address::host)
        .hasSize(30)
        .doesNotHaveDuplicates();
    assertThat(tree.values()).filteredOn(position -> position.depth() == 0).hasSize(2);
    assertThat(tree.values())
        .filteredOn(position -> position.depth() > 0)
        .allMatch(
            position ->
                position.parents().stream()
                    .allMatch(parent -> tree.get(parent).rank() < position.rank()));
  }

  @Test
  void groupingReachesTheEdgesOfAHostInTwoHops() {
    Map<Address, TreePosition> tree = computeGroupedTree(100);

    Map<Address, Long> childCounts =
        listParents(tree)
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    // A host's first edge also relays to other hosts.
    assertThat(Collections.max(childCounts.values())).isLessThanOrEqualTo(10 + 1);
    assertThat(childCounts.keySet()).allMatch(parent -> tree.get(parent).isRelay());
    assertThat(tree.values()).allMatch(position -> position.depth() <= 3);
    assertThat(tree.keySet())
        .filteredOn(
            address -> !tree.get(address).parents().getFirst().host().equals(address.host()))
        .hasSize(3);
  }

  @Test
  void departureOfAGatewayMovesFewEdges() {
    Map<Address, TreePosition> before = computeTree(MEMBERS, 0);
    Map<Address, TreePosition> after =
        computeTree(
            MEMBERS.stream().filter(member -> before.get(member.address()).rank() > 0).toList(), 0);
    assertThat(after.keySet())
        .filteredOn(
            address ->
                !after
                    .get(address)
                    .parents()
                    .getFirst()
                    .equals(before.get(address).parents().getFirst()))
        .hasSizeLessThan(MEMBERS.size() / 5);
  }
}
