package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The edge of another region that forwards a gateway's messages to one shard's origins. If no
 * region reaches them both ways, one may still receive from them while another can send to them.
 */
final class Forwarder {
  private @Nullable Address address;
  private int attemptCount;
  private long trialEndNanos = Stamps.NONE;

  @Nullable Address getAddress() {
    return address;
  }

  /** Keeps the present choice, because the origins' stream arrives. */
  void extendTrial(long nowNanos) {
    trialEndNanos = nowNanos + Relay.EXPIRY_NANOS;
  }

  /** Once the present trial has failed, selects the next of {@code contacts}, or none. */
  void selectNext(List<Address> contacts, long nowNanos) {
    if (nowNanos >= trialEndNanos) {
      address = null;
      if (!contacts.isEmpty()) {
        address = contacts.get(Math.floorMod(attemptCount++, contacts.size()));
        extendTrial(nowNanos);
      }
    }
  }

  void onDirectAnswer(long nowNanos) {
    address = null;
    extendTrial(nowNanos);
  }
}
