package dev.candor.server.status;

import dev.candor.core.node.Peer;
import dev.candor.core.wire.Message;

/** What a node remembers for status requests, and its answer to them. Runs on the mesh thread. */
public interface StatusSource {
  /** Sees every message of the mesh thread. */
  void observeMessage(Peer sender, Message message, long nowNanos);

  NodeSummary createSummary(boolean includesOrigins, long nowNanos);

  /** Needs no deadline, because membership polls an edge several times a second. */
  default void poll(long nowNanos) {}

  /** Takes the answer to a request of a {@link RegionMemory}. */
  default void addOriginAnswer(NodeSummary origin, long nowNanos) {}

  /** Records that the node has begun to shut down. Thread-safe. */
  default void markDraining() {}

  /** Tells the origins that this edge stops on purpose. */
  default void announceDeparture() {}
}
