package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request about a shard's replicas, which any member passes to the leader.
 *
 * @param replica the endpoints to add, or the member to remove; null for {@link Action#LIST}
 */
public record ReplicaRequest(Action action, @Nullable Replica replica) {
  public static final ReplicaRequest LIST = new ReplicaRequest(Action.LIST, null);

  public enum Action {
    LIST,
    ADD,
    REMOVE
  }

  Replica requireReplica() {
    return Objects.requireNonNull(replica, "the request names no replica");
  }

  static ReplicaRequest decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new ReplicaRequest(
        reader.readEnum(Action.values()), reader.readOptional(Replica::decode));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeEnum(action);
    writer.writeOptional(replica, Replica::encode);
    return writer.toByteArray();
  }
}
