package dev.candor.core.node;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One member of a {@link ReplicaSet}.
 *
 * @param id never reused within a history
 * @param address the mesh address, by which an origin finds itself in a set
 * @param url the base URL to which clients are redirected, if it is not the host and {@code
 *     httpPort}
 * @param isVoter false for a learner, which receives the log but counts in no majority
 */
public record Replica(
    int id,
    Address address,
    int replicationPort,
    int httpPort,
    @Nullable String url,
    boolean isVoter) {
  /** The number of indexes, which an epoch names in three bits. */
  public static final int INDEX_COUNT = 8;

  /** Returns a number that no other member of the same set has. */
  public int index() {
    return id % INDEX_COUNT;
  }

  public Address getReplicationAddress() {
    return new Address(address.host(), replicationPort);
  }

  /** Returns whether other replicas reach both at the same addresses. */
  public boolean hasEndpointsOf(Replica other) {
    return address.equals(other.address) && replicationPort == other.replicationPort;
  }

  /** Returns whether both are the same member, possibly in different roles. */
  public boolean isSameMember(@Nullable Replica other) {
    return other != null && id == other.id && hasEndpointsOf(other);
  }

  Replica withRole(int newId, boolean votes) {
    return new Replica(newId, address, replicationPort, httpPort, url, votes);
  }

  public static Replica decode(WireReader reader) {
    return new Replica(
        reader.readVarInt(Integer.MAX_VALUE),
        Address.decode(reader),
        reader.readVarInt(65_535),
        reader.readVarInt(65_535),
        reader.readOptional(WireReader::readString),
        reader.readBoolean());
  }

  public void encode(WireWriter writer) {
    writer.writeVarLong(id);
    address.encode(writer);
    writer.writeVarLong(replicationPort);
    writer.writeVarLong(httpPort);
    writer.writeOptional(url, (text, output) -> output.writeString(text));
    writer.writeBoolean(isVoter);
  }
}
