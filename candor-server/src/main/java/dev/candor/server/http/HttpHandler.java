package dev.candor.server.http;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Application logic behind an {@link HttpServer}. */
@FunctionalInterface
public interface HttpHandler {
  /**
   * Starts to answer a request whose head has arrived. Runs on the connection's event loop and must
   * not block. A {@link ProblemException} becomes its response, any other exception a 500.
   */
  void handle(HttpExchange exchange);

  /**
   * Optionally answers a plain GET, exactly as {@link #handle} would. If it returns without
   * finishing or deferring {@code response}, the request goes to {@code handle}. It must not throw,
   * nor keep its arguments.
   */
  default void respondDirectly(DirectRequest request, DirectResponse response) {}

  /** Shows the port's outermost handler a {@link DeferredResponse} that has been encoded. */
  default void recordDeferred(DirectRequest request, DirectResponse response, long startNanos) {}

  /** Shows the port's outermost handler the exchange that completes a {@link DeferredResponse}. */
  default void observeDeferred(HttpExchange exchange, long startNanos) {}

  /** Counts requests that were refused as {@code overloaded} without reaching this handler. */
  default void recordShedRequests(int count) {}

  /**
   * Returns the clock of {@link HttpExchange#getArrivalNanos}, or null if the handler needs none.
   */
  default @Nullable LongSupplier getArrivalClock() {
    return null;
  }
}
