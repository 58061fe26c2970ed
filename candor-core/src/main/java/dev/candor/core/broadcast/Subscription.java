package dev.candor.core.broadcast;

import dev.candor.core.delta.Delta;
import dev.candor.core.node.Address;
import dev.candor.core.repair.Cursor;
import dev.candor.core.repair.DeltaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One shard of a {@link Subscriber}: its backlog, and which of its repair requests are repeats. */
final class Subscription {
  /** For this long after a large delta left, a request for it is assumed to have crossed it. */
  static final long TRANSIT_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REQUEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int LARGE_BYTES = 4 << 10;

  /** A large delta that was sent, and the time by which it should have arrived. */
  private record Transit(long fromTick, long toTick, long arrivalNanos) {}

  final Feed feed;
  long renewedNanos;
  long epoch;

  /** The tick after which every change is unsent, or 0. */
  long backlogTick;

  /** The last request that was answered, and how long a repeat of it is ignored. */
  @Nullable Cursor requestCursor;

  long requestNanos;
  long backoffNanos;
  int lostRepairCount;

  /**
   * The backlog tick whose answer is a bulk delta, and is not computed again until it can be sent.
   */
  long blockedTick;

  private final List<Transit> transits = new ArrayList<>();

  Subscription(Feed feed) {
    this.feed = feed;
  }

  void recordSent(Delta delta, long transitNanos, long nowNanos) {
    if (delta.keyIds().getEncodedBytes() > LARGE_BYTES) {
      transits.removeIf(transit -> transit.arrivalNanos() <= nowNanos);
      // A request from inside a bulk delta is a different one, made for a child.
      long toTick = DeltaHistory.isBulk(delta) ? backlogTick + 1 : delta.toTick();
      transits.add(new Transit(delta.fromTick(), toTick, nowNanos + transitNanos));
    }
  }

  boolean isInTransit(long tick, long nowNanos) {
    return transits.stream()
        .anyMatch(
            transit ->
                transit.fromTick() <= tick
                    && tick < transit.toTick()
                    && nowNanos < transit.arrivalNanos());
  }

  /** An overloaded subscriber repeats a request while the answer waits in its socket. */
  boolean tryAcceptRequest(Cursor cursor, long nowNanos) {
    boolean isRepeat = cursor.equals(requestCursor);
    if (isRepeat && nowNanos - requestNanos < backoffNanos) {
      return false;
    }
    requestCursor = cursor;
    requestNanos = nowNanos;
    if (!isRepeat) {
      lostRepairCount = 0;
    } else if (backlogTick == 0) {
      lostRepairCount++;
    }
    backoffNanos = isRepeat ? Math.min(2 * backoffNanos, TRANSIT_NANOS) : MIN_BACKOFF_NANOS;
    return true;
  }

  /** Answers a request that came before this node had the bulk delta, without awaiting a repeat. */
  void resumeRequest(Address subscriber, Bundle bundle, long nowNanos) {
    if (requestCursor == null || nowNanos - requestNanos > REQUEST_LIFETIME_NANOS) {
      return;
    }
    long tick = requestCursor.tick();
    for (Bundle.Pending pending : bundle.listPending(feed.shard)) {
      if (DeltaHistory.isBulk(pending.delta())
          && !subscriber.equals(pending.source())
          && tick < pending.delta().toTick()
          && !isInTransit(tick, nowNanos)) {
        extendBacklog(tick);
      }
    }
  }

  void extendBacklog(long tick) {
    if (tick > 0 && (backlogTick == 0 || tick < backlogTick)) {
      backlogTick = tick;
    }
  }
}
