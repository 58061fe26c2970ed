package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.scenario.FaultInjector.Action;
import dev.candor.bench.summary.Count;
import dev.candor.bench.workload.Failover;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.Fault;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * In each round, removes the leader of a shard, or on a fleet every origin of one machine, and
 * measures until writes and reads resume. Times count from the scheduled instant of the fault,
 * which every worker knows.
 */
public record LeaderLossScenario(List<Method> methods, Rounds rounds, FaultInjector injector)
    implements Scenario {
  /** How a leader is removed. */
  public enum Method {
    KILL(Fault.Kind.KILL),
    PAUSE(Fault.Kind.PAUSE),
    CUT(Fault.Kind.PARTITION);

    private final Fault.Kind kind;

    Method(Fault.Kind kind) {
      this.kind = kind;
    }
  }

  private static final Duration MIN_DOWNTIME = Duration.ofSeconds(2);
  private static final Duration PREPARATION_TIME = Duration.ofSeconds(1);

  @Override
  public String getName() {
    return "leader loss " + methods.toString().toLowerCase(Locale.ROOT);
  }

  @Override
  public Duration getDuration() {
    return rounds.getDuration();
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    if (cluster.fleet() != null && methods.contains(Method.CUT)) {
      throw new IllegalArgumentException("a fleet cannot cut links; use --faults kill,pause");
    }
    requireReplicas(cluster, "leader-loss");
  }

  static void requireReplicas(Cluster cluster, String scenario) {
    if (cluster.getReplicas(0).size() < 3) {
      throw new IllegalArgumentException(scenario + " needs a cluster with --replicas 3 or 5");
    }
    for (int shard = 0; cluster.fleet() != null && shard < cluster.getShardCount(); shard++) {
      List<URI> urls = cluster.getReplicaUrls(shard);
      if (urls.stream().map(URI::getHost).distinct().count() < urls.size()) {
        throw new IllegalArgumentException(
            scenario + " needs each replica on its own host, but shard " + shard + " has " + urls);
      }
    }
  }

  @Override
  public List<Failover> planFailovers(Cluster cluster, Interval measured) {
    return IntStream.range(0, rounds.count())
        .mapToObj(
            round ->
                new Failover(
                    listCandidates(cluster, round).stream()
                        .map(Node::shard)
                        .collect(Collectors.toSet()),
                    rounds.getStartNanos(measured, round)))
        .toList();
  }

  /** Probes run from the end of each failover until 1 s before the next. */
  @Override
  public List<Interval> getProbeIntervals(Interval measured) {
    return rounds.getIntervals(
        measured, Failover.MAX_DURATION.negated(), rounds.period().minus(PREPARATION_TIME));
  }

  /** Returns the origins of one host on a fleet, and otherwise the replicas of one shard. */
  private static List<Node> listCandidates(Cluster cluster, int round) {
    if (cluster.fleet() == null) {
      return cluster.getReplicas(round % cluster.getShardCount());
    }
    List<String> hosts =
        cluster.origins().stream().map(origin -> origin.url().getHost()).distinct().toList();
    return cluster.origins().stream()
        .filter(origin -> origin.isOnHost(hosts.get(round % hosts.size())))
        .toList();
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    RunPlan plan = context.plan();
    Cluster.Fleet fleet = plan.cluster().fleet();
    for (Node origin : plan.cluster().origins()) {
      if (fleet == null || origin.isOnHost(fleet.ownHost())) {
        // Has no effect on a running node, and keeps the injector's start-up out of the first
        // round.
        injector.applyAction(Action.RESUME, origin.name());
        break;
      }
    }
    for (int round = 0; round < rounds.count(); round++) {
      Failover failover = plan.failovers().get(round);
      long faultNanos = failover.interval().startNanos();
      Method method = methods.get(round % methods.size());
      List<Node> candidates = listCandidates(plan.cluster(), round);
      List<LeaderProbe> probes =
          failover.shards().stream()
              .map(shard -> new LeaderProbe(context, shard, faultNanos))
              .toList();
      context.clock().sleepUntil(faultNanos - PREPARATION_TIME.toNanos());
      try (TaskGroup tasks = new TaskGroup()) {
        for (LeaderProbe probe : probes) {
          plan.selectPolledEdges()
              .forEach(edge -> tasks.startTask(() -> probe.measureReads(edge.node())));
        }
        if (fleet == null
            ? plan.assignment().workerIndex() == 0
            : candidates.getFirst().isOnHost(fleet.ownHost())) {
          runRound(method, candidates, probes, faultNanos, context);
        }
        tasks.awaitTasks();
      }
    }
  }

  private void runRound(
      Method method,
      List<Node> candidates,
      List<LeaderProbe> probes,
      long faultNanos,
      ScenarioContext context)
      throws IOException, InterruptedException {
    RunClock clock = context.clock();
    Set<Node> leaders = ConcurrentHashMap.newKeySet();
    TaskGroup.runForEach(probes, probe -> leaders.add(probe.findLeader()));
    List<Node> targets =
        context.plan().cluster().fleet() == null ? List.copyOf(leaders) : candidates;
    leaders.retainAll(targets);
    if (clock.getNanos() > faultNanos) {
      context
          .progress()
          .accept(
              "the replicas were not ready in time, which counts as failover time; raise --period");
    }
    clock.sleepUntil(faultNanos);
    long startNanos;
    long endNanos;
    try {
      TaskGroup.runForEach(targets, target -> removeNode(method, target.name()));
      startNanos = clock.getNanos();
      TaskGroup.runForEach(probes, probe -> probe.measureWrites(targets, leaders));
      clock.sleepUntil(startNanos + MIN_DOWNTIME.toNanos());
      endNanos = clock.getNanos();
    } finally {
      TaskGroup.runForEach(targets, target -> restoreNode(method, target.name()));
    }
    List<String> names = targets.stream().map(Node::name).toList();
    context
        .progress()
        .accept(
            "%s %s: %d leaders lost"
                .formatted(method.name().toLowerCase(Locale.ROOT), names, leaders.size()));
    context
        .thread()
        .history()
        .events()
        .accept(
            new Fault(
                method.kind, names, List.of(), faultNanos, startNanos, endNanos, clock.getNanos()));
    context.thread().summary().incrementCount(Count.FAULTS);
    context.thread().summary().incrementCount(Count.FAILOVER_ROUNDS);
  }

  private void removeNode(Method method, String name) throws IOException, InterruptedException {
    switch (method) {
      case KILL -> injector.applyAction(Action.KILL, name);
      case PAUSE -> injector.applyAction(Action.PAUSE, name);
      case CUT -> injector.isolateNode(name);
    }
  }

  private void restoreNode(Method method, String name) throws IOException, InterruptedException {
    switch (method) {
      case KILL -> injector.applyAction(Action.START, name);
      case PAUSE -> injector.applyAction(Action.RESUME, name);
      case CUT -> injector.healLinks();
    }
  }
}
