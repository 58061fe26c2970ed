package dev.candor.cli.audit;

import static org.awaitility.Awaitility.await;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.Event;
import dev.candor.checker.Fault;
import dev.candor.checker.Promise;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * What fault scenarios share: the cluster, random targets and the recorded schedule.
 *
 * @param victim the only node that this process controls, which replaces each random edge and
 *     leader; null if it controls all
 */
record FaultContext(
    LocalCluster cluster,
    RunClock clock,
    Consumer<Event> schedule,
    RandomGenerator random,
    Guarantees guarantees,
    ClusterManifest.Node victim) {
  FaultContext(
      LocalCluster cluster, RunClock clock, Consumer<Event> schedule, RandomGenerator random) {
    this(cluster, clock, schedule, random, new Guarantees(), null);
  }

  /** One step of a scenario. */
  interface Step {
    void run() throws Exception;
  }

  /** Runs {@code inject}, {@code during} and {@code recover}, and records the fault. */
  void recordFault(
      Fault.Kind kind,
      List<String> targets,
      List<String> peers,
      Step inject,
      Step during,
      Step recover)
      throws Exception {
    long requestedNanos = clock.getNanos();
    inject.run();
    long startNanos = clock.getNanos();
    during.run();
    long endNanos = clock.getNanos();
    recover.run();
    schedule.accept(
        new Fault(kind, targets, peers, requestedNanos, startNanos, endNanos, clock.getNanos()));
  }

  /** Records that {@code target} may or may not work while {@code during} runs. */
  void recordDegradation(String target, Step during) throws Exception {
    recordFault(Fault.Kind.DEGRADE, List.of(target), List.of(), () -> {}, during, () -> {});
  }

  /** Sends SIGKILL to {@code names}, runs {@code during} and restarts them. */
  void killNodes(List<String> names, Step during) throws Exception {
    recordFault(
        Fault.Kind.KILL,
        names,
        List.of(),
        () -> names.forEach(cluster.getControl()::killNode),
        during,
        () -> names.parallelStream().forEach(cluster.getControl()::startNode));
  }

  /** Sends SIGSTOP to {@code name}, runs {@code during} and sends SIGCONT. */
  void pauseNode(String name, Step during) throws Exception {
    recordFault(
        Fault.Kind.PAUSE,
        List.of(name),
        List.of(),
        () -> cluster.getControl().pauseNode(name),
        during,
        () -> cluster.getControl().resumeNode(name));
  }

  /** Waits from less than one lease to almost three. */
  void holdFault() throws InterruptedException {
    Thread.sleep(random.nextLong(600, 2_600));
  }

  /** Waits until the liveness promises have applied for 2 s. */
  void awaitConvergence() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(Promise.CONVERGENCE_NANOS).plusSeconds(2));
  }

  ClusterManifest.Node drawEdge() {
    return victim != null ? victim : drawElement(cluster.getEdges());
  }

  /** Returns a region that does not hold {@code node}. */
  String drawOtherRegion(ClusterManifest.Node node) {
    return drawElement(
            cluster.getEdges().stream()
                .filter(edge -> !edge.region().equals(node.region()))
                .toList())
        .region();
  }

  /** Returns the replica that currently serves a random shard. */
  ClusterManifest.Node drawLeader() {
    return victim != null ? victim : findLeader(cluster, random.nextInt(cluster.getShardCount()));
  }

  static ClusterManifest.Node findLeader(LocalCluster cluster, int shard) {
    return await("a leader of shard " + shard)
        .atMost(Duration.ofNanos(Promise.CONVERGENCE_NANOS))
        .until(
            () ->
                cluster.getOrigins().stream()
                    .filter(
                        node ->
                            node.shard() == shard
                                && node.state().equals("running")
                                && isLeader(cluster, node))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  static boolean isLeader(LocalCluster cluster, ClusterManifest.Node origin) {
    return cluster.get(origin, cluster.findKey("/leader-probe/", origin.shard())).statusCode()
        == 404;
  }

  List<ClusterManifest.Node> listReplicas(int shard) {
    return cluster.getOrigins().stream().filter(origin -> origin.shard() == shard).toList();
  }

  /** Returns the replicas of a random shard, or only the victim. */
  List<ClusterManifest.Node> drawReplicas() {
    return victim != null ? List.of(victim) : listReplicas(drawLeader().shard());
  }

  List<String> listNames(Predicate<ClusterManifest.Node> condition) {
    return cluster.getManifest().listNodes().stream()
        .filter(condition)
        .map(ClusterManifest.Node::name)
        .toList();
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
