package dev.candor.core.region;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.broadcast.Gateways;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AssignmentTest {
  private static final int SHARD_COUNT = 64;

  private record Members(List<Peer> getMembers, long getRevision) implements MemberView {}

  @Test
  void gatewaysOfALargeRegionTakeNoSlotsAndThePoolSharesThem() {
    List<Peer> members = createMembers(48);
    Set<Address> gateways = selectGateways(members);

    assertThat(countDuties(members, 3).keySet()).isNotEmpty().doesNotContainAnyElementsOf(gateways);
    assertThat(countDuties(members, 1).values())
        .allMatch(count -> count <= Math.ceilDiv(SHARD_COUNT, Assignment.MAX_POOL_SIZE));
    assertThat(countDuties(members, 2).values())
        .allMatch(count -> count <= Math.ceilDiv(2 * SHARD_COUNT, Assignment.MAX_POOL_SIZE));
  }

  @Test
  void hostsOfAFullRegionShareThePoolEvenly() {
    List<Peer> members =
        IntStream.range(0, 1_337)
            .mapToObj(
                index ->
                    new Peer("edge", Role.EDGE, "region", new Address("h" + index % 7, index), 1))
            .toList();
    Set<Address> pool = countDuties(members, 3).keySet();

    assertThat(pool).hasSize(Assignment.MAX_POOL_SIZE);
    assertThat(pool.stream().collect(groupingBy(Address::host, counting())).values())
        .hasSize(7)
        .containsOnly(3L, 4L);
  }

  /** Only the last slots may find no spare capacity on a third host. */
  @Test
  void candidatesOfASlotAreOnThreeHosts() {
    List<Peer> members =
        IntStream.range(0, 1_337)
            .mapToObj(
                index ->
                    new Peer("edge", Role.EDGE, "region", new Address("h" + index % 7, index), 1))
            .toList();

    assertThat(assignSlots(members))
        .filteredOn(
            candidates ->
                candidates.stream().map(peer -> peer.address().host()).distinct().count() < 3)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void everyEdgeOfASmallRegionOwnsSlots() {
    assertThat(countDuties(createMembers(6), 1)).hasSize(6);
  }

  @Test
  void joinMovesFewCandidates() {
    List<List<Peer>> before = assignSlots(createMembers(24));
    List<List<Peer>> after = assignSlots(createMembers(25));

    assertThat(after).allMatch(candidates -> Set.copyOf(candidates).size() == 3);
    assertThat(
            IntStream.range(0, SHARD_COUNT)
                .filter(shard -> !before.get(shard).containsAll(after.get(shard).subList(0, 2))))
        .hasSizeLessThan(SHARD_COUNT / 3);
  }

  /** Counts for each edge the slots in which it is among the first {@code rankCount} candidates. */
  private static Map<Address, Long> countDuties(List<Peer> members, int rankCount) {
    return assignSlots(members).stream()
        .flatMap(candidates -> candidates.stream().limit(rankCount))
        .collect(groupingBy(Peer::address, counting()));
  }

  private static List<List<Peer>> assignSlots(List<Peer> members) {
    var assignment =
        new Assignment(
            members.getFirst(),
            new Members(members, 0),
            SHARD_COUNT,
            AssignmentTest::selectGateways);
    assignment.update(0);
    return IntStream.range(0, SHARD_COUNT).mapToObj(assignment::getCandidates).toList();
  }

  private static Set<Address> selectGateways(List<Peer> members) {
    return Gateways.selectGateways(members, SHARD_COUNT, BroadcastSettings.DEFAULT);
  }

  private static List<Peer> createMembers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                new Peer(
                    "edge-" + index, Role.EDGE, "region", new Address("host-" + index, 7400), 1))
        .toList();
  }
}
