package dev.candor.server.output;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Passes lines to a stream on a thread of its own, so that no writer waits for that stream. A full
 * queue drops its oldest lines, because the last ones explain an exit. Thread-safe.
 */
public final class QueuedOutput extends OutputStream {
  private static final int LINE_OVERHEAD_BYTES = 32;

  /** A longer line is queued in parts. */
  private static final int MAX_LINE_BYTES = 64 << 10;

  private final OutputStream target;
  private final int maxQueuedBytes;
  private final ByteArrayOutputStream partialLine = new ByteArrayOutputStream();
  private final ArrayDeque<byte[]> lines = new ArrayDeque<>();
  private int queuedBytes;
  private boolean isWriting;
  private long droppedCount;

  /** The {@code droppedCount} that {@code target} has been told. Confined to the writer thread. */
  private long reportedCount;

  private QueuedOutput(OutputStream target, int maxQueuedBytes) {
    this.target = target;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  public static QueuedOutput start(OutputStream target, int maxQueuedBytes) {
    QueuedOutput output = new QueuedOutput(target, maxQueuedBytes);
    Thread.ofPlatform().daemon().name("stderr-writer").start(output::writeLines);
    return output;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    int start = offset;
    for (int end = offset + 1; end <= offset + length; end++) {
      if (bytes[end - 1] == '\n' || partialLine.size() + end - start >= MAX_LINE_BYTES) {
        partialLine.write(bytes, start, end - start);
        enqueuePartialLine();
        start = end;
      }
    }
    partialLine.write(bytes, start, offset + length - start);
  }

  public synchronized long getDroppedCount() {
    return droppedCount;
  }

  /** Returns whether the stream has taken everything within {@code timeout}. */
  public synchronized boolean awaitWritten(Duration timeout) throws InterruptedException {
    if (partialLine.size() > 0) {
      enqueuePartialLine();
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while ((isWriting || !lines.isEmpty()) && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return !isWriting && lines.isEmpty();
  }

  private synchronized void enqueuePartialLine() {
    lines.add(partialLine.toByteArray());
    queuedBytes += partialLine.size() + LINE_OVERHEAD_BYTES;
    partialLine.reset();
    while (queuedBytes > maxQueuedBytes) {
      var _ = removeOldestLine();
      droppedCount++;
    }
    notifyAll();
  }

  private synchronized byte[] removeOldestLine() {
    byte[] line = lines.remove();
    queuedBytes -= line.length + LINE_OVERHEAD_BYTES;
    return line;
  }

  private synchronized byte[] takeLine() throws InterruptedException {
    isWriting = false;
    while (lines.isEmpty()) {
      notifyAll();
      wait();
    }
    isWriting = true;
    return removeOldestLine();
  }

  private void writeLines() {
    try {
      while (true) {
        writeLine(takeLine());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeLine(byte[] line) {
    try {
      long count = getDroppedCount();
      if (count > reportedCount) {
        target.write(
            "%s WARN Dropped %d log lines, because standard error did not accept them%n"
                .formatted(Instant.now(), count - reportedCount)
                .getBytes(StandardCharsets.US_ASCII));
        reportedCount = count;
      }
      target.write(line);
    } catch (IOException _) {
      synchronized (this) {
        droppedCount++;
      }
    }
  }
}
