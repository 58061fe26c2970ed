package dev.candor.bench.nats;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.probe.PairRecorder;
import dev.candor.bench.report.Windows;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.ProbeSummary;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.worker.Collector;
import dev.candor.bench.worker.CollectorClient;
import dev.candor.bench.worker.Start;
import dev.candor.bench.workload.KeySpace;
import dev.candor.server.admin.ResourceStack;
import io.nats.client.Connection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The baseline for the stale window: each shard publishes its changed keys once a tick to its
 * region's NATS server, and each edge subscribes at its own. One instance runs on each host of a
 * fleet, as the publishers and subscribers of that host's shards and edges.
 *
 * <p>The method favours NATS: a batch counts as acknowledged when it is due to be published, and as
 * applied when the subscriber receives it. There is no store, cache, read load or polling interval.
 */
public final class NatsBenchmark {
  /** The same on every host. */
  public record Settings(
      Scenario scenario,
      int keyCount,
      double writesPerSecond,
      Duration tick,
      Duration warmUp,
      String program,
      int firstPort) {}

  /** The result. {@code candor bench plot} reads its JSON form. */
  public record Report(
      String scenario,
      int edgeCount,
      int shardCount,
      double writesPerSecond,
      double bytesPerInvalidation,
      Windows windows) {}

  private record Subscriber(Node edge, Connection connection, AtomicIntegerArray delaysMicros) {}

  private static final String SUBJECT = "keys";
  private static final String RECEIVED_BYTES = "received_bytes";
  private static final String RECEIVED_KEYS = "received_keys";
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final Duration START_DELAY = Duration.ofSeconds(4);
  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(90);

  /** A batch that has not arrived this long after the last one was published is unmeasured. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final Cluster cluster;
  private final Assignment assignment;
  private final Settings settings;
  private final List<NatsServer> servers;
  private final BatchSchedule schedule;
  private final RunClock clock = RunClock.createSystemClock();
  private final Summary summary = new Summary();
  private final List<Connection> publishers = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();

  public NatsBenchmark(Cluster cluster, Assignment assignment, Settings settings) {
    this.cluster = cluster;
    this.assignment = assignment;
    this.settings = settings;
    servers = NatsServer.planServers(cluster, settings.firstPort());
    schedule =
        new BatchSchedule(
            settings.scenario(),
            cluster.getShardCount(),
            settings.writesPerSecond(),
            settings.tick(),
            settings.warmUp());
  }

  /** Runs the share of {@code ownHost}, and returns the report on the collector. */
  public Optional<Report> run(String ownHost, InetSocketAddress collectorAddress, Path directory)
      throws IOException, InterruptedException {
    try (ResourceStack resources = new ResourceStack()) {
      Runtime.getRuntime().addShutdownHook(new Thread(resources::close));
      for (NatsServer server : servers) {
        if (server.host().equals(ownHost)) {
          Process process = server.startProcess(settings.program(), servers, directory);
          resources.<AutoCloseable>push(() -> process.destroyForcibly().waitFor());
        }
      }
      openConnections(resources);
      if (assignment.workerIndex() == 0) {
        return Optional.of(runAsCollector(collectorAddress));
      }
      CollectorClient collector =
          resources.push(
              new CollectorClient(
                  collectorAddress,
                  clock,
                  assignment.workerIndex(),
                  WORKER_TIMEOUT,
                  new Acknowledgements()));
      Start start = collector.awaitStart();
      runLoad(start);
      var _ = collector.awaitFinished(null);
      collector.uploadSummary(summary);
      // Subscribers on other hosts may still be reading from this host's server.
      clock.sleepUntil(getDrainDeadlineNanos(start));
      return Optional.empty();
    }
  }

  private void openConnections(ResourceStack resources) throws IOException, InterruptedException {
    for (int shard : assignment.shards()) {
      publishers.add(
          resources.push(findServer(cluster.getReplicas(shard).getFirst()).openConnection()));
    }
    int[] unmeasured =
        IntStream.generate(() -> ProbeSummary.INFINITE_MICROS)
            .limit(schedule.getProbeCount())
            .toArray();
    for (Node edge : assignment.edges()) {
      Connection connection = resources.push(findServer(edge).openConnection());
      subscribers.add(new Subscriber(edge, connection, new AtomicIntegerArray(unmeasured)));
    }
  }

  private NatsServer findServer(Node node) {
    return servers.stream()
        .filter(server -> server.region().equals(node.region()))
        .findFirst()
        .orElseThrow();
  }

  private Report runAsCollector(InetSocketAddress address)
      throws IOException, InterruptedException {
    try (Collector collector =
        new Collector(address, clock, assignment.workerCount(), summary, new Acknowledgements())) {
      requireAllWorkers(collector.awaitReady(WORKER_TIMEOUT));
      Start start =
          new Start(new SplittableRandom().nextLong(), clock.getNanos() + START_DELAY.toNanos(), 0);
      collector.publishStart(start);
      runLoad(start);
      var _ = collector.awaitFinished(null);
      requireAllWorkers(collector.awaitSummaries());
    }
    return new Report(
        settings.scenario().getName(),
        cluster.edges().size(),
        cluster.getShardCount(),
        settings.writesPerSecond(),
        summary.getSums().getOrDefault(RECEIVED_BYTES, 0.0)
            / summary.getSums().getOrDefault(RECEIVED_KEYS, 0.0),
        Windows.compute(schedule.getProbeCount(), /* usesRecords= */ false, summary));
  }

  private static void requireAllWorkers(List<Integer> missingWorkers) throws IOException {
    if (!missingWorkers.isEmpty()) {
      throw new IOException("workers " + missingWorkers + " did not report in time");
    }
  }

  private void runLoad(Start start) throws InterruptedException {
    CountDownLatch missingProbes =
        new CountDownLatch(subscribers.size() * schedule.getProbeCount());
    subscribers.forEach(subscriber -> subscribeToBatches(subscriber, start, missingProbes));
    SplittableRandom random = new SplittableRandom(start.seed() + assignment.workerIndex());
    for (int tickIndex = 0; tickIndex < schedule.getTickCount(); tickIndex++) {
      List<byte[]> batches = new ArrayList<>();
      for (int shard : assignment.shards()) {
        batches.add(encodeBatch(tickIndex, shard, random));
      }
      clock.sleepUntil(start.timeNanos() + schedule.getOffsetNanos(tickIndex));
      for (int index = 0; index < batches.size(); index++) {
        publishers.get(index).publish(SUBJECT, batches.get(index));
      }
    }
    var _ =
        missingProbes.await(getDrainDeadlineNanos(start) - clock.getNanos(), TimeUnit.NANOSECONDS);
    subscribers.forEach(this::recordSamples);
  }

  private long getDrainDeadlineNanos(Start start) {
    return start.timeNanos()
        + schedule.getOffsetNanos(schedule.getTickCount())
        + DRAIN_TIMEOUT.toNanos();
  }

  private byte[] encodeBatch(int tickIndex, int shard, SplittableRandom random) {
    int keyCount = schedule.getKeyCount(tickIndex);
    byte[] keys =
        random
            .ints(keyCount, 0, settings.keyCount())
            .mapToObj(KeySpace::formatKey)
            .collect(Collectors.joining("\n"))
            .getBytes(StandardCharsets.US_ASCII);
    byte[] batch = new byte[HEADER_BYTES + keys.length];
    ByteBuffer.wrap(batch).putInt(tickIndex).putInt(shard).putInt(keyCount).put(keys);
    return batch;
  }

  private void subscribeToBatches(
      Subscriber subscriber, Start start, CountDownLatch missingProbes) {
    subscriber
        .connection()
        .createDispatcher(
            message -> {
              long elapsedNanos = clock.getNanos() - start.timeNanos();
              ByteBuffer batch = ByteBuffer.wrap(message.getData());
              int tickIndex = batch.getInt();
              int probeIndex = schedule.getProbeIndex(tickIndex, batch.getInt());
              summary.addToSum(RECEIVED_KEYS, batch.getInt());
              if (probeIndex != BatchSchedule.NO_PROBE) {
                long delayNanos = elapsedNanos - schedule.getOffsetNanos(tickIndex);
                subscriber.delaysMicros().set(probeIndex, (int) (delayNanos / 1000));
                missingProbes.countDown();
              }
            })
        .subscribe(SUBJECT);
  }

  private void recordSamples(Subscriber subscriber) {
    summary.addToSum(RECEIVED_BYTES, (double) subscriber.connection().getStatistics().getInBytes());
    for (int probeIndex = 0; probeIndex < schedule.getProbeCount(); probeIndex++) {
      long oneWayNanos =
          cluster.getOneWayDelayNanos(probeIndex % cluster.getShardCount(), subscriber.edge());
      int delayMicros = subscriber.delaysMicros().get(probeIndex);
      new PairRecorder(summary, probeIndex, subscriber.edge(), 0, (int) (oneWayNanos / 1000))
          .recordWindow(delayMicros);
      summary.getProbes().recordMaximum(ProbeSummary.Figure.VISIBLE, probeIndex, delayMicros);
    }
  }
}
