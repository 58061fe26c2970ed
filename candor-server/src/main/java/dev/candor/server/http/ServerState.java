package dev.candor.server.http;

/** What the connections of one port share. Thread-safe. */
final class ServerState {
  private final HttpOptions options;
  private final ByteBudget bufferBudget;
  private final ByteBudget concurrencyBudget;
  private volatile boolean draining;

  ServerState(HttpOptions options, PortBudgets budgets) {
    this.options = options;
    bufferBudget = new ByteBudget(budgets.bodies());
    concurrencyBudget = new ByteBudget(budgets.concurrency());
  }

  HttpOptions getOptions() {
    return options;
  }

  /** Returns the budget for request bodies, large request heads and response bodies. */
  ByteBudget getBufferBudget() {
    return bufferBudget;
  }

  /**
   * Returns the budget for pipelined requests and additional HTTP/2 streams. Exhausting it does not
   * affect a client that sends one request at a time.
   */
  ByteBudget getConcurrencyBudget() {
    return concurrencyBudget;
  }

  boolean isDraining() {
    return draining;
  }

  void startDraining() {
    draining = true;
  }
}
