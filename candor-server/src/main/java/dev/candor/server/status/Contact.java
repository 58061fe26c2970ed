package dev.candor.server.status;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import org.jspecify.annotations.Nullable;

/**
 * A node that another one knows of.
 *
 * @param silentMillis the time since its last known message, or null if nothing suggests silence
 * @param regionEdgeCount the last known size of its region, or 0
 */
public record Contact(
    String name, String region, Address address, @Nullable Long silentMillis, int regionEdgeCount) {
  public static Contact create(Peer peer, @Nullable Long silentMillis) {
    return new Contact(peer.name(), peer.region(), peer.address(), silentMillis, 0);
  }
}
