package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the other duties of a region which edges already receive the stream from the origins. */
public final class Gateways {
  private Gateways() {}

  /** Returns the gateways of all stripes. {@code members} must not be empty. */
  public static Set<Address> selectGateways(
      List<Peer> members, int shardCount, BroadcastSettings settings) {
    int stripeCount = Math.min(settings.stripeCount(), shardCount);
    Set<Address> gateways = new HashSet<>();
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      gateways.addAll(
          TreePosition.compute(members.getFirst().address(), members, stripe, stripeCount, settings)
              .gateways());
    }
    return gateways;
  }
}
