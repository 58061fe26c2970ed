package dev.candor.client;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a watch. The HTTP client's threads drain it, so a slow listener queues no
 * events. Thread-safe.
 */
final class WatchStream implements HttpResponse.BodySubscriber<Void>, AutoCloseable {
  private static final int MAX_PROBLEM_BYTES = 64 << 10;

  /** A timed wait does not count a suspend, so this bounds the time to notice one. */
  private static final long CLOCK_POLL_MILLIS = 100;

  /** The fresh snapshot, or null if the edge has none. */
  record Change(@Nullable Snapshot snapshot) {}

  /**
   * A body that records when the request leaves. The head names the body's length, so the HTTP
   * client asks for it before it sends the head, and does so after the TCP and TLS handshakes.
   */
  private final class SendTimeRecorder implements HttpRequest.BodyPublisher {
    private final HttpRequest.BodyPublisher body;

    SendTimeRecorder(HttpRequest.BodyPublisher body) {
      this.body = body;
    }

    @Override
    public long contentLength() {
      recordSendTime();
      return body.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
      body.subscribe(subscriber);
    }
  }

  private final long openedNanos = System.nanoTime();
  private final InstantSource wallClock;
  private final Predicate<Snapshot> isSkipped;
  private long openedWallMillis;
  private final String description;
  private final long timeoutMillis;
  private final ByteArrayOutputStream problem = new ByteArrayOutputStream();
  private int status;
  private OptionalLong sentMillis = OptionalLong.empty();

  /** Null until the head of a 200 has arrived. */
  private @Nullable WatchState state;

  private Flow.@Nullable Subscription subscription;
  private @Nullable Throwable failure;
  private long seenChangeCount;

  /** When the last returned snapshot expires, or {@code Long.MAX_VALUE} if none is fresh. */
  private long returnedExpiryMillis = Long.MAX_VALUE;

  private boolean isClosed;

  private WatchStream(HttpRequest request, InstantSource wallClock, Predicate<Snapshot> isSkipped) {
    this.isSkipped = isSkipped;
    this.wallClock = wallClock;
    openedWallMillis = wallClock.millis();
    description = request.method() + " " + request.uri();
    timeoutMillis = request.timeout().orElseThrow().toMillis();
  }

  /**
   * Sends {@code request}, which must have a timeout. No snapshot is returned while {@code
   * isSkipped}.
   */
  static WatchStream open(
      HttpClient http,
      HttpRequest request,
      InstantSource wallClock,
      Predicate<Snapshot> isSkipped) {
    WatchStream stream = new WatchStream(request, wallClock, isSkipped);
    var body = request.bodyPublisher().orElseGet(HttpRequest.BodyPublishers::noBody);
    HttpRequest timedRequest =
        HttpRequest.newBuilder(request, (_, _) -> true)
            .method(request.method(), stream.new SendTimeRecorder(body))
            .build();
    var _ =
        http.sendAsync(timedRequest, stream::onHead)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    stream.onError(failure);
                  }
                });
    return stream;
  }

  /**
   * Waits at most {@code maxWaitMillis} for a change. Returns null if there was none.
   *
   * @throws IOException if the connection has ended, or has proved nothing for too long
   * @throws CandorException if the edge refused the watch
   */
  synchronized @Nullable Change awaitChange(long maxWaitMillis)
      throws IOException, InterruptedException {
    long endMillis = getElapsedMillis() + maxWaitMillis;
    while (failure == null) {
      long nowMillis = getElapsedMillis();
      long deadlineMillis = state == null ? timeoutMillis : state.getDeadlineMillis();
      if (nowMillis >= deadlineMillis) {
        throw new HttpTimeoutException(description + ": no fresh snapshot");
      }
      if (state != null && state.getChangeCount() != seenChangeCount) {
        Snapshot snapshot = state.getFreshSnapshot();
        if (snapshot == null || !isSkipped.test(snapshot)) {
          seenChangeCount = state.getChangeCount();
          returnedExpiryMillis = snapshot == null ? Long.MAX_VALUE : deadlineMillis;
          return new Change(snapshot);
        }
        if (nowMillis >= returnedExpiryMillis) {
          returnedExpiryMillis = Long.MAX_VALUE;
          return new Change(null);
        }
      } else if (returnedExpiryMillis != Long.MAX_VALUE) {
        returnedExpiryMillis = deadlineMillis;
      }
      if (nowMillis >= endMillis) {
        return null;
      }
      long wakeMillis = Math.min(Math.min(deadlineMillis, returnedExpiryMillis), endMillis);
      wait(Math.min(wakeMillis - nowMillis, CLOCK_POLL_MILLIS));
    }
    if (failure instanceof CandorException refusal) {
      throw refusal;
    }
    throw new IOException(failure);
  }

  /**
   * Closes the connection now, or when its body begins. Cancelling the exchange instead can lose a
   * response that has just arrived, and {@link HttpClient#close} would wait for that forever.
   */
  @Override
  public void close() {
    Flow.Subscription started;
    synchronized (this) {
      isClosed = true;
      started = subscription;
    }
    if (started != null) {
      started.cancel();
    }
  }

  /**
   * Is complete at once, because {@link HttpClient#close} waits for it even after a cancellation.
   */
  @Override
  public CompletionStage<Void> getBody() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    boolean isCancelled;
    synchronized (this) {
      subscription = started;
      isCancelled = isClosed;
    }
    if (isCancelled) {
      started.cancel();
    } else {
      started.request(Long.MAX_VALUE);
    }
  }

  @Override
  public synchronized void onNext(List<ByteBuffer> buffers) {
    try {
      for (ByteBuffer buffer : buffers) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        if (state != null) {
          state.addBytes(bytes, getElapsedMillis());
        } else if (problem.size() < MAX_PROBLEM_BYTES) {
          problem.writeBytes(bytes);
        }
      }
      notifyAll();
    } catch (IOException | CandorException exception) {
      onError(exception);
    }
  }

  @Override
  public synchronized void onError(Throwable cause) {
    failure = failure == null ? cause : failure;
    notifyAll();
  }

  @Override
  public synchronized void onComplete() {
    onError(
        state != null
            ? new EOFException(description + ": the stream ended")
            : RequestExecutor.describeFailure(description, status, problem.toByteArray()));
  }

  private synchronized HttpResponse.BodySubscriber<Void> onHead(HttpResponse.ResponseInfo head) {
    status = head.statusCode();
    state =
        status == 200
            ? new WatchState(description, sentMillis.orElse(0), getElapsedMillis())
            : null;
    notifyAll();
    return this;
  }

  private synchronized void recordSendTime() {
    sentMillis = OptionalLong.of(sentMillis.orElse(getElapsedMillis()));
  }

  /** Counts on the wall clock, which runs through a suspend, but omits its backward steps. */
  private long getElapsedMillis() {
    long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos);
    long wallMillis = wallClock.millis();
    openedWallMillis = Math.min(openedWallMillis, wallMillis - monotonicMillis);
    return wallMillis - openedWallMillis;
  }
}
