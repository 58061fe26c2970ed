package dev.candor.server.transport;

import dev.candor.core.membership.MemberKey;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Message;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The right of two node runs to exchange datagrams. It outlives the connection that created it. The
 * threads of all flows may use it, apart from {@link #lifetime} and {@link #onSweep}.
 */
final class DatagramSession {
  /** Longer than any expected partition, so that a heal needs no handshake. */
  private static final int IDLE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(2 * 3_600);

  /** Well below the 2^28 packets of this size that QUIC allows for one AES-GCM key. */
  private static final int RENEWAL_PACKET_COUNT = 1 << 24;

  final int localId;
  final int remoteId;
  final Peer peer;
  final Link link;
  final KeyLifetime lifetime = new KeyLifetime();

  /** Null until the peer's host is resolved and the peer is known to have the session. */
  volatile @Nullable InetSocketAddress destination;

  /** Counts sweeps, from 1, since the first packet that was sent after the last one received. */
  int silentSweeps;

  /** Whether {@link DerivedSessions} created it. It is set before the session is published. */
  boolean isDerived;

  /** The encoded {@link Introduction}, while the peer may still lack this session. */
  volatile byte @Nullable [] introduction;

  volatile boolean isRenewalDue;
  final PathProbe probe;

  private final SessionOffer local;
  private final SessionOffer remote;
  private final boolean isSecured;
  private final @Nullable DatagramFlow[] flows = new DatagramFlow[DatagramFlow.COUNT];
  private final AtomicInteger sentPacketCount = new AtomicInteger();
  private volatile boolean hasSent;
  private volatile boolean hasReceived;
  private volatile boolean isKeyExhausted;
  private int idleSweeps;

  DatagramSession(
      SessionOffer local, SessionOffer remote, Peer peer, Link link, boolean isSecured) {
    this.localId = local.sessionId();
    this.remoteId = remote.sessionId();
    this.peer = peer;
    this.link = link;
    probe = link.probe;
    this.local = local;
    this.remote = remote;
    this.isSecured = isSecured;
  }

  /** Only the thread that owns the flow may call this. */
  DatagramFlow getFlow(int index) {
    DatagramFlow flow = flows[index];
    if (flow == null) {
      flow =
          new DatagramFlow(
              this, PacketCodec.create(local.forFlow(index), remote.forFlow(index), isSecured));
      flows[index] = flow;
    }
    return flow;
  }

  void recordSend() {
    hasSent = true;
    if (sentPacketCount.incrementAndGet() == RENEWAL_PACKET_COUNT) {
      isKeyExhausted = true;
    }
  }

  void recordReceipt() {
    hasReceived = true;
    if (introduction != null) {
      introduction = null;
    }
  }

  boolean mayCarry(Message message) {
    return !isDerived || MemberKey.mayCarry(message);
  }

  void onSweep() {
    idleSweeps = hasSent || hasReceived ? 0 : idleSweeps + 1;
    // The peer's pings also arrive while this session sends to an outdated address.
    silentSweeps =
        hasReceived && !probe.isSuspect()
            ? 0
            : silentSweeps + (hasSent || silentSweeps > 0 ? 1 : 0);
    hasSent = false;
    hasReceived = false;
    if (isKeyExhausted) {
      isKeyExhausted = false;
      lifetime.shorten();
    }
    lifetime.onSweep();
    isRenewalDue = lifetime.isRenewalDue();
  }

  boolean isExpired() {
    return idleSweeps > IDLE_TIMEOUT_SWEEPS || lifetime.isExpired();
  }
}
