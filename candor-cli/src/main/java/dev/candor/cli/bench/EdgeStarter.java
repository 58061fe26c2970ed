package dev.candor.cli.bench;

import dev.candor.bench.cluster.FleetStart;
import dev.candor.bench.cluster.MachineTimes;
import dev.candor.bench.fleet.FleetPlan.EdgeAddress;
import dev.candor.bench.scenario.TaskGroup;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Starts one machine's edges at a limited rate, and times each until it serves every shard. */
final class EdgeStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int MAX_NAMED_EDGES = 5;

  private final long startNanos = System.nanoTime();
  private final MachineTimes initialTimes = MachineTimes.readTimes();
  private final double edgesPerSecond;
  private final Duration timeout;
  private final Map<String, Long> servingMillis = new TreeMap<>();
  private MachineTimes timesAt90Percent = initialTimes;

  /**
   * Starts the clock. {@code timeout} applies to each seed, and to each edge from its own start.
   */
  EdgeStarter(double edgesPerSecond, Duration timeout) {
    this.edgesPerSecond = edgesPerSecond;
    this.timeout = timeout;
  }

  /** Returns once all {@code edges} serve, whose processes {@code supervisor} has started. */
  FleetStart startEdges(Supervisor supervisor, List<EdgeAddress> edges, List<EdgeAddress> seeds)
      throws IOException, InterruptedException {
    // Edges that find no seed form a region of their own, with its own gateways.
    if (!seeds.contains(edges.getFirst())) {
      for (EdgeAddress seed : seeds) {
        awaitListening(seed);
      }
    }
    System.out.printf(
        Locale.ROOT,
        "starting the first edge after %.1f s%n",
        (System.nanoTime() - startNanos) / 1e9);
    try (TaskGroup tasks = new TaskGroup()) {
      long dueNanos = System.nanoTime();
      for (EdgeAddress edge : edges) {
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        // A slow start is not followed by a burst.
        dueNanos = System.nanoTime() + (long) (1e9 / edgesPerSecond);
        supervisor.startHostedNode(edge.name());
        tasks.startTask(() -> awaitServing(supervisor, edge.name(), edges.size()));
      }
      tasks.awaitTasks();
    }
    return finishStart(edges);
  }

  private void awaitServing(Supervisor supervisor, String name, int edgeCount)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      Thread.sleep(POLL_INTERVAL);
      if (supervisor.isServing(name)) {
        recordServing(name, edgeCount);
        return;
      }
    }
  }

  private synchronized void recordServing(String name, int edgeCount) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    servingMillis.put(name, elapsedMillis);
    for (int percent : new int[] {50, 90, 100}) {
      if (servingMillis.size() == Math.ceilDiv(edgeCount * percent, 100)) {
        System.out.printf(
            Locale.ROOT,
            "%d%% of %d edges serve after %.1f s%n",
            percent,
            edgeCount,
            elapsedMillis / 1e3);
        timesAt90Percent = percent == 90 ? MachineTimes.readTimes() : timesAt90Percent;
      }
    }
  }

  private synchronized FleetStart finishStart(List<EdgeAddress> edges) throws IOException {
    List<String> late =
        edges.stream()
            .map(EdgeAddress::name)
            .filter(name -> !servingMillis.containsKey(name))
            .toList();
    if (!late.isEmpty()) {
      throw new IOException(
          "%d of %d edges did not serve every shard within --ready-timeout (%d s) of their start, such as %s"
              .formatted(
                  late.size(),
                  edges.size(),
                  timeout.toSeconds(),
                  late.stream().limit(MAX_NAMED_EDGES).toList()));
    }
    return new FleetStart(servingMillis, timesAt90Percent.subtract(initialTimes).computeShares());
  }

  private void awaitListening(EdgeAddress seed) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    int port = seed.meshPort() + Ports.HTTP_OFFSET;
    while (true) {
      try (Socket socket = new Socket()) {
        socket.connect(new InetSocketAddress(seed.host(), port), CONNECT_TIMEOUT_MILLIS);
        return;
      } catch (IOException e) {
        if (System.nanoTime() > deadlineNanos) {
          throw new IOException(
              "the seed host " + seed.host() + " does not listen on port " + port, e);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }
}
