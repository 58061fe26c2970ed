package dev.candor.bench.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The kernel's counters of every thread and of the network on this machine, from Linux's {@code
 * /proc}; empty elsewhere.
 *
 * @param threads by process and thread ID. The thread ID 0 has the CPU time of the whole process
 * @param network packets, retransmissions and dials since the boot
 */
public record HostCounters(
    long timeNanos,
    MachineTimes times,
    Map<ThreadId, ThreadTimes> threads,
    Map<String, Long> network,
    long connectionCount) {
  private static final Path PROC = Path.of("/proc");
  private static final String MAIN_CLASS = "dev.candor.cli.Main";
  private static final Pattern NAME_SUFFIX = Pattern.compile("[-#/]\\d.*|^\\d+@|\\d+$");
  private static final long NANOS_PER_JIFFY = 10_000_000;
  private static final Map<String, String> SNMP_NAMES =
      Map.of(
          "Tcp:ActiveOpens",
          "dials",
          "Tcp:RetransSegs",
          "retransmissions",
          "Tcp:OutSegs",
          "tcp_segments_sent",
          "Udp:OutDatagrams",
          "datagrams_sent",
          "Udp:RcvbufErrors",
          "datagrams_dropped");

  record ThreadId(long processId, long threadId) {}

  /**
   * One thread's totals.
   *
   * @param process the subcommand of a Candor process, or the name of another program
   * @param group the thread's name without its numbers
   * @param waitNanos the time for which it was runnable without a processor
   */
  record ThreadTimes(
      String process,
      String group,
      long userNanos,
      long systemNanos,
      long waitNanos,
      long wakeUpCount) {
    ThreadTimes add(ThreadTimes other, int factor) {
      return new ThreadTimes(
          process,
          group,
          userNanos + factor * other.userNanos,
          systemNanos + factor * other.systemNanos,
          waitNanos + factor * other.waitNanos,
          wakeUpCount + factor * other.wakeUpCount);
    }
  }

  public static HostCounters readCounters() {
    Map<ThreadId, ThreadTimes> threads = new HashMap<>();
    for (long processId : listIds(PROC)) {
      Path directory = PROC.resolve(Long.toString(processId));
      String stat = readText(directory.resolve("stat"));
      if (stat.isEmpty()) {
        continue;
      }
      String process =
          findSubcommand(readText(directory.resolve("cmdline"))).orElseGet(() -> parseName(stat));
      threads.put(new ThreadId(processId, 0), parseThread(process, stat, ""));
      for (long threadId : listIds(directory.resolve("task"))) {
        Path task = directory.resolve("task/" + threadId);
        String threadStat = readText(task.resolve("stat"));
        if (!threadStat.isEmpty()) {
          threads.put(
              new ThreadId(processId, threadId),
              parseThread(process, threadStat, readText(task.resolve("schedstat"))));
        }
      }
    }
    Map<String, Long> snmp = parseSnmp(readText(PROC.resolve("net/snmp")));
    Map<String, Long> network = parseDevices(readText(PROC.resolve("net/dev")));
    SNMP_NAMES.forEach((key, name) -> network.put(name, snmp.getOrDefault(key, 0L)));
    return new HostCounters(
        System.nanoTime(),
        MachineTimes.readTimes(),
        threads,
        network,
        snmp.getOrDefault("Tcp:CurrEstab", 0L));
  }

  static Optional<String> findSubcommand(String commandLine) {
    return Stream.of(commandLine.split("\0"))
        .dropWhile(argument -> !argument.equals(MAIN_CLASS))
        .skip(1)
        .findFirst();
  }

  /**
   * Parses {@code ID (NAME) STATE ...}, and {@code RUN_NANOS WAIT_NANOS TIMESLICES} unless {@code
   * schedstat} is empty.
   */
  static ThreadTimes parseThread(String process, String stat, String schedstat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", 14);
    String[] scheduler = (schedstat.isEmpty() ? "0 0 0" : schedstat.strip()).split(" ", 3);
    return new ThreadTimes(
        process,
        parseName(stat),
        Long.parseLong(fields[11]) * NANOS_PER_JIFFY,
        Long.parseLong(fields[12]) * NANOS_PER_JIFFY,
        Long.parseLong(scheduler[1]),
        Long.parseLong(scheduler[2]));
  }

  private static String parseName(String stat) {
    int start = stat.indexOf('(') + 1;
    return NAME_SUFFIX.matcher(stat.substring(start, stat.lastIndexOf(')'))).replaceFirst("");
  }

  /** Returns the packets that each interface received and sent. */
  static Map<String, Long> parseDevices(String text) {
    Map<String, Long> packets = new TreeMap<>();
    text.lines()
        .skip(2)
        .map(line -> line.strip().split("[: ]+", -1))
        .forEach(
            fields -> {
              packets.put(fields[0] + "_packets_received", Long.valueOf(fields[2]));
              packets.put(fields[0] + "_packets_sent", Long.valueOf(fields[10]));
            });
    return packets;
  }

  /** Parses pairs of a line of names and a line of values into keys such as {@code Tcp:OutSegs}. */
  static Map<String, Long> parseSnmp(String text) {
    Map<String, Long> values = new HashMap<>();
    List<String[]> lines = text.lines().map(line -> line.split(" ")).toList();
    for (int row = 0; row + 1 < lines.size(); row += 2) {
      String[] names = lines.get(row);
      for (int column = 1; column < names.length; column++) {
        values.put(names[0] + names[column], Long.valueOf(lines.get(row + 1)[column]));
      }
    }
    return values;
  }

  private static List<Long> listIds(Path directory) {
    return Stream.ofNullable(directory.toFile().list())
        .flatMap(Stream::of)
        .filter(name -> Character.isDigit(name.charAt(0)))
        .map(Long::valueOf)
        .toList();
  }

  /** Returns an empty string if the file is missing, as after the end of its thread. */
  private static String readText(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
