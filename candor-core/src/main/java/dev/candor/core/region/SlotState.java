package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an edge knows of one slot's ownership. After a takeover, the new owner awaits the copies of
 * the former owners. Meanwhile the suffix tells it, as placeholders, which versions only they have.
 */
final class SlotState {
  final int shard;
  final ShardStream stream;
  boolean isLeaving;

  private final RegionContext context;
  private final List<Peer> awaitedOwners = new ArrayList<>(0);
  private final Map<String, List<Entry>> placeholders = new HashMap<>();
  private Ownership ownership = Ownership.UNKNOWN;
  private List<Peer> formerOwners = List.of();

  /**
   * The last generation that the leader granted to this edge; 0 once another edge owns the slot.
   */
  private long grantedGeneration;

  private long standbyCursor = Report.NO_CURSOR;
  private long minRequestTick;
  private boolean hasSuffix;
  private @Nullable Peer predecessor;
  private long nextRequestNanos;
  private long revision;

  /**
   * The followers that share the owner's queries. They outlast a takeover, so that the new owner
   * does not get all queries at once.
   */
  private List<Peer> followers = List.of();

  private @Nullable Peer assignedHolder;
  private long followersExpiryNanos;
  private long announcementCount;

  SlotState(RegionContext context, int shard) {
    this.context = context;
    this.shard = shard;
    stream = context.state().getStream(shard);
  }

  Ownership getOwnership() {
    return ownership;
  }

  long getGeneration() {
    return ownership.generation();
  }

  List<Peer> getCandidates() {
    return context.assignment().getCandidates(shard);
  }

  long getStandbyCursor() {
    return standbyCursor;
  }

  /** Returns the highest {@link Copy#minRequestTick} received. */
  long getMinRequestTick() {
    return minRequestTick;
  }

  /** Returns a number that changes whenever waiting fetches have to be routed again. */
  long getRevision() {
    return revision;
  }

  /** Returns a number that also changes with each announcement of the followers. */
  long getRouteRevision() {
    return revision + announcementCount;
  }

  boolean isOwner() {
    return grantedGeneration != 0 && grantedGeneration == getGeneration();
  }

  List<Peer> getFollowers() {
    return followers;
  }

  /** Returns whether {@code peer} is the owner, or shares the owner's queries. */
  boolean isServing(Peer peer) {
    return peer.equals(ownership.owner()) || followers.contains(peer);
  }

  /** Returns the follower that this edge asks in place of the owner, or null. */
  @Nullable Peer getAssignedFollower(long nowNanos) {
    if (nowNanos > followersExpiryNanos) {
      followers = List.of();
    }
    return followers.isEmpty()
            || isServing(context.self())
            || !followers.contains(assignedHolder)
            || Objects.equals(assignedHolder, ownership.owner())
        ? null
        : assignedHolder;
  }

  void learnFollowers(RegionMessage.Followers announcement, long nowNanos) {
    learnOwnership(announcement.ownership());
    Peer owner = ownership.owner();
    if (announcement.ownership().generation() == getGeneration() && owner != null) {
      followers = announcement.followers();
      announcementCount++;
      followersExpiryNanos = nowNanos + ServingFollowers.EXPIRY_NANOS;
      List<Peer> holders = new ArrayList<>(followers);
      holders.add(owner);
      long subject = Rendezvous.computeWeight(context.self().address(), 0);
      assignedHolder = Rendezvous.selectTop(holders, subject, 1).getFirst();
    }
  }

  /** Records that this edge has dropped its values, so that its cursor vouches for nothing. */
  void resetStandbyCursor() {
    standbyCursor = Report.NO_CURSOR;
  }

  boolean isFormerOwner(Peer peer) {
    return formerOwners.contains(peer);
  }

  /** Returns, once per takeover, the owner whose ready standby this edge was; otherwise null. */
  @Nullable Peer takePredecessor() {
    Peer taken = predecessor;
    predecessor = null;
    return isOwner() ? taken : null;
  }

  List<Peer> getAwaitedOwners() {
    return awaitedOwners;
  }

  boolean isAwaiting() {
    return !awaitedOwners.isEmpty();
  }

  /** Returns whether this owner knows every version that its region has been sent. */
  boolean mayRequest() {
    return !isAwaiting() || hasSuffix;
  }

  /** Takes an ownership from any source. Only the leader's own grant makes this edge the owner. */
  void learnOwnership(Ownership learned) {
    if (learned.generation() <= getGeneration()) {
      return;
    }
    ownership = learned;
    standbyCursor = Report.NO_CURSOR;
    revision++;
    if (!context.self().equals(learned.owner())) {
      grantedGeneration = 0;
      endHandover();
    }
  }

  /** Applies the leader's latest {@code grant}, given this edge's {@code cursor} in its log. */
  void applyGrant(Grant grant, long cursor) {
    learnOwnership(grant.ownership());
    if (grant.ownership().generation() != getGeneration()
        || !context.self().equals(ownership.owner())) {
      return;
    }
    if (grantedGeneration == 0) {
      formerOwners = grant.formerOwners();
      awaitedOwners.addAll(formerOwners);
      predecessor =
          grant.suffixEnd() != Report.NO_CURSOR && formerOwners.size() == 1
              ? formerOwners.getFirst()
              : null;
    }
    if (!isOwner()) {
      grantedGeneration = getGeneration();
      nextRequestNanos = Stamps.NONE;
      revision++;
    }
    // An edge that only the leader cannot hear still hands its values over.
    stopAwaiting(
        former -> grant.isSilent(former) && !context.peers().isHealthy(former, Expectation.DUTY));
    if (!mayRequest() && grant.suffixEnd() != Report.NO_CURSOR && cursor >= grant.suffixEnd()) {
      hasSuffix = true;
      revision++;
    }
  }

  /** Records how far a copy from {@code sender} has come. That counts only in its generation. */
  void onCopied(Peer sender, Copy copy) {
    minRequestTick = Math.max(minRequestTick, copy.minRequestTick());
    Copy.Progress progress = copy.progress();
    if (progress.ownership().generation() == getGeneration()) {
      standbyCursor = Math.max(standbyCursor, progress.cursor());
      stopAwaiting(former -> progress.isHandoverEnd() && former.equals(sender));
    }
  }

  /** Asks the awaited edges for their values, and gives up on those that have failed. */
  void requestHandovers(long nowNanos) {
    stopAwaiting(context.peers()::isFailed);
    if (isOwner() && nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + 2 * Report.INTERVAL_NANOS;
      for (Peer former : awaitedOwners) {
        context.peers().probePeer(former);
        context.peers().probeFillLane(former);
        context.send(former.address(), new RegionMessage.Notice(shard, ownership, true));
      }
    }
  }

  /** Records a version of the suffix that this edge lacks. The suffix may overtake the grant. */
  void addPlaceholder(Fill fill) {
    if (grantedGeneration == 0 || isAwaiting()) {
      placeholders
          .computeIfAbsent(fill.key(), _ -> new ArrayList<>(1))
          .add(context.store().addPlaceholder(fill.key(), fill.stored()));
    }
  }

  List<Entry> getPlaceholders(String key) {
    return isAwaiting() ? placeholders.getOrDefault(key, List.of()) : List.of();
  }

  private void stopAwaiting(Predicate<Peer> condition) {
    if (awaitedOwners.removeIf(condition) && !isAwaiting()) {
      endHandover();
    }
  }

  private void endHandover() {
    awaitedOwners.clear();
    placeholders.values().forEach(entries -> entries.forEach(context.store()::removePlaceholder));
    placeholders.clear();
    hasSuffix = false;
    revision++;
  }
}
