package dev.candor.core.region;

import dev.candor.client.Version;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The equal fetch requests that wait at one edge for a version: its own reads, and other edges'
 * queries.
 */
final class Flight {
  /** An edge that has sent the query, with the versions that it holds. */
  record Asker(Address address, List<Version> heldVersions) {}

  final FetchRequest fetchRequest;
  final List<VersionCallback> callbacks = new ArrayList<>(0);
  final Set<Asker> askers = new LinkedHashSet<>(0);

  /** The former owners that have copied all their versions of the key to this edge. */
  final List<Peer> copiedOwners = new ArrayList<>(0);

  /** The lowest number of edges that any of the fetch requests has passed. */
  int hopCount = Integer.MAX_VALUE;

  /** The edge that was last queried. */
  @Nullable Peer target;

  int queryCount;

  /** The log from which this flight has requested its version, or 0. */
  long requestLogId;

  boolean isDeferred;
  boolean isEnded;
  long routedNanos;
  long retryNanos = Stamps.NONE;

  Flight(FetchRequest fetchRequest) {
    this.fetchRequest = fetchRequest;
  }

  /** Returns whether {@code peer} has left a repeated query unanswered. */
  boolean isUnansweredBy(Peer peer, long nowNanos) {
    return peer.equals(target) && queryCount > 1 && nowNanos >= retryNanos;
  }

  boolean isRequested() {
    return requestLogId != 0;
  }
}
