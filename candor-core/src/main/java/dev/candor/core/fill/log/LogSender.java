package dev.candor.core.fill.log;

import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delivers a log's records as datagrams, at the rate that the receiver grants.
 *
 * <p>A parity segment follows each group of segments, so a single loss costs no round trip. A
 * segment is retransmitted only once a report echoes a later message without it, so nothing is
 * repeated to a receiver that is paused or cut off, or into a queue that still holds it. The
 * exception is {@link #repeatUnacknowledged}.
 */
public final class LogSender {
  /** Segments beyond the receiver's cursor that may be sent. Their bitmap fits a datagram. */
  static final int WINDOW_SIZE = 8_192;

  /** A segment's payload, less the index, count and length of its fragment. */
  public static final int MAX_FRAGMENT_BYTES = LogMessage.Segment.MAX_PAYLOAD_BYTES - 8;

  /** A group ends with the first send after this time, so that its parity needs no wake-up. */
  private static final long GROUP_NANOS = TimeUnit.MILLISECONDS.toNanos(18);

  /** Parity and a partly filled segment wait this long for the next tick's pushes. */
  private static final long FLUSH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** The sending time that an idle log accumulates: a tick, so that its pushes leave together. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A buffer that a large value has grown beyond this is not reused. */
  private static final int RECORD_WRITER_BYTES = 4 * MAX_FRAGMENT_BYTES;

  private static final int PACKET_OVERHEAD_BYTES = 72;
  private static final int MAX_SMALL_PARITY_BYTES = MAX_FRAGMENT_BYTES * 3 / 4;

  private static final class Pending {
    final LogMessage.Segment segment;

    /** {@link Long#MAX_VALUE} while the segment is queued. */
    long sentNanos = Long.MAX_VALUE;

    Pending(LogMessage.Segment segment) {
      this.segment = segment;
    }
  }

  private final int shard;
  private final long logId;
  private final Consumer<LogMessage.Segment> output;
  private final ArrayDeque<WireWriter> unsent = new ArrayDeque<>();
  private final ArrayDeque<Pending> unacknowledged = new ArrayDeque<>();
  private final ArrayDeque<Pending> lost = new ArrayDeque<>();
  private final List<LogMessage.Segment> group = new ArrayList<>();

  /** Empty until the first append, since most logs belong to standbys and get none. */
  private WireWriter recordWriter = new WireWriter(0);

  private long groupStartNanos;
  private long flushNanos = Stamps.NONE;

  /** Whether the last segment has only the remainder of a tick's pushes, after full segments. */
  private boolean hasPushRemainder;

  private long appendedTick;
  private long end;
  private long repeatedEnd;
  private long cursor;
  private long sentCount;
  private long queuedBytes;
  private long bytesPerSecond = RateController.INITIAL_BYTES_PER_SECOND;
  private long nextSendNanos = Stamps.NONE;

  public LogSender(int shard, long logId, Consumer<LogMessage.Segment> output) {
    this.shard = shard;
    this.logId = logId;
    this.output = output;
  }

  public Grant.LogState getState() {
    return new Grant.LogState(logId, end, sentCount);
  }

  /** Returns the highest cursor that the receiver has reported. */
  public long getCursor() {
    return cursor;
  }

  /**
   * Returns how many more bytes can be sent within {@code durationNanos}; negative if the queue
   * takes longer.
   */
  public long getSpareBytes(long durationNanos) {
    return bytesPerSecond * durationNanos / TimeUnit.SECONDS.toNanos(1) - queuedBytes;
  }

  /**
   * Queues as many of the first entries of {@code record} as fit one segment, and at least one.
   * Returns their number.
   */
  public int append(LogRecord record) {
    int spareBytes = MAX_FRAGMENT_BYTES - (unsent.isEmpty() ? 0 : unsent.getLast().size());
    WireWriter encoded = recordWriter;
    encoded.clear();
    int entryCount = record.encodePrefix(spareBytes, encoded);
    boolean isOverflow = !unsent.isEmpty() && encoded.size() > spareBytes;
    if (isOverflow && encoded.size() < MAX_FRAGMENT_BYTES) {
      encoded.clear();
      entryCount = record.encodePrefix(MAX_FRAGMENT_BYTES, encoded);
    }
    int fragmentCount = Math.ceilDiv(encoded.size(), MAX_FRAGMENT_BYTES);
    // A tick's first pushes are its most urgent, and are no remainder.
    hasPushRemainder =
        isOverflow
            && fragmentCount == 1
            && record.kind() == LogRecord.Kind.PUSH
            && record.position().tick() == appendedTick;
    appendedTick = record.position().tick();
    for (int index = 0; index < fragmentCount; index++) {
      if (unsent.isEmpty() || encoded.size() > spareBytes) {
        unsent.add(new WireWriter(LogMessage.Segment.MAX_PAYLOAD_BYTES));
        end++;
      }
      int offset = index * MAX_FRAGMENT_BYTES;
      int length = Math.min(MAX_FRAGMENT_BYTES, encoded.size() - offset);
      WireWriter payload = unsent.getLast();
      queuedBytes -= payload.size();
      payload.writeVarLong(fragmentCount);
      payload.writeVarLong(index);
      payload.writeVarLong(length);
      payload.writeRawBytes(encoded.getBuffer(), offset, length);
      queuedBytes += payload.size();
    }
    if (encoded.getBuffer().length > RECORD_WRITER_BYTES) {
      recordWriter = new WireWriter(RECORD_WRITER_BYTES);
    }
    return entryCount;
  }

  public void onReceipt(Report.Receipt receipt) {
    bytesPerSecond = Math.max(1, receipt.bytesPerSecond());
    cursor = Math.max(cursor, Math.min(receipt.cursor(), end));
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().segment.index() < cursor) {
      unacknowledged.removeFirst();
    }
    for (Pending pending : unacknowledged) {
      if (pending.sentNanos < receipt.echoNanos() - GROUP_NANOS - FLUSH_DELAY_NANOS
          && !receipt.receivedOffsets().get((int) (pending.segment.index() - receipt.cursor()))) {
        requeueSegment(pending);
      }
    }
  }

  /**
   * Once all segments have been sent, queues the unacknowledged ones a second time. A log that is
   * about to end then survives a loss without waiting a round trip for its report.
   */
  public void repeatUnacknowledged() {
    if (unsent.isEmpty() && repeatedEnd < end) {
      if (!group.isEmpty()) {
        sendParity();
      }
      for (Pending pending : unacknowledged) {
        if (pending.segment.index() >= repeatedEnd && pending.sentNanos != Long.MAX_VALUE) {
          requeueSegment(pending);
        }
      }
      repeatedEnd = end;
    }
  }

  /** Returns whether each segment has been acknowledged, or sent twice. */
  public boolean isDelivered() {
    return cursor >= end || (repeatedEnd == end && lost.isEmpty());
  }

  private void requeueSegment(Pending pending) {
    pending.sentNanos = Long.MAX_VALUE;
    lost.add(pending);
    queuedBytes += pending.segment.payload().length;
  }

  /** Sends what the rate allows, and returns the time of the next call. */
  public long poll(long nowNanos) {
    nextSendNanos = Math.max(nextSendNanos, nowNanos - BURST_NANOS);
    while (hasSendableSegment(nowNanos) && nextSendNanos <= nowNanos) {
      Pending pending = lost.isEmpty() ? takeUnsent(nowNanos) : lost.removeFirst();
      queuedBytes -= pending.segment.payload().length;
      pending.sentNanos = nowNanos;
      if (pending.segment.index() >= cursor) {
        sendSegment(pending.segment);
      }
    }
    if (hasSendableSegment(nowNanos)) {
      return nextSendNanos + BURST_NANOS / 2;
    }
    long parityNanos = flushNanos + (isParitySmall() ? Report.INTERVAL_NANOS : 0);
    if (!group.isEmpty() && nowNanos >= parityNanos) {
      sendParity();
    }
    if (!unsent.isEmpty() && nowNanos < flushNanos) {
      return flushNanos;
    }
    return group.isEmpty() ? Long.MAX_VALUE : parityNanos;
  }

  /** Precedes a grant, whose packet has room for a small parity. */
  public void sendSmallParity() {
    if (!group.isEmpty() && isParitySmall()) {
      sendParity();
    }
  }

  /**
   * Such a parity waits for the packet of the next segment or grant, or it would double a sparse
   * log's packets.
   */
  private boolean isParitySmall() {
    for (LogMessage.Segment segment : group) {
      if (segment.payload().length > MAX_SMALL_PARITY_BYTES) {
        return false;
      }
    }
    return true;
  }

  private boolean hasSendableSegment(long nowNanos) {
    int delayedCount = hasPushRemainder && nowNanos < flushNanos ? 1 : 0;
    return !lost.isEmpty() || (unsent.size() > delayedCount && unacknowledged.size() < WINDOW_SIZE);
  }

  private Pending takeUnsent(long nowNanos) {
    // A log that waits for its rate fills its groups, or half of a narrow link would carry parity.
    boolean wasIdle = nextSendNanos == nowNanos - BURST_NANOS;
    if (group.size() == LogMessage.Segment.MAX_PARITY_COUNT
        || (wasIdle && !group.isEmpty() && nowNanos - groupStartNanos >= GROUP_NANOS)) {
      sendParity();
    }
    if (group.isEmpty()) {
      groupStartNanos = nowNanos;
    }
    flushNanos = nowNanos + FLUSH_DELAY_NANOS;
    long index = end - unsent.size();
    var pending =
        new Pending(
            new LogMessage.Segment(shard, logId, index, 0, unsent.removeFirst().toByteArray()));
    group.add(pending.segment);
    unacknowledged.add(pending);
    return pending;
  }

  private void sendParity() {
    List<byte[]> payloads = new ArrayList<>(group.size());
    group.forEach(segment -> payloads.add(segment.payload()));
    sendSegment(
        new LogMessage.Segment(
            shard, logId, group.getFirst().index(), group.size(), computeParity(payloads)));
    group.clear();
  }

  private void sendSegment(LogMessage.Segment segment) {
    output.accept(segment);
    sentCount++;
    long packetBytes = (long) segment.payload().length + PACKET_OVERHEAD_BYTES;
    nextSendNanos += TimeUnit.SECONDS.toNanos(packetBytes) / bytesPerSecond;
  }

  /** Returns the XOR of {@code payloads}, each padded with zeros to the longest. */
  static byte[] computeParity(List<byte[]> payloads) {
    byte[] parity = new byte[0];
    for (byte[] payload : payloads) {
      parity = payload.length > parity.length ? Arrays.copyOf(parity, payload.length) : parity;
      for (int index = 0; index < payload.length; index++) {
        parity[index] ^= payload[index];
      }
    }
    return parity;
  }
}
