package dev.candor.server.origin;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Counts the regions whose gateways exchange messages with this replica in both directions, fast
 * enough for a lease. Confined to the mesh thread.
 */
final class SubscriberRegions {
  /** A gateway renews its subscription to a follower at least every 1.5 s. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Map<String, Long> renewalNanosByRegion = new HashMap<>();
  private final BiConsumer<Address, Message> messageSender;

  SubscriberRegions(BiConsumer<Address, Message> messageSender) {
    this.messageSender = messageSender;
  }

  /** Answers the position that accompanies each renewal with a ping, and records the pongs. */
  void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof BroadcastMessage.SeenPosition) {
      messageSender.accept(sender.address(), new ClockMessage.Ping(nowNanos));
    } else if (message instanceof ClockMessage.Pong pong
        && sender.role() == Role.EDGE
        && Stamps.isFresh(pong.pingNanos(), nowNanos)) {
      renewalNanosByRegion.put(sender.region(), nowNanos);
    }
  }

  int countRegions(long nowNanos) {
    renewalNanosByRegion.values().removeIf(renewalNanos -> nowNanos - renewalNanos > EXPIRY_NANOS);
    return renewalNanosByRegion.size();
  }
}
