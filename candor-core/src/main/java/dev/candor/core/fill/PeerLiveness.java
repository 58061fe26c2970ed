package dev.candor.core.fill;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds the edges that have stopped answering fills. Its pings are queries on the fill connection:
 * a datagram would need a second handshake with every owner (journal/membership.md).
 *
 * <p>Queries avoid an unreachable owner, which is harmless, because the next one asks it first.
 * Only an owner that is gone is not asked at all, which repeats its fills. A silent edge whose
 * kernel still acknowledges the pings has not crashed, so it gets as much time as the promise to
 * serve again after 10 s allows (journal/one-refetch.md).
 */
final class PeerLiveness {
  private static final long SILENT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);
  private static final long GONE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SUSPECT_GONE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);
  private static final long PAUSED_GONE_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Pings may start late in a pause; a suspicion starts after 2 to 3 s of it. */
  private static final long PAUSED_SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** An unanswered ping is repeated until the address has not been needed for this long. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A longer time between two updates is this edge's own pause, not a peer's silence. */
  static final long MAX_UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Ping {
    long sentNanos = Stamps.NONE;
    long neededNanos;
    long silenceNanos;

    /** The part of the silence since the peer's kernel last acknowledged. */
    long unacknowledgedNanos;

    /** The part of the silence in which the suspicion exceeded {@link #PAUSED_SUSPICION_NANOS}. */
    long longSuspectedNanos;

    boolean isOutstanding;
  }

  private final QueryOutbox queries;
  private final Network network;
  private final MemberView members;
  private final Map<Address, Ping> pings = new LinkedHashMap<>();
  private long updatedNanos;

  PeerLiveness(QueryOutbox queries, Network network, MemberView members) {
    this.queries = queries;
    this.network = network;
    this.members = members;
  }

  /** Pings {@code address}, unless it was pinged within the interval. */
  void pingPeer(Address address, long nowNanos) {
    Ping ping = pings.computeIfAbsent(address, _ -> new Ping());
    ping.neededNanos = nowNanos;
    sendIfDue(address, ping, nowNanos);
  }

  /** Records a fill message from {@code address}. */
  void onMessage(Address address) {
    Ping ping = pings.get(address);
    if (ping != null) {
      ping.isOutstanding = false;
      ping.silenceNanos = 0;
      ping.unacknowledgedNanos = 0;
      ping.longSuspectedNanos = 0;
    }
  }

  /** Returns whether {@code address} does not answer, for any reason. */
  boolean isSilent(Address address, long nowNanos) {
    Ping ping = pings.get(address);
    return isUnreachable(address, nowNanos)
        || (ping != null
            && ping.isOutstanding
            && (ping.silenceNanos >= SILENT_NANOS || members.isSuspected(address)));
  }

  /** Returns whether {@code address} is gone, or another edge may have a better path to it. */
  boolean isUnreachable(Address address, long nowNanos) {
    return hasExceeded(address, SILENT_NANOS, 1, nowNanos);
  }

  boolean isGone(Address address, long nowNanos) {
    return hasExceeded(address, GONE_NANOS, SUSPECT_GONE_NANOS, nowNanos);
  }

  void updateSilences(long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - updatedNanos, MAX_UPDATE_INTERVAL_NANOS);
    updatedNanos = nowNanos;
    pings
        .values()
        .removeIf(
            ping ->
                nowNanos - ping.neededNanos
                    > (ping.isOutstanding ? RETENTION_NANOS : PING_INTERVAL_NANOS));
    pings.forEach(
        (address, ping) -> {
          if (ping.isOutstanding) {
            ping.silenceNanos += elapsedNanos;
            ping.longSuspectedNanos =
                members.getSuspicionNanos(address) < PAUSED_SUSPICION_NANOS
                    ? 0
                    : ping.longSuspectedNanos + elapsedNanos;
            ping.unacknowledgedNanos =
                network.isAcknowledging(address) ? 0 : ping.unacknowledgedNanos + elapsedNanos;
            sendIfDue(address, ping, nowNanos);
          }
        });
  }

  private boolean hasExceeded(
      Address address, long timeoutNanos, long suspectTimeoutNanos, long nowNanos) {
    Ping ping = pings.get(address);
    if (ping == null || !ping.isOutstanding) {
      return false;
    }
    ping.neededNanos = nowNanos;
    return network.isRefusing(address)
        || ping.unacknowledgedNanos
            >= (members.isSuspected(address) ? suspectTimeoutNanos : timeoutNanos)
        || ping.longSuspectedNanos >= SUSPECT_GONE_NANOS
        || ping.silenceNanos >= PAUSED_GONE_NANOS;
  }

  private void sendIfDue(Address address, Ping ping, long nowNanos) {
    if (nowNanos - ping.sentNanos >= PING_INTERVAL_NANOS) {
      ping.sentNanos = nowNanos;
      ping.isOutstanding = true;
      queries.add(
          address,
          0,
          FillMessage.Target.OWNER,
          FillQuery.createControl(queries.allocateQueryId(), FillQuery.Mode.PING));
    }
  }
}
