package dev.candor.core.region;

import dev.candor.client.Version;
import dev.candor.core.cache.HeldVersion;
import dev.candor.core.cache.LogCursor;
import dev.candor.core.cache.SlotLog;
import dev.candor.core.causal.Position;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.Ownership;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Peer;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One session that sends this edge's log of a slot to a follower, from a {@link LogCursor}. Nothing
 * waits for it, and it holds only the copies that are unacknowledged.
 */
final class CopySender {
  /** How soon the follower needs the versions. */
  enum Pace {
    /** It has the slot or is about to. */
    HANDOVER(2 * Report.INTERVAL_NANOS, false),
    /** It answers queries. */
    SERVING(0, false),
    /** It is the first to take over. */
    STANDBY(2 * Report.INTERVAL_NANOS, true),
    BACKGROUND(Report.IDLE_INTERVAL_NANOS, true);

    final long intervalNanos;
    final boolean delaysHotKeys;

    Pace(long intervalNanos, boolean delaysHotKeys) {
      this.intervalNanos = intervalNanos;
      this.delaysHotKeys = delaysHotKeys;
    }
  }

  private static final int MAX_COPY_BYTES = 64 << 10;
  private static final int MAX_UNACKNOWLEDGED_COUNT = 8;
  private static final int MAX_UNACKNOWLEDGED_BYTES = 1 << 20;
  private static final int MAX_REQUESTED_KEY_COUNT = 1_024;

  /** A scan sends this many copies in a step. A leaving edge may be killed soon, and sends more. */
  private static final int SCAN_STEP_SIZE = 2;

  private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** After each acknowledgement, a scan pauses for this many times its delay. */
  private static final int SCAN_PAUSE_FACTOR = 2;

  private final RegionContext context;
  private final SlotState slot;
  private final Peer receiver;
  private final long session;
  private final long incarnation;
  private final ArrayDeque<Copy> unacknowledged = new ArrayDeque<>();
  private final CopyProgress progress = new CopyProgress();
  private final BitSet sentEvictedKeys = new BitSet(0);

  /** For each key that the receiver awaits, the versions that are yet to be sent. */
  private final LinkedHashMap<String, List<Version>> requestedKeys = new LinkedHashMap<>();

  /** Null while this edge has no log of the slot. */
  private @Nullable LogCursor cursor;

  private long nextSequence;
  private long copiedCount;
  private long progressNanos;
  private long sentNanos = Stamps.NONE;
  private Copy.Progress sentProgress = Copy.Progress.createPartial(Ownership.UNKNOWN);
  private Copy.Progress acknowledgedProgress = sentProgress;
  private boolean areEvictedKeysDue = true;
  private boolean hasBacklog;
  private boolean isClosed;
  private boolean isCopyRejected;
  private int receiverStallPercent;
  private long nextStepNanos = Stamps.NONE;
  private long scanResumeNanos = Stamps.NONE;

  /** With {@code skipsScan}, the receiver has what this edge holds now. */
  CopySender(
      RegionContext context, SlotState slot, Peer receiver, boolean skipsScan, long nowNanos) {
    this.context = context;
    this.slot = slot;
    this.receiver = receiver;
    session = nowNanos;
    incarnation = slot.stream.getSeenPosition().lineage().incarnation();
    SlotLog log = context.logs().findLog(slot.shard);
    if (log != null) {
      cursor = new LogCursor(log, getSource(receiver), LogCursor.getHead(log), skipsScan);
    }
  }

  /** Returns the number that marks the records which {@code peer} has sent. */
  static int getSource(Peer peer) {
    return (Long.hashCode(peer.bootId()) ^ peer.address().hashCode()) | Integer.MIN_VALUE;
  }

  Peer getReceiver() {
    return receiver;
  }

  Copy.Progress getAcknowledgedProgress() {
    return acknowledgedProgress;
  }

  /** Returns whether the receiver has acknowledged a cursor of the leader's log. */
  boolean isReady() {
    return acknowledgedProgress.cursor() != Report.NO_CURSOR;
  }

  /** Returns the versions sent since the last call. */
  long takeCopiedCount() {
    long count = copiedCount;
    copiedCount = 0;
    return count;
  }

  int getReceiverStallPercent() {
    return receiverStallPercent;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns whether the receiver has acknowledged every version of this edge's log. */
  boolean isDrained() {
    return !isClosed
        && hasPassed(followLog())
        && unacknowledged.stream().allMatch(copy -> copy.fills().isEmpty());
  }

  /**
   * Sends the versions of {@code key} next, and then tells the receiver that there are no others.
   */
  void addRequestedKey(String key) {
    if (!requestedKeys.containsKey(key) && requestedKeys.size() < MAX_REQUESTED_KEY_COUNT) {
      long fromTick = slot.stream.getReceivedTick() - Copy.MAX_HISTORY_TICKS;
      requestedKeys.put(
          key,
          new ArrayList<>(
              context.store().listVersions(slot.shard, key, fromTick).stream()
                  .map(HeldVersion::version)
                  .distinct()
                  .toList()));
    }
  }

  void onAck(Copy.Ack ack, long nowNanos) {
    if (ack.session() != session) {
      return;
    }
    receiverStallPercent = ack.stallPercent();
    // The receiver has forgotten this session.
    isClosed |= ack.nextSequence() == 0 && nextSequence > unacknowledged.size();
    isCopyRejected =
        !unacknowledged.isEmpty() && unacknowledged.getFirst().sequence() == ack.nextSequence();
    scanResumeNanos =
        nowNanos + Math.min(SCAN_PAUSE_FACTOR * (nowNanos - sentNanos), Stamps.LEASE_NANOS);
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().sequence() < ack.nextSequence()) {
      acknowledgedProgress = unacknowledged.removeFirst().progress();
      progressNanos = nowNanos;
    }
  }

  /**
   * Sends the copies that are due, given this edge's {@code current} progress. Returns the time of
   * the next step, if a backlog needs one.
   */
  long sendCopies(Copy.Progress current, Pace pace, long nowNanos) {
    progress.addMark(current, followLog());
    // The new position must not vouch for values of a history that was given up.
    isClosed |= slot.stream.getSeenPosition().lineage().incarnation() != incarnation;
    checkSilence(nowNanos);
    // Unless a handover or a busy owner waits for it, a scan yields to reads: the busier either
    // edge
    // is, the later the acknowledgements are, and the longer its pauses.
    boolean isUrgent = !pace.delaysHotKeys;
    long resumeNanos = Math.max(nextStepNanos, isUrgent ? Stamps.NONE : scanResumeNanos);
    boolean mayScan = nowNanos >= resumeNanos && (isUrgent || unacknowledged.isEmpty());
    int scanCredit = !mayScan ? 0 : slot.isLeaving ? MAX_UNACKNOWLEDGED_COUNT : SCAN_STEP_SIZE;
    while (isWindowOpen()) {
      boolean isScanning = cursor != null && cursor.isScanning();
      boolean readsLog = isScanning ? scanCredit-- > 0 : isCopyDue(current, pace, nowNanos);
      nextStepNanos = isScanning && readsLog ? nowNanos + STEP_INTERVAL_NANOS : nextStepNanos;
      if (!(readsLog || !requestedKeys.isEmpty())
          || !trySendCopy(current, pace, readsLog, nowNanos)) {
        return (isScanning || hasBacklog) && (isUrgent || unacknowledged.isEmpty())
            ? Math.max(resumeNanos, nowNanos + STEP_INTERVAL_NANOS)
            : Long.MAX_VALUE;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns the head of the log, which the cursor follows from its creation. */
  private long followLog() {
    SlotLog log = context.logs().findLog(slot.shard);
    if (log != null && cursor == null) {
      cursor = new LogCursor(log, getSource(receiver), 0, false);
    }
    // A dropped log has released its pages.
    isClosed |= cursor != null && !cursor.isInLog(log);
    return log == null ? 0 : LogCursor.getHead(log);
  }

  private boolean hasPassed(long head) {
    return cursor == null || cursor.hasPassed(head);
  }

  private void checkSilence(long nowNanos) {
    if (!unacknowledged.isEmpty() && nowNanos - progressNanos > Report.SILENCE_NANOS) {
      progressNanos = nowNanos;
      context.peers().probePeer(receiver);
      context.peers().probeFillLane(receiver);
      if (isWritable() && isCopyRejected) {
        isCopyRejected = false;
        unacknowledged.forEach(copy -> context.send(receiver.address(), copy));
      } else if (isWritable()) {
        // A slow receiver needs no repeats. One that has lost a copy rejects this empty one.
        sendCopy(sentProgress, List.of(), List.of(), nowNanos);
      }
    }
  }

  private boolean isCopyDue(Copy.Progress current, Pace pace, long nowNanos) {
    return hasBacklog
        || pace.intervalNanos == 0
        || current.isHandoverEnd()
        || (cursor != null && cursor.getBacklogBytes() >= MAX_COPY_BYTES)
        || nowNanos >= RegionContext.alignNanos(sentNanos, pace.intervalNanos);
  }

  /** Returns false if there is no news, and the receiver has had a copy lately. */
  private boolean trySendCopy(Copy.Progress current, Pace pace, boolean readsLog, long nowNanos) {
    List<Fill> fills = new ArrayList<>();
    List<String> completedKeys = new ArrayList<>();
    int spareBytes = MAX_COPY_BYTES - addRequestedFills(fills, completedKeys);
    if (cursor != null && readsLog) {
      // A follower without a cursor of this generation must not wait for one.
      boolean hasCursor =
          sentProgress.ownership().equals(current.ownership())
              && sentProgress.cursor() != Report.NO_CURSOR;
      // The receiver must be able to state why it lacks a version that the tail took first.
      areEvictedKeysDue |= cursor.isScanning();
      hasBacklog = cursor.readFills(pace.delaysHotKeys && hasCursor, spareBytes, fills, nowNanos);
    }
    Copy.Progress reached = progress.computeProgress(this::hasPassed);
    boolean isSent =
        !fills.isEmpty()
            || !completedKeys.isEmpty()
            || !reached.equals(sentProgress)
            || nowNanos >= RegionContext.alignNanos(sentNanos, Report.IDLE_INTERVAL_NANOS);
    if (isSent) {
      sendCopy(reached, fills, completedKeys, nowNanos);
    }
    return isSent;
  }

  /** Returns the bytes added to {@code fills}. */
  private int addRequestedFills(List<Fill> fills, List<String> completedKeys) {
    int byteCount = 0;
    while (!requestedKeys.isEmpty() && byteCount < MAX_COPY_BYTES) {
      String key = requestedKeys.sequencedKeySet().getFirst();
      List<Version> versions = Objects.requireNonNull(requestedKeys.get(key));
      if (versions.isEmpty()) {
        completedKeys.add(requestedKeys.sequencedKeySet().removeFirst());
        continue;
      }
      var stored = context.store().loadVersion(key, versions.removeFirst());
      if (stored != null) {
        fills.add(new Fill(key, stored, false));
        byteCount += fills.getLast().estimateBytes();
      }
    }
    return byteCount;
  }

  private void sendCopy(
      Copy.Progress reached, List<Fill> fills, List<String> completedKeys, long nowNanos) {
    BitSet evictedKeys = new BitSet(0);
    if (areEvictedKeysDue || !completedKeys.isEmpty()) {
      evictedKeys.or(context.logs().getEvictedKeys().getBits(slot.shard));
      evictedKeys.andNot(sentEvictedKeys);
      sentEvictedKeys.or(evictedKeys);
      areEvictedKeysDue = false;
    }
    copiedCount += fills.size();
    sentProgress = reached;
    sentNanos = nowNanos;
    progressNanos = unacknowledged.isEmpty() ? nowNanos : progressNanos;
    Position position = slot.stream.getSeenPosition();
    unacknowledged.add(
        new Copy(
            slot.shard,
            session,
            nextSequence++,
            reached,
            position,
            Math.max(slot.getMinRequestTick(), cursor == null ? 0 : cursor.getMinRequestTick()),
            fills,
            completedKeys,
            evictedKeys));
    context.send(receiver.address(), unacknowledged.getLast());
  }

  private boolean isWindowOpen() {
    return unacknowledged.size() < MAX_UNACKNOWLEDGED_COUNT
        && unacknowledged.stream().mapToInt(Copy::estimatePayloadBytes).sum()
            < MAX_UNACKNOWLEDGED_BYTES
        && isWritable();
  }

  private boolean isWritable() {
    return !isClosed && context.environment().network().isWritable(receiver.address(), Lane.FILL);
  }
}
