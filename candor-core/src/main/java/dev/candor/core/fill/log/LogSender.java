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
 * repeated to a receiver that is paused or cut off, or into a queue that still holds it.
 */
public final class LogSender {
  /** Segments beyond the receiver's cursor that may be sent. Their bitmap fits a datagram. */
  static final int WINDOW_SIZE = 8_192;

  /** A segment's payload, less the index, count and length of its fragment. */
  public static final int MAX_FRAGMENT_BYTES = LogMessage.Segment.MAX_PAYLOAD_BYTES - 8;

  /** A group ends with the first send after this time, so that its parity needs no wake-up. */
  private static final long GROUP_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Parity that is sent with a small segment would share its packet, and so its loss. */
  private static final long PARITY_DELAY_NANOS = 3 * GROUP_NANOS / 2;

  /** The sending time that an idle log accumulates: a tick, so that its pushes leave together. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int PACKET_OVERHEAD_BYTES = 72;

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
  private final ArrayDeque<Pending> unsent = new ArrayDeque<>();
  private final ArrayDeque<Pending> unacknowledged = new ArrayDeque<>();
  private final ArrayDeque<Pending> lost = new ArrayDeque<>();
  private final List<LogMessage.Segment> group = new ArrayList<>();
  private long groupStartNanos;
  private long end;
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

  /** Queues {@code record}, and returns the lowest cursor that includes it. */
  public long append(LogRecord record) {
    WireWriter encoded = new WireWriter(MAX_FRAGMENT_BYTES);
    record.encode(encoded);
    int fragmentCount = Math.ceilDiv(encoded.size(), MAX_FRAGMENT_BYTES);
    for (int index = 0; index < fragmentCount; index++) {
      int offset = index * MAX_FRAGMENT_BYTES;
      int length = Math.min(MAX_FRAGMENT_BYTES, encoded.size() - offset);
      WireWriter payload = new WireWriter(length + 16);
      payload.writeVarLong(fragmentCount);
      payload.writeVarLong(index);
      payload.writeVarLong(length);
      payload.writeRawBytes(encoded.getBuffer(), offset, length);
      enqueue(
          unsent,
          new Pending(new LogMessage.Segment(shard, logId, end++, 0, payload.toByteArray())));
    }
    return end;
  }

  public void onReceipt(Report.Receipt receipt) {
    bytesPerSecond = Math.max(1, receipt.bytesPerSecond());
    cursor = Math.max(cursor, Math.min(receipt.cursor(), end));
    while (!unacknowledged.isEmpty() && unacknowledged.getFirst().segment.index() < cursor) {
      unacknowledged.removeFirst();
    }
    for (Pending pending : unacknowledged) {
      if (pending.sentNanos < receipt.echoNanos() - PARITY_DELAY_NANOS
          && !receipt.receivedOffsets().get((int) (pending.segment.index() - receipt.cursor()))) {
        pending.sentNanos = Long.MAX_VALUE;
        enqueue(lost, pending);
      }
    }
  }

  /** Sends what the rate allows, and returns the time of the next call. */
  public long poll(long nowNanos) {
    nextSendNanos = Math.max(nextSendNanos, nowNanos - BURST_NANOS);
    while (hasSendableSegment() && nextSendNanos <= nowNanos) {
      Pending pending = lost.isEmpty() ? takeUnsent(nowNanos) : lost.removeFirst();
      queuedBytes -= pending.segment.payload().length;
      pending.sentNanos = nowNanos;
      if (pending.segment.index() >= cursor) {
        sendSegment(pending.segment);
      }
    }
    if (hasSendableSegment()) {
      return nextSendNanos + BURST_NANOS / 2;
    }
    if (!group.isEmpty() && nowNanos - groupStartNanos >= PARITY_DELAY_NANOS) {
      sendParity();
    }
    return group.isEmpty() ? Long.MAX_VALUE : groupStartNanos + PARITY_DELAY_NANOS;
  }

  private boolean hasSendableSegment() {
    return !lost.isEmpty() || (!unsent.isEmpty() && unacknowledged.size() < WINDOW_SIZE);
  }

  private void enqueue(ArrayDeque<Pending> queue, Pending pending) {
    queue.add(pending);
    queuedBytes += pending.segment.payload().length;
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
    Pending pending = unsent.removeFirst();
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
