package dev.candor.cli.support;

import dev.candor.server.output.StandardError;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;

/**
 * Keeps a command running until SIGINT or SIGTERM, after which it cleans up and exits with code 0.
 */
public final class Foreground {
  private volatile boolean waiting;

  /** Registers {@code cleanup}, which also runs if the JVM exits before {@link #awaitSignal}. */
  public Foreground(Runnable cleanup) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  cleanup.run();
                  if (waiting) {
                    // The JVM would report 128 plus the signal, which service managers treat as a
                    // failure.
                    StandardError.flushAndHalt(0);
                  }
                  StandardError.awaitWritten();
                },
                "shutdown"));
  }

  /** Makes a signal end the process with code 0, until {@code task} returns or throws. */
  public <T> T callUntilSignal(Callable<T> task) throws Exception {
    waiting = true;
    try {
      return task.call();
    } finally {
      waiting = false;
    }
  }

  /** Never returns normally. */
  public void awaitSignal() throws InterruptedException {
    waiting = true;
    new CountDownLatch(1).await();
  }
}
