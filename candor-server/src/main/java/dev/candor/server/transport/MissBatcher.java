package dev.candor.server.transport;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;

/**
 * Holds the datagrams of regional misses, so that those for one peer share a packet. With scarce
 * processors, more misses then make the packets larger instead of more numerous
 * (journal/miss-path.md).
 */
final class MissBatcher {
  /** At full contention, a packet and a message take these times from a token bucket. */
  private static final long PACKET_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

  private static final long MESSAGE_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** The size of the bucket, so that only a sustained rate delays messages. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A query and its answer together stay below the 50 ms after which the query is repeated. */
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(24);

  /** This many messages fill their packets, so a longer delay would save none. */
  static final int MAX_MESSAGE_COUNT = 512;

  private final DoubleSupplier contention;
  private final BiConsumer<Address, Message> sender;
  private final Map<Address, List<Message>> messagesByPeer = new LinkedHashMap<>();
  private int messageCount;
  private long nextFlushNanos = Long.MIN_VALUE;

  /** Creates a batcher whose delays scale with {@code contention}, which is 0 to 1. */
  MissBatcher(DoubleSupplier contention, BiConsumer<Address, Message> sender) {
    this.contention = contention;
    this.sender = sender;
  }

  /** Sends {@code message} with the next batch if it belongs to a miss, and otherwise at once. */
  void sendMessage(Address destination, Message message) {
    if (message instanceof RegionMessage.Query
        || message instanceof RegionMessage.Answer
        || message instanceof RegionMessage.Refusal
        || message instanceof RegionMessage.KeyRequest) {
      messagesByPeer.computeIfAbsent(destination, _ -> new ArrayList<>()).add(message);
      messageCount++;
    } else {
      sender.accept(destination, message);
    }
  }

  /** Sends the batch if it is due. Returns the time until it is, or 0 if no message is held. */
  long flushIfDue(long nowNanos) {
    if (messageCount == 0) {
      return 0;
    }
    if (nowNanos < nextFlushNanos && messageCount < MAX_MESSAGE_COUNT) {
      return nextFlushNanos - nowNanos;
    }
    long costNanos = messagesByPeer.size() * PACKET_COST_NANOS + messageCount * MESSAGE_COST_NANOS;
    nextFlushNanos =
        Math.min(
            Math.max(nextFlushNanos, nowNanos - BURST_NANOS)
                + (long) (costNanos * contention.getAsDouble()),
            nowNanos + MAX_DELAY_NANOS);
    flushMessages();
    return 0;
  }

  void flushMessages() {
    messagesByPeer.forEach(
        (peer, messages) -> messages.forEach(message -> sender.accept(peer, message)));
    messagesByPeer.clear();
    messageCount = 0;
  }
}
