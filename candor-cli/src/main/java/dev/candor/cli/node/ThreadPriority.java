package dev.candor.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/**
 * Lets the JVM's own threads outrank those of many edges.
 *
 * <p>Linux shares a busy CPU equally among threads. Among hundreds, the JIT compiler and the
 * collector get almost none of it, so the edges stay interpreted and stall on allocation, which
 * keeps the CPU busy (journal/mass-start.md).
 */
final class ThreadPriority {
  /** A thread then has a 28th of the weight of the JVM's threads. */
  private static final int NICE_INCREMENT = 15;

  private ThreadPriority() {}

  /** On Linux, this applies to the calling thread and to those that it starts later. */
  @SuppressWarnings("restricted")
  static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("nice"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT))
                  .invokeExact(NICE_INCREMENT);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call nice(" + NICE_INCREMENT + ")", e);
    }
  }
}
