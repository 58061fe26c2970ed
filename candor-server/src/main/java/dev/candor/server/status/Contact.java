package dev.candor.server.status;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import org.jspecify.annotations.Nullable;

/**
 * An edge that a node knows of.
 *
 * @param silentMillis the time since its last known message, or null if nothing suggests silence
 */
public record Contact(String name, String region, Address address, @Nullable Long silentMillis) {
  static Contact create(Peer peer, @Nullable Long silentMillis) {
    return new Contact(peer.name(), peer.region(), peer.address(), silentMillis);
  }
}
