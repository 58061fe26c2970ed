package dev.candor.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends a request until a node answers it. {@link WriteAttempts} makes that safe for a write. */
final class RequestExecutor {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_REDIRECT_COUNT = 4;
  private static final long MAX_BACKOFF_MILLIS = 100;
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(0, 307, 429, 500, 502, 503, 504);

  /** An attempt gets one more attempt timeout for each such part of its body. */
  private static final int BYTES_PER_ATTEMPT_TIMEOUT = 128 << 10;

  /** Ends the retries before the timeout. */
  interface RetryLimit {
    RetryLimit NONE = (_, _) -> false;

    boolean isReached(CandorException failure, boolean isOutcomeUnknown);
  }

  private final HttpClient http;
  private final Duration timeout;
  private final Duration attemptTimeout;
  private final Supplier<String> tokenSupplier;
  private final boolean isDirect;

  /** From the answer to a probe, which precedes every attempt that can take effect. */
  private final AtomicInteger shardCount = new AtomicInteger(1);

  /** Creates an executor; {@code isDirect} is whether its nodes are known to be no HTTP proxies. */
  RequestExecutor(
      HttpClient http,
      Duration timeout,
      Duration attemptTimeout,
      Supplier<String> tokenSupplier,
      boolean isDirect) {
    this.isDirect = isDirect;
    this.http = http;
    this.timeout = timeout;
    this.attemptTimeout = attemptTimeout;
    this.tokenSupplier = tokenSupplier;
  }

  /** Returns a 2xx answer, or the 404 of an absent key. */
  HttpResponse<byte[]> execute(Request request, NodeSelector selector) {
    return execute(request, selector, null, RetryLimit.NONE);
  }

  /** As {@link #execute(Request, NodeSelector)}; {@code attempts} is null for a read. */
  HttpResponse<byte[]> execute(
      Request request,
      NodeSelector selector,
      @Nullable WriteAttempts attempts,
      RetryLimit retryLimit) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Iterator<URI> nodes = selector.iterateNodes(System.nanoTime());
    CandorException ambiguousFailure = null;
    CandorException reportedFailure = null;
    boolean isInFlight = false;
    try {
      for (int attemptCount = 1; ; attemptCount++) {
        URI node = nodes.next();
        CandorException failure;
        Request authorized = addToken(request);
        long timeoutNanos =
            Math.clamp(
                deadlineNanos - System.nanoTime(),
                1,
                attemptTimeout.toNanos() * (1 + request.body().length / BYTES_PER_ATTEMPT_TIMEOUT));
        Request attempt =
            attempts == null
                ? authorized
                : attempts.createAttempt(authorized, selector.getTickEstimate(), timeoutNanos);
        boolean canTakeEffect = attempts != null && attempts.canTakeEffect();
        isInFlight = canTakeEffect;
        var isAnswered = new AtomicBoolean();
        try {
          long sentNanos = System.nanoTime();
          HttpResponse<byte[]> response =
              followRedirects(attempt, node, sentNanos + timeoutNanos, () -> isAnswered.set(true));
          boolean isProbeAnswered =
              recordReportedTick(response, selector) && attempts != null && attempts.isProbe();
          if (isProbeAnswered || !TRANSIENT_STATUSES.contains(response.statusCode())) {
            selector.recordAnswer(NodeSelector.toBaseUrl(response.uri(), attempt.target()));
            if (!isProbeAnswered && attempts != null && attempts.isSmallProbe()) {
              // The answer is not the write's own.
              attempts.disableSmallProbes();
              nodes = selector.iterateNodes(System.nanoTime());
              continue;
            }
          }
          if (isAnswer(request, response)) {
            if (attempts != null) {
              long tick = parseVersions(response).versions().getFirst().tick();
              selector.getTickEstimate().recordCommit(tick, sentNanos, System.nanoTime());
            }
            return response;
          }
          if (isProbeAnswered
              && deadlineNanos - System.nanoTime() > TimeUnit.MILLISECONDS.toNanos(1)) {
            isInFlight = false;
            nodes = selector.iterateNodes(System.nanoTime());
            continue;
          }
          failure =
              describeFailure(
                  request.method() + " " + response.uri(), response.statusCode(), response.body());
        } catch (IOException exception) {
          String message = request.method() + " " + node + request.target() + ": " + exception;
          failure = new CandorException(message, 0, exception);
        }
        isInFlight = false;
        if (failure.getStatus() == 412) {
          // A repeat gets the answer of the attempt that arrived first.
          throw new ConflictException(failure);
        }
        if (attempts != null && canTakeEffect && mayHaveTakenEffect(failure, isAnswered.get())) {
          attempts.recordUnknownOutcome();
          ambiguousFailure = failure;
        }
        // A node's own explanation says more than a later connection error.
        if (reportedFailure == null || failure.getStatus() != 0) {
          reportedFailure = failure;
        }
        long backoffMillis = computeBackoffMillis(attemptCount, selector.getNodeCount());
        if (!(isTransient(failure) || isAwaitingFence(request, failure))
            || (attempts != null && attempts.isExhausted(failure))
            || retryLimit.isReached(failure, ambiguousFailure != null)
            || deadlineNanos - System.nanoTime()
                <= TimeUnit.MILLISECONDS.toNanos(backoffMillis + MAX_BACKOFF_MILLIS)) {
          throw ambiguousFailure != null
              ? new OutcomeUnknownException(ambiguousFailure)
              : classifyFailure(reportedFailure);
        }
        Thread.sleep(backoffMillis);
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      var failure = new CandorException(request.target() + ": interrupted", 0, exception);
      throw isOutcomeUnknown(attempts, isInFlight, ambiguousFailure)
          ? new OutcomeUnknownException(failure)
          : failure;
    } catch (ConflictException | OutcomeUnknownException exception) {
      throw exception;
    } catch (RuntimeException exception) {
      // From the token supplier, or from a malformed answer.
      throw isOutcomeUnknown(attempts, isInFlight, ambiguousFailure)
          ? new OutcomeUnknownException(
              new CandorException(request.target() + ": " + exception, 0, exception))
          : exception;
    }
  }

  /**
   * Executes a write at a tick above {@code fence}. If its outcome stays unknown, raises {@code
   * fence} to the last tick at which it can take effect, and waits for that tick, because a
   * dependency on a future tick is invalid.
   */
  HttpResponse<byte[]> executeWrite(
      Request request, String routingKey, NodeSelector selector, WriteFence fence) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    var allowedTicks = new TickRange(fence.getTick() + 1, TickRange.ALL.maxTick());
    var attempts = new WriteAttempts(routingKey, allowedTicks, () -> deadlineNanos);
    try {
      return execute(request, selector, attempts, RetryLimit.NONE);
    } catch (OutcomeUnknownException exception) {
      long nowNanos = System.nanoTime();
      long remainingTicks =
          attempts.getLastPossibleTick() - selector.getTickEstimate().getTick(nowNanos);
      long remainingNanos =
          Math.min(TimeUnit.MILLISECONDS.toNanos(remainingTicks), deadlineNanos - nowNanos);
      fence.raiseTo(attempts.getLastPossibleTick(), nowNanos + remainingNanos, shardCount.get());
      try {
        TimeUnit.NANOSECONDS.sleep(remainingNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      throw exception;
    }
  }

  /** Sends the request of a watch, and returns without waiting for its answer. */
  WatchStream openStream(Request request, URI node, Predicate<Snapshot> isSkipped) {
    return WatchStream.open(
        http,
        addToken(request).toHttpRequest(node, attemptTimeout),
        InstantSource.system(),
        isSkipped);
  }

  /** Records an attempt that is in flight, and returns whether any may have taken effect. */
  private static boolean isOutcomeUnknown(
      @Nullable WriteAttempts attempts,
      boolean isInFlight,
      @Nullable CandorException ambiguousFailure) {
    if (attempts != null && isInFlight) {
      attempts.recordUnknownOutcome();
    }
    return isInFlight || ambiguousFailure != null;
  }

  /** Returns whether {@code response} reported the shard's tick. */
  private boolean recordReportedTick(HttpResponse<?> response, NodeSelector selector) {
    response
        .headers()
        .firstValue(TickRange.SHARD_COUNT_HEADER)
        .ifPresent(count -> shardCount.set(Integer.parseInt(count)));
    long tick = response.headers().firstValueAsLong(TickRange.CURRENT_TICK_HEADER).orElse(0);
    if (tick > 0) {
      selector.getTickEstimate().recordTick(tick, System.nanoTime());
    }
    return tick > 0;
  }

  /** The tick of a {@link WriteFence}, also of another process's, can be in the near future. */
  private static boolean isAwaitingFence(Request request, CandorException failure) {
    return failure.getProblemCause().equals("unknown_dependency")
        && VersionVector.parse(request.headers().getOrDefault("Candor-After", ""))
            .versions()
            .stream()
            .anyMatch(version -> version.index() == Version.WHOLE_TICK_INDEX);
  }

  static VersionVector parseVersions(HttpResponse<?> response) {
    VersionVector versions =
        VersionVector.parse(String.join(",", response.headers().allValues("Candor-Version")));
    if (versions.isEmpty()) {
      throw new CandorException(
          response.uri() + " answered without Candor-Version", response.statusCode(), null);
    }
    return versions;
  }

  private Request addToken(Request request) {
    String token = tokenSupplier.get();
    return request.withHeader("Authorization", token.isEmpty() ? "" : "Bearer " + token);
  }

  private HttpResponse<byte[]> followRedirects(
      Request request, URI firstNode, long deadlineNanos, Runnable answerListener)
      throws IOException, InterruptedException {
    URI node = firstNode;
    for (int redirectCount = 0; ; redirectCount++) {
      HttpResponse<byte[]> response = sendRequest(request, node, deadlineNanos);
      answerListener.run();
      Optional<String> location = response.headers().firstValue("Location");
      if (response.statusCode() != 307
          || location.isEmpty()
          || redirectCount == MAX_REDIRECT_COUNT) {
        return response;
      }
      URI next = NodeSelector.toBaseUrl(response.uri().resolve(location.get()), request.target());
      if (node.getScheme().equals("https") && !next.getScheme().equals("https")) {
        throw new ConnectException("refused a redirect from TLS to " + next);
      }
      node = next;
    }
  }

  private HttpResponse<byte[]> sendRequest(Request request, URI node, long deadlineNanos)
      throws IOException, InterruptedException {
    Duration limit = Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
    var response =
        http.sendAsync(request.toHttpRequest(node, limit), HttpResponse.BodyHandlers.ofByteArray());
    try {
      // HttpRequest.timeout ends with the headers; this later limit covers the body.
      return response.get(limit.toMillis() + MAX_BACKOFF_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
    } catch (TimeoutException _) {
      throw new HttpTimeoutException("response body timed out");
    } finally {
      response.cancel(true);
    }
  }

  private CandorException classifyFailure(CandorException failure) {

    return isTransient(failure) ? new UnavailableException(timeout, failure) : failure;
  }

  /** Returns 0 within a pass over the nodes, and a growing random delay between passes. */
  private static long computeBackoffMillis(int attemptCount, int nodeCount) {
    long limitMillis = Math.min(MAX_BACKOFF_MILLIS, 20L * attemptCount / nodeCount);
    return attemptCount % nodeCount == 0
        ? ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis)
        : 0;
  }

  private static boolean isAnswer(Request request, HttpResponse<byte[]> response) {
    return response.statusCode() / 100 == 2
        || (response.statusCode() == 404
            && !request.isWrite()
            && response.headers().firstValue("Candor-Version").isPresent());
  }

  static boolean isTransient(CandorException failure) {
    return TRANSIENT_STATUSES.contains(failure.getStatus());
  }

  /**
   * A proxy that loses an answer may repeat the request, so behind one, neither a redirect nor a
   * refusal says anything about its first copy.
   */
  private boolean mayHaveTakenEffect(CandorException failure, boolean isAnswered) {
    if (isAnswered && !isDirect && isTransient(failure)) {
      return true;
    }
    Throwable cause = failure.getCause();
    return failure.getStatus() == 0
        ? !(cause instanceof ConnectException
            || cause instanceof HttpConnectTimeoutException
            || cause instanceof SSLHandshakeException)
        : failure.getStatus() >= 500 && !isOwnRefusal(failure);
  }

  /** A proxy also answers 503 when it loses the response to a request that it has delivered. */
  private static boolean isOwnRefusal(CandorException failure) {
    return failure.getStatus() == 503 && !failure.getProblemCause().isEmpty();
  }

  static CandorException describeFailure(String request, int status, byte[] body) {
    String detail;
    String cause = "";
    try {
      JsonNode problem = JSON.readTree(body);
      cause = problem.path("cause").asText();
      detail = problem.path("detail").asText(problem.path("title").asText());
    } catch (IOException _) {
      detail = "the body is not application/problem+json";
    }
    return new CandorException(request, status, cause, detail);
  }
}
