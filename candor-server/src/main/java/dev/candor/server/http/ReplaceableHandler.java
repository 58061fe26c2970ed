package dev.candor.server.http;

import java.util.function.IntConsumer;

/** Passes requests to a handler that a reload of the routes can replace. */
public final class ReplaceableHandler implements HttpHandler {
  private final IntConsumer shedCounter;
  private volatile HttpHandler handler;

  public ReplaceableHandler(HttpHandler handler) {
    this(handler, _ -> {});
  }

  /** {@code shedCounter} receives the calls of {@link #recordShedRequests}. */
  public ReplaceableHandler(HttpHandler handler, IntConsumer shedCounter) {
    this.handler = handler;
    this.shedCounter = shedCounter;
  }

  public void setHandler(HttpHandler handler) {
    this.handler = handler;
  }

  @Override
  public void recordShedRequests(int count) {
    shedCounter.accept(count);
  }

  @Override
  public void handle(HttpExchange exchange) {
    handler.handle(exchange);
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    handler.respondDirectly(request, response);
  }
}
