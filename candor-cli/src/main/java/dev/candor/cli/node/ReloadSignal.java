package dev.candor.cli.node;

import dev.candor.server.admin.NodeHost;
import dev.candor.server.config.ConfigLoader;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes SIGHUP reload a node's settings and reopen its logs. The JVM's own handler would exit, so
 * the launcher ignores the signal. Create this before the settings are first read, so that no
 * change is lost.
 */
final class ReloadSignal {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadSignal.class);
  private static final int SIGHUP = 1;

  private final Callable<ConfigLoader> settings;
  private @Nullable NodeHost nodes;
  private boolean isPending;

  /** Uses reflection, because javac's warning about {@code sun.misc} cannot be suppressed. */
  ReloadSignal(Callable<ConfigLoader> settings) {
    this.settings = settings;
    Runnable action = this::reload;
    try {
      stopIgnoringSignal();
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
    } catch (Throwable e) {
      LOGGER.warn("Cannot handle SIGHUP, so this node cannot reload its settings", e);
    }
  }

  /** Also handles a signal that arrived while the nodes were starting. */
  synchronized void setNodes(NodeHost startedNodes) {
    nodes = startedNodes;
    if (isPending) {
      reload();
    }
  }

  /**
   * The JVM refuses to handle an ignored SIGHUP. The default action would end the process, so a
   * function without an effect handles it meanwhile.
   */
  @SuppressWarnings("restricted")
  private static void stopIgnoringSignal() throws Throwable {
    Linker linker = Linker.nativeLinker();
    SymbolLookup library = linker.defaultLookup();
    linker
        .downcallHandle(
            library.findOrThrow("signal"),
            FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.ADDRESS))
        .invokeExact(SIGHUP, library.findOrThrow("abs"));
  }

  private synchronized void reload() {
    isPending = nodes == null;
    if (nodes != null) {
      nodes.reopenLogs();
      nodes.reloadSettings(settings);
    }
  }
}
