package dev.candor.core.origin.values;

import dev.candor.core.fill.Ownership;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a slot: its owner, and the edges that may hold values which the owner lacks.
 */
record StoredGrant(Ownership ownership, List<Peer> formerOwners) {
  /** Older ones count as crashed. Only consecutive takeovers without a cursor add to the list. */
  private static final int MAX_FORMER_OWNER_COUNT = 8;

  static StoredGrant decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return encoded.length == 0
        ? new StoredGrant(Ownership.UNKNOWN, List.of())
        : new StoredGrant(Ownership.decode(reader), reader.readList(Peer::decode));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    ownership.encode(writer);
    writer.writeList(formerOwners, Peer::encode);
    return writer.toByteArray();
  }

  /** Returns this grant in the generation of a new leader that has sealed {@code tick}. */
  StoredGrant renew(long tick) {
    return new StoredGrant(createOwnership(ownership.owner(), tick), formerOwners);
  }

  /**
   * Returns the grant to {@code successor}. Its cursor, if it has one, shows that the owner awaited
   * no edge.
   */
  StoredGrant transferTo(Peer successor, boolean hasCursor, long tick) {
    List<Peer> awaited =
        Stream.concat(
                Stream.ofNullable(ownership.owner()),
                hasCursor ? Stream.empty() : formerOwners.stream())
            .filter(peer -> !peer.address().equals(successor.address()))
            .limit(MAX_FORMER_OWNER_COUNT)
            .toList();
    return new StoredGrant(createOwnership(successor, tick), awaited);
  }

  private Ownership createOwnership(@Nullable Peer owner, long tick) {
    return new Ownership(Math.max(ownership.generation() + 1, tick), owner);
  }
}
