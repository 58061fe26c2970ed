package dev.candor.server.http;

import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link DirectRequest} that its handler completes later. It runs tasks on the
 * connection's event loop, where it must be completed once.
 */
public final class DeferredResponse implements Executor {
  /** The head as received; empty if the response was never deferred. */
  final byte[] requestBytes;

  final long startNanos;
  byte @Nullable [] encoded;
  @Nullable HttpExchange exchange;

  /** What the queue counts for this response. */
  int queuedBytes;

  /** The unwritten {@link FloodRefusals} that this element stands for, or 0. */
  long refusalCount;

  private final DirectQueue queue;

  DeferredResponse(DirectQueue queue, byte[] requestBytes, long startNanos) {
    this.queue = queue;
    this.requestBytes = requestBytes;
    this.startNanos = startNanos;
  }

  /**
   * Sends what {@code encoder} writes. It must finish the response, with a body of at most {@code
   * bodyBytes}. Returns false, without running it, if the connection may hold no such body.
   */
  public boolean tryComplete(int bodyBytes, BiConsumer<DirectRequest, DirectResponse> encoder) {
    return queue.tryEncodeResponse(this, bodyBytes, encoder);
  }

  /** Lets {@code handler} answer through an exchange, which can send a body of any size. */
  public void completeInExchange(Consumer<HttpExchange> handler) {
    queue.startExchange(this, handler);
  }

  /** Runs {@code task} on the event loop, treating its exceptions like a handler's. */
  @Override
  public void execute(Runnable task) {
    if (!queue.getEventLoop().inEventLoop()) {
      queue.getEventLoop().execute(() -> execute(task));
      return;
    }
    try {
      task.run();
    } catch (RuntimeException e) {
      completeInExchange(
          _ -> {
            throw e;
          });
    }
  }

  boolean isComplete() {
    return encoded != null || exchange != null || refusalCount > 0;
  }
}
