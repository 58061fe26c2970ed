package dev.candor.core.page;

import dev.candor.core.causal.CausalState;
import dev.candor.core.node.Address;
import dev.candor.core.region.EdgeFills;
import java.util.concurrent.TimeUnit;

/** What the parts of an edge's page logic share. */
record PageContext(
    EdgeFills.Environment environment,
    CausalState state,
    EdgeFills fills,
    PageStore store,
    PathEntries paths) {
  /** The interval at which an unanswered query or purge is repeated. */
  static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** An edge that sends nothing about a query for this long has abandoned it. */
  static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  void send(Address destination, PageMessage message) {
    environment.network().send(destination, message);
  }
}
