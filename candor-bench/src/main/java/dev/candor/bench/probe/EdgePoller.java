package dev.candor.bench.probe;

import static dev.candor.bench.summary.ProbeSummary.INFINITE_MICROS;

import dev.candor.bench.clock.Scheduler;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.probe.ProbeSample.Status;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures probes at one edge: caches each key before its write, then polls it from the earliest
 * instant at which the invalidation can arrive.
 *
 * <p>The result is an upper bound. The stale period ends when the first of the final run of polls
 * that returned the new value or a refusal was sent, and not before any other response has arrived.
 * Polling continues until the new value arrives, so an old value after a refusal extends the
 * period, as does a timeout or another error. If the new value never arrives, the period is
 * infinite.
 */
final class EdgePoller {
  /** How long before its write a probe's key is first read; it allows one refused read. */
  static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long CONFIRMATION_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shorter wait in the load generator counts as part of the window. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A late invalidation is polled less often, which overstates its delay by at most 1/20. */
  private static final int RESOLUTION_DIVISOR = 20;

  private final Scheduler scheduler;
  private final Endpoint endpoint;
  private final Connectivity connectivity;
  private final Consumer<Response> failureListener;
  private final long pollIntervalNanos;

  /** Receives one result, which is empty if the fault schedule disconnects the edge. */
  interface Callback {
    void onFinished(Optional<ProbeSample> sample);
  }

  private record Poll(boolean isRefused, boolean isDelayed) {}

  EdgePoller(
      Scheduler scheduler,
      Endpoint endpoint,
      Connectivity connectivity,
      long pollIntervalNanos,
      Consumer<Response> failureListener) {
    this.failureListener = failureListener;
    this.scheduler = scheduler;
    this.endpoint = endpoint;
    this.connectivity = connectivity;
    this.pollIntervalNanos = pollIntervalNanos;
  }

  /** Caches the key of {@code probe}, whose shard is {@code delayNanos} away, and polls it. */
  void startPolls(Probe probe, long delayNanos, Callback callback) {
    cacheKey(
        probe,
        0,
        callback,
        () ->
            new Measurement(probe, delayNanos, callback)
                .schedulePoll(probe.writeNanos() + delayNanos));
  }

  /**
   * Caches the key of {@code probe}, and reads it once at {@code dueNanos}.
   *
   * @param staggerNanos delays the confirming read, so that a machine's edges do not get it at once
   */
  void startSpotRead(Probe probe, long dueNanos, long staggerNanos, Callback callback) {
    Exchange read =
        new Exchange(probe.key()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            reportIfFailed(response, getSentNanos(), nowNanos);
            boolean isOld = response.isServed() && !isFresh(probe, response);
            finish(
                probe,
                callback,
                new ProbeSample(
                    getSentNanos() - dueNanos > MAX_WAIT_NANOS ? Status.DELAYED : Status.MEASURED,
                    probe.toMicros(Math.max(dueNanos, getSentNanos())),
                    isOld ? probe.toMicros(getSendStartNanos()) : ProbeSample.NEVER,
                    isFresh(probe, response) ? probe.toMicros(nowNanos) : INFINITE_MICROS,
                    response.isServed() ? 0 : 1,
                    false));
          }
        };
    cacheKey(
        probe,
        staggerNanos,
        callback,
        () -> scheduler.scheduleAt(dueNanos, () -> endpoint.submit(read)));
  }

  /** Reads the key until it is a hit shortly before the write, and then runs {@code onCached}. */
  private void cacheKey(Probe probe, long staggerNanos, Callback callback, Runnable onCached) {
    if (!connectivity.isConnected(probe.writeNanos() - LEAD_NANOS, probe.writeNanos())) {
      callback.onFinished(Optional.empty());
      return;
    }
    long confirmationNanos = probe.writeNanos() - CONFIRMATION_LEAD_NANOS;
    endpoint.submit(
        new Exchange(probe.key()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (response.isHit()
                && !isFresh(probe, response)
                && getSentNanos() >= confirmationNanos) {
              onCached.run();
            } else if (nowNanos + RETRY_NANOS < probe.writeNanos()) {
              scheduler.scheduleAt(
                  Math.max(confirmationNanos + staggerNanos, nowNanos + RETRY_NANOS),
                  () -> cacheKey(probe, staggerNanos, callback, onCached));
            } else {
              finish(probe, callback, ProbeSample.NOT_CACHED);
            }
          }
        });
  }

  private void reportIfFailed(Response response, long sentNanos, long nowNanos) {
    if (!response.isServed() && connectivity.isConnected(sentNanos, nowNanos)) {
      failureListener.accept(response);
    }
  }

  private static boolean isFresh(Probe probe, Response response) {
    return response.status() == 200 && Arrays.equals(response.body(), probe.value());
  }

  private void finish(Probe probe, Callback callback, ProbeSample sample) {
    callback.onFinished(
        Optional.of(sample)
            .filter(
                _ ->
                    connectivity.isConnected(
                        probe.writeNanos() - LEAD_NANOS, scheduler.getNanos())));
  }

  private final class Measurement {
    private final Probe probe;
    private final long delayNanos;
    private final Callback callback;

    /** Each poll that served no old value, by its send time. */
    private final NavigableMap<Long, Poll> pollsBySentNanos = new TreeMap<>();

    private long lastFreshSentNanos;
    private int refusalCount;
    private int oldValueMicros = ProbeSample.NEVER;
    private long lastStaleSentNanos;
    private long lastStaleReceivedNanos;
    private long visibleNanos = Long.MAX_VALUE;
    private long lastPollNanos;
    private int inFlightCount;
    private int timerGeneration;

    Measurement(Probe probe, long delayNanos, Callback callback) {
      this.probe = probe;
      this.delayNanos = delayNanos;
      this.callback = callback;
    }

    /** Replaces the pending timer. */
    void schedulePoll(long timeNanos) {
      int generation = ++timerGeneration;
      long dueNanos = Math.max(timeNanos, scheduler.getNanos());
      scheduler.scheduleAt(
          timeNanos,
          () -> {
            if (generation == timerGeneration) {
              sendPoll(dueNanos);
            }
          });
    }

    private void sendPoll(long dueNanos) {
      inFlightCount++;
      lastPollNanos = scheduler.getNanos();
      endpoint.submit(
          new Exchange(probe.key()) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
              if (response.isServed() && !isFresh(probe, response)) {
                oldValueMicros = Math.max(oldValueMicros, probe.toMicros(getSendStartNanos()));
              }
              onPollResponse(
                  response, getSentNanos(), getSentNanos() - dueNanos > MAX_WAIT_NANOS, nowNanos);
            }
          });
      scheduleNextPoll();
    }

    /** An unanswered poll is usually a miss that waits for its fill, so further polls back off. */
    private void scheduleNextPoll() {
      long elapsedNanos = lastPollNanos - probe.writeNanos() - delayNanos;
      long intervalNanos =
          Math.max(pollIntervalNanos << (2 * inFlightCount), elapsedNanos / RESOLUTION_DIVISOR);
      if (elapsedNanos < TIMEOUT_NANOS) {
        schedulePoll(lastPollNanos + intervalNanos);
      } else if (inFlightCount == 0) {
        finishPolls(new Poll(false, false), INFINITE_MICROS, INFINITE_MICROS);
      }
    }

    private void onPollResponse(
        Response response, long sentNanos, boolean isDelayed, long nowNanos) {
      reportIfFailed(response, sentNanos, nowNanos);
      inFlightCount--;
      timerGeneration++;
      if (isFresh(probe, response)) {
        pollsBySentNanos.put(sentNanos, new Poll(false, isDelayed));
        lastFreshSentNanos = Math.max(lastFreshSentNanos, sentNanos);
        visibleNanos = Math.min(visibleNanos, nowNanos);
      } else if (response.status() == 503) {
        pollsBySentNanos.put(sentNanos, new Poll(true, isDelayed));
        refusalCount++;
      } else {
        lastStaleSentNanos = Math.max(lastStaleSentNanos, sentNanos);
        lastStaleReceivedNanos = nowNanos;
      }
      if (lastFreshSentNanos <= lastStaleSentNanos) {
        scheduleNextPoll();
      } else if (inFlightCount == 0) {
        Map.Entry<Long, Poll> firstPoll =
            Objects.requireNonNull(pollsBySentNanos.higherEntry(lastStaleSentNanos));
        long staleEndNanos = Math.max(firstPoll.getKey(), lastStaleReceivedNanos);
        finishPolls(
            firstPoll.getValue(),
            probe.toMicros(staleEndNanos),
            probe.toMicros(Math.max(visibleNanos, staleEndNanos)));
      }
    }

    private void finishPolls(Poll decidingPoll, int staleEndMicros, int visibleMicros) {
      finish(
          probe,
          callback,
          new ProbeSample(
              decidingPoll.isDelayed ? Status.DELAYED : Status.MEASURED,
              staleEndMicros,
              oldValueMicros,
              visibleMicros,
              refusalCount,
              decidingPoll.isRefused));
    }
  }
}
