package dev.candor.simulator.cluster;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.CausalState;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.page.EdgePages;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An edge process: the real {@link EdgeNode}, read the way the server's HTTP threads read it. */
public final class SimulatedEdge {
  private static final long READ_DEADLINE_NANOS = 2 * Scheduler.SECOND;

  private static final long HANDOVER_POLL_NANOS = 100 * Scheduler.MILLISECOND;
  private static final int MAX_HANDOVER_POLL_COUNT = 20;

  private final Cluster cluster;
  private final Host host;
  private @Nullable EdgeNode node;
  private @Nullable EdgeMachine machine;
  private @Nullable EdgePages pages;
  private LruCache cache = new LruCache(0);
  private long stallEndNanos;

  SimulatedEdge(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
  }

  public Host getHost() {
    return host;
  }

  /** Returns the running node. */
  public EdgeNode getNode() {
    return Objects.requireNonNull(node);
  }

  public EdgePages getPages() {
    return Objects.requireNonNull(pages);
  }

  public long getCacheBytes() {
    return cache.sumWeights() + getNode().getSlotLogs().getUsedBytes();
  }

  public boolean isReady() {
    return node != null && node.isReady(host.getLeaseClock().readNanos());
  }

  public boolean hasLapsedLease() {
    CausalState state = getNode().getCausalState();
    long nowNanos = host.getLeaseClock().readNanos();
    return IntStream.range(0, state.getShardCount())
        .anyMatch(shard -> !state.getStream(shard).isLeaseLive(nowNanos));
  }

  public void startNode() {
    ClusterSpec spec = cluster.getSpec();
    LruCache newCache = new LruCache(spec.cacheEntryCount());
    cache = newCache;
    machine =
        cluster
            .getNetwork()
            .startNode(
                host,
                network ->
                    new EdgeMachine(
                        new EdgeNode(
                            host.getPeer(),
                            cluster.getTopology(),
                            network,
                            newCache,
                            cluster.splitRandom(),
                            spec.edgeSettings(),
                            host.getLeaseClock().readNanos()),
                        network,
                        host));
    node = machine.getNode();
    node.checkClock(host.getLeaseClock());
    pages = node.enablePages(new LruPageCache(spec.cacheEntryCount()));
  }

  public void killNode() {
    pages = null;
    node = null;
    machine = null;
    host.killNode();
  }

  /** Leaves the cluster for good, and exits once its reads and its handover have ended. */
  public void leaveCluster() {
    EdgeNode leaving = getNode();
    cluster.removeEdge(this);
    host.executeTask(leaving::leave);
    cluster
        .getScheduler()
        .scheduleAfter(READ_DEADLINE_NANOS, () -> exitAfterHandover(MAX_HANDOVER_POLL_COUNT));
  }

  private void exitAfterHandover(int remainingPollCount) {
    if (node == null || node.isHandoverComplete() || remainingPollCount == 0) {
      killNode();
    } else {
      cluster
          .getScheduler()
          .scheduleAfter(HANDOVER_POLL_NANOS, () -> exitAfterHandover(remainingPollCount - 1));
    }
  }

  /** Pauses the mesh thread alone. Readers still reach the hit path. */
  public void stallMeshThread(long durationNanos) {
    if (!host.isPaused()) {
      stallEndNanos = cluster.getScheduler().getNowNanos() + durationNanos;
    }
    host.pauseFor(durationNanos);
  }

  /** Starts a read. The callback never runs if the edge is down or is killed first. */
  public void readKeys(ReadRequest request, Consumer<ReadResult> callback) {
    runOnHttpThread(() -> dispatchRead(getNode(), request, callback));
  }

  /** Runs {@code task} once the process is not paused; never if it is down or is killed first. */
  public void runOnHttpThread(Runnable task) {
    if (node == null) {
      return;
    }
    if (host.isPaused() && cluster.getScheduler().getNowNanos() >= stallEndNanos) {
      host.executeTask(_ -> task.run());
    } else {
      task.run();
    }
  }

  private void dispatchRead(EdgeNode running, ReadRequest request, Consumer<ReadResult> callback) {
    if (request.keys().size() == 1) {
      long nowNanos = host.getLeaseClock().readNanos();
      Entry hit =
          running.getHitPath().findHit(request.keys().getFirst(), request.after(), nowNanos);
      if (hit != null) {
        callback.accept(new ReadResult.Served(List.of(hit.getValue()), ReadResult.Source.HIT));
        return;
      }
    }
    List<ReadResult> results = new ArrayList<>(1);
    LongConsumer checkDeadline =
        _ ->
            Invariant.READ_DEADLINE.require(
                results.size() == 1,
                () -> host.getName() + " gave " + results.size() + " answers to " + request);
    Objects.requireNonNull(machine)
        .selectLoop()
        .read(request, callback.andThen(results::add), host.getLeaseClock().readNanos());
    // The last task runs after a poll, in which a resumed edge expires its reads.
    host.executeTask(
        _ -> host.scheduleTask(READ_DEADLINE_NANOS, _ -> host.scheduleTask(0, checkDeadline)));
  }
}
