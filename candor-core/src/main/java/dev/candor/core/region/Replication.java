package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one slot between edges. As the owner, this edge copies to a standby and a spare,
 * and yields to the standby if that is the preferred owner. Once deposed, it copies to the new
 * owner. In any role it receives copies.
 */
final class Replication {
  /**
   * An edge stays a standby, or keeps handing over, for this long after the owner last asked it to.
   */
  private static final long DUTY_TIMEOUT_NANOS = 4 * Report.IDLE_INTERVAL_NANOS;

  /** A deposed owner gets its slot back only after this long without a silence. */
  private static final long PROBATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_SESSION_COUNT = 16;

  private record Session(long id, long nextSequence) {}

  private final RegionContext context;
  private final SlotState slot;
  private final LeaderLink link;

  /** Least recently active sender first. */
  private final LinkedHashMap<Peer, Session> sessions = new LinkedHashMap<>();

  private final ArrayDeque<Peer> leavers = new ArrayDeque<>(0);

  /** The session to the standby or, once this edge is deposed, to the owner. */
  private @Nullable CopySender sender;

  private @Nullable CopySender spareSender;
  private long readySinceNanos;
  private long requestedGeneration;
  private long sendDutyNanos = Stamps.NONE;
  private long receiveDutyNanos = Stamps.NONE;
  private long probationStartNanos;

  /** Whether an entry of this edge's log has missed a session since the last scan. */
  private boolean hasUncopiedEntries;

  Replication(RegionContext context, SlotState slot, LeaderLink link) {
    this.context = context;
    this.slot = slot;
    this.link = link;
  }

  boolean isSending() {
    return sender != null;
  }

  boolean isStandby() {
    return getRunningNanos() - receiveDutyNanos < DUTY_TIMEOUT_NANOS;
  }

  /** Returns whether this edge has received copies, but none lately. */
  boolean haveCopiesStopped() {
    return receiveDutyNanos != Stamps.NONE && !isStandby();
  }

  /** Returns whether another edge is yet to take values from this one. */
  boolean isHandoverPending() {
    return sender != null && !sender.getAcknowledgedProgress().isHandoverEnd();
  }

  /** Returns the ready standby to which this owner yields, or null. */
  @Nullable Peer getSuccessor() {
    if (sender == null
        || !slot.isOwner()
        || sender.getAcknowledgedProgress().cursor() == Report.NO_CURSOR) {
      return null;
    }
    Peer standby = sender.getReceiver();
    List<Peer> candidates = slot.getCandidates();
    boolean isPreferred =
        !candidates.contains(context.self()) || candidates.getFirst().equals(standby);
    boolean isOnProbation =
        slot.isFormerOwner(standby) && getRunningNanos() - probationStartNanos < PROBATION_NANOS;
    return slot.isLeaving || (isPreferred && !isOnProbation) ? standby : null;
  }

  /** Copies an entry that this edge has received in its log. */
  void addEntry(Entry entry, long nowNanos) {
    if (spareSender != null) {
      spareSender.addLogEntry(entry, nowNanos);
    }
    if (sender != null) {
      sender.addLogEntry(entry, nowNanos);
    } else {
      hasUncopiedEntries = true;
    }
  }

  /** Passes a former owner's entry on to the standby. */
  void addCopiedEntry(Peer source, Entry entry) {
    for (CopySender session : listSenders()) {
      if (slot.isOwner() && !session.getReceiver().equals(source)) {
        session.add(entry);
      }
    }
  }

  /**
   * After a takeover, starts a session to the predecessor without a scan, because this edge has its
   * values from it. A takeover is often due to overload, which a copy of the whole slot would
   * prolong.
   */
  void onGrant(long nowNanos) {
    Peer predecessor = slot.takePredecessor();
    if (predecessor != null && sender == null && !hasUncopiedEntries) {
      probationStartNanos = getRunningNanos();
      sender = new CopySender(context, slot, predecessor, nowNanos);
      sender.onScanEnd();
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
  boolean onCopy(Peer peer, Copy copy, Consumer<Fill> installer) {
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
      copy.fills().forEach(installer);
      context.evictedKeys().getBits(slot.shard).or(copy.evictedKeys());
      slot.onCopied(peer, copy);
      receiveDutyNanos = getRunningNanos();
    }
    sessions.putLast(peer, session);
    if (sessions.size() > MAX_SESSION_COUNT) {
      sessions.pollFirstEntry();
    }
    context.send(
        peer.address(), new Copy.Ack(slot.shard, session.id, session.nextSequence, slot.isLeaving));
    return isAccepted;
  }

  void onAck(Peer peer, Copy.Ack ack, long nowNanos) {
    if (ack.isLeaving() && !leavers.contains(peer)) {
      leavers.retainAll(slot.getCandidates());
      leavers.add(peer);
    }
    CopySender session = findSender(peer);
    if (session != null) {
      session.onAck(ack, nowNanos);
    }
  }

  void poll(long nowNanos) {
    Peer receiver = slot.isOwner() ? selectStandby() : selectHandoverReceiver();
    CopySender kept = findSender(receiver);
    Peer spare = selectSpare(kept, receiver);
    CopySender keptSpare = findSender(spare);
    hasUncopiedEntries |= sender != null && kept == null && !sender.isDrained();
    for (CopySender session : listSenders()) {
      if (!session.equals(kept) && !session.equals(keptSpare)) {
        session.close();
      }
    }
    sender = kept;
    spareSender = keptSpare != null || spare == null ? keptSpare : startSession(spare, nowNanos);
    if (receiver == null) {
      return;
    }
    if (sender == null
        || !slot.isOwner()
        || !context.peers().isHealthy(receiver, Expectation.ANSWER)) {
      probationStartNanos = getRunningNanos();
    }
    if (sender == null) {
      sender = startSession(receiver, nowNanos);
      hasUncopiedEntries = false;
    }
    var progress =
        new Copy.Progress(
            slot.getOwnership(),
            slot.isOwner() && !slot.isAwaiting() ? link.getCursor() : Report.NO_CURSOR,
            isHandoverRequested() && link.isLogClosed());
    boolean isHandover = slot.isLeaving || !slot.isOwner() || getSuccessor() != null;
    sender.sendCopies(
        progress, isHandover ? CopySender.Purpose.HANDOVER : CopySender.Purpose.STANDBY, nowNanos);
    if (spareSender != null) {
      spareSender.sendCopies(progress, CopySender.Purpose.SPARE, nowNanos);
    }
  }

  private CopySender startSession(Peer receiver, long nowNanos) {
    CopySender session = new CopySender(context, slot, receiver, nowNanos);
    context.scans().add(session);
    return session;
  }

  private List<CopySender> listSenders() {
    return Stream.of(sender, spareSender).filter(Objects::nonNull).toList();
  }

  private @Nullable CopySender findSender(@Nullable Peer receiver) {
    CopySender session =
        sender != null && sender.getReceiver().equals(receiver) ? sender : spareSender;
    return session != null && !session.isClosed() && session.getReceiver().equals(receiver)
        ? session
        : null;
  }

  /**
   * A new spare needs a copy of the whole slot. That waits until the standby has been ready for
   * longer than a probation, after which a takeover's overload is over and the owner stays.
   */
  private @Nullable Peer selectSpare(@Nullable CopySender standbySender, @Nullable Peer standby) {
    if (!slot.isOwner()
        || standbySender == null
        || standbySender.getAcknowledgedProgress().cursor() == Report.NO_CURSOR
        || getSuccessor() != null) {
      readySinceNanos = getRunningNanos();
    }
    for (Peer candidate : slot.getCandidates()) {
      if (slot.isOwner()
          && !candidate.equals(standby)
          && isUsable(candidate)
          && (findSender(candidate) != null
              || getRunningNanos() - readySinceNanos > PROBATION_NANOS)) {
        return candidate;
      }
    }
    return null;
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
   * A standby is kept through a pause, because its successor would need a copy of the whole slot.
   */
  private boolean isUsable(Peer standby) {
    boolean isKept = !slot.isLeaving && findSender(standby) != null;
    Verdict verdict = context.peers().getVerdict(standby, Expectation.DUTY);
    return !standby.equals(context.self())
        && !leavers.contains(standby)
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
