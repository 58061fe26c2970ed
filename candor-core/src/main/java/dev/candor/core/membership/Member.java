package dev.candor.core.membership;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One statement about the edge at an address. Times are readings of the {@link RegionClock}.
 *
 * @param incarnation the time of the edge's latest announcement; only that edge raises it
 * @param isEligible whether the edge takes duties; it changes only with {@code incarnation}
 * @param key null if the edge has announced none; it too changes only with {@code incarnation}
 * @param updatedMillis the time at which {@code status} was set
 * @param reporterBootId the edge that set {@code status}
 */
public record Member(
    Peer peer,
    long incarnation,
    boolean isEligible,
    @Nullable MemberKey key,
    Status status,
    long updatedMillis,
    long reporterBootId) {
  /** Within one incarnation, a later constant supersedes an earlier one. */
  public enum Status {
    ALIVE,
    SUSPECT,
    DEAD,
    LEFT
  }

  private static final Status[] STATUSES = Status.values();

  /** Returns the announcement that {@code peer} makes about itself. */
  public static Member createAlive(
      Peer peer, long incarnation, boolean isEligible, @Nullable MemberKey key) {
    return new Member(peer, incarnation, isEligible, key, Status.ALIVE, incarnation, peer.bootId());
  }

  Address address() {
    return peer.address();
  }

  /** Returns whether the edge belongs in the view. Any other record is a tombstone. */
  boolean isLive() {
    return status == Status.ALIVE || status == Status.SUSPECT;
  }

  Member withStatus(Status newStatus, long nowMillis, Peer reporter) {
    return new Member(peer, incarnation, isEligible, key, newStatus, nowMillis, reporter.bootId());
  }

  /** Orders the records of one address totally, so that merging them is commutative. */
  boolean supersedes(Member other) {
    if (incarnation != other.incarnation) {
      return incarnation > other.incarnation;
    }
    if (peer.bootId() != other.peer.bootId()) {
      return peer.bootId() > other.peer.bootId();
    }
    return status.compareTo(other.status) > 0;
  }

  static Member decode(WireReader reader) {
    Peer peer = Peer.decode(reader);
    long incarnation = reader.readVarLong();
    boolean isEligible = reader.readBoolean();
    MemberKey key = reader.readOptional(MemberKey::decode);
    Status status = reader.readEnum(STATUSES);
    return status == Status.ALIVE
        ? createAlive(peer, incarnation, isEligible, key)
        : new Member(
            peer, incarnation, isEligible, key, status, reader.readVarLong(), reader.readLong());
  }

  void encode(WireWriter writer) {
    peer.encode(writer);
    writer.writeVarLong(incarnation);
    writer.writeBoolean(isEligible);
    writer.writeOptional(key, MemberKey::encode);
    writer.writeEnum(status);
    if (status != Status.ALIVE) {
      writer.writeVarLong(updatedMillis);
      writer.writeLong(reporterBootId);
    }
  }
}
