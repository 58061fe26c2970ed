package dev.candor.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of one or more ports. At the limit, a new connection replaces the one that
 * has been idle longest, or else one of a client that has far more than its own. Time is a count of
 * ticks, so a request costs no clock read. Thread-safe.
 */
public final class ConnectionLimiter {
  static final Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** The client of a more recently used connection is likely to be sending a request on it. */
  private static final int MIN_IDLE_TICKS = 4;

  /** A client with up to {@code maxCount} divided by this keeps its busy connections. */
  private static final int PROTECTED_DIVISOR = 64;

  private static final AttributeKey<Activity> ACTIVITY =
      AttributeKey.valueOf(Activity.class, "activity");

  /** Whether a connection has a request in progress. Only its event loop changes that. */
  final class Activity {
    private final Channel channel;
    private final long clientId;

    /** The tick of the last change, or its complement while the connection is busy. */
    private final AtomicLong state = new AtomicLong(currentTick.get());

    /** Guarded by the limiter. */
    private boolean isDisplaced;

    private Activity(Channel channel) {
      this.channel = channel;
      clientId = computeClientId(channel);
    }

    /** With true, restarts the idle time. */
    void setIdle(boolean isIdle) {
      state.setOpaque(isIdle ? currentTick.get() : ~currentTick.get());
    }

    private boolean isEvictable() {
      long idleSinceTick = state.getOpaque();
      if (idleSinceTick < 0 || currentTick.get() - idleSinceTick < MIN_IDLE_TICKS) {
        return false;
      }
      ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
      return output != null && output.totalPendingWriteBytes() == 0;
    }
  }

  private record Candidate(Activity activity, long state) {
    long getChangeTick() {
      return state < 0 ? ~state : state;
    }
  }

  private final Set<Activity> connections = ConcurrentHashMap.newKeySet();
  private final int maxCount;

  /** Bounds the connections above {@code maxCount} while a loop is late with its evictions. */
  private final int maxExcessCount;

  private final AtomicLong currentTick = new AtomicLong();

  /** The connections that were selected for eviction, and that their loops have yet to close. */
  private final AtomicInteger evictingCount = new AtomicInteger();

  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>();

  /** Each client's connections at the last scan, and since. The longest unchanged come first. */
  private final Map<Long, ArrayDeque<Activity>> connectionsByClient = new HashMap<>();

  /** The values of {@link #connectionsByClient} that were too large to be protected. */
  private List<ArrayDeque<Activity>> largeClients = List.of();

  private long lastScanTick = -1;
  private long lastTickNanos = System.nanoTime();

  public ConnectionLimiter(int maxCount) {
    this.maxCount = maxCount;
    maxExcessCount = 128 + maxCount / 16;
  }

  /** Returns null for an HTTP/2 stream, and for a connection that was not admitted. */
  static @Nullable Activity findActivity(Channel channel) {
    return channel instanceof Http2StreamChannel ? null : channel.attr(ACTIVITY).get();
  }

  int getMaxCount() {
    return maxCount;
  }

  /** Each port must run this once in each {@link #TICK_INTERVAL}. */
  synchronized void advanceTick() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastTickNanos >= TICK_INTERVAL.toNanos()) {
      lastTickNanos = nowNanos;
      currentTick.incrementAndGet();
      if (connections.size() < maxCount / 2) {
        clearScan();
      }
    }
  }

  /** Returns whether {@code channel} is within the limit, or takes another connection's slot. */
  boolean tryAdmit(Channel channel) {
    int count = connections.size();
    Activity activity = new Activity(channel);
    if (count >= maxCount
        && (count - maxCount >= maxExcessCount
            || !(evictIdleConnection() || displaceConnection(activity)))) {
      return false;
    }
    channel.attr(ACTIVITY).set(activity);
    connections.add(activity);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(activity));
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
      countEviction(victim);
    } else if (connections.size() - evictingCount.decrementAndGet() > maxCount) {
      var _ = evictIdleConnection();
    }
  }

  private boolean displaceConnection(Activity successor) {
    Activity victim = pollLargestClient(successor);
    if (victim == null) {
      return false;
    }
    evictingCount.incrementAndGet();
    HttpServer.abortConnection(victim.channel);
    countEviction(victim);
    return true;
  }

  private void countEviction(Activity victim) {
    var _ = victim.channel.closeFuture().addListener(_ -> evictingCount.decrementAndGet());
  }

  private synchronized @Nullable Activity pollCandidate() {
    while (!candidates.isEmpty() || scanConnections()) {
      Candidate candidate = candidates.remove();
      if (candidate.activity.state.getOpaque() == candidate.state
          && candidate.activity.isEvictable()) {
        return candidate.activity;
      }
    }
    return null;
  }

  /**
   * Returns a connection of the largest client, if that has over twice as many as {@code
   * successor}'s will. The factor keeps two clients from closing each other's connections in turn.
   */
  private synchronized @Nullable Activity pollLargestClient(Activity successor) {
    ArrayDeque<Activity> own = connectionsByClient.get(successor.clientId);
    int protectedCount =
        Math.max(maxCount / PROTECTED_DIVISOR, 2 * (own == null ? 1 : own.size() + 1));
    ArrayDeque<Activity> largest =
        largeClients.stream().max(Comparator.comparingInt(ArrayDeque::size)).orElse(null);
    while (largest != null && largest.size() > protectedCount) {
      Activity victim = largest.remove();
      if (victim.channel.isOpen()) {
        victim.isDisplaced = true;
        addToClient(successor);
        return victim;
      }
    }
    return null;
  }

  /** Lists the connections at most once a tick, and returns whether any is evictable. */
  private boolean scanConnections() {
    long tick = currentTick.get();
    if (tick != lastScanTick) {
      lastScanTick = tick;
      clearScan();
      connections.stream()
          .filter(activity -> !activity.isDisplaced)
          .map(activity -> new Candidate(activity, activity.state.getOpaque()))
          .sorted(Comparator.comparingLong(Candidate::getChangeTick))
          .forEachOrdered(
              candidate -> {
                addToClient(candidate.activity);
                if (candidate.activity.isEvictable()) {
                  candidates.add(candidate);
                }
              });
      largeClients =
          connectionsByClient.values().stream()
              .filter(client -> client.size() > maxCount / PROTECTED_DIVISOR)
              .toList();
    }
    return !candidates.isEmpty();
  }

  private void addToClient(Activity activity) {
    connectionsByClient.computeIfAbsent(activity.clientId, _ -> new ArrayDeque<>(1)).add(activity);
  }

  private void clearScan() {
    candidates.clear();
    connectionsByClient.clear();
    largeClients = List.of();
  }

  /** Returns an IPv4 address, or the first 64 bits of an IPv6 one, whose rest a host chooses. */
  private static long computeClientId(Channel channel) {
    if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
      return 0;
    }
    ByteBuffer address = ByteBuffer.wrap(remote.getAddress().getAddress());
    return address.remaining() == Integer.BYTES ? address.getInt() : address.getLong();
  }
}
