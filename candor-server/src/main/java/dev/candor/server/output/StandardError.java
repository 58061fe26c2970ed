package dev.candor.server.output;

import java.io.FileDescriptor;
import java.io.PrintStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.nio.charset.Charset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A node process's {@link System#err}, which SLF4J, {@code java.util.logging} and uncaught
 * exceptions write to. Its reader, such as a container's log collector, can stall.
 */
public final class StandardError {
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);

  private static volatile @Nullable QueuedOutput output;

  private StandardError() {}

  /**
   * Replaces {@link System#err} with a stream that never blocks, and keeps the JVM's own output
   * from blocking. {@link System#out} still waits for its reader.
   */
  public static void startQueuing() {
    System.setOut(
        new PrintStream(
            NonBlockingDescriptor.open(FileDescriptor.out, 1), true, System.out.charset()));
    Charset charset = System.err.charset();
    QueuedOutput queued =
        QueuedOutput.start(NonBlockingDescriptor.open(FileDescriptor.err, 2), MAX_QUEUED_BYTES);
    output = queued;
    System.setErr(new PrintStream(queued, false, charset));
    Runtime.getRuntime().addShutdownHook(new Thread(StandardError::awaitWritten, "stderr-flush"));
  }

  public static long getDroppedLineCount() {
    QueuedOutput queued = output;
    return queued == null ? 0 : queued.getDroppedCount();
  }

  /** As {@link Runtime#halt}, which would lose the queued lines. */
  public static void flushAndHalt(int exitCode) {
    try {
      if (!awaitWritten()) {
        exitWithoutCleanup(exitCode);
      }
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }

  /** Returns whether the queued lines have been written within {@code EXIT_TIMEOUT}. */
  public static boolean awaitWritten() {
    QueuedOutput queued = output;
    try {
      return queued == null || queued.awaitWritten(EXIT_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Calls _exit(2), because {@link Runtime#halt} waits for the JVM's log on a terminal. */
  private static void exitWithoutCleanup(int exitCode) {
    var _ =
        LibC.callFunction(
            LibC.findFunction("_exit", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT)), exitCode);
  }
}
