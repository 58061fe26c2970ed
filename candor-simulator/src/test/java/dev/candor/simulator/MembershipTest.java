package dev.candor.simulator;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.membership.Member;
import dev.candor.core.membership.Membership;
import dev.candor.core.membership.MembershipMessage;
import dev.candor.core.node.Role;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
record MembershipTest(long seed) {
  @Test
  void edgesThatStartTogetherConverge() {
    MembershipRegion region = new MembershipRegion(seed, 150, 3);
    region.hosts.forEach(region::startEdge);
    region.assertConvergesWithin(2 * SECOND);
    assertThat(region.running.values()).allMatch(Membership::isJoined);
  }

  @Test
  void regionWithoutSeedFormsThroughForeignSeed() {
    MembershipRegion region = new MembershipRegion(seed, 30, 0);
    Host foreignSeed = region.network.addHost("foreign", Role.EDGE, 1, CpuCosts.NONE);
    region.seeds.add(foreignSeed.getAddress());
    Membership foreign = region.startMembership(foreignSeed);
    region.hosts.forEach(region::startEdge);
    region.assertConvergesWithin(2 * SECOND);
    assertThat(foreign.getMembers()).containsExactly(foreignSeed.getPeer());
  }

  @Test
  void partsWhoseSeedNameReachesThemselvesMergeThroughItsOtherAddresses() {
    MembershipRegion region = new MembershipRegion(seed, 5, 1);
    region.hosts.subList(0, 3).forEach(region::startEdge);
    region.seeds.set(0, region.hosts.get(3).getAddress());
    region.hosts.subList(3, 5).forEach(region::startEdge);
    region.scheduler.runFor(10 * SECOND);
    assertThat(region.isConverged()).isFalse();

    var addresses = region.hosts.stream().map(Host::getAddress).toList();
    region.running.values().forEach(edge -> edge.setResolvedSeeds(addresses));
    region.assertConvergesWithin(10 * SECOND);
  }

  @Test
  void edgeWaitsForABusySeedInsteadOfServingAlone() {
    MembershipRegion region = new MembershipRegion(seed, 2, 1);
    region.startEdge(region.hosts.getFirst());
    region.hosts.getFirst().pauseFor(3 * SECOND);
    region.startEdge(region.hosts.getLast());
    region.scheduler.runFor(2 * SECOND);
    assertThat(region.running.get(region.hosts.getLast()).isJoined()).isFalse();
    region.assertConvergesWithin(2 * SECOND);
  }

  @Test
  void edgeWithUnreachableSeedsJoinsAloneAndMergesLater() {
    MembershipRegion region = new MembershipRegion(seed, 3, 2);
    region.startEdge(region.hosts.getLast());
    region.scheduler.runFor(SECOND);
    assertThat(region.running.values()).allMatch(Membership::isJoined);
    region.scheduler.runFor(100 * SECOND);
    region.startEdge(region.hosts.getFirst());
    region.assertConvergesWithin(2 * SECOND);
  }

  @Test
  void joinLeaveAndRestartSpreadWithoutTimeouts() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 20);
    region.scheduler.runFor(70 * SECOND);
    region.startEdge(region.addHost());
    region.assertConvergesWithin(100 * MILLISECOND);
    Host leaver = region.hosts.get(5);
    region.stopEdge(leaver);
    region.assertConvergesWithin(100 * MILLISECOND);
    assertThat(region.running.values())
        .allMatch(edge -> edge.listLeavers(SECOND).equals(List.of(leaver.getPeer())));
    region.startEdge(leaver);
    region.startEdge(region.hosts.get(6));
    region.assertConvergesWithin(100 * MILLISECOND);
  }

  @Test
  void restartedSoleSeedRejoins() {
    MembershipRegion region = new MembershipRegion(seed, 10, 1);
    region.hosts.forEach(region::startEdge);
    region.scheduler.runFor(70 * SECOND);
    region.startEdge(region.hosts.getFirst());
    region.assertConvergesWithin(SECOND);
  }

  @Test
  void crashedEdgeIsRemoved() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 30);
    region.killEdge(region.hosts.get(7));
    region.assertConvergesWithin(7 * SECOND);
  }

  @Test
  void lossPausesAndCutLinkRemoveNobody() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 8);
    long expectedRevisions = region.sumRevisions();
    List<Host> pair = region.hosts.subList(0, 2);
    region.network.injectFault(new LinkFault((_, _) -> true, new LinkFault.Loss(0.1)), 60 * SECOND);
    region.network.injectFault(
        new LinkFault((from, to) -> pair.contains(from) && pair.contains(to), new LinkFault.Cut()),
        60 * SECOND);
    for (Host host : region.hosts) {
      host.pauseFor(4 * SECOND);
      region.scheduler.runFor(5 * SECOND);
    }
    region.hosts.forEach(host -> host.pauseFor(20 * SECOND));
    region.scheduler.runFor(40 * SECOND);
    assertThat(region.sumRevisions()).isEqualTo(expectedRevisions);
  }

  @Test
  void stallingEdgesAreSuspectedAboutOnceASecondHoweverLongTheyStall() {
    assertThat(List.of(countSuspicions(4 * SECOND), countSuspicions(8 * SECOND)))
        .allMatch(count -> count < 75);
  }

  /** Counts the suspicions of a minute in which a third of 90 edges run for 1 s between pauses. */
  private int countSuspicions(long pauseNanos) {
    MembershipRegion region = MembershipRegion.createConverged(seed, 90);
    Set<List<Long>> suspicions = new HashSet<>();
    region
        .hosts
        .getFirst()
        .setSendListener(
            (message, _) -> {
              if (message instanceof MembershipMessage(_, MembershipMessage.Gossip gossip)) {
                gossip.members().stream()
                    .filter(member -> member.status() == Member.Status.SUSPECT)
                    .forEach(
                        member ->
                            suspicions.add(List.of(member.peer().bootId(), member.incarnation())));
              }
            });
    long periodNanos = pauseNanos + SECOND;
    for (int index = 0; index < 30; index++) {
      Host host = region.hosts.get(60 + index);
      for (long delayNanos = periodNanos * index / 30;
          delayNanos < 60 * SECOND;
          delayNanos += periodNanos) {
        region.scheduler.scheduleAfter(delayNanos, () -> host.pauseFor(pauseNanos));
      }
    }
    region.scheduler.runFor(60 * SECOND);
    return suspicions.size();
  }

  @Test
  void splitHalvesMergeAfterAnyDuration() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 16);
    for (long seconds : new long[] {4, 8, 30, 130}) {
      region.partitionFor(region.hosts.subList(0, 7), seconds * SECOND);
      region.scheduler.runFor(seconds * SECOND);
      region.assertConvergesWithin(5 * SECOND);
      region.scheduler.runFor(5 * SECOND);
    }
  }

  @Test
  void departedEdgeDoesNotReturnThroughStalePeersOrReplays() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 12);
    region.network.injectFault(
        new LinkFault((_, _) -> true, new LinkFault.Duplication(1, 200 * SECOND)), 2 * SECOND);
    region.hosts.get(9).pauseFor(150 * SECOND);
    Host departed = region.addHost();
    region.startEdge(departed);
    region.scheduler.runFor(SECOND);
    region.hosts.get(10).pauseFor(160 * SECOND);
    region.hosts.get(11).suspendFor(170 * SECOND);
    region.stopEdge(departed);
    region.scheduler.runFor(SECOND);

    List<Membership> observers = region.hosts.stream().limit(9).map(region.running::get).toList();
    BooleanSupplier hasReturned =
        () -> observers.stream().anyMatch(edge -> edge.getMembers().contains(departed.getPeer()));
    assertThat(region.scheduler.runUntil(hasReturned, 200 * SECOND)).isFalse();
    assertThat(region.isConverged()).isTrue();
  }

  @Test
  void tombstonesExpire() {
    MembershipRegion region = MembershipRegion.createConverged(seed, 6);
    for (int index = 0; index < 200; index++) {
      region.stopEdge(region.hosts.getLast());
      region.startEdge(region.addHost());
      region.scheduler.runFor(SECOND);
    }
    assertThat(region.isConverged()).isTrue();
    assertThat(region.running.values()).allMatch(edge -> edge.getRecordCount() <= 6 + 61);
  }
}
