package dev.candor.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Passes another client's write on to the leader of one shard. Origins use it; applications use
 * {@link CandorClient}. Thread-safe.
 */
public final class ShardClient {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(2_500);

  /** Refusals are retried for long enough to cover an election. */
  private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RequestExecutor executor;
  private final NodeSelector replicas;

  public ShardClient(HttpClient http, List<URI> replicaUrls) {
    executor =
        new RequestExecutor(http, ANSWER_TIMEOUT, ATTEMPT_TIMEOUT, () -> "", /* isDirect= */ true);
    replicas =
        new NodeSelector(replicaUrls.stream().map(url -> NodeSelector.toBaseUrl(url, "")).toList());
  }

  /**
   * Posts a write that takes effect only in {@code allowedTicks} and before {@code deadlineNanos}
   * of {@link System#nanoTime}. The deadline is read for each attempt, because that clock stops in
   * a suspend.
   *
   * @throws CandorException if no replica confirmed it
   */
  public Version post(
      String path,
      Map<String, String> headers,
      byte[] body,
      TickRange allowedTicks,
      LongSupplier deadlineNanos) {
    long startNanos = System.nanoTime();
    RequestExecutor.RetryLimit retryLimit =
        (failure, isOutcomeUnknown) -> {
          long elapsedNanos = System.nanoTime() - startNanos;
          return elapsedNanos > deadlineNanos.getAsLong() - startNanos
              || (!isOutcomeUnknown && elapsedNanos > REFUSAL_TIMEOUT_NANOS)
              || (!isOutcomeUnknown && failure.getProblemCause().equals("overloaded"))
              || (failure.getProblemCause().equals("write_expired")
                  && !allowedTicks.contains(estimateTick()));
        };
    HttpResponse<byte[]> response =
        executor.execute(
            new Request("POST", path, headers, body),
            replicas,
            new WriteAttempts(null, allowedTicks, deadlineNanos),
            retryLimit);
    return Version.parse(response.headers().firstValue("Candor-Version").orElse(""));
  }

  /** Makes {@code url} the first replica that later calls try. */
  public void recordLeader(URI url) {
    replicas.recordAnswer(NodeSelector.toBaseUrl(url, ""));
  }

  /**
   * Takes a tick that another shard has sealed, or 0 for none, unless this one has answered
   * recently. Shards follow each other's ticks, so this saves sending a body twice.
   */
  public void suggestTick(long tick) {
    long nowNanos = System.nanoTime();
    if (tick > 0 && !replicas.getTickEstimate().isConfirmed(nowNanos)) {
      replicas.getTickEstimate().recordTick(tick, nowNanos);
    }
  }

  /** Returns the shard's current tick, or 0 if it is unknown. */
  public long estimateTick() {
    long nowNanos = System.nanoTime();
    TickEstimate estimate = replicas.getTickEstimate();
    return estimate.isConfirmed(nowNanos) ? estimate.getTick(nowNanos) : 0;
  }
}
