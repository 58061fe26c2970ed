package dev.candor.bench.probe;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Credentials;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.ProbeSummary;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.RunPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Measures all probes at one worker's edges, and reduces the results to a summary. */
public final class WindowMeter implements AutoCloseable {
  /** A worker's polls in flight when all probes of a storm wait for their values. */
  private static final int MIN_POLL_CONNECTIONS = 128;

  /** While a holder is paused, reads of other probes' keys wait for it on two or three of them. */
  private static final int MIN_POLL_CONNECTIONS_PER_EDGE = 4;

  private static final long MAX_STAGGER_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long RECORDING_LEAD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final double POLLED_EDGES_PER_THREAD = 12;

  /** One thread sends a probe's spot reads to this many edges within a few milliseconds. */
  private static final double MAX_EDGES_PER_THREAD = 100;

  private record Pair(int probeIndex, int edgeIndex) {}

  private final RunPlan plan;
  private final Probing probing;
  private final List<Probe> probes;
  private final Acknowledgements acknowledgements;
  private final @Nullable TickRecords records;
  private final long[][] delayNanosByEdgeAndShard;
  private final Map<Pair, ProbeSample> polls = new ConcurrentHashMap<>();
  private final Map<Pair, ProbeSample> spotReads = new ConcurrentHashMap<>();
  private final Semaphore finishedSamples = new Semaphore(0);
  private int startedSampleCount;

  /** Starts to read the edges' records, if {@code probing} uses them. */
  public WindowMeter(
      RunPlan plan,
      Probing probing,
      List<Probe> probes,
      Acknowledgements acknowledgements,
      RunClock clock,
      Credentials credentials) {
    this.plan = plan;
    this.probing = probing;
    this.probes = probes;
    this.acknowledgements = acknowledgements;
    delayNanosByEdgeAndShard =
        plan.edges().stream()
            .map(edge -> plan.cluster().getOneWayDelaysNanos(edge.node()))
            .toArray(long[][]::new);
    long firstWriteNanos =
        probes.stream()
            .filter(Probe::isMeasured)
            .mapToLong(Probe::writeNanos)
            .min()
            .orElse(plan.measured().startNanos());
    records =
        probing.usesRecords()
            ? new TickRecords(
                new ClientLoop("bench-records", clock, credentials),
                clock,
                plan.edges(),
                acknowledgements,
                Math.max(clock.getNanos(), firstWriteNanos - RECORDING_LEAD_NANOS))
            : null;
  }

  public double computeThreadCount() {
    return plan.edges().size()
        / Math.min(MAX_EDGES_PER_THREAD, POLLED_EDGES_PER_THREAD * probing.getPollingPeriod());
  }

  /** Schedules the reads of {@code edges}; every edge of the plan must be passed exactly once. */
  public void startReads(ClientLoop loop, List<Edge> edges, int connectionsPerEdge) {
    int firstEdgeIndex = plan.cluster().edges().indexOf(plan.edges().getFirst().node());
    for (Edge edge : edges) {
      // Reads use up to half of the open-file limit, so polls stay within a quarter.
      // A poll behind a miss would be read later than it was sent, and understate the window.
      Endpoint endpoint =
          loop.createUnpipelinedEndpoint(edge.node().url(), Math.max(1, connectionsPerEdge / 2))
              .withMinConnections(
                  Math.max(
                      MIN_POLL_CONNECTIONS_PER_EDGE, MIN_POLL_CONNECTIONS / plan.edges().size()));
      EdgePoller poller =
          new EdgePoller(
              loop,
              endpoint,
              edge.connectivity(),
              probing.pollInterval().toNanos(),
              response ->
                  edge.failedReads()
                      .recordFailure(
                          edge.node().name(),
                          response.status(),
                          response.getText(),
                          loop.getNanos()));
      int edgeIndex = plan.edges().indexOf(edge);
      long staggerNanos = MAX_STAGGER_NANOS * edgeIndex / plan.edges().size();
      for (Probe probe : probes) {
        Pair pair = new Pair(probe.index(), edgeIndex);
        long delayNanos = delayNanosByEdgeAndShard[edgeIndex][probe.shard()];
        long startNanos = probe.writeNanos() - EdgePoller.LEAD_NANOS;
        if (probing.isPolled(probe, firstEdgeIndex + edgeIndex)) {
          EdgePoller.Callback callback = createCallback(polls, pair);
          loop.scheduleAt(startNanos, () -> poller.startPolls(probe, delayNanos, callback));
        }
        if (probing.hasSpotReads(probe)) {
          EdgePoller.Callback callback = createCallback(spotReads, pair);
          long dueNanos = probe.writeNanos() + delayNanos + probing.claimedP99().toNanos();
          loop.scheduleAt(
              startNanos + staggerNanos,
              () -> poller.startSpotRead(probe, dueNanos, staggerNanos, callback));
        }
      }
    }
  }

  /** Waits for every sample, because a missing one could only improve the result. */
  public void awaitSamples() throws IOException, InterruptedException {
    if (!finishedSamples.tryAcquire(startedSampleCount, 1, TimeUnit.MINUTES)) {
      throw new IOException(
          (startedSampleCount - finishedSamples.availablePermits())
              + " probe samples did not finish; the load generator is overloaded");
    }
  }

  /** Adds the results to {@code summary}, once all workers' acknowledgements are known. */
  public void recordResults(Summary summary) throws IOException, InterruptedException {
    if (records != null) {
      records.awaitRecords();
      recordStorms(records, summary);
    }
    Map<Integer, List<Acknowledgement>> writes = groupAcknowledgements(Acknowledgement.Kind.PROBE);
    for (Probe probe : probes.stream().filter(Probe::isMeasured).toList()) {
      Acknowledgement write =
          writes.containsKey(probe.index()) ? writes.get(probe.index()).getFirst() : null;
      for (int edgeIndex = 0; edgeIndex < plan.edges().size(); edgeIndex++) {
        recordPair(probe, write, edgeIndex, summary);
      }
    }
  }

  @Override
  public void close() {
    if (records != null) {
      records.close();
    }
  }

  private EdgePoller.Callback createCallback(Map<Pair, ProbeSample> samples, Pair pair) {
    startedSampleCount++;
    return result -> {
      result.ifPresent(sample -> samples.put(pair, sample));
      finishedSamples.release();
    };
  }

  private void recordPair(
      Probe probe, @Nullable Acknowledgement write, int edgeIndex, Summary summary) {
    PairRecorder recorder =
        new PairRecorder(
            summary,
            probe.index(),
            plan.edges().get(edgeIndex).node(),
            write == null ? null : probe.toMicros(write.acknowledgedNanos()),
            Math.toIntExact(delayNanosByEdgeAndShard[edgeIndex][probe.shard()] / 1000));
    Pair pair = new Pair(probe.index(), edgeIndex);
    Optional<ProbeSample> polled = Optional.ofNullable(polls.get(pair));
    if (records == null) {
      polled.ifPresent(recorder::recordPolledWindow);
      return;
    }
    Integer recordMicros =
        write == null ? null : findRecordMicros(records, write, edgeIndex, summary);
    if (recordMicros != null) {
      recorder.recordWindow(recordMicros);
    }
    polled.ifPresent(sample -> recorder.comparePolls(sample, recordMicros));
    Optional.ofNullable(spotReads.get(pair))
        .ifPresent(sample -> recorder.compareSpotRead(sample, recordMicros));
  }

  private void recordStorms(TickRecords source, Summary summary) {
    for (List<Acknowledgement> round : groupAcknowledgements(Acknowledgement.Kind.STORM).values()) {
      for (int edgeIndex = 0; edgeIndex < plan.edges().size(); edgeIndex++) {
        List<@Nullable Integer> times = new ArrayList<>();
        for (Acknowledgement write : round) {
          times.add(findRecordMicros(source, write, edgeIndex, summary));
        }
        if (!times.contains(null)) {
          int lastMicros = times.stream().mapToInt(Objects::requireNonNull).max().orElseThrow();
          summary.recordFinish(
              Latency.STORM_TO_APPLIED, plan.edges().get(edgeIndex).node(), 1000L * lastMicros);
        }
      }
    }
  }

  /**
   * Returns when an edge applied {@code write}, after its scheduled time; null if the fault
   * schedule excuses the edge. Without that excuse, a missing record is infinite.
   */
  private @Nullable Integer findRecordMicros(
      TickRecords source, Acknowledgement write, int edgeIndex, Summary summary) {
    Connectivity connectivity = plan.edges().get(edgeIndex).connectivity();
    long fromNanos = write.scheduledNanos() - EdgePoller.LEAD_NANOS;
    Long appliedNanos = source.findAppliedNanos(edgeIndex, write);
    long deadlineNanos = write.acknowledgedNanos() + EdgePoller.TIMEOUT_NANOS;
    if (!connectivity.isConnected(
        fromNanos,
        appliedNanos == null ? write.acknowledgedNanos() : Math.min(appliedNanos, deadlineNanos))) {
      return null;
    }
    if (appliedNanos == null
        && !connectivity.isConnected(
            fromNanos, write.acknowledgedNanos() + TickRecords.QUERY_TIMEOUT_NANOS)) {
      summary.incrementCount(Count.PAIRS_WITHOUT_RECORD);
      return null;
    }
    return appliedNanos == null || appliedNanos > deadlineNanos
        ? ProbeSummary.INFINITE_MICROS
        : Math.toIntExact((appliedNanos - write.scheduledNanos()) / 1000);
  }

  private Map<Integer, List<Acknowledgement>> groupAcknowledgements(Acknowledgement.Kind kind) {
    return acknowledgements.listFrom(0).stream()
        .filter(write -> write.kind() == kind)
        .collect(Collectors.groupingBy(Acknowledgement::index));
  }
}
