package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's second path from one shard: an edge of another region that is ahead while the direct
 * stream lags.
 */
final class Detour {
  /** The time for a new detour to deliver, and for a restored direct path to hold. */
  static final long TRIAL_NANOS = Stamps.LEASE_NANOS * 3 / 4;

  /** Whether the last direct delta came over TCP, where each loss costs a round trip. */
  boolean isDirectPathTcp;

  final Forwarder forwarder = new Forwarder();

  private @Nullable Address address;
  private long directNanos = Stamps.NONE;
  private long lateNanos = Stamps.NONE;
  private long impairedNanos = Stamps.NONE;
  private long trialEndNanos = Stamps.NONE;
  private long firstOfferNanos = Stamps.NONE;
  private long lastOfferNanos = Stamps.NONE;

  @Nullable Address getAddress() {
    return address;
  }

  void recordDirectDelta(boolean isTcp, long nowNanos) {
    isDirectPathTcp = isTcp;
    directNanos = nowNanos;
    forwarder.extendTrial(nowNanos);
  }

  long getDirectSilenceNanos(long nowNanos) {
    return nowNanos - directNanos;
  }

  boolean isDirectPathSilent(BroadcastSettings settings, long nowNanos) {
    return getDirectSilenceNanos(nowNanos) > 2 * settings.silenceNanos();
  }

  /**
   * Takes {@code contact}, which is ahead, unless another is on trial. Returns whether it did.
   *
   * @param isFarBehind whether there is no lease to save, so that the origin gets a trial first
   */
  boolean offerContact(Address contact, boolean isFarBehind, long nowNanos) {
    firstOfferNanos = nowNanos - lastOfferNanos > TRIAL_NANOS ? nowNanos : firstOfferNanos;
    lastOfferNanos = nowNanos;
    if (nowNanos < trialEndNanos
        || contact.equals(address)
        || (isFarBehind && nowNanos - firstOfferNanos < TRIAL_NANOS)) {
      return false;
    }
    address = contact;
    impairedNanos = nowNanos;
    trialEndNanos = nowNanos + TRIAL_NANOS;
    return true;
  }

  /** Returns whether the direct path has not been late for the time of a trial. */
  boolean checkDirectPath(boolean isLate, long nowNanos) {
    lateNanos = isLate ? nowNanos : lateNanos;
    return nowNanos - lateNanos >= TRIAL_NANOS;
  }

  /** Ends the detour once the direct path has held, and returns whether it did. */
  boolean checkReturn(boolean isImpaired, long nowNanos) {
    impairedNanos = isImpaired ? nowNanos : impairedNanos;
    if (nowNanos - impairedNanos < TRIAL_NANOS) {
      return false;
    }
    address = null;
    return true;
  }
}
