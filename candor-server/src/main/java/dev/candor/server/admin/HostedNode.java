package dev.candor.server.admin;

import dev.candor.server.log.JsonLinesFile;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link NodeHost}, which can end and start again while the others run. Each run has
 * a new boot ID and no state of the previous one.
 */
public final class HostedNode implements AutoCloseable {
  private final Supplier<NodeContext> contexts;
  private final ManagedNode.Factory factory;
  private final NodeSecurity security;
  private final @Nullable JsonLinesFile accessLogFile;
  private volatile @Nullable NodeRuntime runtime;

  HostedNode(
      Supplier<NodeContext> contexts,
      ManagedNode.Factory factory,
      NodeSecurity security,
      @Nullable JsonLinesFile accessLogFile) {
    this.accessLogFile = accessLogFile;
    this.contexts = contexts;
    this.factory = factory;
    this.security = security;
  }

  /** Returns the current run, if the node is running. */
  public Optional<NodeRuntime> findRuntime() {
    return Optional.ofNullable(runtime);
  }

  /** Returns once the node listens. Does nothing if it is running. */
  public synchronized void start() throws IOException {
    if (runtime != null) {
      return;
    }
    NodeContext context = contexts.get();
    NodeRuntime started = new NodeRuntime(context, factory.start(context));
    try {
      started.openPorts(security, accessLogFile);
    } catch (IOException | RuntimeException e) {
      started.close();
      throw e;
    }
    runtime = started;
  }

  /** Ends the node as SIGTERM ends a process. */
  public synchronized void drain() {
    findRuntime().ifPresent(NodeRuntime::drain);
    close();
  }

  /** Closes the node's sockets as a crash would: with no leave message and no handover. */
  @Override
  public synchronized void close() {
    Optional<NodeRuntime> ending = findRuntime();
    runtime = null;
    ending.ifPresent(NodeRuntime::close);
  }
}
