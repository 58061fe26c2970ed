package dev.candor.core.region;

import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.lease.Stamps;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Batches an edge's requests to the leader, into one packet per tick unless that is full. Each
 * batch is sent again with the next one, or with the next report, so that a lost request costs no
 * round trip, and its repeat no packet.
 */
final class RequestSender {
  /** A request may take a detour, whose last relay then forwards it. */
  private static final int MAX_BATCH_BYTES =
      Lane.MAX_DATAGRAM_BYTES - 48 - 2 * LogMessage.Detour.HEADER_BYTES;

  private static final long REPEAT_DELAY_NANOS = Report.INTERVAL_NANOS;

  /** A request after an idle interval leaves at once. */
  private static final long BATCH_INTERVAL_NANOS = Report.INTERVAL_NANOS / 5;

  private final SlotState slot;
  private final LeaderLink link;
  private final LeaderRoute route;
  private final ArrayDeque<LogMessage.Request> unsent = new ArrayDeque<>(0);
  private final List<LogMessage.Request> unrepeated = new ArrayList<>(0);
  private long sequence;
  private int batchBytes;
  private long nextBatchNanos = Stamps.NONE;
  private long repeatNanos = Long.MAX_VALUE;

  RequestSender(SlotState slot, LeaderLink link, LeaderRoute route) {
    this.slot = slot;
    this.link = link;
    this.route = route;
  }

  void add(FillQuery query) {
    batchBytes += query.estimateBytes();
    if (unsent.isEmpty()
        || batchBytes > MAX_BATCH_BYTES
        || unsent.getLast().generation() != slot.getGeneration()) {
      batchBytes = query.estimateBytes();
      unsent.add(
          new LogMessage.Request(
              slot.shard,
              link.getLogId(),
              slot.getGeneration(),
              ++sequence,
              link.getCursor(),
              !slot.isOwner(),
              new ArrayList<>()));
    }
    unsent.getLast().queries().add(query);
  }

  /** Returns the time by which it must be called again. */
  long flush(long nowNanos) {
    if (unsent.size() == 1 && nowNanos < nextBatchNanos) {
      return nextBatchNanos;
    }
    if (!unsent.isEmpty() || nowNanos >= repeatNanos) {
      if (!unsent.isEmpty()) {
        nextBatchNanos = RegionContext.alignNanos(nowNanos, BATCH_INTERVAL_NANOS);
      }

      unrepeated.forEach(route::send);
      unrepeated.clear();
      unrepeated.addAll(unsent);
      unsent.forEach(route::send);
      unsent.clear();
      repeatNanos =
          unrepeated.isEmpty()
              ? Long.MAX_VALUE
              : RegionContext.alignNanos(nowNanos, REPEAT_DELAY_NANOS);
    }
    return repeatNanos;
  }
}
