package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.checker.Fault;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.support.CommandException;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;

/** Fault scenarios on an origin's disk. None needs root or touches a file outside the cluster. */
final class DiskFaults {
  private DiskFaults() {}

  /** Makes every file write of the leader fail, as on a full disk, and then restarts it. */
  static void failWrites(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    context.recordDegradation(
        origin.name(),
        () -> {
          runCommand("prlimit", "--pid", Long.toString(getPid(context, origin)), "--fsize=0:");
          context.holdFault();
          context.killNodes(List.of(origin.name()), () -> {});
        });
  }

  /** A fleet's manifest has no process IDs; its origins are children of {@code fleet up}. */
  private static long getPid(FaultContext context, ClusterManifest.Node origin) throws IOException {
    if (origin.pid() != 0) {
      return origin.pid();
    }
    String launcherPid = Files.readString(context.cluster().getDataDirectory().resolve("up.pid"));
    return ProcessHandle.of(Long.parseLong(launcherPid.strip()))
        .orElseThrow()
        .children()
        .filter(
            child ->
                child.info().arguments().stream()
                    .flatMap(Arrays::stream)
                    .anyMatch(("--name=" + origin.name())::equals))
        .findAny()
        .orElseThrow()
        .pid();
  }

  /** Delays each fsync of the leader by up to twice a lease. */
  static void delaySyncs(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    String injection =
        "--inject=fsync,fdatasync:delay_enter=" + context.random().nextLong(100, 1_800) + "ms";
    context.recordDegradation(
        origin.name(),
        () -> {
          var tracer =
              new ProcessBuilder(
                  "timeout",
                  "3",
                  "strace",
                  "-fq",
                  "--trace=fsync,fdatasync",
                  injection,
                  "--attach=" + origin.pid());
          assertThat(Candor.run(tracer).stderr()).contains("DELAYED");
        });
  }

  /** Restarts the leader on a copy of its data directory that lacks the latest writes. */
  static void restoreOldDisk(FaultContext context) throws Exception {
    ClusterManifest.Node origin = context.drawLeader();
    Path copy = createScratchPath(context);
    context.killNodes(
        List.of(origin.name()), () -> runCommand("cp", "-R", origin.dataDir(), copy.toString()));
    awaitReady(context, origin);
    context.holdFault();
    replaceDisk(context, origin, copy);
  }

  /** Empties the disk of each replica of one shard in turn. */
  static void wipeDisks(FaultContext context) throws Exception {
    for (ClusterManifest.Node origin : context.drawReplicas()) {
      replaceDisk(context, origin, Files.createDirectory(createScratchPath(context)));
    }
  }

  /**
   * Restarts a replica on an old disk together with a lagging one, while the only replica with the
   * latest writes is down and no edge has received their deltas. The two must not elect a leader.
   */
  static void restartStaleMajority(FaultContext context) throws Exception {
    ClusterManifest.Node leader = context.drawLeader();
    List<ClusterManifest.Node> replicas = context.listReplicas(leader.shard());
    List<ClusterManifest.Node> followers =
        replicas.stream().filter(node -> !node.name().equals(leader.name())).toList();
    ClusterManifest.Node restored = followers.getFirst();
    Path copy = createScratchPath(context);
    var control = context.cluster().getControl();
    context.recordDegradation(
        leader.region(),
        () -> {
          for (ClusterManifest.Node edge : context.cluster().getEdges()) {
            replicas.forEach(
                replica -> control.shapeLink(replica.name(), edge.name(), NetworkFaults.CUT));
          }
          context.holdFault();
          context.pauseNode(
              restored.name(), () -> runCommand("cp", "-R", restored.dataDir(), copy.toString()));
          control.killNode(followers.getLast().name());
          context.holdFault();
          control.killNode(leader.name());
          control.killNode(restored.name());
          swapDirectories(context, restored, copy);
          control.healLinks();
          followers.parallelStream().forEach(follower -> control.startNode(follower.name()));
          Thread.sleep(2_000);
          control.startNode(leader.name());
          replicas.forEach(replica -> awaitReady(context, replica));
        });
  }

  static void swapDirectories(FaultContext context, ClusterManifest.Node origin, Path replacement)
      throws IOException {
    Files.move(Path.of(origin.dataDir()), createScratchPath(context));
    Files.move(replacement, Path.of(origin.dataDir()));
  }

  /** A replica must catch up by itself; a single copy must refuse until the loss is accepted. */
  private static void replaceDisk(
      FaultContext context, ClusterManifest.Node origin, Path replacement) throws Exception {
    LocalCluster cluster = context.cluster();
    List<String> names = List.of(origin.name());

    if (context.listReplicas(origin.shard()).size() > 1) {
      context.killNodes(names, () -> swapDirectories(context, origin, replacement));
      context.recordDegradation(origin.name(), () -> awaitReady(context, origin));
      return;
    }
    // The origin counts as down until the loss is accepted, so any answer before that is blind.
    context.recordFault(
        Fault.Kind.KILL,
        names,
        List.of(),
        () -> cluster.getControl().killNode(origin.name()),
        () -> {
          swapDirectories(context, origin, replacement);
          if (!StoreIdentity.read(Path.of(origin.dataDir())).hasHistory()) {
            cluster.initializeStore(origin);
          }
          cluster.getControl().startNode(origin.name());
          var refusal = cluster.get(origin, cluster.findKey("/leader-probe/", origin.shard()));
          assertThat(refusal.statusCode()).isEqualTo(503);
          assertThat(refusal.body()).contains("candor store accept-loss");
        },
        () ->
            context.recordFault(
                Fault.Kind.ACCEPT_LOSS,
                names,
                List.of(),
                () ->
                    requireSuccess(Candor.run("store", "accept-loss", "--url", origin.adminUrl())),
                () -> {},
                () -> awaitReady(context, origin)));
  }

  static void awaitReady(FaultContext context, ClusterManifest.Node origin) {
    await(origin.name() + " is ready")
        .atMost(Duration.ofSeconds(30))
        .until(() -> context.cluster().getAdmin(origin, "/readyz").statusCode() == 200);
  }

  /**
   * Starts {@code origin}, and returns whether it keeps running and is ready within {@code
   * timeout}.
   */
  static boolean tryStart(FaultContext context, ClusterManifest.Node origin, Duration timeout) {
    try {
      context.cluster().getControl().startNode(origin.name());
      await()
          .atMost(timeout)
          .until(() -> context.cluster().getAdmin(origin, "/readyz").statusCode() == 200);
      return true;
    } catch (CommandException | UncheckedIOException | ConditionTimeoutException _) {
      return false;
    }
  }

  static Path createScratchPath(FaultContext context) throws IOException {
    return Files.createTempDirectory(context.cluster().getDataDirectory(), "disk").resolve("data");
  }

  static void runCommand(String... command) {
    requireSuccess(Candor.run(new ProcessBuilder(command)));
  }

  private static void requireSuccess(Candor.Result result) {
    assertThat(result.exitCode()).as(result::stderr).isZero();
  }
}
