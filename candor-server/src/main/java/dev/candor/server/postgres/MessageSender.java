package dev.candor.server.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the messages of {@link MisplacedRows} to one shard. It has its own thread, so that a silent
 * database delays no other shard's messages. Thread-safe.
 */
final class MessageSender {
  static final Duration SEND_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(MessageSender.class);
  private static final int MAX_MESSAGE_LENGTH = 32 << 10;

  /** Of all senders together. */
  private static final int MAX_PENDING_COUNT = 65_536;

  private final SourceContext context;
  private final PrimaryLocator locator;
  private final int shard;
  private final Runnable lossListener;
  private final BlockingQueue<String> pendingLines = new LinkedBlockingQueue<>();
  private final int capacity;
  private final Thread thread;
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /** {@code lossListener} runs when queued lines could not be sent. */
  MessageSender(SourceContext context, PrimaryLocator locator, int shard, Runnable lossListener) {
    this.context = context;
    this.locator = locator;
    this.shard = shard;
    this.lossListener = lossListener;
    capacity = MAX_PENDING_COUNT / Math.max(1, context.config().shards().size() - 1);
    thread = Thread.ofVirtual().name("postgres-messages").unstarted(this::sendPendingLines);
  }

  void startThread() {
    thread.start();
  }

  void stopThread() {
    thread.interrupt();
  }

  /** Returns false if the queue is full. */
  boolean offerLine(String line) {
    return pendingLines.size() < capacity && pendingLines.add(line);
  }

  /** Queues {@code line} even beyond the capacity, unless it is pending already. */
  void addRequest(String line) {
    if (!pendingLines.contains(line)) {
      pendingLines.add(line);
    }
  }

  /**
   * Sends {@code lines} about the database of {@code holderShard}, on the calling thread. Returns
   * false if some may be lost.
   */
  boolean sendLines(int holderShard, List<String> lines) {
    try {
      for (Iterator<String> remaining = lines.iterator(); remaining.hasNext(); ) {
        if (Thread.currentThread().isInterrupted()) {
          return false;
        }
        var message = new StringBuilder().append(holderShard);
        while (remaining.hasNext() && message.length() < MAX_MESSAGE_LENGTH) {
          message.append('\n').append(remaining.next());
        }
        MisplacedRows.emitMessage(
            locator.findDatabase(shard), context.config(), message.toString());
        hasFailed.set(false);
      }
      return true;
    } catch (SQLException e) {
      if (!hasFailed.getAndSet(true) && !Thread.currentThread().isInterrupted()) {
        LOGGER.warn(
            "Cannot compare the placement of rows with shard {}: {}", shard, e.getMessage());
      }
      return false;
    }
  }

  private void sendPendingLines() {
    try {
      while (true) {
        List<String> lines = new ArrayList<>(List.of(pendingLines.take()));
        pendingLines.drainTo(lines);
        if (!sendLines(context.node().origin().shard(), lines)) {
          lossListener.run();
        }
        Thread.sleep(SEND_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
