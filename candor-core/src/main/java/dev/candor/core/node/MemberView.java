package dev.candor.core.node;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** The edges of this region that are believed alive. It may be wrong at any moment. */
public interface MemberView {
  /**
   * A host with this many members is packed: they choose their neighbors and peers among
   * themselves, so that its control traffic to other hosts stays small (journal/collapse.md).
   */
  int PACKED_HOST_EDGE_COUNT = 8;

  /** Returns the least time between computations over all members, which bounds their CPU share. */
  static long getUpdateIntervalNanos(int memberCount) {
    return TimeUnit.MILLISECONDS.toNanos(memberCount);
  }

  /**
   * Returns an immutable, non-empty list of the edges that take duties, in an order on which all
   * edges with the same members agree. It lacks this edge while that is still joining.
   */
  List<Peer> getMembers();

  /** Returns the index of {@code peer} in {@link #getMembers}, or -1. */
  default int findIndex(Peer peer) {
    return getMembers().indexOf(peer);
  }

  /** Returns a number that changes whenever {@link #getMembers} does. */
  long getRevision();

  /**
   * Lists the few edges with which this one keeps sessions anyway. They change with the revision.
   */
  default List<Address> getNeighbors() {
    return List.of();
  }

  /** Returns whether the failure detector suspects {@code address}, or has removed it. */
  default boolean isSuspected(Address address) {
    return false;
  }

  /**
   * Returns a lower bound of the time since {@code address} was suspected or left; 0 if neither.
   */
  default long getSuspicionNanos(Address address) {
    return 0;
  }

  /** Returns for how long this edge has suspected every member, because no neighbor answers. */
  default long getIsolationNanos() {
    return 0;
  }

  /** Returns whether this edge has a peer's view, or has found no peer through any seed. */
  default boolean isJoined() {
    return true;
  }

  /** Lists the edges that left gracefully within {@code ageNanos}, and so may still run. */
  default List<Peer> listLeavers(long ageNanos) {
    return List.of();
  }

  /** Lists the edges that left or were declared dead within {@code ageNanos}. */
  default List<Peer> listRemoved(long ageNanos) {
    return List.of();
  }
}
