package dev.candor.client;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stream of consistent snapshots from {@link Session#watchKeys}. If its edge fails, is silent or
 * stays stale, it continues at the next edge, and never with older versions.
 */
public final class Watch implements AutoCloseable {
  /** Receives a watch's events, one at a time, on its thread. An exception ends the watch. */
  public interface Listener {
    /**
     * Takes the current snapshot; a slow listener skips the ones between. Its {@link
     * Snapshot#inputs} is empty.
     */
    void onSnapshot(Snapshot snapshot);

    /** Reports that no snapshot is known to be fresh, until the next {@link #onSnapshot}. */
    void onStale();

    /**
     * Reports a refusal that a retry cannot change, such as an expired token. The watch has ended.
     */
    void onFailure(CandorException failure);
  }

  /** Selects the next edge, and returns a source of streams at it. */
  interface Connector {
    Supplier<WatchStream> selectEdge();
  }

  private static final long MAX_BACKOFF_MILLIS = 200;

  private final Connector connector;
  private final Consumer<Snapshot> snapshotListener;
  private final Listener listener;
  private final Thread thread;
  private volatile boolean isClosed;
  private boolean isStale;

  Watch(
      Connector connector,
      Consumer<Snapshot> snapshotListener,
      Listener listener,
      Consumer<Watch> endListener) {
    this.connector = connector;
    this.snapshotListener = snapshotListener;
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
        CandorException refusal = followEdge();
        reportStale();
        if (refusal != null && !isClosed) {
          listener.onFailure(refusal);
          return;
        }
        Thread.sleep(
            ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MILLIS / 2, MAX_BACKOFF_MILLIS));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Follows one edge. Returns a final refusal, or null if the next edge may answer. */
  private @Nullable CandorException followEdge() throws InterruptedException {
    EdgeWatch stream;
    try {
      stream = new EdgeWatch(connector.selectEdge(), EdgeWatch.RENEWAL_INTERVAL_MILLIS);
    } catch (RuntimeException exception) {
      return new CandorException(
          "cannot create the request of a watch: " + exception, 0, exception);
    }
    try (stream) {
      while (!isClosed) {
        Snapshot snapshot;
        try {
          snapshot = stream.awaitChange();
        } catch (IOException _) {
          return null;
        } catch (CandorException failure) {
          return RequestExecutor.isTransient(failure) ? null : failure;
        }
        if (snapshot == null) {
          reportStale();
        } else if (!isClosed) {
          reportSnapshot(snapshot);
        }
      }
      return null;
    }
  }

  private void reportSnapshot(Snapshot snapshot) {
    snapshotListener.accept(snapshot);
    isStale = false;
    listener.onSnapshot(snapshot);
  }

  private void reportStale() {
    if (!isStale && !isClosed) {
      isStale = true;
      listener.onStale();
    }
  }
}
