package dev.candor.client;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A watch at one edge. A stream's allowance for clock drift grows with its age, so a successor
 * replaces it at intervals, once that has a fresh snapshot which is no older. Not thread-safe.
 */
final class EdgeWatch implements AutoCloseable {
  static final long RENEWAL_INTERVAL_MILLIS = 60_000;
  private static final long SUCCESSOR_POLL_MILLIS = 10;

  private final Supplier<WatchStream> streams;
  private final long renewalIntervalMillis;
  private WatchStream stream;
  private @Nullable CompletableFuture<WatchStream> successor;
  private long renewalNanos;

  /** The versions of the last snapshot that was returned. */
  private List<Version> versions = List.of();

  private boolean isFresh;

  EdgeWatch(Supplier<WatchStream> streams, long renewalIntervalMillis) {
    this.streams = streams;
    this.renewalIntervalMillis = renewalIntervalMillis;
    stream = streams.get();
    scheduleRenewal();
  }

  /**
   * Waits for a change, and returns the fresh snapshot, or null if the edge has none.
   *
   * @throws IOException if the stream has ended, or has proved nothing for too long
   * @throws CandorException if the edge refused the watch
   */
  @Nullable Snapshot awaitChange() throws IOException, InterruptedException {
    while (true) {
      if (System.nanoTime() - renewalNanos >= 0) {
        openSuccessor();
      }
      Snapshot renewed = switchToSuccessor();
      if (renewed != null && !(isFresh && getVersions(renewed).equals(versions))) {
        return recordSnapshot(renewed);
      }
      WatchStream.Change change =
          stream.awaitChange(
              successor != null
                  ? SUCCESSOR_POLL_MILLIS
                  : TimeUnit.NANOSECONDS.toMillis(renewalNanos - System.nanoTime()) + 1);
      if (change != null) {
        return recordSnapshot(change.snapshot());
      }
    }
  }

  @Override
  public void close() {
    stream.close();
    closeSuccessor();
  }

  private void scheduleRenewal() {
    renewalNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(renewalIntervalMillis);
  }

  private void openSuccessor() {
    closeSuccessor();
    scheduleRenewal();
    // The token supplier may block, and the snapshot must still expire on time.
    successor = CompletableFuture.supplyAsync(streams, Thread::startVirtualThread);
  }

  /** Returns the successor's snapshot if it has replaced the stream, and otherwise null. */
  private @Nullable Snapshot switchToSuccessor() throws InterruptedException {
    if (successor == null || !successor.isDone()) {
      return null;
    }
    try {
      WatchStream opened = successor.get();
      WatchStream.Change change = opened.awaitChange(0);
      Snapshot snapshot = change == null ? null : change.snapshot();
      if (snapshot == null || hasOlderVersion(getVersions(snapshot))) {
        return null;
      }
      stream.close();
      stream = opened;
      successor = null;
      return snapshot;
    } catch (IOException | CandorException | ExecutionException _) {
      // The stream continues, and a reconnection reports a lasting failure.
      closeSuccessor();
      return null;
    }
  }

  private void closeSuccessor() {
    if (successor != null) {
      var _ = successor.thenAccept(WatchStream::close);
      successor = null;
    }
  }

  private boolean hasOlderVersion(List<Version> candidates) {
    return IntStream.range(0, versions.size())
        .anyMatch(index -> candidates.get(index).compareTo(versions.get(index)) < 0);
  }

  private @Nullable Snapshot recordSnapshot(@Nullable Snapshot snapshot) {
    isFresh = snapshot != null;
    versions = snapshot == null ? versions : getVersions(snapshot);
    return snapshot;
  }

  private static List<Version> getVersions(Snapshot snapshot) {
    return snapshot.entries().stream().map(Entry::version).toList();
  }
}
