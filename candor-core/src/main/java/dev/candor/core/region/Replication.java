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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies of one slot between edges. As the owner, this edge copies to a standby, and yields to
 * it if that is the preferred owner. Once deposed, it copies to the new owner. In any role it
 * receives copies.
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
  private @Nullable CopySender sender;
  private long requestedGeneration;
  private long sendDutyNanos = Stamps.NONE;
  private long receiveDutyNanos = Stamps.NONE;
  private long probationStartNanos;

  /** Whether an entry of this edge's log has arrived without a session since the last scan. */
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
    if (sender != null) {
      sender.addLogEntry(entry, nowNanos);
    } else {
      hasUncopiedEntries = true;
    }
  }

  /** Passes a former owner's entry on to the standby. */
  void addCopiedEntry(Peer source, Entry entry) {
    if (slot.isOwner() && sender != null && !sender.getReceiver().equals(source)) {
      sender.add(entry);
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

  /** Passes the values of {@code copy} to {@code installer} if it is the next of its session. */
  void onCopy(Peer peer, Copy copy, Consumer<Fill> installer) {
    Session session = sessions.get(peer);
    if (session == null || session.id < copy.session()) {
      session = new Session(copy.session(), 0);
    }
    if (session.id == copy.session()
        && session.nextSequence == copy.sequence()
        && slot.stream.acceptPosition(copy.position())) {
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
  }

  void onAck(Peer peer, Copy.Ack ack, long nowNanos) {
    if (ack.isLeaving() && !leavers.contains(peer)) {
      leavers.retainAll(slot.getCandidates());
      leavers.add(peer);
    }
    if (sender != null && sender.getReceiver().equals(peer)) {
      sender.onAck(ack, nowNanos);
    }
  }

  void poll(long nowNanos) {
    Peer receiver = slot.isOwner() ? selectStandby() : selectHandoverReceiver();
    if (sender != null && (sender.isClosed() || !sender.getReceiver().equals(receiver))) {
      sender.close();
      sender = null;
    }
    if (receiver == null) {
      return;
    }
    if (sender == null
        || !slot.isOwner()
        || context.peers().isSilent(receiver, Report.INTERVAL_NANOS)) {
      probationStartNanos = getRunningNanos();
    }
    if (sender == null) {
      sender = new CopySender(context, slot, receiver, nowNanos);
      context.scans().add(sender);
      hasUncopiedEntries = false;
    }
    sender.sendCopies(
        new Copy.Progress(
            slot.getOwnership(),
            slot.isOwner() && !slot.isAwaiting() ? link.getCursor() : Report.NO_CURSOR,
            isHandoverRequested() && link.isLogClosed()),
        slot.isLeaving || !slot.isOwner() || getSuccessor() != null,
        nowNanos);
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
    boolean isKept = !slot.isLeaving && sender != null && sender.getReceiver().equals(standby);

    return !standby.equals(context.self())
        && !leavers.contains(standby)
        && !context
            .peers()
            .isSilent(standby, isKept ? Long.MAX_VALUE : PeerMonitor.LONG_SILENCE_NANOS);
  }

  /** The session to a standby that became the owner continues, so that only the rest is copied. */
  private @Nullable Peer selectHandoverReceiver() {
    Peer owner = slot.getOwnership().owner();
    boolean isDue = isHandoverRequested() || (sender != null && sender.getReceiver().equals(owner));
    return isDue && getRunningNanos() - sendDutyNanos < DUTY_TIMEOUT_NANOS ? owner : null;
  }

  private boolean isHandoverRequested() {
    return requestedGeneration == slot.getGeneration();
  }

  private long getRunningNanos() {
    return context.peers().getRunningNanos();
  }
}
