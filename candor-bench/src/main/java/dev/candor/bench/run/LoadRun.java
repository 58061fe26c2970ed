package dev.candor.bench.run;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.HostCounters;
import dev.candor.bench.cluster.HostUsage;
import dev.candor.bench.history.HistoryDirectory;
import dev.candor.bench.history.HistoryRecorder;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.probe.ProbeWriter;
import dev.candor.bench.probe.WindowMeter;
import dev.candor.bench.scenario.Scenario;
import dev.candor.bench.scenario.ScenarioContext;
import dev.candor.bench.scenario.TaskGroup;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Summary;
import dev.candor.bench.workload.ChainReader;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.ReadDriver;
import dev.candor.bench.workload.RecentVersions;
import dev.candor.bench.workload.RegionReads;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Workload;
import dev.candor.bench.workload.WriteDriver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Runs one worker's load, probes and scenario according to a plan. */
final class LoadRun implements AutoCloseable {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration USAGE_INTERVAL = Duration.ofSeconds(10);

  /** Above the timeout of a storm's batch, with its retries. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(130);

  // These rates a second keep a thread under a third of a core (journal/measuring-the-window.md).
  private static final double WRITES_PER_THREAD = 15_000;
  private static final double READS_PER_THREAD = 5000;

  private final RunPlan plan;
  private final RunOptions.Client options;
  private final RunClock clock;
  private final HistoryDirectory history;
  private final Consumer<String> progress;
  private final SplittableRandom random;
  private final List<ClientThread> threads = new CopyOnWriteArrayList<>();

  LoadRun(
      RunPlan plan,
      RunOptions.Client options,
      RunClock clock,
      HistoryDirectory history,
      Consumer<String> progress) {
    this.plan = plan;
    this.options = options;
    this.clock = clock;
    this.history = history;
    this.progress = progress;
    random = new SplittableRandom(plan.seed() + 1 + plan.assignment().workerIndex());
  }

  /** Blocks until the load has ended. Adds its results and errors to {@code summary}. */
  void execute(
      Scenario scenario,
      ProbeWriter probes,
      WindowMeter windows,
      ResourceMeter meter,
      Summary summary)
      throws IOException, InterruptedException {
    startDrivers(probes, windows);
    ScenarioContext context =
        new ScenarioContext(
            plan,
            clock,
            createThread("bench-scenario"),
            this::createScenarioThreads,
            probes.acknowledgements(),
            progress);
    ClientLoop loop = context.thread().loop();
    // The first scrape loads classes in every node; that must not happen while measuring.
    meter.readInitialValues(loop);
    clock.sleepUntil(plan.load().startNanos());
    try (TaskGroup tasks = new TaskGroup()) {
      tasks.startTask(() -> summary.runStage("the scenario", () -> scenario.execute(context)));
      tasks.startTask(
          () -> meter.measureIntervals(scenario.getProbeIntervals(plan.measured()), clock));
      if (!plan.edges().isEmpty() || !plan.assignment().shards().isEmpty()) {
        tasks.startTask(this::reportProgress);
      }
      if (plan.cluster().fleet() != null) {
        tasks.startTask(this::reportHostUsage);
      }
      tasks.startTask(
          () -> {
            clock.sleepUntil(plan.measured().startNanos() - meter.getScrapeLeadNanos());
            meter.readInitialValues(loop);
            clock.sleepUntil(plan.measured().endNanos() - meter.getScrapeLeadNanos());
            meter.recordIncrease(loop, summary);
          });
      tasks.awaitTasks();
    }
    clock.sleepUntil(plan.load().endNanos());
    summary.runStage("the probes", windows::awaitSamples);
    long deadlineNanos = plan.load().endNanos() + RESPONSE_TIMEOUT.toNanos();
    for (ClientThread thread : threads) {
      if (!thread.loop().awaitResponses(deadlineNanos)) {
        summary.addError(
            "requests were pending " + RESPONSE_TIMEOUT.toSeconds() + " s after the load");
      }
      summary.mergeEncoded(thread.summary().encode());
    }
  }

  private void startDrivers(ProbeWriter probes, WindowMeter windows) throws IOException {
    Workload workload = plan.workload();
    List<Integer> ownShards = plan.assignment().shards();
    RecentVersions recentVersions = new RecentVersions(plan.cluster().getShardCount());
    double writeRate = workload.sumWriteRates() * ownShards.size() / plan.cluster().getShardCount();
    for (List<Integer> shards : splitAmongThreads(ownShards, writeRate / WRITES_PER_THREAD)) {
      new WriteDriver(plan, createThread("bench-write"), shards, recentVersions)
          .start(options.writeInterval());
    }
    double readRate =
        workload.readsPerSecond() * plan.edges().size() / plan.cluster().edges().size();
    Map<String, RegionReads> readsByRegion = new HashMap<>();
    List<ReadDriver> readDrivers = new ArrayList<>();
    for (List<Edge> edges : splitAmongThreads(plan.edges(), readRate / READS_PER_THREAD)) {
      ClientThread thread = createThread("bench-read");
      edges.stream()
          .collect(Collectors.groupingBy(edge -> edge.node().region()))
          .forEach(
              (region, regionEdges) -> {
                RegionReads reads =
                    readsByRegion.computeIfAbsent(region, _ -> new RegionReads(plan, region));
                readDrivers.add(
                    new ReadDriver(plan, thread, reads, regionEdges, options.connectionsPerEdge()));
              });
    }
    readDrivers.forEach(driver -> driver.start(options.readInterval()));
    if (ChainReader.isNeeded(plan)) {
      new ChainReader(plan, createThread("bench-chain")).start();
    }
    for (List<Edge> edges : splitAmongThreads(plan.edges(), windows.computeThreadCount())) {
      windows.startReads(createThread("bench-poll").loop(), edges, options.connectionsPerEdge());
    }
    probes.startWrites(createThread("bench-probe"));
  }

  private <T> List<List<T>> splitAmongThreads(List<T> items, double neededThreadCount) {
    int threadCount =
        Math.min(
            items.size(), Math.min(options.maxThreadCount(), (int) Math.ceil(neededThreadCount)));
    return IntStream.range(0, threadCount)
        .mapToObj(i -> Assignment.getRange(items, i, threadCount))
        .toList();
  }

  private void reportProgress() throws InterruptedException {
    Interval measured = plan.measured();
    long seconds = PROGRESS_INTERVAL.toSeconds();
    long previousWriteCount = 0;
    long previousReadCount = 0;
    for (Duration elapsed = PROGRESS_INTERVAL;
        elapsed.toNanos() <= measured.getLengthNanos();
        elapsed = elapsed.plus(PROGRESS_INTERVAL)) {
      clock.sleepUntil(measured.startNanos() + elapsed.toNanos());
      long writeCount = sumCounts(Count.WRITES_ACKNOWLEDGED);
      long readCount = sumCounts(Count.READS_SERVED);
      progress.accept(
          String.format(
              Locale.ROOT,
              "%d/%.0f s: %,d writes/s, %,d reads/s, %,d reads refused so far",
              elapsed.toSeconds(),
              measured.getLengthNanos() / 1e9,
              (writeCount - previousWriteCount) / seconds,
              (readCount - previousReadCount) / seconds,
              sumCounts(Count.READS_REFUSED) + sumCounts(Count.DISCONNECTED_READS_REFUSED)));
      previousWriteCount = writeCount;
      previousReadCount = readCount;
    }
  }

  /** Logs what uses the machine, so that an overload can be traced while it lasts. */
  private void reportHostUsage() throws InterruptedException {
    HostCounters previous = HostCounters.readCounters();
    long intervalNanos = USAGE_INTERVAL.toNanos();
    for (long dueNanos = plan.load().startNanos() + intervalNanos;
        dueNanos <= plan.load().endNanos();
        dueNanos += intervalNanos) {
      clock.sleepUntil(dueNanos);
      HostCounters current = HostCounters.readCounters();
      progress.accept("machine: " + HostUsage.compute(previous, current).formatLine());
      previous = current;
    }
  }

  private long sumCounts(Count count) {
    return threads.stream().mapToLong(thread -> thread.summary().getCount(count)).sum();
  }

  private List<ClientThread> createScenarioThreads(int neededCount) throws IOException {
    List<ClientThread> created = new ArrayList<>();
    while (created.size() < Math.min(neededCount, options.maxThreadCount())) {
      created.add(createThread("bench-load"));
    }
    return created;
  }

  private synchronized ClientThread createThread(String name) throws IOException {
    HistoryRecorder recorder = history.createRecorder();
    threads.add(
        new ClientThread(
            new ClientLoop(name, clock, options.credentials()),
            new Summary(),
            recorder,
            random.split()));
    return threads.getLast();
  }

  @Override
  public void close() {
    threads.forEach(thread -> thread.loop().close());
  }
}
