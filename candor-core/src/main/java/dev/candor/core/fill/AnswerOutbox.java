package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Batches answers by client, in order, and sends them as fast as each link drains. */
final class AnswerOutbox {
  private static final int MAX_BATCH_BYTES = 128 << 10;
  private static final long MAX_QUEUED_BYTES = 64 << 20;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The sender of a request. */
  record Client(Address address, int shard, @Nullable Address relayedFor) {}

  private static final class Backlog {
    final ArrayDeque<FillAnswer> answers = new ArrayDeque<>();
    Position position = Position.NONE;
    long byteCount;
    long progressNanos;
  }

  private final Network network;
  private final Map<Client, Backlog> backlogs = new LinkedHashMap<>();

  AnswerOutbox(Network network) {
    this.network = network;
  }

  /** Queues an answer read at {@code position}. Past the byte limit it is dropped as if lost. */
  void add(Client client, FillAnswer answer, Position position, long nowNanos) {
    Backlog backlog = backlogs.computeIfAbsent(client, key -> new Backlog());
    if (position.tick() > backlog.position.tick()) {
      if (backlog.position.isKnown()
          && backlog.position.lineage().incarnation() != position.lineage().incarnation()) {
        // The new position must not vouch for values of a history that was given up.
        backlog.answers.clear();
        backlog.byteCount = 0;
      }
      backlog.position = position;
    }
    if (backlog.answers.isEmpty()) {
      backlog.progressNanos = nowNanos;
    }
    if (backlog.byteCount < MAX_QUEUED_BYTES) {
      backlog.answers.add(answer);
      backlog.byteCount += answer.estimateBytes();
    }
  }

  void addEmpty(Client client, long queryId, FillStatus status, long nowNanos) {
    add(client, FillAnswer.createEmpty(queryId, status), Position.NONE, nowNanos);
  }

  /** Returns whether more than one batch waits for the client's link. */
  boolean isCongested(Client client) {
    Backlog backlog = backlogs.get(client);
    return backlog != null && backlog.byteCount > MAX_BATCH_BYTES;
  }

  /** Sends what the links take, and returns the time of the next attempt. */
  long flush(long nowNanos) {
    if (backlogs.isEmpty()) {
      return Long.MAX_VALUE;
    }
    backlogs.entrySet().removeIf(entry -> drainBacklog(entry.getKey(), entry.getValue(), nowNanos));
    return backlogs.isEmpty() ? Long.MAX_VALUE : nowNanos + RETRY_NANOS;
  }

  private boolean drainBacklog(Client client, Backlog backlog, long nowNanos) {
    while (!backlog.answers.isEmpty() && network.isWritable(client.address, Lane.FILL)) {
      List<FillAnswer> batch = new ArrayList<>();
      long remainingLimit = backlog.byteCount - MAX_BATCH_BYTES;
      // A frame is decoded only when complete, so a large answer starts a new one.
      while (!backlog.answers.isEmpty()
          && backlog.byteCount > remainingLimit
          && (batch.isEmpty() || !backlog.answers.getFirst().isLarge())) {
        batch.add(backlog.answers.removeFirst());
        backlog.byteCount -= batch.getLast().estimateBytes();
      }
      network.send(
          client.address,
          new FillMessage.Response(client.shard, backlog.position, client.relayedFor, batch));
      backlog.progressNanos = nowNanos;
    }
    return backlog.answers.isEmpty() || nowNanos - backlog.progressNanos > STALL_TIMEOUT_NANOS;
  }
}
