package dev.candor.server.transport;

import java.util.concurrent.ThreadLocalRandom;

/**
 * When a connection or datagram session must be replaced, so that keys rotate and peers are checked
 * against the current certificates. Renewals are spread at random to avoid bursts of handshakes.
 */
final class KeyLifetime {
  private static final int MAX_SWEEPS = Sweeps.fromSeconds(24 * 3_600);
  private static final int SHORTENED_SWEEPS = Sweeps.fromSeconds(60);

  private int sweepsUntilRenewal =
      ThreadLocalRandom.current().nextInt(MAX_SWEEPS / 4, MAX_SWEEPS / 2);
  private int sweepsUntilExpiry = MAX_SWEEPS;

  void onSweep() {
    sweepsUntilRenewal--;
    sweepsUntilExpiry--;
  }

  /** Requires a renewal within 30 s, and expiry within 60 s. */
  void shorten() {
    sweepsUntilRenewal =
        Math.min(sweepsUntilRenewal, ThreadLocalRandom.current().nextInt(SHORTENED_SWEEPS / 2));
    sweepsUntilExpiry = Math.min(sweepsUntilExpiry, SHORTENED_SWEEPS);
  }

  boolean isRenewalDue() {
    return sweepsUntilRenewal <= 0;
  }

  boolean isExpired() {
    return sweepsUntilExpiry <= 0;
  }
}
