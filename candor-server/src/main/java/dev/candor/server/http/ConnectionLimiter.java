package dev.candor.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.group.ChannelGroup;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Enforces {@code http.max_connections}. At the limit, a new connection replaces the one that has
 * been idle longest. Time is a count of ticks, so a request costs no clock read. Thread-safe.
 */
final class ConnectionLimiter {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** The client of a more recently used connection is likely to be sending a request on it. */
  private static final int MIN_IDLE_TICKS = 4;

  private static final long BUSY = Long.MAX_VALUE;
  private static final AttributeKey<Activity> ACTIVITY =
      AttributeKey.valueOf(Activity.class, "activity");

  /** Whether a connection has a request in progress. Only its event loop changes that. */
  final class Activity {
    private final Channel channel;
    private final AtomicLong idleSinceTick = new AtomicLong(currentTick.get());

    private Activity(Channel channel) {
      this.channel = channel;
    }

    /** With true, restarts the idle time. */
    void setIdle(boolean isIdle) {
      idleSinceTick.setOpaque(isIdle ? currentTick.get() : BUSY);
    }

    private boolean isEvictable() {
      if (currentTick.get() - idleSinceTick.getOpaque() < MIN_IDLE_TICKS) {
        return false;
      }
      ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
      return output != null && output.totalPendingWriteBytes() == 0;
    }
  }

  private record Candidate(Activity activity, long idleSinceTick) {}

  private final ChannelGroup connections;
  private final int maxCount;

  /** Bounds the connections above {@code maxCount} while a loop is late with its evictions. */
  private final int maxExcessCount;

  private final AtomicLong currentTick = new AtomicLong();

  /** The connections that were selected for eviction, and that their loops have yet to close. */
  private final AtomicInteger evictingCount = new AtomicInteger();

  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();
  private long lastScanTick;

  /** Takes the group to which the caller adds each admitted connection. */
  ConnectionLimiter(ChannelGroup connections, int maxCount) {
    this.connections = connections;
    this.maxCount = maxCount;
    maxExcessCount = 128 + maxCount / 16;
  }

  /** Returns null for an HTTP/2 stream, and for a connection that was not admitted. */
  static @Nullable Activity findActivity(Channel channel) {
    return channel instanceof Http2StreamChannel ? null : channel.attr(ACTIVITY).get();
  }

  /** Must run once in each {@link #TICK_INTERVAL}. */
  synchronized void advanceTick() {
    currentTick.incrementAndGet();
    if (connections.size() < maxCount / 2) {
      candidates.clear();
    }
  }

  /** Returns whether {@code channel} is within the limit, or takes an idle connection's slot. */
  boolean tryAdmit(Channel channel) {
    int count = connections.size();
    if (count >= maxCount && (count - maxCount >= maxExcessCount || !evictIdleConnection())) {
      return false;
    }
    channel.attr(ACTIVITY).set(new Activity(channel));
    return true;
  }

  private boolean evictIdleConnection() {
    Activity victim = pollCandidate();
    if (victim == null) {
      return false;
    }
    evictingCount.incrementAndGet();
    victim.channel.eventLoop().execute(() -> closeIfEvictable(victim));
    return true;
  }

  /** Runs on the victim's loop, where no request can start between the check and the close. */
  private void closeIfEvictable(Activity victim) {
    if (victim.isEvictable()) {
      victim.setIdle(false);
      var _ = victim.channel.close();
      var _ = victim.channel.closeFuture().addListener(_ -> evictingCount.decrementAndGet());
    } else if (connections.size() - evictingCount.decrementAndGet() > maxCount) {
      var _ = evictIdleConnection();
    }
  }

  private synchronized @Nullable Activity pollCandidate() {
    while (!candidates.isEmpty() || scanConnections()) {
      Candidate candidate = candidates.remove();
      if (candidate.activity.idleSinceTick.getOpaque() == candidate.idleSinceTick
          && candidate.activity.isEvictable()) {
        return candidate.activity;
      }
    }
    return null;
  }

  /** Lists the evictable connections at most once a tick, and returns whether it found any. */
  private boolean scanConnections() {
    long tick = currentTick.get();
    if (tick != lastScanTick) {
      lastScanTick = tick;
      connections.stream()
          .map(channel -> channel.attr(ACTIVITY).get())
          .filter(Activity::isEvictable)
          .map(activity -> new Candidate(activity, activity.idleSinceTick.getOpaque()))
          .sorted(Comparator.comparingLong(Candidate::idleSinceTick))
          .forEachOrdered(candidates::add);
    }
    return !candidates.isEmpty();
  }
}
