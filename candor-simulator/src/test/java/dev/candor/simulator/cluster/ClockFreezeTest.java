package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.lease.Stamps;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An edge is stopped and then cut off, and its cached key is replaced before it resumes. */
class ClockFreezeTest {
  private static final long FREEZE_NANOS = 60 * SECOND;
  private static final ReadRequest READ = new ReadRequest(List.of("/price"), List.of());

  private final Cluster cluster =
      new Cluster(
          new ClusterSpec(
              List.of(4),
              new ClusterSpec.Origins(1, 1, 1, 10, MILLISECOND),
              new Geography(1, 1_000_000_000, 0),
              EdgeSettings.DEFAULT,
              1_000,
              CpuCosts.NONE),
          new SplittableRandom(1));

  @Test
  void edgeRefusesAtOnceIfItsWallClockAdvanced() {
    assertThat(readAfterFreeze(false, MILLISECOND)).isInstanceOf(ReadResult.Refused.class);
  }

  @Test
  void deltasThatQueuedDuringAFreezeYieldAtMostOneLease() {
    assertThat(readAfterFreeze(true, Stamps.LEASE_NANOS + MILLISECOND))
        .isInstanceOf(ReadResult.Refused.class);
  }

  @Test
  void edgeRefusesAtOnceIfBothClocksStopped() {
    assertThat(readAfterFreeze(true, MILLISECOND)).isInstanceOf(ReadResult.Refused.class);
  }

  @Test
  @ExpectedToFail(
      value = "Neither local state nor a message shows the freeze, so the lease continues",
      withExceptions = AssertionError.class)
  void edgeRefusesAtOnceIfBothClocksStoppedAndNoMessageQueued() {
    assertThat(readAfterFreeze(true, 0, MILLISECOND)).isInstanceOf(ReadResult.Refused.class);
  }

  private ReadResult readAfterFreeze(boolean stopsWallClock, long delayNanos) {
    return readAfterFreeze(stopsWallClock, 5 * SECOND, delayNanos);
  }

  /** Messages queue for the first {@code connectedNanos} of the freeze. */
  private ReadResult readAfterFreeze(boolean stopsWallClock, long connectedNanos, long delayNanos) {
    cluster.startOrigins();
    cluster.startEdges();
    cluster.getScheduler().runFor(5 * SECOND);
    SimulatedEdge edge = findLeaf();
    writeKey();
    cluster.getScheduler().runFor(SECOND);
    assertThat(readKey(edge)).isInstanceOf(ReadResult.Served.class);

    Host host = edge.getHost();
    host.suspendFor(FREEZE_NANOS);
    host.getHostClock().stepWallClock(stopsWallClock ? -FREEZE_NANOS : 0);
    cluster.getScheduler().runFor(connectedNanos);
    var cut =
        new LinkFault((from, to) -> from.equals(host) || to.equals(host), new LinkFault.Cut());
    cluster.getNetwork().injectFault(cut, 2 * FREEZE_NANOS);
    writeKey();
    cluster.getScheduler().runFor(FREEZE_NANOS - connectedNanos + delayNanos);
    return readKey(edge);
  }

  private SimulatedEdge findLeaf() {
    return cluster.getEdges().stream()
        .filter(
            edge -> !edge.getNode().getDisseminator().getStatus().stripes().getFirst().isGateway())
        .findFirst()
        .orElseThrow();
  }

  private void writeKey() {
    var change = new Change(READ.keys().getFirst(), "", new byte[1]);
    cluster.getShards().getFirst().writeKeys(new WriteRequest(List.of(change), List.of()), _ -> {});
  }

  private ReadResult readKey(SimulatedEdge edge) {
    List<ReadResult> results = new ArrayList<>();
    edge.readKeys(READ, results::add);
    cluster.getScheduler().runFor(2 * SECOND);
    return results.getFirst();
  }
}
