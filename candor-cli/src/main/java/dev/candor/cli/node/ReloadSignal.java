package dev.candor.cli.node;

import dev.candor.server.admin.NodeHost;
import dev.candor.server.config.NodeConfig;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes SIGHUP reload a node's settings and reopen its logs. The JVM's own handler would exit. */
final class ReloadSignal {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadSignal.class);

  private final Callable<NodeConfig> settings;
  private @Nullable NodeHost nodes;
  private boolean isPending;

  /** Uses reflection, because javac's warning about {@code sun.misc} cannot be suppressed. */
  ReloadSignal(Callable<NodeConfig> settings) {
    this.settings = settings;
    Runnable action = this::reload;
    try {
      Class<?> signal = Class.forName("sun.misc.Signal");
      Class<?> handler = Class.forName("sun.misc.SignalHandler");
      var run =
          MethodHandles.publicLookup()
              .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
              .bindTo(action);
      signal
          .getMethod("handle", signal, handler)
          .invoke(
              null,
              signal.getConstructor(String.class).newInstance("HUP"),
              MethodHandleProxies.asInterfaceInstance(
                  handler, MethodHandles.dropArguments(run, 0, signal)));
    } catch (ReflectiveOperationException e) {
      LOGGER.warn("Cannot handle SIGHUP, so it will stop this node", e);
    }
  }

  /** Also handles a signal that arrived while the nodes were starting. */
  synchronized void setNodes(NodeHost startedNodes) {
    nodes = startedNodes;
    if (isPending) {
      reload();
    }
  }

  private synchronized void reload() {
    isPending = nodes == null;
    if (nodes != null) {
      nodes.reopenLogs();
      nodes.reloadSettings(settings);
    }
  }
}
