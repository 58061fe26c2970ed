package dev.candor.simulator.window;

import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.cache.Entry;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.wire.TrafficKind;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.window.WindowSamples.Counter;
import java.util.ArrayList;
import java.util.List;

/** Caches the probe keys on one edge, and notes when each stops being served after its write. */
final class EdgeProbe {
  private record PendingWrite(int probe, Entry entry, long acknowledgedNanos, long delayNanos) {}

  private final SimulatedEdge edge;
  private final Host host;
  private final long pollNanos;
  private final WindowSamples samples;
  private final List<PendingWrite> pendingWrites = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private int pendingReadCount;
  private boolean hasLapsed;

  EdgeProbe(SimulatedEdge edge, WindowSamples samples, long pollNanos) {
    this.pollNanos = Math.max(1, pollNanos);
    this.edge = edge;
    this.host = edge.getHost();
    this.samples = samples;
    host.setBatchListener(() -> pendingWrites.removeIf(this::recordIfInvalidated));
  }

  SimulatedEdge getEdge() {
    return edge;
  }

  /** Reads the keys that are not cached yet, and returns whether all of them are. */
  boolean cacheKeys(List<String> keys) {
    if (pendingReadCount == 0 && entries.size() < keys.size()) {
      entries.clear();
      long nowNanos = host.getLeaseClock().readNanos();
      for (String key : keys) {
        Entry entry = edge.getNode().getHitPath().findHit(key, List.of(), nowNanos);
        if (entry != null) {
          entries.add(entry);
        } else {
          pendingReadCount++;
          edge.readKeys(new ReadRequest(List.of(key), List.of()), _ -> pendingReadCount--);
        }
      }
    }
    return entries.size() == keys.size();
  }

  void watchWrite(int probe, long acknowledgedNanos, long delayNanos) {
    pendingWrites.add(new PendingWrite(probe, entries.get(probe), acknowledgedNanos, delayNanos));
  }

  boolean isIdle() {
    return pendingWrites.isEmpty() || !host.isRunning();
  }

  void checkLeases() {
    if (hasLapsed || !host.isRunning()) {
      return;
    }
    hasLapsed = edge.hasLapsedLease();
    samples.addCount(Counter.LAPSED_EDGES, hasLapsed ? 1 : 0);
  }

  /** Adds the edge's counters to the samples: with sign -1 at the start, and +1 at the end. */
  void addCounters(int sign) {
    if (host.isRunning()) {
      EdgeNode node = edge.getNode();
      samples.addCount(Counter.INVALIDATIONS, sign * node.getInvalidationCount());
      samples.addCount(
          Counter.FAILOVERS, sign * node.getDisseminator().getStatus().failoverCount());
      samples.addCount(Counter.DELTA_BYTES, sign * host.getReceivedBytes(TrafficKind.DELTA));
      samples.addCount(Counter.REPAIR_BYTES, sign * host.getReceivedBytes(TrafficKind.REPAIR));
      samples.addCount(Counter.CONTROL_BYTES, sign * host.getReceivedBytes(TrafficKind.CONTROL));
      samples.addCount(Counter.MESSAGES, sign * host.getReceivedMessageCount());
      samples.addCount(Counter.CPU_NANOS, sign * host.getCpuNanos());
    }
  }

  /** Returns whether the edge runs and has {@code duty}. */
  boolean hasDuty(WindowOptions.Failure duty) {
    if (!host.isRunning()) {
      return false;
    }
    BroadcastStatus status = edge.getNode().getDisseminator().getStatus();
    boolean isGateway = status.stripes().stream().anyMatch(BroadcastStatus.Stripe::isGateway);
    return switch (duty) {
      case NONE -> false;
      case GATEWAY -> isGateway;
      case RELAY -> !isGateway && status.subscriberCount() > 0;
    };
  }

  private boolean recordIfInvalidated(PendingWrite write) {
    if (write.entry.isInvalidated()) {
      // Polls begin at the earliest instant at which the invalidation can arrive.
      long excessNanos = host.getCompletionNanos() - write.acknowledgedNanos - write.delayNanos;
      samples.recordPair(
          write.probe,
          Math.max(0, write.delayNanos + Math.ceilDiv(excessNanos, pollNanos) * pollNanos),
          write.delayNanos);
    }
    return write.entry.isInvalidated();
  }
}
