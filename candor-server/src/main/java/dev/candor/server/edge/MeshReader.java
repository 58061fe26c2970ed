package dev.candor.server.edge;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.edge.http.EdgeReader;
import dev.candor.server.transport.MeshTransport;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers hits on the calling thread, and hands every other read to the mesh thread. */
final class MeshReader implements EdgeReader {

  private final HitPath hitPath;

  private final LeaseClock clock;
  private final ReadQueue queue;

  MeshReader(EdgeNode node, Topology topology, LeaseClock clock, MeshTransport transport) {

    this.hitPath = node.getHitPath();

    this.clock = clock;
    this.queue =
        new ReadQueue(
            transport,
            clock::readNanos,
            new ReadQueue.Backend() {
              @Override
              public void startRead(ReadRequest request, Consumer<ReadResult> callback) {
                node.read(request, callback, clock.readNanos());
              }

              @Override
              public int getShard(String key) {
                return topology.getShard(key);
              }

              @Override
              public long getRoundTripNanos(int shard) {
                return node.getCausalState().getStream(shard).getLeaseAgeNanos(clock.readNanos());
              }
            });
  }

  @Override
  public @Nullable Entry findHit(String key, List<Version> after) {
    return hitPath.findHit(key, after, clock.readNanos());
  }

  @Override
  public void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback) {
    queue.submit(request, executor, callback);
  }
}
