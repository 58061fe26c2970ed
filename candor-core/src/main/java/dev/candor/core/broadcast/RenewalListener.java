package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs after an edge has renewed its subscriptions, so that its datagrams share their packets. */
@FunctionalInterface
public interface RenewalListener {
  /**
   * Gets the edge's position in the first stripe's tree.
   *
   * @param parent null at a gateway; a fallback while the parent sends nothing
   */
  void onRenewal(List<Address> gateways, @Nullable Address parent, long nowNanos);
}
