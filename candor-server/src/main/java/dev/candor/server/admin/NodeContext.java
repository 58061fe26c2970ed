package dev.candor.server.admin;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Topology;
import dev.candor.server.access.AccessControl;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.security.Credentials;
import dev.candor.server.transport.LinkShaper;
import dev.candor.server.transport.MeshTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.net.URI;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parts that every node has. {@link NodeRuntime} creates and closes them.
 *
 * @param credentials null if the mesh is plaintext
 * @param controlLoop the second thread of an edge, for everything but the stream
 * @param shaper null unless faults can be injected
 * @param reloadProblem says why changed settings or credentials are not in force, or gives null
 */
public record NodeContext(
    NodeConfig config,
    Peer self,
    LeaseClock clock,
    MeshTransport transport,
    PrometheusRegistry metrics,
    AccessControl access,
    @Nullable Credentials credentials,
    EventLoop controlLoop,
    EventLoopGroup httpLoops,
    @Nullable LinkShaper shaper,
    Supplier<@Nullable String> reloadProblem,
    HeapPool memory) {
  public HeapSize heap() {
    return memory.getHeapSize();
  }

  /** Returns the topology that follows the shards' announcements. */
  public Topology topology() {
    return transport.getTopology();
  }

  /** Returns the base URL at which clients reach the replica with {@code index}. */
  public URI getOriginUrl(int shard, int index) {
    return config.getOriginUrl(shard, topology().replicas().getReplica(shard, index));
  }
}
