package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.protocol.RaftPeerId;

/**
 * Ratis's reply to a candidate, with the voter's {@link RecoveryGate#listMemoryIds} after the vote.
 *
 * <p>In a group of five, a voter can lose its vote and recover without reaching the candidate. It
 * then registers a new memory ID with the three others, so no later vote agrees with the lost one.
 */
record VoteReply(List<Long> memoryIds, RequestVoteReplyProto message) {
  private static final int HEADER_BYTES = Replica.INDEX_COUNT * Long.BYTES;

  static VoteReply decode(byte[] encoded) throws IOException {
    if (encoded.length < HEADER_BYTES) {
      throw new IOException("a vote reply of " + encoded.length + " bytes lacks its memory IDs");
    }
    ByteBuffer buffer = ByteBuffer.wrap(encoded);
    return new VoteReply(
        Stream.generate(buffer::getLong).limit(Replica.INDEX_COUNT).toList(),
        RequestVoteReplyProto.parseFrom(buffer));
  }

  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + message.getSerializedSize());
    memoryIds.forEach(buffer::putLong);
    return buffer.put(message.toByteArray()).array();
  }

  /** Returns whether each voter had registered the memory ID with which the other voted. */
  boolean isConsistentWith(VoteReply other) {
    return Stream.of(this, other)
        .map(reply -> RaftPeerId.valueOf(reply.message.getServerReply().getReplyId()))
        .map(ReplicaGroup::toIndex)
        .allMatch(index -> memoryIds.get(index).equals(other.memoryIds.get(index)));
  }
}
