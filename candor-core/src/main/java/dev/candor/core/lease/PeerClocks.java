package dev.candor.core.lease;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Pings watched peers, and translates their stamps into this node's clock. The same samples give
 * each peer's round trip and silence.
 */
public final class PeerClocks implements StateMachine {
  public static final long PING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  public static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int SAMPLE_COUNT = 20;

  private record Sample(long bootId, long pingNanos, long pongNanos, long roundTripNanos) {}

  private static final class Link {
    final ArrayDeque<Sample> samples = new ArrayDeque<>();
    long watchedNanos = Stamps.NONE;
    long usedNanos;
    boolean isWatched;
    long lastPongNanos;
    @Nullable Peer responder;
    long respondedNanos;

    /** The highest {@code pingNanos - pongNanos} of the samples. */
    long maxSkewNanos;
  }

  private final long bootId;
  private final Network network;
  private final Map<Address, Link> links = new LinkedHashMap<>();
  private long nextPingNanos = Stamps.NONE;
  private boolean hasWatchedLink;
  private LongConsumer lowerBoundListener = _ -> {};

  public PeerClocks(Peer self, Network network) {
    this.bootId = self.bootId();
    this.network = network;
  }

  /** Passes each result of {@link #translate} on; see {@link LeaseClock#checkLowerBound}. */
  public void setLowerBoundListener(LongConsumer listener) {
    lowerBoundListener = listener;
  }

  /** Pings {@code address} for the next {@link #WATCH_NANOS}, at once if it was not watched. */
  public void watch(Address address, long nowNanos) {
    Link link = useLink(address, nowNanos);
    if (!link.isWatched) {
      link.isWatched = true;
      hasWatchedLink = true;
      link.lastPongNanos = nowNanos;
      requestSample(address, nowNanos);
    }
    link.watchedNanos = nowNanos;
  }

  /** Pings {@code address} once, and keeps its samples for the next {@link #WATCH_NANOS}. */
  public void requestSample(Address address, long nowNanos) {
    useLink(address, nowNanos);
    network.send(address, new ClockMessage.Ping(nowNanos));
  }

  private Link useLink(Address address, long nowNanos) {
    Link link = links.computeIfAbsent(address, _ -> new Link());
    link.usedNanos = nowNanos;
    return link;
  }

  /**
   * Returns a local time no later than the instant at which {@code sender}'s clock read {@code
   * stampNanos}, or {@link Stamps#NONE} without a usable sample. Each sample gives a lower bound,
   * so the highest is used.
   */
  public long translate(Peer sender, long stampNanos) {
    long localNanos = Stamps.NONE;
    Link link = links.get(sender.address());
    if (link != null) {
      for (Sample sample : link.samples.reversed()) {
        long offsetNanos = stampNanos - sample.pongNanos;
        if (sample.bootId != sender.bootId()) {
          continue;
        }
        if (offsetNanos > 0
            && Stamps.translate(sample.pongNanos + link.maxSkewNanos, offsetNanos) <= localNanos) {
          // Older samples lose more to the drift allowance than the best of them could gain.
          break;
        }
        localNanos = Math.max(localNanos, Stamps.translate(sample.pingNanos, offsetNanos));
      }
    }
    lowerBoundListener.accept(localNanos);
    return localNanos;
  }

  /**
   * Returns the time since the last pong or the start of the watch, less the time for which this
   * node itself was paused; 0 if not watched.
   */
  public long getSilenceNanos(Address address, long nowNanos) {
    Link link = links.get(address);
    return link == null || !link.isWatched
        ? 0
        : Math.max(0, Math.min(nowNanos, nextPingNanos) - link.lastPongNanos);
  }

  /** Returns the node at {@code address} if it has answered within {@link #WATCH_NANOS}. */
  public @Nullable Peer findResponder(Address address, long nowNanos) {
    Link link = links.get(address);
    return link == null || nowNanos - link.respondedNanos > WATCH_NANOS ? null : link.responder;
  }

  /** Returns the lowest recent round trip, or {@code defaultNanos} without a sample. */
  public long getRoundTripNanos(Address address, long defaultNanos) {
    Link link = links.get(address);
    if (link == null || link.samples.isEmpty()) {
      return defaultNanos;
    }
    long lowestNanos = Long.MAX_VALUE;
    for (Sample sample : link.samples) {
      lowestNanos = Math.min(lowestNanos, sample.roundTripNanos);
    }
    return lowestNanos;
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (message instanceof ClockMessage.Ping ping) {
      network.send(
          sender.address(), new ClockMessage.Pong(sender.bootId(), ping.pingNanos(), nowNanos));
    } else if (message instanceof ClockMessage.Pong pong) {
      Link link = links.get(sender.address());
      long roundTripNanos = nowNanos - pong.pingNanos();
      if (link == null
          || pong.pingBootId() != bootId
          || roundTripNanos < 0
          || roundTripNanos > WATCH_NANOS) {
        return;
      }
      if (link.samples.size() == SAMPLE_COUNT) {
        link.samples.removeFirst();
      }
      link.samples.add(
          new Sample(sender.bootId(), pong.pingNanos(), pong.pongNanos(), roundTripNanos));
      link.maxSkewNanos = Long.MIN_VALUE;
      for (Sample sample : link.samples) {
        link.maxSkewNanos = Math.max(link.maxSkewNanos, sample.pingNanos - sample.pongNanos);
      }
      link.lastPongNanos = nowNanos;
      link.responder = sender;
      link.respondedNanos = nowNanos;
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (nowNanos >= nextPingNanos) {
      long pauseNanos = nowNanos - nextPingNanos;
      links
          .values()
          .forEach(
              link -> link.lastPongNanos = Math.min(nowNanos, link.lastPongNanos + pauseNanos));
      nextPingNanos = nowNanos + PING_INTERVAL_NANOS;
      links.values().removeIf(link -> nowNanos - link.usedNanos > WATCH_NANOS);
      Message ping = new ClockMessage.Ping(nowNanos);
      links.forEach(
          (address, link) -> {
            link.isWatched = nowNanos - link.watchedNanos <= WATCH_NANOS;
            if (link.isWatched) {
              network.send(address, ping);
            }
          });
      hasWatchedLink = links.values().stream().anyMatch(link -> link.isWatched);
    }
    return hasWatchedLink ? nextPingNanos : Long.MAX_VALUE;
  }
}
