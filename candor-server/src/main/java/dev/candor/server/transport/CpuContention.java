package dev.candor.server.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * Measures how long one thread waits for a processor, relative to the time that it runs. Confined
 * to that thread. Without Linux's scheduler statistics, the level stays 0.
 */
final class CpuContention {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  /** Waking an idle processor of a virtual machine causes up to this ratio by itself. */
  private static final double IDLE_WAIT_RATIO = 0.1;

  private static final double SATURATED_WAIT_RATIO = 0.4;

  private long sampledRunNanos;
  private long sampledWaitNanos;
  private double level;

  static boolean isSupported() {
    return Files.isReadable(STATISTICS_FILE);
  }

  /** Returns a value from 0, if processors are idle, to 1, if they are scarce. */
  double getLevel() {
    return level;
  }

  void readSample() {
    try {
      String[] fields = Files.readString(STATISTICS_FILE).split(" ", 3);
      recordSample(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException _) {
      // The process has no free file descriptor. The previous level applies until the next sample.
    }
  }

  /** Takes the thread's total times on a processor and in a run queue. */
  void recordSample(long runNanos, long waitNanos) {
    double ratio =
        (double) (waitNanos - sampledWaitNanos) / Math.max(1, runNanos - sampledRunNanos);
    double sample = (ratio - IDLE_WAIT_RATIO) / (SATURATED_WAIT_RATIO - IDLE_WAIT_RATIO);
    level = (level + Math.clamp(sample, 0, 1)) / 2;
    sampledRunNanos = runNanos;
    sampledWaitNanos = waitNanos;
  }
}
