package dev.candor.simulator.hotkeys;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;
import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.checker.CheckReport;
import dev.candor.client.Version;
import dev.candor.core.broadcast.BroadcastSettings;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.ClusterSpec;
import dev.candor.simulator.cluster.SimulatedEdge;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Geography;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Percentiles;
import dev.candor.simulator.engine.Scheduler;
import dev.candor.simulator.scenario.CheckedClient;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Times reads of keys that change all the time, on real edges and origins. */
public final class HotKeyRun {

  private static final double SNAPSHOT_SHARE = 0.05;
  private static final double DEPENDENT_SHARE = 0.3;
  private static final long RECENT_NANOS = 60 * SECOND;
  private static final int HOT_SET_SIZE = 1_000;
  private static final int STORM_BATCH_SIZE = 10_000;
  private static final byte[] BODY = new byte[150];

  /** Stretches the 93 ms between the first two sites to 200 ms. */
  private static final double DISTANCE_SCALE = 200.0 / 93;

  private final HotKeyOptions options;
  private final SplittableRandom random;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Histogram readLatencies = new Histogram(3);
  private final Histogram snapshotLatencies = new Histogram(3);
  private final Histogram recentReadLatencies = new Histogram(3);
  private final Histogram recentSnapshotLatencies = new Histogram(3);
  private final Histogram leaseAges = new Histogram(3);
  private final Map<String, Long> readNanosByKey = new HashMap<>();
  private List<Version> latestWrite = List.of();
  private final List<SimulatedEdge> readEdges = new ArrayList<>();
  private @Nullable CheckedClient checkedClient;
  private long writeCount;
  private long missCount;
  private long refusedCount;
  private long bodyCount;

  public HotKeyRun(HotKeyOptions options, SplittableRandom random) {
    this.options = options;
    this.random = random;
    ClusterSpec spec =
        new ClusterSpec(
            List.of(0, options.edgeCount),
            new ClusterSpec.Origins(
                options.shardCount, 1, 1, OriginSettings.DEFAULT_TICK_MILLIS, 2 * MILLISECOND),
            new Geography(DISTANCE_SCALE, 1_000_000_000, options.lossPercent / 100),
            new EdgeSettings(BroadcastSettings.parse(options.broadcastSettings)),
            Integer.MAX_VALUE,
            CpuCosts.DEFAULT);
    cluster = new Cluster(spec, random.split());
    scheduler = cluster.getScheduler();
  }

  public HotKeyReport measureReads() {
    FillObserver bodyCounter =
        (_, _, _, result, _) ->
            bodyCount +=
                result == FillObserver.Result.VALUE || result == FillObserver.Result.PUSHED ? 1 : 0;
    cluster.setFillObserver(bodyCounter);
    checkedClient = options.isChecked ? new CheckedClient(cluster, bodyCounter) : null;
    cluster.setPushPolicy(options.pushPolicy);
    cluster.startOrigins();
    cluster.startEdges();
    readEdges.addAll(cluster.getEdges());
    startArrivals(options.writesPerSecond, this::writeKey);
    startArrivals(options.readsPerSecond, this::readKeys);
    scheduler.runFor(options.warmUp.toNanos());

    readLatencies.reset();
    snapshotLatencies.reset();
    recentReadLatencies.reset();
    recentSnapshotLatencies.reset();
    refusedCount = 0;
    missCount = 0;
    bodyCount = 0;
    FillTraffic traffic = new FillTraffic(cluster);
    Map<Host, Long> initialCpuNanos =
        cluster.getEdges().stream()
            .map(SimulatedEdge::getHost)
            .collect(Collectors.toMap(host -> host, Host::getCpuNanos));
    long durationNanos = options.duration.toNanos();
    for (int count = 0;
        options.fault != OwnerFault.NONE && count < options.faultyEdgeCount;
        count++) {
      SimulatedEdge owner =
          Collections.max(
              readEdges, Comparator.comparingInt(edge -> edge.getNode().listOwnedShards().size()));
      readEdges.remove(owner);
      options.fault.inject(cluster, owner, durationNanos);
    }
    scheduleStorm();
    scheduler.scheduleRepeatedly(() -> 10 * MILLISECOND, this::sampleLeaseAges);
    scheduler.runFor(durationNanos);

    LongSummaryStatistics cpuNanos = new LongSummaryStatistics();
    initialCpuNanos.forEach(
        (host, initialNanos) -> cpuNanos.accept(host.getCpuNanos() - initialNanos));
    double seconds = (double) durationNanos / SECOND;
    return new HotKeyReport(
        Percentiles.fromHistogram(readLatencies),
        Percentiles.fromHistogram(snapshotLatencies),
        Percentiles.fromHistogram(recentReadLatencies),
        Percentiles.fromHistogram(recentSnapshotLatencies),
        Percentiles.fromHistogram(leaseAges),
        refusedCount,
        missCount,
        readEdges.stream().mapToLong(SimulatedEdge::getCacheBytes).max().orElseThrow(),
        Math.round(bodyCount / seconds),
        Math.round(traffic.getOriginBytes() / seconds),
        traffic.formatTable(seconds),
        100 * cpuNanos.getAverage() / durationNanos,
        100.0 * cpuNanos.getMax() / durationNanos);
  }

  /** Returns the verdict on the measured run, if the options ask for one. */
  public Optional<CheckReport> checkHistory() {
    return Optional.ofNullable(checkedClient).map(CheckedClient::checkHistory);
  }

  private void startArrivals(int ratePerSecond, Runnable operation) {
    scheduler.scheduleRepeatedly(
        () -> (long) (random.nextExponential() * SECOND / ratePerSecond), operation);
  }

  private void scheduleStorm() {
    for (int first = 0; first < options.stormKeyCount; first += STORM_BATCH_SIZE) {
      IntStream ranks =
          IntStream.range(first, Math.min(first + STORM_BATCH_SIZE, options.stormKeyCount));
      scheduler.scheduleAfter(
          SECOND * first / options.stormKeyCount,
          () ->
              ranks
                  .mapToObj(rank -> new Change(formatKey(rank), "", BODY))
                  .collect(
                      Collectors.groupingBy(change -> cluster.getTopology().getShard(change.key())))
                  .forEach(
                      (_, changes) -> sendWrite(new WriteRequest(changes, List.of()), _ -> {})));
    }
  }

  private void sampleLeaseAges() {
    for (SimulatedEdge edge : readEdges) {
      long nowNanos = edge.getHost().getLeaseClock().readNanos();
      for (int shard = 0; shard < options.shardCount; shard++) {
        leaseAges.recordValue(
            Math.max(
                0, edge.getNode().getCausalState().getStream(shard).getLeaseAgeNanos(nowNanos)));
      }
    }
  }

  private void writeKey() {
    String key = drawKey();
    List<Version> after = random.nextDouble() < DEPENDENT_SHARE ? latestWrite : List.of();
    byte[] body = drawBody();
    if (checkedClient != null) {
      // Only distinct bodies test integrity.
      body = ByteBuffer.allocate(body.length).putLong(++writeCount).array();
    }
    sendWrite(
        new WriteRequest(List.of(new Change(key, "", body)), after),
        version -> latestWrite = List.of(version));
  }

  private void sendWrite(WriteRequest request, Consumer<Version> onAcknowledged) {
    if (checkedClient != null) {
      checkedClient.writeKeys(request, onAcknowledged);
      return;
    }
    cluster
        .getShardOf(request.changes().getFirst().key())
        .writeKeys(
            request,
            result -> {
              if (result instanceof WriteResult.Written(Version version)) {
                onAcknowledged.accept(version);
              }
            });
  }

  private void sendRead(SimulatedEdge edge, ReadRequest request, Consumer<ReadResult> callback) {
    if (checkedClient != null) {
      checkedClient.readKeys(edge, request, callback);
    } else {
      edge.readKeys(request, callback);
    }
  }

  private byte[] drawBody() {
    return options.largeValuePercent > 0 && random.nextDouble(100) < options.largeValuePercent
        ? new byte[(int) (1_000 * StrictMath.pow(50, random.nextDouble()))]
        : BODY;
  }

  private void readKeys() {
    int keyCount = random.nextDouble() < SNAPSHOT_SHARE ? random.nextInt(2, 21) : 1;
    List<String> keys = Stream.generate(this::drawKey).limit(keyCount).distinct().toList();
    SimulatedEdge edge = readEdges.get(random.nextInt(readEdges.size()));
    long startNanos = scheduler.getNowNanos();
    boolean isRecent = recordReads(keys, startNanos);
    sendRead(
        edge,
        new ReadRequest(keys, List.of()),
        result -> {
          (keyCount == 1 ? readLatencies : snapshotLatencies)
              .recordValue(scheduler.getNowNanos() - startNanos);
          if (isRecent) {
            (keyCount == 1 ? recentReadLatencies : recentSnapshotLatencies)
                .recordValue(scheduler.getNowNanos() - startNanos);
          }
          missCount +=
              result instanceof ReadResult.Served served && served.source() == ReadResult.Source.HIT
                  ? 0
                  : 1;
          refusedCount += result instanceof ReadResult.Refused ? 1 : 0;
        });
  }

  /** Returns whether the region has read all of {@code keys} in the last minute. */
  private boolean recordReads(List<String> keys, long nowNanos) {
    boolean isRecent = true;
    for (String key : keys) {
      Long previousNanos = readNanosByKey.put(key, nowNanos);
      isRecent &= previousNanos != null && nowNanos - previousNanos < RECENT_NANOS;
    }
    return isRecent;
  }

  private String drawKey() {
    return formatKey(
        options.isSkewed
            ? (int) StrictMath.pow(options.keyCount + 1.0, random.nextDouble()) - 1
            : random.nextInt(options.keyCount));
  }

  /** The keys of the hot set are replaced one after another. */
  private String formatKey(int rank) {
    long lifetimeNanos = options.keyLifetime.toNanos();
    long generation =
        lifetimeNanos == 0 || rank >= HOT_SET_SIZE
            ? 0
            : (scheduler.getNowNanos()
                    + lifetimeNanos / Math.min(HOT_SET_SIZE, options.keyCount) * rank)
                / lifetimeNanos;
    return "/prices/" + rank + "-" + generation;
  }
}
