package dev.candor.cli.audit;

import dev.candor.checker.Fault;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The faults of the audit. Each scenario leaves every node running and every link healed. */
enum FaultScenario {
  KILL_EDGE,
  STOP_EDGE,
  PAUSE_EDGE,
  ISOLATE_EDGE,
  KILL_REGION_EDGES,
  KILL_LEADER,
  PAUSE_LEADER,
  ISOLATE_LEADER,
  KILL_ALL_REPLICAS,
  KILL_LEADER_WHILE_EDGE_IS_PAUSED,
  RESTART_EDGE_WHILE_LEADER_IS_PAUSED,
  REMOVE_LEADER_AND_EDGE,
  PARTITION_REGION,
  FLAP_PARTITION,
  REMOVE_REGION,
  SPLIT_REGION,
  CUT_ONE_DIRECTION,
  DELAY_ORIGIN,
  FULL_DISK,
  SLOW_DISK,
  OLD_DISK,
  EMPTY_DISK,
  STALE_MAJORITY,
  FOREIGN_DIRECTORY,
  FOREIGN_SEED,
  FLIPPED_BIT,
  TORN_LOGS,
  LATE_WRITE_AT_LEADER,
  LATE_WRITE_AT_FOLLOWER,
  CUT_REMOTE_LINKS,
  CUT_EDGE_OUTBOUND,
  CUT_EDGE_INBOUND,
  SLOW_UPLINK,
  SLOW_LOSSY_LINKS,
  PAUSE_EDGE_INTERMITTENTLY,
  PAUSE_LEADER_INTERMITTENTLY,
  PAUSE_EDGE_LONG,
  STOP_LEADER,
  OVERLOAD;

  void run(FaultContext context) throws Exception {
    var edge = context.drawEdge();
    var leader = context.drawLeader();
    var control = context.cluster().getControl();
    switch (this) {
      case KILL_EDGE -> context.killNodes(List.of(edge.name()), context::holdFault);
      case STOP_EDGE, STOP_LEADER -> {
        String name = (this == STOP_EDGE ? edge : leader).name();
        context.recordFault(
            Fault.Kind.KILL,
            List.of(name),
            List.of(),
            () -> control.stopNode(name),
            () -> {},
            () -> control.startNode(name));
      }
      case PAUSE_EDGE -> context.pauseNode(edge.name(), context::holdFault);
      case ISOLATE_EDGE -> NetworkFaults.isolateNode(context, edge);
      case KILL_REGION_EDGES ->
          context.killNodes(
              context.listNames(
                  node -> node.shard() == null && node.region().equals(edge.region())),
              () -> {});
      case KILL_LEADER -> context.killNodes(List.of(leader.name()), context::holdFault);
      case PAUSE_LEADER -> context.pauseNode(leader.name(), context::holdFault);
      case ISOLATE_LEADER -> NetworkFaults.isolateNode(context, leader);
      case KILL_ALL_REPLICAS ->
          context.killNodes(
              context.listNames(node -> leader.shard().equals(node.shard())), () -> {});
      case KILL_LEADER_WHILE_EDGE_IS_PAUSED ->
          context.pauseNode(edge.name(), () -> context.killNodes(List.of(leader.name()), () -> {}));
      case RESTART_EDGE_WHILE_LEADER_IS_PAUSED ->
          context.pauseNode(leader.name(), () -> context.killNodes(List.of(edge.name()), () -> {}));
      case REMOVE_LEADER_AND_EDGE ->
          context.killNodes(List.of(leader.name(), edge.name()), context::awaitConvergence);
      case PARTITION_REGION -> NetworkFaults.partitionRegion(context);
      case FLAP_PARTITION -> NetworkFaults.flapPartition(context);
      case REMOVE_REGION -> NetworkFaults.removeRegion(context);
      case SPLIT_REGION -> NetworkFaults.splitRegion(context);
      case CUT_ONE_DIRECTION -> NetworkFaults.cutOneDirection(context);
      case DELAY_ORIGIN -> NetworkFaults.delayOrigin(context);
      case FULL_DISK -> DiskFaults.failWrites(context);
      case SLOW_DISK -> DiskFaults.delaySyncs(context);
      case OLD_DISK -> DiskFaults.restoreOldDisk(context);
      case EMPTY_DISK -> DiskFaults.wipeDisks(context);
      case STALE_MAJORITY -> DiskFaults.restartStaleMajority(context);
      case FOREIGN_DIRECTORY -> ForeignFaults.mountForeignDirectory(context);
      case FOREIGN_SEED -> ForeignFaults.replaceSeed(context);
      case FLIPPED_BIT -> DamageFaults.flipBit(context);
      case TORN_LOGS -> DamageFaults.tearLogs(context);
      case LATE_WRITE_AT_LEADER -> LateWriteFault.delayWrites(context, leader);
      case LATE_WRITE_AT_FOLLOWER ->
          LateWriteFault.delayWrites(
              context, context.listReplicas(leader.shard()).get(leader.replica() == 0 ? 1 : 0));
      case CUT_REMOTE_LINKS -> PartialFaults.cutRemoteLinks(context);
      case CUT_EDGE_OUTBOUND -> PartialFaults.cutEdgeOneWay(context, true);
      case CUT_EDGE_INBOUND -> PartialFaults.cutEdgeOneWay(context, false);
      case SLOW_UPLINK -> PartialFaults.slowUplink(context);
      case SLOW_LOSSY_LINKS -> PartialFaults.degradeRegionLinks(context);
      case PAUSE_EDGE_INTERMITTENTLY -> PartialFaults.pauseIntermittently(context, edge.name());
      case PAUSE_LEADER_INTERMITTENTLY -> PartialFaults.pauseIntermittently(context, leader.name());
      case PAUSE_EDGE_LONG -> context.pauseNode(edge.name(), context::awaitConvergence);
      case OVERLOAD -> PartialFaults.overloadEdge(context, true);
    }
  }

  /** Returns whether the tool, the permission and the replicas that the scenario needs exist. */
  boolean isSupported(FaultContext context) throws IOException {
    Path ptraceScope = Path.of("/proc/sys/kernel/yama/ptrace_scope");
    return switch (this) {
      case FULL_DISK -> isInstalled("prlimit");
      case SLOW_DISK ->
          isInstalled("strace")
              && (System.getProperty("user.name").equals("root")
                  || !Files.exists(ptraceScope)
                  || Files.readString(ptraceScope).startsWith("0"));
      case STALE_MAJORITY -> context.listReplicas(0).size() == 3;
      case TORN_LOGS, LATE_WRITE_AT_FOLLOWER -> context.listReplicas(0).size() > 1;
      // With TLS, the other cluster's authority alone would keep its edge out.
      case FOREIGN_SEED -> context.cluster().getManifest().caFile() == null;
      default -> true;
    };
  }

  private static boolean isInstalled(String tool) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, tool)));
  }

  /** Returns whether a single copy loses writes, and with them its idempotency keys. */
  boolean acceptsLoss(FaultContext context) {
    return (this == OLD_DISK || this == EMPTY_DISK) && context.listReplicas(0).size() == 1;
  }
}
