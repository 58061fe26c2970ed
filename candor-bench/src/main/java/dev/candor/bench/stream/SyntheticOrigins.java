package dev.candor.bench.stream;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.security.Credentials;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.MeshSettings;
import dev.candor.server.transport.MeshTransport;
import dev.candor.simulator.window.SyntheticOrigin;
import dev.candor.simulator.window.WindowOptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Every shard's publisher on its own secured sockets, over generated deltas. Without stores and
 * writers, four threads produce the whole stream, and edges cannot tell the difference.
 */
public final class SyntheticOrigins implements AutoCloseable {
  private static final int THREAD_COUNT = 4;

  private final EventLoopGroup loops = EventLoops.createGroup("origins", THREAD_COUNT);

  private final List<IntConsumer> rateSetters = new ArrayList<>();

  /** Starts the origins that {@code config} lists, without writes, at {@code siteCount} sites. */
  public void startOrigins(
      NodeConfig config, Credentials credentials, WindowOptions load, int siteCount)
      throws IOException {
    Topology topology = config.toTopology();
    SplittableRandom random = new SplittableRandom();
    long tickNanos = TimeUnit.MILLISECONDS.toNanos(load.tickMillis);
    long startTick = System.currentTimeMillis();
    long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      Address address = topology.origins().get(shard).getFirst();
      Peer self = new Peer("origin-" + shard, Role.ORIGIN, "origins", address, random.nextLong());
      EventLoop loop = loops.next();
      LeaseClock clock = new LeaseClock(System::nanoTime, System::currentTimeMillis);
      MeshSettings settings =
          new MeshSettings(
              self,
              config.requireClusterId(),
              new InetSocketAddress(address.host(), address.port()),
              topology,
              config.computePlacementFingerprint(),
              credentials,
              null);
      MeshTransport transport = new MeshTransport(settings, loop, clock);
      SyntheticOrigin origin =
          new SyntheticOrigin(self, shard, topology, transport, load, random.split(), startTick);
      rateSetters.add(rate -> transport.execute(() -> origin.setWriteRate(rate)));
      transport.start(origin);
      // A site's shards tick together, and their commits take up to a tenth of a tick longer than
      // the fastest. The sites' phases are spread evenly, which leaves a gateway the least pause.
      long phaseNanos =
          tickNanos * (shard % siteCount) / siteCount + random.nextLong(tickNanos / 10);
      var _ =
          loop.scheduleAtFixedRate(
              () -> transport.execute(() -> origin.sealTick(clock.readNanos())),
              Math.floorMod(startNanos + phaseNanos - System.nanoTime(), tickNanos)
                  + Math.max(0, startNanos - System.nanoTime()) / tickNanos * tickNanos,
              tickNanos,
              TimeUnit.NANOSECONDS);
    }
  }

  public void setWriteRate(int writesPerSecond) {
    rateSetters.forEach(setter -> setter.accept(writesPerSecond));
  }

  @Override
  public void close() {
    EventLoops.shutDown(loops);
  }
}
