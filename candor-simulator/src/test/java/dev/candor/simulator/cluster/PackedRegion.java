package dev.candor.simulator.cluster;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.PacketQueues;
import dev.candor.simulator.engine.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One region with many edges on each host, whose packets between hosts are counted. */
final class PackedRegion {
  /** The outcome of some seconds. Packets are those of one host in a second, in and out. */
  record Period(int readCount, int servedCount, Map<String, Long> packetRates) {
    long sumPacketRates(String causePrefix) {
      return packetRates.entrySet().stream()
          .filter(entry -> entry.getKey().startsWith(causePrefix))
          .mapToLong(Map.Entry::getValue)
          .sum();
    }
  }

  final Cluster cluster;
  final Scheduler scheduler;
  final PacketQueues packets;
  final List<List<SimulatedEdge>> hosts;
  private final SplittableRandom random;
  private int keyCount;

  /** Starts only the origins. */
  PackedRegion(int hostCount, int edgesPerHost, int shardCount, long seed) {
    this(hostCount, edgesPerHost, shardCount, 30, seed);
  }

  PackedRegion(int hostCount, int edgesPerHost, int shardCount, int tickMillis, long seed) {
    random = new SplittableRandom(seed);
    Packing packing = new Packing(edgesPerHost, edgesPerHost, 0);
    cluster =
        new Cluster(
            new ClusterSpec(
                List.of(0, hostCount * edgesPerHost),
                new ClusterSpec.Origins(shardCount, 1, 1, tickMillis, 2 * MILLISECOND),
                new Geography(0.5, 1_000_000_000, 0),
                EdgeSettings.DEFAULT,
                1_000,
                CpuCosts.NONE),
            packing,
            random.split());
    scheduler = cluster.getScheduler();
    packets = cluster.getNetwork().enablePacketQueues();
    hosts = cluster.packEdges(packing);
    cluster.startOrigins();
    scheduler.runFor(2 * SECOND);
  }

  /** Makes each edge read {@code readsPerSecond} new keys. Its last reads end 2 s later. */
  Period runReads(int seconds, int readsPerSecond) {
    packets.takePacketCounts();
    int[] counts = new int[2];
    for (SimulatedEdge edge : cluster.getEdges()) {
      for (int index = 0; index < seconds * readsPerSecond; index++) {
        var request = new ReadRequest(List.of("/keys/" + keyCount++), List.of());
        counts[0]++;
        scheduler.scheduleAfter(
            random.nextLong(seconds * SECOND),
            () ->
                edge.readKeys(
                    request, result -> counts[1] += result instanceof ReadResult.Served ? 1 : 0));
      }
    }
    scheduler.runFor(seconds * SECOND);
    Map<String, Long> rates = packets.takePacketCounts();
    rates.replaceAll((_, count) -> count / seconds / hosts.size());
    scheduler.runFor(readsPerSecond > 0 ? 2 * SECOND : 0);
    return new Period(counts[0], counts[1], rates);
  }
}
