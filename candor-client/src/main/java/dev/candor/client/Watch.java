package dev.candor.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stream of consistent snapshots from {@link Session#watchKeys}. If its edge fails, is silent or
 * stays stale, it continues at the next edge, and never with older versions.
 */
public final class Watch implements AutoCloseable {
  /** Receives a watch's events, one at a time, on its thread. An exception ends the watch. */
  public interface Listener {
    /** Takes the current snapshot. Its {@link Snapshot#inputs} is empty. */
    void onSnapshot(Snapshot snapshot);

    /** Reports that no snapshot is known to be fresh, until the next {@link #onSnapshot}. */
    void onStale();

    /**
     * Reports a refusal that a retry cannot change, such as an expired token. The watch has ended.
     */
    void onFailure(CandorException failure);
  }

  /** Opens the stream at the next edge. */
  interface Connector {
    InputStream openStream() throws IOException, InterruptedException;
  }

  /** Twice the interval of an edge's heartbeats. */
  private static final long SILENCE_TIMEOUT_MILLIS = 1_000;

  private static final long STALE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BACKOFF_MILLIS = 200;

  private final Connector connector;
  private final Consumer<VersionVector> versionListener;
  private final Listener listener;
  private final Thread thread;
  private volatile boolean isClosed;
  private boolean isStale;

  Watch(
      Connector connector,
      Consumer<VersionVector> versionListener,
      Listener listener,
      Consumer<Watch> endListener) {
    this.connector = connector;
    this.versionListener = versionListener;
    this.listener = listener;
    thread =
        Thread.ofVirtual()
            .name("candor-watch")
            .unstarted(
                () -> {
                  try {
                    followEdges();
                  } finally {
                    endListener.accept(this);
                  }
                });
  }

  void start() {
    thread.start();
  }

  /** Ends the watch, and interrupts a listener that is running. */
  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void followEdges() {
    try {
      while (!isClosed) {
        try (InputStream stream = connector.openStream()) {
          readEvents(new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8)));
        } catch (IOException | ExecutionException | TimeoutException _) {
          // The next edge may answer.
        } catch (CandorException failure) {
          if (!RequestExecutor.isTransient(failure)) {
            reportStale();
            listener.onFailure(failure);
            return;
          }
        }
        reportStale();
        Thread.sleep(
            ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS / 2, MAX_BACKOFF_MILLIS));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns when the stream ends or has been stale for too long. */
  private void readEvents(BufferedReader reader)
      throws InterruptedException, ExecutionException, TimeoutException {
    long freshNanos = System.nanoTime();
    Map<String, String> fields = new HashMap<>();
    for (String line = readLine(reader); line != null && !isClosed; line = readLine(reader)) {
      String[] field = line.split(": ?", 2);
      if (field.length == 2) {
        fields.put(field[0], field[1]);
      } else {
        dispatchEvent(fields.getOrDefault("event", ""), fields.getOrDefault("data", ""));
        fields.clear();
      }
      if (!isStale) {
        freshNanos = System.nanoTime();
      } else if (System.nanoTime() - freshNanos > STALE_TIMEOUT_NANOS) {
        return;
      }
    }
  }

  private void dispatchEvent(String name, String data) {
    if (name.equals("snapshot")) {
      Snapshot snapshot = Snapshot.parse(data.getBytes(StandardCharsets.UTF_8), "");
      versionListener.accept(
          new VersionVector(snapshot.entries().stream().map(Entry::version).toList()));
      isStale = false;
      listener.onSnapshot(snapshot);
    } else if (name.equals("stale")) {
      reportStale();
    }
  }

  private void reportStale() {
    if (!isStale && !isClosed) {
      isStale = true;
      listener.onStale();
    }
  }

  /** The JDK's HTTP client has no read timeout for a body. Closing the stream ends the read. */
  private static @Nullable String readLine(BufferedReader reader)
      throws InterruptedException, ExecutionException, TimeoutException {
    FutureTask<Optional<String>> line =
        new FutureTask<>(() -> Optional.ofNullable(reader.readLine()));
    Thread.startVirtualThread(line);
    return line.get(SILENCE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).orElse(null);
  }
}
