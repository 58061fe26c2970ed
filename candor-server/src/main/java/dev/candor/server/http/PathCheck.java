package dev.candor.server.http;

import io.netty.util.AsciiString;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request whose path is not the one that its client repeats in {@code Candor-Path}. A
 * proxy that decodes {@code %2F} or merges slashes would otherwise make it read or write another
 * key.
 */
public final class PathCheck implements HttpHandler {
  private static final AsciiString SENT_PATH = AsciiString.cached("Candor-Path");

  private final HttpHandler next;

  public PathCheck(HttpHandler next) {
    this.next = next;
  }

  @Override
  public void handle(HttpExchange exchange) {
    String sentPath = exchange.getHeaders().get(SENT_PATH);
    if (sentPath != null
        && !Requests.parseUrlPath(sentPath).equals(Requests.parseUrlPath(exchange.getPath()))) {
      throw Problem.createBadRequest(
              "altered_path",
              "the client sent the path "
                  + sentPath
                  + ", but "
                  + exchange.getPath()
                  + " arrived; a proxy must pass paths on unchanged")
          .toException();
    }
    next.handle(exchange);
  }

  @Override
  public void recordShedRequests(int count) {
    next.recordShedRequests(count);
  }

  @Override
  public @Nullable LongSupplier getArrivalClock() {
    return next.getArrivalClock();
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    String sentPath = request.getField(SENT_PATH);
    if (sentPath == null || sentPath.equals(request.getPath())) {
      next.respondDirectly(request, response);
    }
  }
}
