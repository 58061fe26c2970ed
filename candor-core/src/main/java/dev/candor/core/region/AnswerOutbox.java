package dev.candor.core.region;

import dev.candor.client.Version;
import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.wire.Lane;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends answers to other edges: small ones at once, and large ones as fast as each connection
 * drains.
 */
final class AnswerOutbox {
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** A repeated query adds no second answer to the queue. */
  private record Subject(Address address, String key, Version version) {}

  private record Queued(RegionMessage.Answer answer, long expiryNanos) {}

  private final Network network;
  private final Map<Subject, Queued> queue = new LinkedHashMap<>();
  private final HeapSize heap;
  private final MemoryBudget queuedBytes;

  AnswerOutbox(Network network, HeapPool memory) {
    this.network = network;
    heap = memory.getHeapSize();
    queuedBytes = memory.createBudget(HeapShare.QUEUED_ANSWERS, MAX_QUEUED_BYTES);
  }

  /** Past the byte limit, the query is refused. */
  void send(Address address, RegionMessage.Answer answer, long nowNanos) {
    Fill fill = answer.fill();
    if (answer.lane() == Lane.DATAGRAM
        || (queue.isEmpty() && network.isWritable(address, Lane.FILL))) {
      network.send(address, answer);
    } else if (queuedBytes.isFull()) {
      network.send(address, new RegionMessage.Refusal(answer.shard(), fill.key()));
    } else if (queue.putIfAbsent(
            new Subject(address, fill.key(), fill.getVersion()),
            new Queued(answer, nowNanos + Stamps.LEASE_NANOS))
        == null) {
      queuedBytes.reserveUnconditionally(heap.getPaddedBytes(fill.estimateBytes()));
    }
  }

  /** Needs no timer: a connection that becomes writable causes a poll. */
  void flush(long nowNanos) {
    if (!queue.isEmpty()) {
      queue
          .entrySet()
          .removeIf(entry -> sendOrExpire(entry.getKey().address, entry.getValue(), nowNanos));
    }
  }

  private boolean sendOrExpire(Address address, Queued queued, long nowNanos) {
    if (nowNanos < queued.expiryNanos) {
      if (!network.isWritable(address, Lane.FILL)) {
        return false;
      }
      network.send(address, queued.answer);
    }
    queuedBytes.release(heap.getPaddedBytes(queued.answer.fill().estimateBytes()));
    return true;
  }
}
