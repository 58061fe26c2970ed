package dev.candor.core.fill;

import dev.candor.client.Version;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;

/**
 * One question in a fill request.
 *
 * @param id unique among all runs of the sender
 * @param heldVersions versions whose bodies the sender has, and the answer omits
 */
public record FillQuery(
    long id, Mode mode, String key, long tick, List<Version> heldVersions, FillReason reason) {
  /** What is asked. Only an edge takes a ping, and only an origin the last five. */
  public enum Mode {
    /** A version that was current at {@code tick} or later. */
    LATEST,
    /** The version at {@code tick}; an origin adds all later ones. */
    EXACT,
    /** Answered at once, to show that the receiver runs. */
    PING,
    /** As {@link #EXACT}, followed by a further answer for each change. */
    SUBSCRIBE,
    /** Extends the subscription {@code id}. */
    RENEW,
    /** Ends the subscription {@code id} with its next answer. */
    CANCEL,
    /** Moves the subscription {@code id} to this route, whose sequence number is {@code tick}. */
    REDIRECT,
    /** Answered after every earlier query, so an answer that is missing by then was lost. */
    BARRIER
  }

  private static final Mode[] MODES = Mode.values();
  private static final FillReason[] REASONS = FillReason.values();

  /** Creates a query whose mode needs no key. */
  static FillQuery createControl(long id, Mode mode) {
    return new FillQuery(id, mode, "", 0, List.of(), FillReason.FIRST_READ);
  }

  /**
   * Returns whether the run of an edge that allocated {@code otherId} allocated {@code id} later.
   */
  static boolean isLaterId(long id, long otherId) {
    long distance = id - otherId;
    return distance > 0 && distance < Integer.MAX_VALUE;
  }

  static FillQuery createRedirect(long id, int routeNumber) {
    return new FillQuery(id, Mode.REDIRECT, "", routeNumber, List.of(), FillReason.FIRST_READ);
  }

  static FillQuery decode(int shard, WireReader reader) {
    return new FillQuery(
        reader.readLong(),
        reader.readEnum(MODES),
        reader.readString(),
        reader.readVarLong(),
        reader.readList(in -> Fill.decodeVersion(shard, in)),
        reader.readEnum(REASONS));
  }

  void encode(WireWriter writer) {
    writer.writeLong(id);
    writer.writeEnum(mode);
    writer.writeString(key);
    writer.writeVarLong(tick);
    writer.writeList(heldVersions, Fill::encodeVersion);
    writer.writeEnum(reason);
  }
}
