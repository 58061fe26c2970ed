package dev.candor.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The cumulative times of all processors in Linux's {@code /proc/stat}; zeros elsewhere. */
record MachineTimes(long totalJiffies, long stealJiffies) {
  private static final Path STAT_FILE = Path.of("/proc/stat");
  private static final int STEAL_COLUMN = 7;

  static MachineTimes readTimes() {
    if (!Files.exists(STAT_FILE)) {
      return new MachineTimes(0, 0);
    }
    try {
      long[] columns =
          Arrays.stream(Files.readAllLines(STAT_FILE).getFirst().split(" +"))
              .skip(1)
              .limit(STEAL_COLUMN + 1)
              .mapToLong(Long::parseLong)
              .toArray();
      return new MachineTimes(Arrays.stream(columns).sum(), columns[STEAL_COLUMN]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  double computeStealPercent(MachineTimes earlier) {
    return 100.0
        * (stealJiffies - earlier.stealJiffies)
        / Math.max(1, totalJiffies - earlier.totalJiffies);
  }
}
