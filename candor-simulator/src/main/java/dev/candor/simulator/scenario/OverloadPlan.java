package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.wire.Lane;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import dev.candor.simulator.engine.Scheduler;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Gatherers;

/** The schedule of {@link Profile#OVERLOAD}. */
final class OverloadPlan {
  private static final int MAX_STALL_MILLIS = 6_000;
  private static final int MAX_QUEUEING_MILLIS = 3_000;

  /** How long the last stall can outlast the period. */
  static final long TAIL_NANOS = MAX_STALL_MILLIS * MILLISECOND + SECOND;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Choices choices;
  private final List<Host> edges;

  OverloadPlan(Cluster cluster, Choices choices) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.choices = choices;
    edges = cluster.getEdges().stream().map(SimulatedEdge::getHost).toList();
  }

  /** Starts stalls and queueing during {@code periodNanos}, and runs until all have ended. */
  void runOverload(long periodNanos) {

    edges.stream()
        .gather(Gatherers.windowFixed(choices.drawInt(1, Math.max(1, edges.size() / 2))))
        .forEach(process -> scheduleStalls(process, periodNanos));
    for (int count = choices.drawInt(0, 4); count > 0; count--) {
      scheduler.scheduleAfter(choices.random().nextLong(periodNanos), this::injectQueueing);
    }
    scheduler.runFor(periodNanos + TAIL_NANOS);
  }

  /** Stalls the edges of one process together, as a garbage collection does. */
  private void scheduleStalls(List<Host> process, long periodNanos) {
    long startNanos = choices.random().nextLong(periodNanos);
    while (startNanos < periodNanos) {
      long stallNanos = choices.drawInt(500, MAX_STALL_MILLIS) * MILLISECOND;
      scheduler.scheduleAfter(startNanos, () -> process.forEach(host -> host.pauseFor(stallNanos)));
      startNanos += stallNanos + choices.drawNanos(200, 10_000);
    }
  }

  /** Delays one edge's streams and probes, or its traffic with one shard. */
  private void injectQueueing() {
    Host edge = choices.drawElement(edges);
    List<Host> origins = choices.drawElement(cluster.getShards()).getHosts();
    long delayNanos = choices.drawInt(300, MAX_QUEUEING_MILLIS) * MILLISECOND;
    var allLanes = new LinkFault.Queueing(EnumSet.allOf(Lane.class), delayNanos);
    var exceptFills =
        new LinkFault.Queueing(EnumSet.complementOf(EnumSet.of(Lane.FILL)), delayNanos);
    LinkFault fault =
        choices.drawElement(
            List.of(
                new LinkFault((_, to) -> to.equals(edge), exceptFills),
                new LinkFault((from, to) -> from.equals(edge) && origins.contains(to), allLanes),
                new LinkFault((from, to) -> origins.contains(from) && to.equals(edge), allLanes)));
    cluster.getNetwork().injectFault(fault, choices.drawNanos(1_000, MAX_QUEUEING_MILLIS));
  }
}
