package dev.candor.server.transport;

import dev.candor.core.MessageCodec;
import dev.candor.core.node.Peer;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The first frame of each side of a connection.
 *
 * @param offer the sender's half of a new datagram session; always present on the datagram lane
 * @param announcement the replicas of an origin's shard, if they have changed
 */
record Hello(
    Peer peer,
    int shardCount,
    long placementHash,
    ClusterClaim claim,
    Lane lane,
    @Nullable SessionOffer offer,
    ReplicaDirectory.@Nullable Announcement announcement) {
  /** "CNDR" in ASCII, little-endian. */
  private static final int MAGIC = 0x52444E43;

  static Hello decode(byte[] payload) {
    WireReader reader = new WireReader(payload);
    if (reader.readInt() != MAGIC) {
      throw new MalformedMessageException("hello lacks the Candor magic number");
    }
    int wireVersion = reader.readVarInt(Integer.MAX_VALUE);
    if (wireVersion != MessageCodec.WIRE_VERSION) {
      throw new MalformedMessageException(
          "wire versions differ: " + wireVersion + " and " + MessageCodec.WIRE_VERSION);
    }
    Peer peer = Peer.decode(reader);
    int shardCount = reader.readVarInt(Topology.MAX_SHARD_COUNT);
    long placementHash = reader.readLong();
    ClusterClaim claim = ClusterClaim.decode(reader);
    Lane lane = reader.readEnum(Lane.values());
    // Trailing bytes are ignored, so that a later release can append optional fields.
    return new Hello(
        peer,
        shardCount,
        placementHash,
        claim,
        lane,
        lane == Lane.DATAGRAM || reader.readBoolean() ? SessionOffer.decode(reader) : null,
        reader.readOptional(ReplicaDirectory.Announcement::decode));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeInt(MAGIC);
    writer.writeVarLong(MessageCodec.WIRE_VERSION);
    peer.encode(writer);
    writer.writeVarLong(shardCount);
    writer.writeLong(placementHash);
    claim.encode(writer);
    writer.writeEnum(lane);
    if (lane != Lane.DATAGRAM) {
      writer.writeBoolean(offer != null);
    }
    if (offer != null) {
      offer.encode(writer);
    }
    writer.writeOptional(announcement, ReplicaDirectory.Announcement::encode);
    return writer.toByteArray();
  }
}
