package dev.candor.core.membership;

import dev.candor.core.membership.Member.Status;
import dev.candor.core.membership.MembershipMessage.State;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rules by which records change the table. Each change is queued for gossip.
 *
 * <p>A departed member cannot return through a replay or a stale peer. While its tombstone is kept,
 * the tombstone supersedes its announcements. Once the tombstone has expired, so have they, and an
 * expired announcement does not introduce a member. Halves that were split for longer than the
 * retention still merge: each suspects the members that the other lacks, and the live ones refute
 * with new announcements.
 */
final class ViewUpdater {
  private final Peer self;
  private final MemberTable table;
  private final RegionClock clock;
  private final FailureDetector detector;
  private final Suspicions suspicions = new Suspicions();
  private final List<Member> pendingGossip = new ArrayList<>();
  private Member announcement;
  private @Nullable MemberKey key;

  ViewUpdater(Peer self, MemberTable table, RegionClock clock, FailureDetector detector) {
    this.self = self;
    this.table = table;
    this.clock = clock;
    this.detector = detector;
    announcement = Member.createAlive(self, 0, true, null);
    table.putRecord(announcement);
  }

  Member getAnnouncement() {
    return announcement;
  }

  boolean hasPendingGossip() {
    return !pendingGossip.isEmpty();
  }

  List<Member> drainGossip() {
    List<Member> members = List.copyOf(pendingGossip);
    pendingGossip.clear();
    return members;
  }

  /** Ensures that this edge's announcement is recent enough to introduce it. */
  void renewAnnouncement() {
    if (clock.isExpired(announcement.incarnation() - RegionClock.RETENTION_MILLIS / 2)) {
      announceAbove(announcement, announcement.isEligible());
    }
  }

  void setEligible(boolean isEligible) {
    if (announcement.isEligible() != isEligible) {
      announceAbove(announcement, isEligible);
    }
  }

  void setKey(MemberKey newKey) {
    key = newKey;
    announceAbove(announcement, announcement.isEligible());
  }

  /** Merges one record. With {@code isJoining}, an expired announcement introduces a member too. */
  void mergeRecord(Member update, boolean isJoining) {
    Member current = table.findRecord(update.address());
    if (current == null) {
      boolean isAdmissible =
          update.isLive()
              ? isJoining || !clock.isExpired(update.incarnation())
              : !clock.isExpired(update.updatedMillis());
      if (isAdmissible && table.getRecordCount() < MemberTable.MAX_RECORD_COUNT) {
        storeRecord(update);
      }
    } else if (!update.supersedes(current)) {
      if (update.status() == Status.SUSPECT
          && !current.supersedes(update)
          && suspicions.addReport(update)) {
        pendingGossip.add(update);
      }
    } else if (update.address().equals(self.address())) {
      announceAbove(update, announcement.isEligible());
    } else if (update.status() == Status.DEAD
        && current.isLive()
        && !suspicions.isUnrefuted(update.address())) {
      // The verdict may come from the other side of a healed partition: let the member refute it.
      mergeRecord(
          new Member(
              update.peer(),
              update.incarnation(),
              update.isEligible(),
              update.key(),
              Status.SUSPECT,
              update.updatedMillis(),
              update.reporterBootId()),
          false);
    } else {
      if (current.status() != Status.ALIVE
          && update.status() == Status.ALIVE
          && update.peer().equals(current.peer())) {
        detector.recordFalseAlarm();
      }
      storeRecord(update);
    }
  }

  void mergeState(State state, boolean isJoining) {
    boolean wasAlone = table.getLiveCount() == 1;
    state.members().forEach(member -> mergeRecord(member, isJoining));
    if (wasAlone) {
      // Every neighbor came from this state, and already has the rest of it.
      pendingGossip.clear();
      pendingGossip.add(announcement);
    }
    if (state.isJoining()) {
      return;
    }
    Set<Address> remoteAddresses = new HashSet<>();
    state.members().forEach(member -> remoteAddresses.add(member.address()));
    for (Member member : table.copyRecords()) {
      if (clock.isExpired(member.incarnation()) && !remoteAddresses.contains(member.address())) {
        reportStatus(member.address(), Status.SUSPECT);
      }
    }
  }

  /** Merges this edge's own verdict on a live member. */
  void reportStatus(Address address, Status status) {
    Member member = table.findRecord(address);
    if (member != null && member.isLive()) {
      mergeRecord(member.withStatus(status, clock.getMillis(), self), false);
    }
  }

  /** Runs one round of the suspicion timers and of tombstone expiry. */
  void runRound() {
    suspicions
        .runRound(table.getLiveCount(), table.rings::isMonitored, detector.getExtraRounds())
        .forEach(address -> reportStatus(address, Status.DEAD));
    table.removeExpiredTombstones(clock);
  }

  /** Removes every record but this edge's own. */
  void clearView() {
    pendingGossip.clear();
    for (Member member : table.copyRecords()) {
      if (!member.address().equals(self.address())) {
        table.removeRecord(member.address());
        suspicions.removeSuspicion(member.address());
      }
    }
  }

  List<Address> listSuspected() {
    return suspicions.listSuspected();
  }

  long getMaxSuspicionNanos(Address address) {
    return suspicions.getMaxAgeNanos(address);
  }

  private void announceAbove(Member superseded, boolean isEligible) {
    announcement =
        Member.createAlive(
            self, Math.max(superseded.incarnation() + 1, clock.getMillis()), isEligible, key);
    storeRecord(announcement);
  }

  private void storeRecord(Member member) {
    table.putRecord(member);
    pendingGossip.add(member);
    suspicions.removeSuspicion(member.address());
    if (member.status() == Status.SUSPECT) {
      suspicions.addReport(member);
    } else {
      detector.resetTimeout(member.address());
    }
  }
}
