package dev.candor.bench.summary;

import dev.candor.bench.cluster.Node;
import dev.candor.checker.CheckReport;
import dev.candor.checker.HistoryChecker;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The raw results of one thread, one worker or a whole run. Mergeable and thread-safe. */
public final class Summary {
  private static final int FORMAT_VERSION = 3;
  private static final int FINISHES_PER_HOST = 3;
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Map<Count, MutableLong> counts = new EnumMap<>(Count.class);
  private final Map<Latency, Histogram> latencies = new EnumMap<>(Latency.class);
  private final Map<String, Double> sums = new TreeMap<>();
  private final Map<String, Double> maxima = new TreeMap<>();
  private final Map<Latency, List<Finish>> lastFinishes = new EnumMap<>(Latency.class);
  private final ProbeSummary probes = new ProbeSummary();

  private final List<WorkerLoad> workerLoads = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private @Nullable CheckReport checkReport;

  private record Encoded(
      int formatVersion,
      Map<Count, Long> counts,
      Map<Latency, byte[]> latencies,
      Map<String, Double> sums,
      Map<String, Double> maxima,
      Map<Latency, List<Finish>> lastFinishes,
      ProbeSummary.Encoded probes,
      List<WorkerLoad> workerLoads,
      List<String> errors,
      @Nullable CheckReport checkReport) {}

  /** A part of a run that can fail without ending it. */
  public interface Stage {
    void run() throws IOException, InterruptedException;
  }

  /**
   * Runs {@code stage}, and returns whether it succeeded. Its error fails a guard, and the other
   * results are still reported.
   */
  public boolean runStage(String name, Stage stage) throws InterruptedException {
    try {
      stage.run();
      return true;
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(Summary.class).error("Cannot finish {}", name, e);
      addError(name + ": " + e);
      return false;
    }
  }

  public synchronized void addError(String message) {
    errors.add(message);
  }

  public synchronized List<String> getErrors() {
    return List.copyOf(errors);
  }

  public void incrementCount(Count count) {
    addCount(count, 1);
  }

  public synchronized void addCount(Count count, long amount) {
    counts.computeIfAbsent(count, _ -> new MutableLong()).addAndGet(amount);
  }

  public synchronized long getCount(Count count) {
    MutableLong value = counts.get(count);
    return value == null ? 0 : value.get();
  }

  public synchronized void recordLatency(Latency latency, long nanos) {
    getHistogram(latency).recordValue(Math.max(0, nanos / 1000));
  }

  /** Returns the recorded latencies in microseconds. */
  public synchronized Map<Latency, Histogram> getLatencies() {
    return new EnumMap<>(latencies);
  }

  /** Adds to a figure that merges by addition. */
  public synchronized void addToSum(String name, double value) {
    sums.merge(name, value, Double::sum);
  }

  public synchronized Map<String, Double> getSums() {
    return new TreeMap<>(sums);
  }

  /** Records a figure that merges by maximum. */
  public synchronized void recordMaximum(String name, double value) {
    maxima.merge(name, value, Math::max);
  }

  public synchronized Map<String, Double> getMaxima() {
    return new TreeMap<>(maxima);
  }

  /** Records how long {@code node} took for a phase, and keeps the names of each host's slowest. */
  public synchronized void recordFinish(Latency phase, Node node, long nanos) {
    recordLatency(phase, nanos);
    addFinish(phase, new Finish(node, Math.max(0, nanos / 1000)));
  }

  /** Returns the slowest nodes of each host, for each phase. */
  public synchronized Map<Latency, List<Finish>> getLastFinishes() {
    return new EnumMap<>(lastFinishes);
  }

  public ProbeSummary getProbes() {
    return probes;
  }

  public synchronized void addCheckReport(CheckReport report) {
    checkReport = checkReport == null ? report : checkReport.merge(report);
  }

  public synchronized CheckReport getCheckReport() {
    return Objects.requireNonNullElseGet(checkReport, () -> new HistoryChecker().check());
  }

  public synchronized void addWorkerLoad(WorkerLoad load) {
    workerLoads.add(load);
  }

  public synchronized List<WorkerLoad> getWorkerLoads() {
    return List.copyOf(workerLoads);
  }

  public synchronized byte[] encode() throws IOException {
    Map<Count, Long> encodedCounts = new EnumMap<>(Count.class);
    counts.forEach((count, value) -> encodedCounts.put(count, value.get()));
    return Json.MAPPER.writeValueAsBytes(
        new Encoded(
            FORMAT_VERSION,
            encodedCounts,
            Histograms.encodeAll(latencies),
            sums,
            maxima,
            lastFinishes,
            probes.encode(),
            workerLoads,
            errors,
            checkReport));
  }

  /** Adds the results of another summary, given as the output of its {@link #encode}. */
  public void mergeEncoded(byte[] bytes) throws IOException {
    Encoded other = Json.MAPPER.readValue(bytes, Encoded.class);
    if (other.formatVersion() != FORMAT_VERSION) {
      throw new IOException(
          "the summary has format version "
              + other.formatVersion()
              + ", expected "
              + FORMAT_VERSION);
    }
    synchronized (this) {
      Histograms.mergeAll(other.latencies(), this::getHistogram);
      other.counts().forEach(this::addCount);
      other.sums().forEach(this::addToSum);
      other.maxima().forEach(this::recordMaximum);
      other
          .lastFinishes()
          .forEach((phase, finishes) -> finishes.forEach(finish -> addFinish(phase, finish)));
      probes.mergeEncoded(other.probes());
      workerLoads.addAll(other.workerLoads());
      errors.addAll(other.errors());
      if (other.checkReport() != null) {
        addCheckReport(other.checkReport());
      }
    }
  }

  private void addFinish(Latency phase, Finish finish) {
    List<Finish> finishes = lastFinishes.computeIfAbsent(phase, _ -> new ArrayList<>());
    finishes.add(finish);
    List<Finish> ofHost =
        finishes.stream().filter(other -> other.host().equals(finish.host())).toList();
    if (ofHost.size() > FINISHES_PER_HOST) {
      finishes.remove(Collections.min(ofHost, Comparator.comparingLong(Finish::micros)));
    }
  }

  private Histogram getHistogram(Latency latency) {
    return latencies.computeIfAbsent(latency, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }
}
