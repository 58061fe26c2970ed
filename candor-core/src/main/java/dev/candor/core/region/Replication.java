package dev.candor.core.region;

import dev.candor.core.cache.SlotLog;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one slot between edges. As the owner, this edge sends its log to its followers, and
 * yields to the first of them, the standby, if that is the preferred owner. Once deposed, it sends
 * its log to the new owner. In any role it receives copies.
 */
final class Replication {
  /**
   * An edge stays a standby, or keeps handing over, for this long after the owner last asked it to.
   */
  private static final long DUTY_TIMEOUT_NANOS = 4 * Report.IDLE_INTERVAL_NANOS;

  private static final int MAX_SESSION_COUNT = 16;

  private record Session(long id, long nextSequence) {}

  private final RegionContext context;
  private final SlotState slot;
  private final LeaderLink link;
  private final ReadInterest interest;
  private final ServingFollowers serving;

  /** A deposed owner gets its slot back only after this time without a silence. */
  private final Probation probation = new Probation();

  /** Least recently active sender first. */
  private final LinkedHashMap<Peer, Session> sessions = new LinkedHashMap<>();

  private final ArrayDeque<Peer> leavers = new ArrayDeque<>(0);

  private final Map<Peer, CopySender> senders = new LinkedHashMap<>();

  /** The one of {@link #senders} to the standby or, once this edge is deposed, to the owner. */
  private @Nullable CopySender sender;

  /** The log that the incoming sessions have filled. */
  private @Nullable SlotLog filledLog;

  /**
   * A former owner that was starved. Without load it looks healthy, so preference alone never
   * returns the slot to it: another failure would cost reads, and the return gains only balance.
   */
  private @Nullable Peer starvedPredecessor;

  private boolean wasOwner;
  private boolean hasServingFollower;
  private long copiedCount;
  private long unreportedReadCount;
  private long readySinceNanos;
  private long requestedGeneration;
  private long sendDutyNanos = Stamps.NONE;
  private long receiveDutyNanos = Stamps.NONE;

  /** Whether an entry of this edge's log has missed a session since the last scan. */
  private boolean hasUncopiedEntries;

  Replication(RegionContext context, SlotState slot, LeaderLink link, ReadInterest interest) {
    this.interest = interest;
    serving = new ServingFollowers(context, slot);
    this.context = context;
    this.slot = slot;
    this.link = link;
  }

  boolean isSending() {
    return sender != null;
  }

  boolean hasServingFollower() {
    return hasServingFollower;
  }

  long getCopiedCount() {
    return copiedCount;
  }

  boolean isFollowing() {
    return getRunningNanos() - receiveDutyNanos < DUTY_TIMEOUT_NANOS;
  }

  /** Returns whether this edge has received copies, but none lately. */
  boolean haveCopiesStopped() {
    return receiveDutyNanos != Stamps.NONE && !isFollowing();
  }

  /** Returns whether another edge is yet to take values from this one. */
  boolean isHandoverPending() {
    return sender != null && !sender.getAcknowledgedProgress().isHandoverEnd();
  }

  /** Returns the ready standby to which this owner yields, or null. */
  @Nullable Peer getSuccessor() {
    if (sender == null || !slot.isOwner() || !sender.isReady()) {
      return null;
    }
    Peer standby = sender.getReceiver();
    List<Peer> candidates = slot.getCandidates();
    boolean isPreferred =
        !candidates.contains(context.self())
            || (candidates.getFirst().equals(standby) && !standby.equals(starvedPredecessor));
    int standbyPercent = sender.getReceiverStallPercent();
    boolean isStarved = StallMeter.isStarvedBeside(context.stalls().getPercent(), standbyPercent);
    boolean isOnProbation =
        slot.isFormerOwner(standby)
            && (isStarved
                ? probation.hasJustBegun(getRunningNanos())
                : probation.isActive(getRunningNanos()));
    boolean isBetter = isStarved || (isPreferred && standbyPercent < StallMeter.STARVED_PERCENT);
    return slot.isLeaving || (isBetter && !isOnProbation) ? standby : null;
  }

  /** Counts reads at this edge, which a follower reports to its owner. */
  void recordReads(SlotLog.Reads reads, long nowNanos) {
    interest.recordReads(reads, nowNanos);
    unreportedReadCount = isFollowing() ? unreportedReadCount + reads.count() : 0;
  }

  /** Records that the leader has sent this edge a version. */
  void onLogEntry() {
    hasUncopiedEntries |= sender == null;
  }

  /**
   * After a takeover, starts a session to the predecessor without a scan, because this edge has its
   * values from it. A takeover is often due to overload, which a copy of the whole slot would
   * prolong.
   */
  void onGrant(long nowNanos) {
    Peer predecessor = slot.takePredecessor();
    if (slot.isOwner() && !wasOwner) {
      starvedPredecessor = null;
      probation.recordFailure(getRunningNanos());
    }
    wasOwner = slot.isOwner();
    if (predecessor != null && sender == null && !hasUncopiedEntries) {
      sender = new CopySender(context, slot, predecessor, true, nowNanos);
      senders.put(predecessor, sender);
    }
  }

  void onHandoverRequest(long generation) {
    if (generation == slot.getGeneration()) {
      requestedGeneration = generation;
      sendDutyNanos = getRunningNanos();
    }
  }

  /** Copies {@code key} to the new owner at once, unless this edge may yet be sent a version. */
  void onKeyRequest(Peer owner, String key) {
    CopySender session = findSender(owner);
    if (session != null && isHandoverRequested() && link.isLogClosed()) {
      session.addRequestedKey(key);
    }
  }

  /**
   * Passes the values of {@code copy} to {@code installer} if it is the next of its session, and
   * returns whether it was.
   */
  boolean onCopy(Peer peer, Copy copy, Consumer<Fill> installer, long nowNanos) {
    checkLogDropped();
    Session session = sessions.get(peer);
    if (session == null || session.id < copy.session()) {
      session = new Session(copy.session(), 0);
    }
    boolean isAccepted =
        session.id == copy.session()
            && session.nextSequence == copy.sequence()
            && slot.stream.acceptPosition(copy.position());
    if (isAccepted) {
      session = new Session(session.id, session.nextSequence + 1);
      context.logs().forEachPrefetched(slot.shard, copy.fills(), installer);
      context.logs().getEvictedKeys().getBits(slot.shard).or(copy.evictedKeys());
      slot.onCopied(peer, copy);
      receiveDutyNanos = getRunningNanos();
    }
    sessions.putLast(peer, session);
    if (sessions.size() > MAX_SESSION_COUNT) {
      sessions.pollFirstEntry();
    }
    boolean isFromOwner = !slot.isOwner() && peer.equals(slot.getOwnership().owner());
    context.send(
        peer.address(),
        new Copy.Ack(
            slot.shard,
            session.id,
            session.nextSequence,
            slot.isLeaving,
            isFromOwner ? unreportedReadCount : 0,
            isFromOwner ? interest.takeRenewals(slot.getGeneration(), nowNanos) : List.of(),
            context.stalls().getPeakPercent()));
    unreportedReadCount = 0;
    checkLogDropped();
    return isAccepted;
  }

  void onAck(Peer peer, Copy.Ack ack, long nowNanos) {
    if (ack.isLeaving() && !leavers.contains(peer)) {
      leavers.removeIf(leaver -> !slot.getCandidates().contains(leaver) && !slot.isServing(leaver));
      leavers.add(peer);
    }
    if (ack.stallPercent() >= StallMeter.STARVED_PERCENT && slot.isFormerOwner(peer)) {
      starvedPredecessor = peer;
    }
    CopySender session = findSender(peer);
    if (session != null) {
      session.onAck(ack, nowNanos);
      interest.recordReads(new SlotLog.Reads(ack.readCount(), ack.readCount(), 0), nowNanos);
      ack.interest().forEach(interest::addRenewal);
      if (ack.readCount() > 0 && slot.isOwner()) {
        link.markActive(nowNanos);
      }
    }
  }

  /** Returns the time by which a backlog needs another call. */
  long poll(long nowNanos) {
    checkLogDropped();
    Peer first = slot.isOwner() ? selectStandby() : selectHandoverReceiver();
    CopySender kept = findSender(first);
    hasUncopiedEntries |= sender != null && kept == null && !sender.isDrained();
    sender = kept;
    if (first != null
        && slot.isOwner()
        && (kept == null || !context.peers().isHealthy(first, Expectation.ANSWER))) {
      probation.restart(getRunningNanos());
    }
    Map<Peer, CopySender.Pace> paces = selectFollowers(first, nowNanos);
    senders.values().removeIf(old -> old.isClosed() || !paces.containsKey(old.getReceiver()));
    var progress =
        new Copy.Progress(
            slot.getOwnership(),
            slot.isOwner() && !slot.isAwaiting() ? link.getCursor() : Report.NO_CURSOR,
            isHandoverRequested() && link.isLogClosed());
    long deadlineNanos = Long.MAX_VALUE;
    for (Map.Entry<Peer, CopySender.Pace> follower : paces.entrySet()) {
      CopySender session =
          senders.computeIfAbsent(
              follower.getKey(), peer -> new CopySender(context, slot, peer, false, nowNanos));
      deadlineNanos =
          Math.min(deadlineNanos, session.sendCopies(progress, follower.getValue(), nowNanos));
      copiedCount += session.takeCopiedCount();
    }
    if (first != null && kept == null) {
      sender = senders.get(first);
      hasUncopiedEntries = false;
    }
    serving.announceFollowers(this::mayServe, nowNanos);
    return deadlineNanos;
  }

  /** Returns the edges to send the log to. The {@code first} is the standby or the new owner. */
  private Map<Peer, CopySender.Pace> selectFollowers(@Nullable Peer first, long nowNanos) {
    Map<Peer, CopySender.Pace> paces = new LinkedHashMap<>();
    boolean isHandover = slot.isLeaving || !slot.isOwner() || getSuccessor() != null;
    if (isHandover || sender == null || !sender.isReady()) {
      readySinceNanos = getRunningNanos();
    }
    if (first != null) {
      paces.put(first, CopySender.Pace.STANDBY);
    }
    // A further candidate needs a copy of the whole slot. That waits until the standby has been
    // ready for longer than a probation, after which a takeover's overload is over.
    for (Peer candidate : slot.isOwner() ? slot.getCandidates() : List.<Peer>of()) {
      if (isUsable(candidate)
          && (findSender(candidate) != null
              || getRunningNanos() - readySinceNanos > Probation.MIN_NANOS)) {
        paces.putIfAbsent(candidate, CopySender.Pace.BACKGROUND);
      }
    }
    List<Peer> servingFollowers =
        serving.selectFollowers(interest.getReadsPerSecond(nowNanos), this::isUsable, nowNanos);
    servingFollowers.forEach(follower -> paces.put(follower, CopySender.Pace.SERVING));
    hasServingFollower = !servingFollowers.isEmpty();
    if (first != null && isHandover) {
      paces.put(first, CopySender.Pace.HANDOVER);
    }
    return paces;
  }

  /** What was copied to a dropped log is lost, so its senders must start again. */
  private void checkLogDropped() {
    SlotLog log = context.logs().findLog(slot.shard);
    if (filledLog != null && !filledLog.equals(log)) {
      sessions.clear();
      slot.resetStandbyCursor();
    }
    filledLog = log;
  }

  /** A starved follower gets no queries, unless this edge is about as short of CPU time. */
  private boolean mayServe(Peer follower) {
    CopySender session = findSender(follower);
    return session == null
        ? slot.isServing(follower)
        : (session.isReady() || slot.isServing(follower))
            && !StallMeter.isStarvedBeside(
                session.getReceiverStallPercent(), context.stalls().getPeakPercent());
  }

  private @Nullable CopySender findSender(@Nullable Peer receiver) {
    CopySender session = senders.get(receiver);
    return session != null && !session.isClosed() ? session : null;
  }

  private @Nullable Peer selectStandby() {
    sendDutyNanos = getRunningNanos();
    if (slot.isLeaving && sender != null && isUsable(sender.getReceiver())) {
      return sender.getReceiver();
    }
    for (Peer candidate : slot.getCandidates()) {
      if (isUsable(candidate)) {
        return candidate;
      }
    }
    return null;
  }

  /**
   * A follower is kept through a pause, because its successor would need a copy of the whole slot.
   */
  private boolean isUsable(Peer follower) {
    boolean isKept = !slot.isLeaving && findSender(follower) != null;
    Verdict verdict = context.peers().getVerdict(follower, Expectation.DUTY);
    return !follower.equals(context.self())
        && !leavers.contains(follower)
        && (verdict == Verdict.HEALTHY || (isKept && verdict == Verdict.SUSPECT));
  }

  /** The session to a standby that became the owner continues, so that only the rest is copied. */
  private @Nullable Peer selectHandoverReceiver() {
    Peer owner = slot.getOwnership().owner();
    boolean isDue = isHandoverRequested() || findSender(owner) != null;
    return isDue && getRunningNanos() - sendDutyNanos < DUTY_TIMEOUT_NANOS ? owner : null;
  }

  private boolean isHandoverRequested() {
    return requestedGeneration == slot.getGeneration();
  }

  private long getRunningNanos() {
    return context.peers().getRunningNanos();
  }
}
