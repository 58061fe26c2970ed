package dev.candor.server.page;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Topology;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.PageFailure;
import dev.candor.core.page.PageResult;
import dev.candor.core.read.ReadResult;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.PagesConfig;
import dev.candor.server.edge.http.EdgeHandler;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.metrics.Meters;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.LongConsumer;

/**
 * What all requests on an edge's upstream routes share.
 *
 * @param keyHandler counts and refuses page reads like reads of stored keys
 * @param maxOversizedBytes the limit on a body that exceeds {@code pages.max_page_size}
 * @param bufferedBytes what unfinished storable responses may hold
 * @param waitingBytes what waiting reads may hold of their requests and of their unshared responses
 */
record PageServices(
    NodeContext node,
    Topology topology,
    CausalState state,
    EdgePages pages,
    PageRouter router,
    EdgeHandler keyHandler,
    PageMetrics metrics,
    long maxOversizedBytes,
    MemoryBudget bufferedBytes,
    MemoryBudget waitingBytes) {
  PagesConfig getConfig() {
    return node.config().pages();
  }

  /** Returns the limit on a stored body whose head declares {@code contentLength}, or 0. */
  long getMaxBodyBytes(long contentLength) {
    return Math.max(getConfig().maxPageSize().bytes(), Math.min(contentLength, maxOversizedBytes));
  }

  boolean hasLease(int shard) {
    return state.getStream(shard).isLeaseLive(node.clock().readNanos());
  }

  /** Answers a read that has no response. */
  void sendFailure(HttpExchange exchange, PageResult result) {
    if (result instanceof PageResult.Refused(ReadResult.Refused refusal)) {
      keyHandler.sendRefusal(exchange, refusal);
    } else if (result instanceof PageResult.Failed(PageFailure failure)) {
      exchange.respond(describeFailure(failure));
    }
  }

  /** Runs {@code task} on the mesh thread, with the time at which it starts. */
  void executeOnMesh(LongConsumer task) {
    node.transport().execute(() -> task.accept(node.clock().readNanos()));
  }

  static Problem describeFailure(PageFailure failure) {
    HttpResponseStatus status =
        switch (failure) {
          case UPSTREAM_UNREACHABLE, UPSTREAM_MALFORMED, MALFORMED_INPUTS ->
              HttpResponseStatus.BAD_GATEWAY;
          case UPSTREAM_TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
          case UPSTREAM_OVERLOADED, STALE_RENDER -> HttpResponseStatus.SERVICE_UNAVAILABLE;
        };
    return new Problem(status, Meters.formatLabel(failure), failure.getDescription());
  }
}
