package dev.candor.server.edge.http;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * The oscillator's time. NTP can slew {@link System#nanoTime} by 8.3%, but not this clock.
 * Thread-safe.
 */
final class RawClock {
  /** The same on Linux and macOS. */
  private static final int CLOCK_MONOTONIC_RAW = 4;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  private RawClock() {}

  static long readNanos() {
    long[] timespec = new long[2];
    int result;
    try {
      result =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("the call of clock_gettime failed", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + result);
    }
    return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
  }
}
