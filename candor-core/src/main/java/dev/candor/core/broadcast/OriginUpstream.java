package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.repair.Cursor;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's path from one shard: subscriptions to all its replicas and, while the direct stream
 * is silent or slow, a graft onto an edge of another region.
 */
final class OriginUpstream {
  private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A stream with older stamps leaves too little of the lease. */
  private static final long MAX_STAMP_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** The time for a new subscription or detour to deliver, and for a restored path to hold. */
  private static final long TRIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private final int shard;
  private final EdgeContext context;
  private long directNanos;
  private long impairedNanos = Stamps.NONE;
  private @Nullable Address detour;

  /** When the detour last delivered, or was chosen for being ahead. */
  private long detourNanos = Stamps.NONE;

  /** Since the last report. A busy gateway reports just after reading, when its lease is newest. */
  private long peakLeaseAgeNanos;

  OriginUpstream(int shard, EdgeContext context, long nowNanos) {
    this.shard = shard;
    this.context = context;
    this.directNanos = nowNanos + TRIAL_NANOS;
  }

  /**
   * Renews the subscriptions.
   *
   * @param fetchesLongGaps whether a new subscription also requests a long gap
   */
  void renew(boolean fetchesLongGaps, long highestTick, long nowNanos) {
    context
        .topology()
        .origins()
        .get(shard)
        .forEach(origin -> context.clocks().requestSample(origin, nowNanos));
    Cursor cursor =
        context.createCursor(shard, fetchesLongGaps || !context.isFarBehind(shard, nowNanos));
    context.sendToOrigins(
        shard, new BroadcastMessage.Witness(shard, context.sink().getWitness(shard), highestTick));
    context.sendToOrigins(shard, new BroadcastMessage.Graft(List.of(cursor)));
    recordLeaseAge(nowNanos);
    long ageMillis = TimeUnit.NANOSECONDS.toMillis(peakLeaseAgeNanos);
    peakLeaseAgeNanos = 0;
    if (ageMillis <= BroadcastMessage.LeaseAge.MAX_AGE_MILLIS) {
      context.sendToOrigins(shard, new BroadcastMessage.LeaseAge((int) ageMillis));
    }
    graftDetour(nowNanos);
  }

  void close() {
    context.sendToOrigins(shard, new BroadcastMessage.Prune(List.of(shard)));
    pruneDetour();
  }

  /** Discounts a time in which this node did not run. */
  void onLocalPause(long pauseNanos, long nowNanos) {
    if (directNanos < nowNanos) {
      directNanos = Math.min(nowNanos, directNanos + pauseNanos);
    }
  }

  /**
   * Runs before the delta is applied. While {@code isOverloaded}, an old stamp may be due to this
   * node's own backlog.
   */
  void onDelta(Peer sender, long stampNanos, boolean isOverloaded, long nowNanos) {
    recordLeaseAge(nowNanos);
    if (sender.role() == Role.ORIGIN
        && (isOverloaded || nowNanos - stampNanos < MAX_STAMP_AGE_NANOS)) {
      directNanos = nowNanos;
      if (detour != null && context.isFarBehind(shard, nowNanos)) {
        // In a heal there is no lease to protect, and a second stream would delay the gap.
        pruneDetour();
      }
    } else if (sender.address().equals(detour) && Stamps.isFresh(stampNanos, nowNanos)) {
      detourNanos = nowNanos;
    }
  }

  /** Detours through {@code sender} if it is ahead and the present detour does not deliver. */
  void onDigest(Address sender, long tick, long nowNanos) {
    if (isImpaired(nowNanos)
        && tick > context.sink().getReceivedTick(shard)
        && nowNanos - detourNanos > TRIAL_NANOS) {
      detourNanos = nowNanos;
      setDetour(sender, nowNanos);
    }
  }

  void maintain(RemoteContacts contacts, long nowNanos) {
    boolean wasHealthy = nowNanos - impairedNanos > TRIAL_NANOS;
    if (isImpaired(nowNanos)) {
      impairedNanos = nowNanos;
      if (wasHealthy) {
        // Waiting for a digest would cost another round trip, which the lease may not have left.
        contacts.listResponsive(nowNanos).stream()
            .findFirst()
            .ifPresent(contact -> setDetour(contact, nowNanos));
      }
    } else if (wasHealthy) {
      pruneDetour();
    }
  }

  boolean isImpaired(long nowNanos) {
    return nowNanos - directNanos
        > Math.max(MIN_SILENCE_NANOS, 2 * context.settings().silenceNanos());
  }

  /** Returns the detour if it is delivering. */
  @Nullable Address getDetour(long nowNanos) {
    return nowNanos - detourNanos <= TRIAL_NANOS ? detour : null;
  }

  private void recordLeaseAge(long nowNanos) {
    peakLeaseAgeNanos = Math.max(peakLeaseAgeNanos, nowNanos - context.sink().getStampNanos(shard));
  }

  private void setDetour(Address address, long nowNanos) {
    if (!address.equals(detour)) {
      pruneDetour();
      detour = address;
      impairedNanos = nowNanos;
      graftDetour(nowNanos);
    }
  }

  private void graftDetour(long nowNanos) {
    if (detour != null) {
      context.clocks().requestSample(detour, nowNanos);
      Cursor cursor = context.createCursor(shard, !context.isFarBehind(shard, nowNanos));
      context.network().send(detour, new BroadcastMessage.Graft(List.of(cursor)));
    }
  }

  private void pruneDetour() {
    if (detour != null) {
      context.network().send(detour, new BroadcastMessage.Prune(List.of(shard)));
      detour = null;
    }
  }
}
