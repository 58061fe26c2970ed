package dev.candor.bench.scenario;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.scenario.FaultInjector.Action;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.checker.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Kills, stops or pauses an edge for {@code downtime}, and measures its return.
 *
 * @param affectsProcess whether the fault applies to the edge's whole process
 */
record ProcessFault(
    FaultInjector injector, Action action, Duration downtime, boolean affectsProcess) {
  /** Probes start this long before a fault, to include invalidations that are in flight. */
  static final Duration IN_FLIGHT_TIME = Duration.ofMillis(150);

  ProcessFault(FaultInjector injector, Action action, Duration downtime) {
    this(injector, action, downtime, true);
  }

  /** Blocks until the target, and the other affected edges that are polled, serve again. */
  void applyTo(Node target, ScenarioContext context) throws IOException, InterruptedException {
    applyTo(target, context, true);
  }

  /** Unless {@code restarts}, the process stays down, so {@code downtime} must outlast the load. */
  void applyTo(Node target, ScenarioContext context, boolean restarts)
      throws IOException, InterruptedException {
    RunClock clock = context.clock();
    List<Edge> edges =
        context.plan().edges().stream()
            .filter(edge -> edge.node().getProcessKey().equals(target.getProcessKey()))
            .filter(edge -> affectsProcess || edge.node().equals(target))
            .toList();
    context.progress().accept(action.name().toLowerCase(Locale.ROOT) + " " + target.name());
    long requestedNanos = clock.getNanos();
    edges.forEach(edge -> edge.connectivity().startFault(requestedNanos));
    applyAction(action, target);
    long startNanos = clock.getNanos();
    long endNanos = startNanos + downtime.toNanos();
    clock.sleepUntil(endNanos);
    try (TaskGroup tasks = new TaskGroup()) {
      if (restarts && action != Action.PAUSE) {
        List<Edge> polledEdges = context.plan().selectPolledEdges();
        for (Edge edge : edges) {
          edge.connectivity().recordRestart(endNanos);
          if (edge.node().equals(target) || polledEdges.contains(edge)) {
            tasks.startTask(() -> measureJoin(edge.node(), context));
          }
        }
      }
      if (restarts) {
        applyAction(action == Action.PAUSE ? Action.RESUME : Action.START, target);
      }
      long recoveredNanos = clock.getNanos();
      edges.forEach(edge -> edge.connectivity().endFault(recoveredNanos));
      context
          .thread()
          .history()
          .events()
          .accept(
              new Fault(
                  action == Action.PAUSE ? Fault.Kind.PAUSE : Fault.Kind.KILL,
                  edges.stream().map(edge -> edge.node().name()).toList(),
                  List.of(),
                  requestedNanos,
                  startNanos,
                  endNanos,
                  recoveredNanos));
      context.thread().summary().incrementCount(Count.FAULTS);
      tasks.awaitTasks();
    }
  }

  private void applyAction(Action next, Node target) throws IOException, InterruptedException {
    if (affectsProcess) {
      injector.applyAction(next, target.name());
    } else {
      injector.applyActionInProcess(next, target.name());
    }
  }

  private static void measureJoin(Node edge, ScenarioContext context) throws InterruptedException {
    RecoveryProbe probe =
        new RecoveryProbe(context.thread().loop(), edge, context.plan().cluster().getShardCount());
    long listeningNanos = probe.awaitListening();
    context
        .thread()
        .summary()
        .recordFinish(Latency.JOIN_TO_SERVING, edge, probe.awaitServing() - listeningNanos);
  }
}
