package dev.candor.server.log;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.candor.core.cache.MemoryBudget;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records to a file on a thread of its own. A caller never waits for the disk: a record
 * that the queue or the file has no room for is dropped and counted. Thread-safe.
 */
public final class JsonLinesFile implements AutoCloseable {
  /** The file name that stands for standard output. */
  private static final Path STANDARD_OUTPUT = Path.of("-");

  private static final Logger LOGGER = LoggerFactory.getLogger(JsonLinesFile.class);
  private static final int MAX_LINES_PER_WRITE = 1_024;
  private static final int CLOSE_TIMEOUT_SECONDS = 3;
  private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator("");

  /** One record, which is formatted on the file's thread. */
  public interface Line {
    void writeFields(JsonGenerator generator) throws IOException;

    /** Returns the heap that this record holds beyond what the queue's count allows for each. */
    default int getExcessBytes() {
      return 0;
    }
  }

  private final Path file;
  private final Duration batchDelay;
  private final BlockingQueue<Line> lines;
  private final MemoryBudget excessBytes;
  private final AtomicLong droppedCount = new AtomicLong();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final AtomicBoolean isReopenPending = new AtomicBoolean();
  private final ScheduledExecutorService thread;
  private OutputStream output;

  /**
   * Opens {@code file}, or creates it unreadable to other users, since lines name clients and keys.
   *
   * @param maxExcessBytes the limit on the queued records' {@link Line#getExcessBytes}
   * @param batchDelay how long a record waits for others, which saves wake-ups and system calls
   */
  public JsonLinesFile(Path file, int maxQueuedCount, long maxExcessBytes, Duration batchDelay)
      throws IOException {
    excessBytes = new MemoryBudget(maxExcessBytes);
    this.file = file;
    this.batchDelay = batchDelay;
    lines = new LinkedBlockingQueue<>(maxQueuedCount);
    output = openFile();
    thread =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("log-writer").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  public void append(Line line) {
    if (!offerLine(line)) {
      recordDrop(1, "its queue is full");
    } else if (!isFlushScheduled.get() && !isFlushScheduled.getAndSet(true)) {
      var _ = thread.schedule(this::flushLines, batchDelay.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  public long getDroppedCount() {
    return droppedCount.get();
  }

  /** Continues in a new file of the same name, after log rotation. A failure keeps the old one. */
  public void reopen() {
    isReopenPending.set(true);
    thread.execute(this::flushLines);
  }

  /** Writes the queued lines, unless the file's reader or disk stalls for the close timeout. */
  @Override
  public void close() throws IOException {
    thread.execute(this::flushLines);
    thread.shutdown();
    try {
      if (thread.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        closeFile(output);
      } else {
        LOGGER.warn("Closing the log {} with over {} lines unwritten", file, lines.size());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean offerLine(Line line) {
    int byteCount = line.getExcessBytes();
    if (!excessBytes.tryReserve(byteCount)) {
      return false;
    }
    boolean isQueued = lines.offer(line);
    if (!isQueued) {
      excessBytes.release(byteCount);
    }
    return isQueued;
  }

  private OutputStream openFile() throws IOException {
    try {
      return file.equals(STANDARD_OUTPUT)
          ? System.out
          : Channels.newOutputStream(
              Files.newByteChannel(
                  file,
                  Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
                  PosixFilePermissions.asFileAttribute(
                      PosixFilePermissions.fromString("rw-r-----"))));
    } catch (IOException e) {
      throw new IOException("cannot append to the log " + file + ": " + e, e);
    }
  }

  private void closeFile(OutputStream stream) throws IOException {
    if (!file.equals(STANDARD_OUTPUT)) {
      stream.close();
    }
  }

  private void flushLines() {
    isFlushScheduled.set(false);
    List<Line> batch = new ArrayList<>();
    do {
      if (isReopenPending.getAndSet(false)) {
        replaceFile();
      }
      batch.clear();
      lines.drainTo(batch, MAX_LINES_PER_WRITE);
      try {
        // One write of whole lines, so that a crash leaves no partial line.
        output.write(formatLines(batch));
      } catch (IOException e) {
        recordDrop(batch.size(), e.toString());
      }
      excessBytes.release(batch.stream().mapToLong(Line::getExcessBytes).sum());
    } while (!lines.isEmpty());
  }

  private void replaceFile() {
    try {
      OutputStream previous = output;
      output = openFile();
      closeFile(previous);
    } catch (IOException e) {
      LOGGER.error("Cannot reopen a log: {}", e.getMessage());
    }
  }

  private static byte[] formatLines(List<Line> batch) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON.createGenerator(buffer)) {
      for (Line line : batch) {
        generator.writeStartObject();
        line.writeFields(generator);
        generator.writeEndObject();
        generator.writeRaw('\n');
      }
    }
    return buffer.toByteArray();
  }

  private void recordDrop(int lineCount, String cause) {
    if (droppedCount.getAndAdd(lineCount) == 0) {
      LOGGER.warn("The log {} is incomplete: {}", file, cause);
    }
  }
}
