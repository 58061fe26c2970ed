package dev.candor.server.output;

/**
 * Ends a node process after an {@link Error}, which can interrupt any update of the node's state.
 * The JVM does that itself only for an exhausted heap.
 */
public final class FatalErrors {
  /** The exit code of a node that cannot continue. */
  public static final int EXIT_CODE = 70;

  private FatalErrors() {}

  /** Halts the process after each error that ends a thread or is passed to {@link #reportError}. */
  public static void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
  }

  /**
   * Treats {@code error} as uncaught, where an event loop or a future would swallow it. Returns it
   * for rethrowing in a process without {@link #installHandler}.
   */
  public static Error reportError(Error error) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    return error;
  }

  private static void handleFailure(Thread thread, Throwable failure) {
    try {
      System.err.print("Exception in thread \"" + thread.getName() + "\" ");
      failure.printStackTrace();
    } finally {
      if (failure instanceof Error) {
        StandardError.flushAndHalt(EXIT_CODE);
      }
    }
  }
}
