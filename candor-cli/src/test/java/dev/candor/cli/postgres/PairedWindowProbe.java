package dev.candor.cli.postgres;

import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Measures the stale windows of several keys that one commit changes. Each key is polled every
 * millisecond without waiting for earlier polls, because a poll that waits for a fill would delay
 * the next one. A refusal counts as stale.
 */
final class PairedWindowProbe {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  private record Poll(long sentNanos, long answeredNanos, boolean isFresh, boolean isRefused) {}

  /** The results of one key, in microseconds from the commit. */
  private static final class KeyResults {
    final String key;

    /** Until the poll after the last stale one was sent. */
    final Histogram windowMicros = new Histogram(3);

    /** Until the first answer with the new value arrived. */
    final Histogram visibleMicros = new Histogram(3);

    final List<Future<Poll>> polls = new ArrayList<>();
    volatile boolean hasFreshAnswer;
    int refusalCount;

    KeyResults(String key) {
      this.key = key;
    }
  }

  private final PostgresCluster cluster;
  private final ExecutorService threads;
  private final List<KeyResults> results;

  PairedWindowProbe(PostgresCluster cluster, ExecutorService threads, List<String> keys) {
    this.cluster = cluster;
    this.threads = threads;
    results = keys.stream().map(KeyResults::new).toList();
  }

  /** Call when the commit has returned. Only the new bodies contain {@code expectedText}. */
  void measureWindows(String expectedText) throws InterruptedException, ExecutionException {
    long commitNanos = System.nanoTime();
    while (results.stream().anyMatch(result -> !result.hasFreshAnswer)) {
      for (KeyResults result : results) {
        if (!result.hasFreshAnswer) {
          result.polls.add(threads.submit(() -> pollKey(result, expectedText)));
        }
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    for (KeyResults result : results) {
      recordPolls(result, commitNanos);
    }
  }

  long getProbeCount() {
    return results.getFirst().windowMicros.getTotalCount();
  }

  String formatResults() {
    StringBuilder text = new StringBuilder();
    for (KeyResults result : results) {
      text.append(
          "  %s: window p50/p99 %s, visible %s, %d refusals%n"
              .formatted(
                  result.key,
                  formatPercentiles(result.windowMicros),
                  formatPercentiles(result.visibleMicros),
                  result.refusalCount));
    }
    return text.toString();
  }

  private Poll pollKey(KeyResults result, String expectedText) {
    long sentNanos = System.nanoTime();
    HttpResponse<String> response = cluster.readKey(result.key);
    boolean isRefused = response.statusCode() != 200;
    boolean isFresh = !isRefused && response.body().contains(expectedText);
    if (isFresh) {
      result.hasFreshAnswer = true;
    }
    return new Poll(sentNanos, System.nanoTime(), isFresh, isRefused);
  }

  private static void recordPolls(KeyResults result, long commitNanos)
      throws InterruptedException, ExecutionException {
    List<Poll> polls = new ArrayList<>();
    for (Future<Poll> poll : result.polls) {
      polls.add(poll.get());
    }
    long lastStaleNanos = commitNanos;
    long visibleNanos = Long.MAX_VALUE;
    for (Poll poll : polls) {
      if (poll.isFresh()) {
        visibleNanos = Math.min(visibleNanos, poll.answeredNanos());
      } else {
        lastStaleNanos = Math.max(lastStaleNanos, poll.sentNanos());
      }
      result.refusalCount += poll.isRefused() ? 1 : 0;
    }
    long windowEndNanos = Math.max(lastStaleNanos, visibleNanos);
    for (Poll poll : polls) {
      if (poll.sentNanos() > lastStaleNanos) {
        windowEndNanos = Math.min(windowEndNanos, poll.sentNanos());
      }
    }
    result.windowMicros.recordValue((windowEndNanos - commitNanos) / 1_000);
    result.visibleMicros.recordValue((visibleNanos - commitNanos) / 1_000);
    result.polls.clear();
    result.hasFreshAnswer = false;
  }

  private static String formatPercentiles(Histogram micros) {
    return "%.1f/%.1f ms"
        .formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
  }
}
