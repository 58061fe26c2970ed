package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.checker.Fault;
import dev.candor.core.node.Role;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import dev.candor.simulator.engine.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Draws the targets and parameters of a fault, applies it and ends it. */
final class FaultInjector {
  /** The fastest slew that NTP daemons apply. */
  private static final double MAX_DRIFT = 0.083;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private final FaultLog log;

  FaultInjector(Cluster cluster, Choices choices, FaultLog log) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.choices = choices;
    this.log = log;
  }

  void injectFault(FaultKind kind, long durationNanos) {
    SimulatedShard shard = choices.drawElement(cluster.getShards());
    SimulatedEdge edge = choices.drawElement(cluster.getEdges());
    Host host = choices.drawElement(cluster.listHosts());
    Host leader = shard.selectLeader().orElse(shard.getHosts().getFirst());
    List<Host> regionEdges =
        listRegion(edge.getHost(), other -> other.getPeer().role() == Role.EDGE);
    switch (kind) {
      case LOSS ->
          affectRandomLinks(new LinkFault.Loss(choices.drawInt(1, 40) / 100.0), durationNanos);
      case DUPLICATION ->
          affectRandomLinks(new LinkFault.Duplication(0.3, 50 * MILLISECOND), durationNanos);
      case REPLAY -> replayMessages(durationNanos, durationNanos);
      case REORDERING ->
          affectRandomLinks(new LinkFault.Delay(0, choices.drawNanos(5, 600)), durationNanos);
      case SLOW_LINK ->
          affectRandomLinks(new LinkFault.Delay(choices.drawNanos(50, 3_000), 0), durationNanos);
      case NARROW_LINK ->
          affectRandomLinks(
              new LinkFault.Bandwidth(choices.drawInt(20_000, 100_000)), durationNanos);
      case SHARD_LAG ->
          affectLinks(
              shard.getHosts(),
              choices.drawChance(0.5) ? regionEdges : listOthers(shard.getHosts()),
              new LinkFault.Delay(choices.drawNanos(60, 1_800), 0),
              durationNanos);
      case REGION_PARTITION -> isolateHosts(listRegion(host, _ -> true), durationNanos);
      case NODE_PARTITION -> isolateHosts(List.of(host), durationNanos);
      case REGION_SPLIT -> {
        int index = choices.drawInt(1, Math.max(1, regionEdges.size() - 1));
        cutBothWays(
            regionEdges.subList(0, index),
            regionEdges.subList(index, regionEdges.size()),
            durationNanos);
      }
      case ORIGIN_CUT -> cutBothWays(shard.getHosts(), regionEdges, durationNanos);
      case PARTIAL_PARTITION -> cutBothWays(drawGroup(), drawGroup(), durationNanos);
      case ONE_WAY_PARTITION ->
          affectLinks(drawGroup(), drawGroup(), new LinkFault.Cut(), durationNanos);
      case HALF_CUT -> cutHalf(edge.getHost(), regionEdges, durationNanos);
      case SLOW_LOSSY_LINK ->
          degradeLinks(List.of(edge.getHost()), shard.getHosts(), durationNanos);
      case INTERMITTENT_PAUSE ->
          affectHost(
              kind,
              Fault.Kind.DEGRADE,
              edge.getHost(),
              durationNanos,
              _ -> pauseRepeatedly(edge.getHost(), durationNanos));
      case FLAPPING_PARTITION -> flapPartition(drawGroup(), durationNanos);
      case DEPOSED_LEADER -> cutBothWays(List.of(leader), shard.getHosts(), durationNanos);
      case PAUSE -> affectHost(kind, Fault.Kind.PAUSE, host, durationNanos, host::pauseFor);
      case SUSPEND -> affectHost(kind, Fault.Kind.PAUSE, host, durationNanos, host::suspendFor);
      case MESH_STALL ->
          affectHost(kind, Fault.Kind.PAUSE, edge.getHost(), durationNanos, edge::stallMeshThread);
      case EDGE_CRASH -> crashNode(edge.getHost(), edge::killNode, edge::startNode, durationNanos);
      case LATE_JOIN -> {
        long cutNanos = Math.min(durationNanos, 1_500 * MILLISECOND);
        List<Host> origins =
            cluster.getShards().stream()
                .filter(other -> !other.equals(shard))
                .flatMap(other -> other.getHosts().stream())
                .toList();
        crashNode(edge.getHost(), edge::killNode, edge::startNode, cutNanos / 100);
        isolateHosts(shard.getHosts(), cutNanos);
        affectLinks(
            origins, listOthers(origins), new LinkFault.Delay(400 * MILLISECOND, 0), 2 * cutNanos);
      }
      case ORIGIN_CRASH ->
          crashNode(
              leader,
              () -> shard.killReplica(leader),
              () -> shard.startReplica(leader),
              durationNanos);
      case SLOW_DISK -> {
        shard.getDisk().slowDownFor(choices.drawNanos(20, 1_800), durationNanos);
        log.recordFault(
            kind.name(), Fault.Kind.DEGRADE, shard.getHosts(), List.of(), durationNanos);
      }
      case FULL_DISK -> {
        shard.getDisk().blockCommitsFor(durationNanos);
        log.recordFault(
            kind.name(), Fault.Kind.DEGRADE, shard.getHosts(), List.of(), durationNanos);
      }
      case CLOCK_STEP -> {
        long stepNanos = choices.drawNanos(5, 3_600_000) * drawSign();
        host.getHostClock().stepWallClock(stepNanos);
        String description = kind + " of " + stepNanos / MILLISECOND + " ms";
        log.recordFault(description, Fault.Kind.DEGRADE, List.of(host), List.of(), 0);
      }
      case CLOCK_DRIFT -> driftClocks(drawGroup(), durationNanos);
      case CHURN -> replaceEdge(edge);
    }
  }

  /** Delivers copies of what is sent during {@code durationNanos} up to {@code delayNanos} late. */
  void replayMessages(long delayNanos, long durationNanos) {
    List<Host> hosts = cluster.listHosts();
    affectLinks(hosts, hosts, new LinkFault.Duplication(0.2, delayNanos), durationNanos);
  }

  private void affectHost(
      FaultKind kind, Fault.Kind effect, Host host, long durationNanos, LongConsumer action) {
    action.accept(durationNanos);
    log.recordFault(kind.name(), effect, List.of(host), List.of(), durationNanos);
  }

  private void crashNode(Host host, Runnable kill, Runnable restart, long durationNanos) {
    if (host.isRunning()) {
      kill.run();
      if (host.getPeer().bootId() % 2 == 0) {
        host.cutPower();
      }
      scheduler.scheduleAfter(durationNanos, restart);
      log.recordFault("CRASH", Fault.Kind.KILL, List.of(host), List.of(), durationNanos);
    }
  }

  private void replaceEdge(SimulatedEdge edge) {
    Host host = edge.getHost();
    SimulatedEdge successor = cluster.addEdge(host.getRegionIndex());
    successor.startNode();
    log.recordFault("JOIN", Fault.Kind.DEGRADE, List.of(successor.getHost()), List.of(), 0);
    if (host.isRunning() && !cluster.getTopology().seeds().contains(host.getAddress())) {
      edge.leaveCluster();
      log.recordFault("LEAVE", Fault.Kind.DEGRADE, List.of(host), List.of(), 4 * SECOND);
    }
  }

  private void driftClocks(List<Host> hosts, long durationNanos) {
    for (Host host : hosts) {
      host.getHostClock().setRate(1 + MAX_DRIFT * drawSign());
      scheduler.scheduleAfter(durationNanos, () -> host.getHostClock().setRate(1));
    }
    log.recordFault("CLOCK_DRIFT", Fault.Kind.DEGRADE, hosts, List.of(), durationNanos);
  }

  private void flapPartition(List<Host> hosts, long durationNanos) {
    long phaseNanos = Math.max(choices.drawNanos(100, 1_500), durationNanos / 12);
    for (long startNanos = 0; startNanos < durationNanos; startNanos += 2 * phaseNanos) {
      long cutNanos = Math.min(phaseNanos, durationNanos - startNanos);
      scheduler.scheduleAfter(startNanos, () -> isolateHosts(hosts, cutNanos));
    }
  }

  private void cutHalf(Host host, List<Host> regionEdges, long durationNanos) {
    List<Host> peers =
        choices.drawChance(0.5)
            ? listOthers(listRegion(host, _ -> true))
            : regionEdges.stream().filter(other -> !other.equals(host)).toList();
    boolean cutsOutbound = choices.drawChance(2.0 / 3);
    if (cutsOutbound) {
      affectLinks(List.of(host), peers, new LinkFault.Cut(), durationNanos);
    }
    if (!cutsOutbound || choices.drawChance(0.5)) {
      affectLinks(peers, List.of(host), new LinkFault.Cut(), durationNanos);
    }
  }

  private void degradeLinks(List<Host> left, List<Host> right, long durationNanos) {
    for (LinkFault.Effect effect :
        List.of(
            new LinkFault.Loss(choices.drawInt(2, 8) / 100.0),
            new LinkFault.Delay(choices.drawNanos(50, 250), 0))) {
      affectLinks(left, right, effect, durationNanos);
      affectLinks(right, left, effect, durationNanos);
    }
  }

  private void pauseRepeatedly(Host host, long durationNanos) {
    for (long startNanos = 0; startNanos < durationNanos; ) {
      long pauseNanos = Math.min(choices.drawNanos(100, 600), durationNanos - startNanos);
      scheduler.scheduleAfter(startNanos, () -> host.pauseFor(pauseNanos));
      startNanos += pauseNanos + choices.drawNanos(20, 600);
    }
  }

  private void isolateHosts(List<Host> hosts, long durationNanos) {
    Set<Host> side = Set.copyOf(hosts);
    LinkFault fault =
        new LinkFault((from, to) -> side.contains(from) != side.contains(to), new LinkFault.Cut());
    cluster.getNetwork().injectFault(fault, durationNanos);
    log.recordFault("PARTITION", Fault.Kind.PARTITION, hosts, List.of(), durationNanos);
  }

  private void cutBothWays(List<Host> left, List<Host> right, long durationNanos) {
    affectLinks(left, right, new LinkFault.Cut(), durationNanos);
    affectLinks(right, left, new LinkFault.Cut(), durationNanos);
  }

  private void affectRandomLinks(LinkFault.Effect effect, long durationNanos) {
    affectLinks(drawGroup(), drawGroup(), effect, durationNanos);
  }

  private void affectLinks(
      List<Host> senders, List<Host> receivers, LinkFault.Effect effect, long durationNanos) {
    if (senders.isEmpty() || receivers.isEmpty()) {
      return;
    }
    Set<Host> sources = Set.copyOf(senders);
    Set<Host> destinations = Set.copyOf(receivers);
    LinkFault fault =
        new LinkFault((from, to) -> sources.contains(from) && destinations.contains(to), effect);
    cluster.getNetwork().injectFault(fault, durationNanos);
    Fault.Kind kind = effect instanceof LinkFault.Cut ? Fault.Kind.CUT : Fault.Kind.DEGRADE;
    // The fault lasts until the last message that it delayed has arrived.
    long lateNanos =
        switch (effect) {
          case LinkFault.Duplication duplication -> duplication.maxDelayNanos();
          case LinkFault.Delay delay -> delay.delayNanos() + delay.jitterNanos();
          default -> 0;
        };
    log.recordFault(effect.toString(), kind, senders, receivers, durationNanos + lateNanos);
  }

  /** Returns one host, one region or all hosts. */
  private List<Host> drawGroup() {
    Host host = choices.drawElement(cluster.listHosts());
    return choices.drawElement(
        List.of(List.of(host), listRegion(host, _ -> true), cluster.listHosts()));
  }

  private List<Host> listRegion(Host member, Predicate<Host> condition) {
    return cluster.listHosts().stream()
        .filter(condition.and(host -> host.getRegionIndex() == member.getRegionIndex()))
        .toList();
  }

  private List<Host> listOthers(List<Host> excluded) {
    return cluster.listHosts().stream().filter(host -> !excluded.contains(host)).toList();
  }

  private int drawSign() {
    return choices.drawChance(0.5) ? 1 : -1;
  }
}
