package dev.candor.bench.cluster;

import dev.candor.bench.cluster.HostCounters.ThreadTimes;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What used one machine during an interval.
 *
 * @param processes the busiest programs, with all Candor processes of one subcommand together
 * @param threads the busiest groups of threads
 * @param network the nonzero rates a second of the kernel's network counters
 * @param connectionCount the established TCP sockets at the end
 */
public record HostUsage(
    MachineTimes.Shares cpuShares,
    List<Group> processes,
    List<Group> threads,
    Map<String, Long> network,
    long connectionCount) {
  private static final int MAX_GROUP_COUNT = 12;
  private static final double MIN_CORES = 0.005;

  /**
   * Threads or processes of one name.
   *
   * @param cores their CPU time a second, of which {@code systemCores} is in the kernel
   * @param waitingThreads how many were runnable without a processor, on average; 0 for processes
   * @param wakeUpsPerSecond how often they got a processor; 0 for processes
   */
  public record Group(
      String name,
      double cores,
      double systemCores,
      double waitingThreads,
      long wakeUpsPerSecond) {}

  public static HostUsage compute(HostCounters before, HostCounters after) {
    long nanos = Math.max(1, after.timeNanos() - before.timeNanos());
    Map<String, ThreadTimes> processes = new HashMap<>();
    Map<String, ThreadTimes> threads = new HashMap<>();
    after
        .threads()
        .forEach(
            (id, times) -> {
              ThreadTimes earlier = before.threads().get(id);
              ThreadTimes increase = earlier == null ? times : times.add(earlier, -1);
              if (id.threadId() == 0) {
                processes.merge(times.process(), increase, (sum, next) -> sum.add(next, 1));
              } else {
                threads.merge(
                    times.process() + "/" + times.group(),
                    increase,
                    (sum, next) -> sum.add(next, 1));
              }
            });
    Map<String, Long> network = new TreeMap<>(after.network());
    network.replaceAll(
        (name, count) ->
            Math.round(1e9 * (count - before.network().getOrDefault(name, 0L)) / nanos));
    network.values().removeIf(rate -> rate == 0);
    return new HostUsage(
        after.times().subtract(before.times()).computeShares(),
        listBusiest(processes, nanos),
        listBusiest(threads, nanos),
        network,
        after.connectionCount());
  }

  /** Returns one line for a log. */
  public String formatLine() {
    return String.format(
        Locale.ROOT,
        "%.0f%% idle, %.0f%% steal; cores: %s; a second: %s; %d sockets",
        cpuShares.idle(),
        cpuShares.steal(),
        threads.stream()
            .map(group -> String.format(Locale.ROOT, "%s %.2f", group.name, group.cores))
            .collect(Collectors.joining(", ")),
        network,
        connectionCount);
  }

  private static List<Group> listBusiest(Map<String, ThreadTimes> timesByName, long nanos) {
    return timesByName.entrySet().stream()
        .map(entry -> createGroup(entry.getKey(), entry.getValue(), nanos))
        .filter(group -> group.cores >= MIN_CORES)
        .sorted(Comparator.comparingDouble(Group::cores).reversed())
        .limit(MAX_GROUP_COUNT)
        .toList();
  }

  private static Group createGroup(String name, ThreadTimes times, long nanos) {
    return new Group(
        name,
        divideRounded(times.userNanos() + times.systemNanos(), nanos),
        divideRounded(times.systemNanos(), nanos),
        divideRounded(times.waitNanos(), nanos),
        Math.round(1e9 * times.wakeUpCount() / nanos));
  }

  private static double divideRounded(long dividend, long divisor) {
    return Math.round(1000.0 * dividend / divisor) / 1000.0;
  }
}
