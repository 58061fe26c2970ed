package dev.candor.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Times of all processors, in the jiffies of Linux's {@code /proc/stat}; zeros elsewhere. */
public record MachineTimes(
    long user, long system, long softirq, long iowait, long steal, long idle) {
  public static final MachineTimes ZERO = new MachineTimes(0, 0, 0, 0, 0, 0);

  private static final Path STAT_FILE = Path.of("/proc/stat");

  /** Percentages of all processors' time. Softirq includes hardware interrupts. */
  public record Shares(
      double user, double system, double softirq, double iowait, double steal, double idle) {}

  /** Returns the times since the machine's boot. */
  public static MachineTimes readTimes() {
    try {
      return Files.exists(STAT_FILE) ? parseLine(Files.readAllLines(STAT_FILE).getFirst()) : ZERO;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses {@code cpu USER NICE SYSTEM IDLE IOWAIT IRQ SOFTIRQ STEAL ...}. */
  static MachineTimes parseLine(String line) {
    long[] columns = Arrays.stream(line.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
    return new MachineTimes(
        columns[0] + columns[1],
        columns[2],
        columns[5] + columns[6],
        columns[4],
        columns[7],
        columns[3]);
  }

  public MachineTimes subtract(MachineTimes other) {
    return new MachineTimes(
        user - other.user,
        system - other.system,
        softirq - other.softirq,
        iowait - other.iowait,
        steal - other.steal,
        idle - other.idle);
  }

  public MachineTimes add(MachineTimes other) {
    return subtract(ZERO.subtract(other));
  }

  /** Returns each time's share, rounded to 0.1%. */
  public Shares computeShares() {
    return new Shares(
        toPercent(user),
        toPercent(system),
        toPercent(softirq),
        toPercent(iowait),
        toPercent(steal),
        toPercent(idle));
  }

  private double toPercent(long jiffies) {
    long total = user + system + softirq + iowait + steal + idle;
    return Math.round(1000.0 * jiffies / Math.max(1, total)) / 10.0;
  }
}
