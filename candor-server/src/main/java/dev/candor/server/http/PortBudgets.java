package dev.candor.server.http;

import dev.candor.core.cache.MemoryBudget;

/**
 * What one port's clients may hold.
 *
 * @param connections may be shared with the ports of other nodes
 * @param bodies for request bodies, large request heads and response bodies
 * @param concurrency for pipelined requests and additional HTTP/2 streams
 */
public record PortBudgets(
    ConnectionLimiter connections, MemoryBudget bodies, MemoryBudget concurrency) {
  /** Creates budgets that share nothing with other holders. */
  static PortBudgets create(HttpOptions options) {
    return new PortBudgets(
        new ConnectionLimiter(options.maxConnections()),
        new MemoryBudget(options.maxBufferedBytes()),
        new MemoryBudget(options.maxBufferedBytes()));
  }
}
