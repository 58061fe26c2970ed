package dev.candor.server.replication;

import dev.candor.core.node.ReplicaSet;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one attempt at a {@link ReplicaRequest}. Every request may be repeated.
 *
 * @param detail the cause, unless the request is done
 * @param progress one entry for each replica of {@code set} if the leader answered; otherwise empty
 */
public record ReplicaAnswer(
    Outcome outcome, String detail, ReplicaSet set, List<Progress> progress) {
  public enum Outcome {
    DONE,
    /** The request is invalid, or would stop the shard. */
    REFUSED,
    /** A node that the request needs does not answer now. The request has had no effect. */
    UNAVAILABLE,
    /** The leader is to be removed, and prepares its handover. */
    HANDING_OVER,
    /** The change may have been committed. */
    UNKNOWN
  }

  public enum State {
    LEADER,
    CURRENT,
    CATCHING_UP,
    UNREACHABLE
  }

  /**
   * One replica as the leader sees it.
   *
   * @param problem why it is unreachable
   */
  public record Progress(State state, @Nullable String problem) {}

  static ReplicaAnswer createFailure(Outcome outcome, String detail, ReplicaSet set) {
    return new ReplicaAnswer(outcome, detail, set, List.of());
  }

  static ReplicaAnswer decode(byte[] encoded) {
    WireReader reader = new WireReader(encoded);
    return new ReplicaAnswer(
        reader.readEnum(Outcome.values()),
        reader.readString(),
        ReplicaSet.decode(reader),
        reader.readList(
            input ->
                new Progress(
                    input.readEnum(State.values()), input.readOptional(WireReader::readString))));
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeEnum(outcome);
    writer.writeString(detail);
    set.encode(writer);
    writer.writeList(
        progress,
        (entry, output) -> {
          output.writeEnum(entry.state);
          output.writeOptional(entry.problem, (text, nested) -> nested.writeString(text));
        });
    return writer.toByteArray();
  }
}
