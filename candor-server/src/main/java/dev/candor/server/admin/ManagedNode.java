package dev.candor.server.admin;

import dev.candor.core.node.StateMachine;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.log.LeaseAges;
import dev.candor.server.status.MeshStatus;
import dev.candor.server.status.StatusSource;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What an origin or an edge adds to the parts that {@link NodeRuntime} gives every node. */
public interface ManagedNode extends AutoCloseable {
  /** Creates a node. Its transport starts right after this returns. */
  @FunctionalInterface
  interface Factory {
    ManagedNode start(NodeContext context) throws IOException;
  }

  StateMachine getStateMachine();

  /** Returns the handler of the client port. */
  HttpHandler getHttpHandler();

  /** Returns further handlers of the admin port, by path. They run only with the admin token. */
  default Map<String, HttpHandler> getAdminHandlers() {
    return Map.of();
  }

  /** Returns an action that puts {@code routes} in force, and neither fails nor blocks. */
  Runnable prepareRoutes(List<RouteConfig> routes);

  /** Like {@link #prepareRoutes}, for the other settings of {@code reloaded} that can change. */
  default Runnable prepareSettings(NodeConfig reloaded) {
    return () -> {};
  }

  /** Reopens the node's own log files, after their rotation. */
  default void reopenLogs() {}

  /** Returns what an edge answers to status requests. Empty at an origin. */
  default Optional<StatusSource> findStatusSource() {
    return Optional.empty();
  }

  /** Creates the record of an edge's leases for its access log. Empty at an origin. */
  default Optional<LeaseAges> createLeaseAges() {
    return Optional.empty();
  }

  /** Returns whether clients should be sent here. Runs on the mesh thread. */
  boolean isReady(long nowNanos);

  /** Runs on the mesh thread. */
  MeshStatus getStatus(long nowNanos);

  /**
   * Returns a JSON-serializable account of how a read of {@code key} would end. Runs on the mesh
   * thread.
   */
  default Object explain(String key, long nowNanos) {
    throw Problem.createBadRequest("not_an_edge", "only an edge can explain a key").toException();
  }

  /**
   * Hands this node's duties to others. Runs on the shutdown thread, with the mesh still up, and
   * may block.
   */
  void leave();

  /** Blocks the shutdown thread while a response that may name purges can still arrive. */
  default void waitForUnsafeRequests() {}

  /** Runs after the transport has closed. */
  @Override
  void close();
}
