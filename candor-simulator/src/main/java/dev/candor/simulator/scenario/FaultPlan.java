package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.checker.Fault;
import dev.candor.checker.Promise;
import dev.candor.core.node.Role;
import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginStatus;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.cluster.SimulatedShard;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Runs the fault schedule of one {@link Profile}. */
final class FaultPlan {
  private static final long JOIN_TIMEOUT_NANOS = 2 * SECOND;
  private static final long MAX_REPLAY_DELAY_NANOS = 120 * SECOND;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private final FaultLog log;
  private final FaultInjector injector;

  FaultPlan(Cluster cluster, Choices choices, FaultLog log) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.choices = choices;
    this.log = log;
    injector = new FaultInjector(cluster, choices, log);
  }

  /** Advances the simulation by {@code durationNanos}, or longer if the profile needs it. */
  void runProfile(Profile profile, long durationNanos, Workload workload, RecordingClient client) {
    List<FaultKind> kinds = profile.listFaultKinds();
    switch (profile) {
      case NONE -> scheduler.runFor(durationNanos);
      case CHURN -> runGracefulChurn(scheduler.getNowNanos() + durationNanos);
      case MIXED, LAG, FAILOVER -> {
        scheduleFaults(kinds, durationNanos);
        scheduler.runFor(durationNanos);
      }
      case STALLS -> {
        scheduleStalls(durationNanos);
        recordOverload(durationNanos + SECOND);
        scheduler.runFor(durationNanos + SECOND);
        workload.setIntensity(0.03);
        scheduler.runFor(Promise.CONVERGENCE_NANOS - SECOND);
      }
      case OVERLOAD -> {
        recordOverload(2 * durationNanos + OverloadPlan.TAIL_NANOS);
        new OverloadPlan(cluster, choices).runOverload(2 * durationNanos);
        workload.setIntensity(0.03);
        scheduler.runFor(Promise.CONVERGENCE_NANOS - SECOND);
      }
      case OUTAGE -> {
        long outageNanos = Math.max(durationNanos, Promise.CONVERGENCE_NANOS + 3 * SECOND);
        for (int count = choices.drawInt(1, 2); count > 0; count--) {
          injector.injectFault(choices.drawElement(kinds), outageNanos);
        }
        workload.setIntensity(0.3);
        scheduler.runFor(outageNanos);
      }
      case ROLLBACK -> {
        scheduleFaults(kinds, durationNanos);
        runRollback(cluster.getShardOf(workload.drawKey()));
      }
      case REPLAY -> {
        scheduleFaults(kinds, durationNanos);
        injector.replayMessages(MAX_REPLAY_DELAY_NANOS, durationNanos);
        scheduler.runFor(durationNanos);
        workload.setIntensity(0.05);
        scheduler.scheduleAfter(Promise.CONVERGENCE_NANOS, client::requireAvailability);
        scheduler.runFor(MAX_REPLAY_DELAY_NANOS);
      }
    }
  }

  private void recordOverload(long durationNanos) {
    log.recordFault("OVERLOAD", Fault.Kind.OVERLOAD, cluster.listHosts(), List.of(), durationNanos);
  }

  /** Draws from a random subset of the kinds, so that a few of them often coincide. */
  private void scheduleFaults(List<FaultKind> kinds, long periodNanos) {
    List<FaultKind> subset =
        Stream.generate(() -> choices.drawElement(kinds)).limit(choices.drawInt(2, 8)).toList();
    long faultCount = Math.ceilDiv(periodNanos * choices.drawInt(2, 12), 5 * SECOND);
    for (long index = 0; index < faultCount; index++) {
      long startNanos = choices.random().nextLong(periodNanos);
      long durationNanos =
          Math.min(
              periodNanos - startNanos,
              choices.drawChance(0.3)
                  ? choices.drawNanos(10, 500)
                  : choices.drawNanos(500, 12_000));
      FaultKind kind = choices.drawElement(subset);
      scheduler.scheduleAfter(startNanos, () -> injector.injectFault(kind, durationNanos));
    }
  }

  /**
   * Records no fault, so that the checker excuses nothing. Clients use an edge once it is ready.
   */
  private void runGracefulChurn(long endNanos) {
    while (scheduler.getNowNanos() < endNanos) {
      SimulatedEdge edge = choices.drawElement(cluster.getEdges());
      if (cluster.getTopology().seeds().contains(edge.getHost().getAddress())) {
        SimulatedEdge joining = cluster.addEdge(edge.getHost().getRegionIndex());
        cluster.removeEdge(joining);
        joining.startNode();
        Invariant.STARTUP.require(
            scheduler.runUntil(joining::isReady, JOIN_TIMEOUT_NANOS),
            () -> joining.getHost().getName() + " is not ready 2 s after its start");
        cluster.getEdges().add(joining);
      } else {
        edge.leaveCluster();
      }
      scheduler.runFor(choices.drawNanos(200, 2_000));
    }
  }

  /** Records no fault. Replicas do not stall, because a leader change may lose answers. */
  private void scheduleStalls(long periodNanos) {
    boolean isReplicated = cluster.getSpec().origins().replicaCount() > 1;
    for (Host host : cluster.listHosts()) {
      long startNanos = choices.drawNanos(100, 3_000);
      while (startNanos < periodNanos && !(isReplicated && host.getPeer().role() == Role.ORIGIN)) {
        long stallNanos = choices.drawInt(100, 900) * MILLISECOND;
        scheduler.scheduleAfter(startNanos, () -> host.pauseFor(stallNanos));
        startNanos += stallNanos + choices.drawNanos(20, 3_000);
      }
    }
  }

  private void runRollback(SimulatedShard shard) {
    List<Host> hosts = shard.getHosts();
    scheduler.runFor(choices.drawNanos(100, 1_000));
    boolean isEmpty = choices.drawChance(0.4);
    MemoryStore backup = isEmpty ? new MemoryStore() : shard.getDisk().createBackup();
    OriginNode original = shard.getNode(shard.selectLeader().orElseThrow());
    LongSupplier writeCount = () -> original.getStatus().position().lineage().writeCount();
    scheduler.runFor(100 * MILLISECOND);
    long backupWriteCount = writeCount.getAsLong();
    // The backup is old only once the edges have seen a later write.
    scheduler.runUntil(() -> writeCount.getAsLong() > backupWriteCount, 3_600 * SECOND);
    scheduler.runFor(choices.drawNanos(400, 3_000));

    long downNanos = choices.drawNanos(10, 2_000);
    String description = isEmpty ? "EMPTY_DISK" : "OLD_DISK";
    log.recordFault(description, Fault.Kind.KILL, hosts, List.of(), downNanos);
    hosts.forEach(shard::killReplica);
    shard.getDisk().restoreBackup(backup);
    scheduler.runFor(downNanos);
    if (choices.drawChance(0.5)) {
      hosts.forEach(host -> host.getHostClock().stepWallClock(-choices.drawNanos(100, 100_000)));
    }
    hosts.forEach(shard::startReplica);

    long refusingNanos = choices.drawNanos(2_000, 4_000);
    log.recordFault("AWAIT_OPERATOR", Fault.Kind.KILL, hosts, List.of(), refusingNanos);
    scheduler.runFor(refusingNanos);
    Host leader = shard.selectLeader().orElseThrow();
    OriginStatus status = shard.getNode(leader).getStatus();
    Invariant.ROLLBACK_DETECTION.require(
        status.state() == OriginStatus.State.ROLLED_BACK,
        () -> leader.getName() + " reports " + status);
    log.recordFault("ACCEPT_LOSS", Fault.Kind.ACCEPT_LOSS, hosts, List.of(), MILLISECOND);
    leader.executeTask(_ -> shard.getNode(leader).acceptLoss());
    scheduler.runFor(2 * SECOND);
  }
}
