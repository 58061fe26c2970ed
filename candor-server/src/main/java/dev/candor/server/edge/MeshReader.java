package dev.candor.server.edge;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.loop.ReadLoop;
import dev.candor.core.node.Topology;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.edge.http.EdgeReader;
import dev.candor.server.transport.LoopEndpoint;
import dev.candor.server.transport.LoopPacer;
import dev.candor.server.transport.MeshTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs each read on the {@link ReadLoop} of the calling HTTP loop. */
final class MeshReader implements EdgeReader {
  private record Loop(LoopEndpoint endpoint, ReadLoop reads) {}

  private final EdgeNode node;
  private final Topology topology;
  private final LeaseClock clock;
  private final List<Loop> loops;
  private final boolean cachesFirst;

  private MeshReader(
      EdgeNode node, Topology topology, LeaseClock clock, List<Loop> loops, boolean cachesFirst) {
    this.node = node;
    this.topology = topology;
    this.clock = clock;
    this.loops = loops;
    this.cachesFirst = cachesFirst;
  }

  /** Attaches each of {@code httpLoops} to {@code transport}, which must not have started. */
  static MeshReader create(
      EdgeNode node,
      Topology topology,
      LeaseClock clock,
      MeshTransport transport,
      EventLoopGroup httpLoops) {
    node.getLoops().setControlWakeUp(transport::requestPoll);
    List<Loop> loops = new ArrayList<>();
    for (EventExecutor httpLoop : httpLoops) {
      LoopEndpoint endpoint = transport.attachLoop((EventLoop) httpLoop);
      ReadLoop reads = node.getLoops().createLoop(endpoint, endpoint::requestPoll);
      endpoint.start(reads);
      loops.add(new Loop(endpoint, reads));
    }
    return new MeshReader(node, topology, clock, loops, false);
  }

  /** Returns a reader whose answers are in the cache when they arrive, as watches need. */
  EdgeReader createCachingReader() {
    return new MeshReader(node, topology, clock, loops, true);
  }

  @Override
  public @Nullable Entry findHit(String key, List<Version> after) {
    return node.getHitPath().findHit(key, after, clock.readNanos());
  }

  @Override
  public Version getReceivedVersion(String key) {
    int shard = topology.getShard(key);
    return new Version(
        shard, node.getCausalState().getStream(shard).getReceivedTick(), Version.WHOLE_TICK_INDEX);
  }

  @Override
  public void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
    Loop loop = getCurrentLoop();
    Consumer<ReadResult> delivery = result -> executor.execute(() -> callback.accept(result));
    loop.endpoint.requestPoll();
    if (cachesFirst) {
      loop.reads.readOnControl(request, delivery, clock.readNanos());
    } else {
      LoopPacer.getCurrent().recordFillEvent();
      loop.reads.read(request, delivery, clock.readNanos());
    }
  }

  private Loop getCurrentLoop() {
    for (int index = 0; index < loops.size(); index++) {
      if (loops.get(index).endpoint.isOnLoop()) {
        return loops.get(index);
      }
    }
    throw new IllegalStateException(Thread.currentThread().getName() + " is not an HTTP loop");
  }
}
