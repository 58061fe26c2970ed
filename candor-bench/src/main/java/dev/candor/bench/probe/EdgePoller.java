package dev.candor.bench.probe;

import dev.candor.bench.clock.Scheduler;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.ProbeSample;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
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
 * period, as does a timeout or another error. A key that was not a hit before the write, or whose
 * new value never arrives, is {@link ProbeSample#UNMEASURED}.
 */
public final class EdgePoller {
  /** How long before its write a probe's key is first read; it allows one refused read. */
  public static final long LEAD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long CONFIRMATION_LEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A late invalidation is polled less often, which overstates its delay by at most 1/20. */
  private static final int RESOLUTION_DIVISOR = 20;

  private final int workerIndex;
  private final Scheduler scheduler;
  private final Endpoint endpoint;
  private final Connectivity connectivity;
  private final long pollIntervalNanos;
  private final Consumer<ProbeSample> samples;

  public EdgePoller(
      int workerIndex,
      Scheduler scheduler,
      Endpoint endpoint,
      Connectivity connectivity,
      long pollIntervalNanos,
      Consumer<ProbeSample> samples) {
    this.workerIndex = workerIndex;
    this.scheduler = scheduler;
    this.endpoint = endpoint;
    this.connectivity = connectivity;
    this.pollIntervalNanos = pollIntervalNanos;
    this.samples = samples;
  }

  /**
   * Starts to measure {@code probe}, whose shard is {@code delayNanos} away. Reports one sample,
   * unless the fault schedule disconnects the edge, and then runs {@code onFinished}.
   */
  public void startProbe(Probe probe, long delayNanos, Runnable onFinished) {
    if (connectivity.isConnected(probe.writeNanos() - LEAD_NANOS, probe.writeNanos())) {
      new Measurement(probe, delayNanos, onFinished).cacheKey();
    } else {
      onFinished.run();
    }
  }

  private final class Measurement {
    private final Probe probe;
    private final long delayNanos;
    private final Runnable onFinished;

    /** The send time of each poll that served no old value, and whether it was refused. */
    private final NavigableMap<Long, Boolean> isRefusedBySentNanos = new TreeMap<>();

    private long lastFreshSentNanos;
    private int refusalCount;
    private long lastStaleSentNanos;
    private long lastStaleReceivedNanos;
    private long visibleNanos = Long.MAX_VALUE;
    private long lastPollNanos;
    private int inFlightCount;
    private int timerGeneration;

    Measurement(Probe probe, long delayNanos, Runnable onFinished) {
      this.probe = probe;
      this.delayNanos = delayNanos;
      this.onFinished = onFinished;
    }

    void cacheKey() {
      long confirmationNanos = probe.writeNanos() - CONFIRMATION_LEAD_NANOS;
      endpoint.submit(
          new Exchange(probe.key()) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
              if (response.isHit() && !isFresh(response) && getSentNanos() >= confirmationNanos) {
                schedulePoll(probe.writeNanos() + delayNanos);
              } else if (nowNanos + RETRY_NANOS < probe.writeNanos()) {
                scheduler.scheduleAt(
                    Math.max(confirmationNanos, nowNanos + RETRY_NANOS),
                    Measurement.this::cacheKey);
              } else {
                finish(ProbeSample.UNMEASURED, ProbeSample.UNMEASURED, false, nowNanos);
              }
            }
          });
    }

    private boolean isFresh(Response response) {
      return response.status() == 200 && Arrays.equals(response.body(), probe.value());
    }

    /** Replaces the pending timer. */
    private void schedulePoll(long timeNanos) {
      int generation = ++timerGeneration;
      scheduler.scheduleAt(
          timeNanos,
          () -> {
            if (generation == timerGeneration) {
              sendPoll();
            }
          });
    }

    private void sendPoll() {
      inFlightCount++;
      lastPollNanos = scheduler.getNanos();
      endpoint.submit(
          new Exchange(probe.key()) {
            @Override
            protected void onResponse(Response response, long nowNanos) {
              onPollResponse(response, getSentNanos(), nowNanos);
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
        finish(ProbeSample.UNMEASURED, ProbeSample.UNMEASURED, false, scheduler.getNanos());
      }
    }

    private void onPollResponse(Response response, long sentNanos, long nowNanos) {
      inFlightCount--;
      timerGeneration++;
      if (isFresh(response)) {
        isRefusedBySentNanos.put(sentNanos, false);
        lastFreshSentNanos = Math.max(lastFreshSentNanos, sentNanos);
        visibleNanos = Math.min(visibleNanos, nowNanos);
      } else if (response.status() == 503) {
        isRefusedBySentNanos.put(sentNanos, true);
        refusalCount++;
      } else {
        lastStaleSentNanos = Math.max(lastStaleSentNanos, sentNanos);
        lastStaleReceivedNanos = nowNanos;
      }
      if (lastFreshSentNanos <= lastStaleSentNanos) {
        scheduleNextPoll();
      } else if (inFlightCount == 0) {
        Map.Entry<Long, Boolean> firstPoll =
            Objects.requireNonNull(isRefusedBySentNanos.higherEntry(lastStaleSentNanos));
        long staleEndNanos = Math.max(firstPoll.getKey(), lastStaleReceivedNanos);
        finish(
            probe.toMicros(staleEndNanos),
            probe.toMicros(Math.max(visibleNanos, staleEndNanos)),
            firstPoll.getValue(),
            nowNanos);
      }
    }

    private void finish(
        int staleEndMicros, int visibleMicros, boolean isEndedByRefusal, long nowNanos) {
      if (connectivity.isConnected(probe.writeNanos() - LEAD_NANOS, nowNanos)) {
        samples.accept(
            new ProbeSample(
                workerIndex,
                probe.index(),
                Math.toIntExact(delayNanos / 1000),
                staleEndMicros,
                visibleMicros,
                refusalCount,
                isEndedByRefusal));
      }
      onFinished.run();
    }
  }
}
