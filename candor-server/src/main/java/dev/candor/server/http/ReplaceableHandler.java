package dev.candor.server.http;

/** Passes requests to a handler that a reload of the routes can replace. */
public final class ReplaceableHandler implements HttpHandler {
  private volatile HttpHandler handler;

  public ReplaceableHandler(HttpHandler handler) {
    this.handler = handler;
  }

  public void setHandler(HttpHandler handler) {
    this.handler = handler;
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
