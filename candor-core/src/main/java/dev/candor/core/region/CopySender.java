package dev.candor.core.region;

import dev.candor.core.cache.Entry;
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

/**
 * One session that copies a slot's values to another edge: first what this edge holds, then each
 * entry that it receives. Nothing waits for it.
 */
final class CopySender {
  /** Why the receiver gets copies. */
  enum Purpose {
    /** It has the slot or is about to, so nothing is delayed. */
    HANDOVER,
    STANDBY,
    /** It takes over only if the owner and the standby both fail, so every copy is delayed. */
    SPARE
  }

  private static final long INTERVAL_NANOS = 2 * Report.INTERVAL_NANOS;
  private static final int MAX_COPY_BYTES = 64 << 10;
  private static final int MAX_UNACKNOWLEDGED_COUNT = 8;
  private static final int MAX_REQUESTED_KEY_COUNT = 1_024;

  /** A session that falls this far behind is closed, and a new one starts from the cache. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** After each acknowledgement, a scan pauses for this many times its delay. */
  private static final int SCAN_PAUSE_FACTOR = 2;

  private final RegionContext context;
  private final SlotState slot;
  private final int shard;
  private final Peer receiver;
  private final long session;
  private final long incarnation;
  private final ArrayDeque<Entry> queue = new ArrayDeque<>();
  private final ArrayDeque<Copy> unacknowledged = new ArrayDeque<>();
  private final DelayedCopies delayed;

  /** For each key that the receiver awaits, the {@link #sentCount} that covers its entries. */
  private final LinkedHashMap<String, Long> requestedKeys = new LinkedHashMap<>();

  private long sentCount;
  private long queuedBytes;
  private long nextSequence;
  private long progressNanos;
  private long sentNanos = Stamps.NONE;
  private Copy.Progress sentProgress = Copy.Progress.createPartial(Ownership.UNKNOWN);
  private Copy.Progress acknowledgedProgress = sentProgress;
  private boolean isScanning = true;
  private boolean areEvictedKeysDue;
  private boolean isClosed;
  private boolean isCopyRejected;
  private long scanResumeNanos = Stamps.NONE;
  private Purpose purpose = Purpose.STANDBY;

  CopySender(RegionContext context, SlotState slot, Peer receiver, long nowNanos) {
    this.context = context;
    this.slot = slot;
    delayed = new DelayedCopies(context.delayedCopyBudget(), this::add);
    shard = slot.shard;
    this.receiver = receiver;
    session = nowNanos;
    incarnation = slot.stream.getSeenPosition().lineage().incarnation();
  }

  int getShard() {
    return shard;
  }

  Peer getReceiver() {
    return receiver;
  }

  Copy.Progress getAcknowledgedProgress() {
    return acknowledgedProgress;
  }

  boolean isClosed() {
    return isClosed;
  }

  /**
   * Returns whether a scan may add entries. Unless a handover waits for it, it yields to reads: the
   * busier either edge is, the later the acknowledgements are, and the longer its pauses.
   */
  boolean isReadyForScan(long nowNanos) {
    return isClosed
        || (!isBacklogged()
            && (purpose == Purpose.HANDOVER
                || (unacknowledged.isEmpty() && nowNanos >= scanResumeNanos)));
  }

  /** Returns whether the receiver has acknowledged every entry of this session. */
  boolean isDrained() {
    return !isClosed
        && !isScanning
        && queue.isEmpty()
        && !delayed.hasEntries()
        && unacknowledged.stream().allMatch(copy -> copy.fills().isEmpty());
  }

  private boolean isBacklogged() {
    // A leaving edge may be killed soon, so a handover fills its window.
    return queuedBytes
        > (purpose == Purpose.HANDOVER && slot.isLeaving ? MAX_UNACKNOWLEDGED_COUNT : 2L)
            * MAX_COPY_BYTES;
  }

  /**
   * Queues {@code entry}, and returns whether the session takes more without falling behind. The
   * limit of all sessions closes only one that is behind already, to which no scan adds.
   */
  boolean add(Entry entry) {
    if (isClosed) {
      return true;
    }
    boolean wasBacklogged = isBacklogged();
    queue.add(entry);
    queuedBytes += entry.getWeight();
    context.queuedCopyBudget().retainEntry(entry);
    if (queuedBytes > MAX_QUEUED_BYTES
        || (wasBacklogged && context.queuedCopyBudget().isExceeded())) {
      close();
    }
    return !isBacklogged();
  }

  /** Queues the versions of {@code key}, and then tells the receiver that there are no others. */
  void addRequestedKey(String key) {
    if (!requestedKeys.containsKey(key)
        && requestedKeys.size() < MAX_REQUESTED_KEY_COUNT
        && queuedBytes < MAX_QUEUED_BYTES / 4) {
      context.store().listVersions(key, 0).forEach(this::add);
      requestedKeys.put(key, sentCount + queue.size());
    }
  }

  /** Queues an entry of the log, now or after a delay. */
  void addLogEntry(Entry entry, long nowNanos) {
    if (!isClosed) {
      delayed.addEntry(entry, purpose == Purpose.SPARE, nowNanos);
    }
  }

  void onScanEnd() {
    isScanning = false;
    areEvictedKeysDue = true;
  }

  void close() {
    isClosed = true;
    delayed.discardEntries();
    queue.forEach(context.queuedCopyBudget()::releaseEntry);
    queue.clear();
    queuedBytes = 0;
  }

  void onAck(Copy.Ack ack, long nowNanos) {
    if (ack.session() != session) {
      return;
    }
    if (ack.nextSequence() == 0 && nextSequence > unacknowledged.size()) {
      // The receiver has forgotten this session.
      close();
    }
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
   * Sends the copies that are due. Except in a handover, their cursor trails the {@code current}
   * one.
   */
  void sendCopies(Copy.Progress current, Purpose currentPurpose, long nowNanos) {
    purpose = currentPurpose;
    Copy.Progress progress = delayed.releaseEntries(current, purpose == Purpose.HANDOVER, nowNanos);
    Position position = slot.stream.getSeenPosition();
    if (position.lineage().incarnation() != incarnation) {
      // The new position must not vouch for values of a history that was given up.
      close();
    }
    if (!unacknowledged.isEmpty() && nowNanos - progressNanos > Report.SILENCE_NANOS) {
      progressNanos = nowNanos;
      context.peers().probePeer(receiver);
      context.peers().probeFillLane(receiver);
      if (isWritable() && isCopyRejected) {
        isCopyRejected = false;
        unacknowledged.forEach(copy -> context.send(receiver.address(), copy));
      } else if (isWritable()) {
        // A slow receiver needs no repeats. One that has lost a copy rejects this empty one.
        sendCopy(position, progress, 0, nowNanos);
      }
    }
    while (unacknowledged.size() < MAX_UNACKNOWLEDGED_COUNT
        && isCopyDue(progress, nowNanos)
        && isWritable()) {
      sendCopy(position, progress, MAX_COPY_BYTES, nowNanos);
    }
  }

  private boolean isCopyDue(Copy.Progress progress, long nowNanos) {
    boolean hasNews = !queue.isEmpty() || !progress.equals(sentProgress);
    return queuedBytes >= MAX_COPY_BYTES
        || !requestedKeys.isEmpty()
        || (!isScanning && progress.isHandoverEnd() && hasNews)
        || nowNanos
            >= RegionContext.alignNanos(
                sentNanos,
                hasNews && purpose != Purpose.SPARE ? INTERVAL_NANOS : Report.IDLE_INTERVAL_NANOS);
  }

  private void sendCopy(Position position, Copy.Progress progress, int maxBytes, long nowNanos) {
    List<Fill> fills = new ArrayList<>();
    for (long endBytes = queuedBytes - maxBytes; !queue.isEmpty() && queuedBytes > endBytes; ) {
      queuedBytes -= queue.getFirst().getWeight();
      context.queuedCopyBudget().releaseEntry(queue.getFirst());
      fills.add(context.createFill(queue.removeFirst()));
    }
    sentCount += fills.size();
    List<String> completedKeys = new ArrayList<>();
    while (!requestedKeys.isEmpty() && requestedKeys.sequencedValues().getFirst() <= sentCount) {
      completedKeys.add(requestedKeys.sequencedKeySet().removeFirst());
    }
    sentProgress =
        isScanning || !queue.isEmpty()
            ? Copy.Progress.createPartial(progress.ownership())
            : progress;
    BitSet evictedKeys =
        areEvictedKeysDue ? (BitSet) context.evictedKeys().getBits(shard).clone() : new BitSet(0);
    areEvictedKeysDue = false;
    sentNanos = nowNanos;
    progressNanos = unacknowledged.isEmpty() ? nowNanos : progressNanos;
    unacknowledged.add(
        new Copy(
            shard,
            session,
            nextSequence++,
            sentProgress,
            position,
            Math.max(slot.getMinRequestTick(), delayed.getMinRequestTick()),
            fills,
            completedKeys,
            evictedKeys));
    context.send(receiver.address(), unacknowledged.getLast());
  }

  private boolean isWritable() {
    return !isClosed && context.environment().network().isWritable(receiver.address(), Lane.FILL);
  }
}
