package dev.candor.core.status;

import dev.candor.core.causal.CausalState;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.status.EdgeSample.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the {@link EdgeSummary} of an edge's subtree up the first stripe's tree. Gateways send
 * theirs to each other, so each has its whole region's.
 *
 * <p>It runs when the edge renews its subscriptions, so a summary shares that wake-up and packet.
 * It sends once an interval, and at the next renewal if a count has changed. An edge's cost thus
 * depends on its fanout alone (journal/status.md).
 *
 * <p>The stream's thread owns it. {@link #createReport} and the setters are thread-safe.
 */
public final class SummaryTree {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Outlasts the loss of two summaries in a row. */
  static final long EXPIRY_NANOS = 4 * INTERVAL_NANOS;

  /** Members may be absent from the summary for this long while the tree changes. */
  static final long MISSING_TIMEOUT_NANOS = 2 * EXPIRY_NANOS;

  /** An edge that has run for less is not expected to have its leases. */
  private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * What an edge knows of its region.
   *
   * @param gateways empty until the edge has joined
   * @param summary the region's at a gateway, and the subtree's at any other edge
   * @param missingCount at a gateway, the members that {@code summary} has lacked for {@link
   *     #MISSING_TIMEOUT_NANOS}
   */
  public record Report(
      EdgeSample edge, List<Address> gateways, EdgeSummary summary, int missingCount) {}

  private record Received(EdgeSummary summary, long receivedNanos) {}

  private final Peer self;
  private final Network network;
  private final MemberView members;
  private final CausalState state;
  private final long startNanos;
  private final Map<Address, Received> summaries = new ConcurrentHashMap<>();
  private final ReadWindow reads = new ReadWindow();
  private volatile @Nullable Supplier<Configuration> configuration;
  private volatile List<Address> gateways = List.of();
  private volatile boolean isDraining;
  private volatile boolean hasStarted;
  private volatile int missingCount;
  private List<Address> receivers = List.of();
  private long sentNanos = Stamps.NONE;
  private boolean hasChanged;
  private @Nullable EdgeSample sentSample;
  private long completeNanos;

  public SummaryTree(
      Peer self, Network network, MemberView members, CausalState state, long startNanos) {
    this.self = self;
    this.network = network;
    this.members = members;
    this.state = state;
    this.startNanos = startNanos;
    completeNanos = startNanos;
  }

  /** Starts to send summaries. {@code newConfiguration} must be thread-safe and quick. */
  public void startReporting(Supplier<Configuration> newConfiguration) {
    configuration = newConfiguration;
  }

  /** Sets the thread-safe source of this edge's reads since its start. */
  public void setReadCountSource(Supplier<ReadCounts> source) {
    reads.setSource(source);
  }

  public void markDraining() {
    isDraining = true;
  }

  public boolean isGateway() {
    return gateways.contains(self.address());
  }

  public void onSummary(Peer sender, EdgeSummary summary, long nowNanos) {
    if (sender.region().equals(self.region())) {
      Received previous = summaries.put(sender.address(), new Received(summary, nowNanos));
      hasChanged |=
          !gateways.contains(sender.address())
              && (previous == null || !previous.summary.counts().equals(summary.counts()));
    }
  }

  /** Sends a summary if one is due. {@code parent} is null at a gateway. */
  public void onRenewal(List<Address> newGateways, @Nullable Address parent, long nowNanos) {
    Supplier<Configuration> current = configuration;
    if (current == null) {
      return;
    }
    gateways = newGateways;
    EdgeSample sample = createSample(nowNanos);
    reads.advance(sample, nowNanos);
    if (!hasChanged
        && nowNanos - sentNanos < INTERVAL_NANOS
        && (parent == null || receivers.contains(parent))
        && hasSameCounts(sample, sentSample)) {
      return;
    }
    hasChanged = false;
    sentNanos = nowNanos;
    sentSample = sample;
    summaries.values().removeIf(received -> nowNanos - received.receivedNanos > EXPIRY_NANOS);
    sendSummary(
        mergeSummaries(
            EdgeSummary.create(sample, current.get(), reads.countReads(sample)), false, nowNanos),
        parent != null
            ? List.of(parent)
            : newGateways.stream().filter(gateway -> !gateway.equals(self.address())).toList());
    updateMissingCount(parent == null, nowNanos);
  }

  /** Returns null before {@link #startReporting}. */
  public @Nullable Report createReport(long nowNanos) {
    Supplier<Configuration> current = configuration;
    if (current == null) {
      return null;
    }
    EdgeSample sample = createSample(nowNanos);
    EdgeSummary own = EdgeSummary.create(sample, current.get(), reads.countReads(sample));
    return new Report(sample, gateways, mergeSummaries(own, isGateway(), nowNanos), missingCount);
  }

  /** A former receiver gets an empty summary, or it would count this subtree a second time. */
  private void sendSummary(EdgeSummary summary, List<Address> newReceivers) {
    for (Address former : receivers) {
      if (!newReceivers.contains(former)) {
        network.send(former, new StatusMessage.Summary(EdgeSummary.EMPTY));
      }
    }
    receivers = newReceivers;
    receivers.forEach(receiver -> network.send(receiver, new StatusMessage.Summary(summary)));
  }

  private void updateMissingCount(boolean isGateway, long nowNanos) {
    int deficit = isGateway ? members.getMembers().size() - 1 : 0;
    for (Received received : summaries.values()) {
      deficit -= received.summary.counts().edgeCount();
    }
    completeNanos = deficit <= 0 ? nowNanos : completeNanos;
    missingCount = nowNanos - completeNanos > MISSING_TIMEOUT_NANOS ? deficit : 0;
  }

  /**
   * A gateway's summary is never passed on, since gateways are the only edges that form a cycle.
   */
  private EdgeSummary mergeSummaries(EdgeSummary own, boolean includesGateways, long nowNanos) {
    List<EdgeSummary> parts = new ArrayList<>(List.of(own));
    summaries.forEach(
        (sender, received) -> {
          if (nowNanos - received.receivedNanos <= EXPIRY_NANOS
              && (includesGateways || !gateways.contains(sender))) {
            parts.add(received.summary);
          }
        });
    return parts.size() == 1 ? own : EdgeSummary.merge(parts);
  }

  private EdgeSample createSample(long nowNanos) {
    if (!hasStarted && (nowNanos - startNanos > STARTUP_NANOS || hasEveryLease(nowNanos))) {
      hasStarted = true;
    }
    Phase phase = isDraining ? Phase.DRAINING : hasStarted ? Phase.RUNNING : Phase.STARTING;
    return EdgeSample.create(self, phase, members.getMembers().size(), state, nowNanos);
  }

  private boolean hasEveryLease(long nowNanos) {
    return EdgeSample.create(self, Phase.STARTING, 0, state, nowNanos).lapsedShards().isEmpty();
  }

  private static boolean hasSameCounts(EdgeSample sample, @Nullable EdgeSample previous) {
    return previous != null
        && sample.phase() == previous.phase()
        && sample.refusesReads() == previous.refusesReads()
        && sample.hasHighLeaseAge() == previous.hasHighLeaseAge();
  }
}
