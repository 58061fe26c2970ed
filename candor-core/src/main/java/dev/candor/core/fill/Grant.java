package dev.candor.core.fill;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The leader's view of a slot, for an edge that reports on it.
 *
 * @param epoch the leader's; an edge applies the grant of a new log once its stream has that epoch
 * @param bootId the run of the edge that this is meant for
 * @param sentNanos the leader's time, which reports echo
 * @param echoNanos {@link Report#sentNanos} of the report that this answers, or {@code Stamps.NONE}
 * @param formerOwners the edges that a new owner awaits; empty for any other receiver
 * @param suffixEnd the cursor at which the owner has the whole suffix, or {@link Report#NO_CURSOR}
 *     if it gets none
 * @param isContested whether the leader considers a takeover, and needs frequent reports
 * @param isOverloaded whether a new request would be answered too late for its read
 * @param ownerRoundTripNanos the owner's round trip to the leader, which includes its backlog. It
 *     is at most a lease, and equals that if the owner's report is overdue.
 * @param silentOwnerMask a bit for each of {@code formerOwners} whose report is overdue by {@link
 *     #PAUSE_TIMEOUT_NANOS}
 */
public record Grant(
    int shard,
    long epoch,
    long bootId,
    long sentNanos,
    long echoNanos,
    LogState log,
    Ownership ownership,
    List<Peer> formerOwners,
    long suffixEnd,
    boolean isContested,
    boolean isOverloaded,
    long ownerRoundTripNanos,
    int silentOwnerMask)
    implements LogMessage {
  /**
   * An edge whose kernel still acknowledges has not crashed, so it gets as much time as the promise
   * to serve again after 10 s allows (journal/one-refetch.md).
   */
  public static final long PAUSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final int SILENT_OWNERS_TAG = 1;

  /** A miss takes a round trip to the owner and one to the leader, so each gets half a lease. */
  public static final long TIMELY_ROUND_TRIP_NANOS = Stamps.LEASE_NANOS / 2;

  /**
   * The receiver's log.
   *
   * @param id higher than that of every earlier log of the shard
   * @param end the number of segments appended
   * @param sentCount the number of datagrams sent, from which the receiver computes the loss
   */
  public record LogState(long id, long end, long sentCount) {}

  static Grant decode(int shard, WireReader reader) {
    return new Grant(
        shard,
        reader.readVarLong(),
        reader.readLong(),
        reader.readSignedVarLong(),
        reader.readSignedVarLong(),
        new LogState(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()),
        Ownership.decode(reader),
        reader.readList(Peer::decode),
        reader.readSignedVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        Math.min(reader.readVarLong(), Stamps.LEASE_NANOS),
        TaggedField.readByteField(SILENT_OWNERS_TAG, reader));
  }

  /** Returns whether the leader has not heard {@code formerOwner} for the pause timeout. */
  public boolean isSilent(Peer formerOwner) {
    int index = formerOwners.indexOf(formerOwner);
    return index >= 0 && (silentOwnerMask >>> index & 1) != 0;
  }

  @Override
  public Type type() {
    return Type.GRANT;
  }

  @Override
  public void encodeFields(WireWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeLong(bootId);
    writer.writeSignedVarLong(sentNanos);
    writer.writeSignedVarLong(echoNanos);
    writer.writeVarLong(log.id);
    writer.writeVarLong(log.end);
    writer.writeVarLong(log.sentCount);
    ownership.encode(writer);
    writer.writeList(formerOwners, Peer::encode);
    writer.writeSignedVarLong(suffixEnd);
    writer.writeBoolean(isContested);
    writer.writeBoolean(isOverloaded);
    writer.writeVarLong(ownerRoundTripNanos);
    TaggedField.writeByteField(SILENT_OWNERS_TAG, silentOwnerMask, writer);
  }
}
