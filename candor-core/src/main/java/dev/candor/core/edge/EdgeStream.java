package dev.candor.core.edge;

import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.broadcast.BroadcastStatus;
import dev.candor.core.broadcast.Disseminator;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.replication.ReplicaGossip;
import dev.candor.core.routes.RouteGossip;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.routes.RuleSet;
import dev.candor.core.status.OriginLog;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.status.SummaryTree;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of an edge that receives, relays and renews the stream. It shares only a {@link
 * DeltaQueue} and immutable snapshots with the rest, so it can run on a thread that no read delays.
 */
public final class EdgeStream implements StateMachine {
  private record Members(
      List<Peer> peers, List<Address> neighbors, long revision, boolean isJoined) {}

  private final PeerClocks clocks;
  private final Disseminator disseminator;
  private final ReplicaGossip gossip;
  private final SummaryTree summaries;
  private final OriginLog originLog = new OriginLog();
  private final DeltaQueue deltas;
  private final LongPredicate applier;
  private final ForwardingNetwork network;

  private volatile Members members;
  private volatile BroadcastStatus status;
  private volatile List<List<Address>> detoursByShard;
  private @Nullable RouteGossip routeGossip;
  private long nextPublicationNanos = Stamps.NONE;

  EdgeStream(
      Peer self,
      Topology topology,
      ForwardingNetwork network,
      DeltaSink sink,
      DeltaQueue deltas,
      LongPredicate applier,
      BroadcastSettings settings,
      Function<MemberView, SummaryTree> summaryFactory) {
    this.applier = applier;
    this.deltas = deltas;
    this.network = network;

    members = new Members(List.of(self), List.of(), -1, false);
    clocks = new PeerClocks(self, network);
    gossip = new ReplicaGossip(Role.EDGE, topology.replicas(), network);
    MemberView view =
        new MemberView() {
          @Override
          public List<Peer> getMembers() {
            return members.peers;
          }

          @Override
          public List<Address> getNeighbors() {
            return members.neighbors;
          }

          @Override
          public long getRevision() {
            return members.revision;
          }

          @Override
          public boolean isJoined() {
            return members.isJoined;
          }
        };
    disseminator = new Disseminator(self, topology, network, clocks, view, sink, settings);
    summaries = summaryFactory.apply(view);
    disseminator.setRenewalListener(summaries::onRenewal);
    status = disseminator.getStatus();
    detoursByShard = Collections.nCopies(topology.shardCount(), List.of());
  }

  public static boolean isStreamMessage(Message message) {
    return switch (message.protocol()) {
      case CLOCK, BROADCAST, REPAIR, REPLICAS, ROUTES -> true;
      default -> message instanceof StatusMessage.Summary;
    };
  }

  /** Thread-safe. */
  public boolean hasQueuedDeltas() {
    return !deltas.isEmpty();
  }

  /**
   * Applies the queued deltas unless that would delay relaying, and returns whether the rest of the
   * edge needs no poll for them. The caller holds the control lock.
   */
  public boolean tryApplyDeltas(long nowNanos) {
    return deltas.isQuick() && applier.test(nowNanos);
  }

  /** Starts the {@link RouteGossip}. Must precede the first message. */
  public void shareRoutes(Supplier<RuleSet> ownRules, Consumer<RouteVotes> listener) {
    routeGossip = new RouteGossip(Role.EDGE, network, ownRules, listener);
  }

  void checkClock(LeaseClock clock) {
    clocks.setLowerBoundListener(clock::checkLowerBound);
  }

  public SummaryTree getSummaries() {
    return summaries;
  }

  public OriginLog getOriginLog() {
    return originLog;
  }

  /** Returns a recent status. Thread-safe. */
  public BroadcastStatus getStatus() {
    return status;
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    // Pushes are frequent, and each origin that sends them also answers pings.
    if (sender.role() == Role.ORIGIN && message.protocol() != Protocol.BROADCAST) {
      originLog.recordMessage(sender, nowNanos);
    }
    gossip.onMessage(sender, message, nowNanos);
    if (routeGossip != null) {
      routeGossip.onMessage(sender, message, nowNanos);
    }
    if (message.protocol() == Protocol.CLOCK) {
      clocks.onMessage(sender, message, nowNanos);
    } else if (message instanceof StatusMessage.Summary(var summary)) {
      summaries.onSummary(sender, summary, nowNanos);
    } else if (message.protocol() != Protocol.ROUTES) {
      disseminator.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    long deadlineNanos = Math.min(clocks.poll(nowNanos), disseminator.poll(nowNanos));
    if (nowNanos >= nextPublicationNanos) {
      nextPublicationNanos = nowNanos + PeerClocks.PING_INTERVAL_NANOS;
      status = disseminator.getStatus();
      network.setForwarders(disseminator.getForwardersByOrigin());
      detoursByShard = disseminator.listNextHops();
    }
    return deadlineNanos;
  }

  /** Copies {@code view} on the thread that owns it. */
  void publishMembers(MemberView view) {
    Members current = members;
    if (view.getRevision() != current.revision || view.isJoined() != current.isJoined) {
      members =
          new Members(view.getMembers(), view.getNeighbors(), view.getRevision(), view.isJoined());
    }
  }

  /** Thread-safe. */
  List<Address> getDetours(int shard) {
    return detoursByShard.get(shard);
  }

  Disseminator getDisseminator() {
    return disseminator;
  }
}
