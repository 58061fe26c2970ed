package dev.candor.bench.summary;

import dev.candor.bench.cluster.Node;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * Maxima and histograms over the edges, for each probe. Its size does not depend on the number of
 * edges. Mergeable and thread-safe.
 */
public final class ProbeSummary {
  /** The microseconds that stand for a write which an edge never applied. */
  public static final int INFINITE_MICROS = Integer.MAX_VALUE;

  private static final int SIGNIFICANT_DIGITS = 2;

  /** The figures of a probe that merge by maximum: microseconds, or 1 if a condition holds. */
  public enum Figure {
    WINDOW,
    EXCESS,
    /** The excess from the scheduled write instead of the acknowledgement. */
    EXCESS_FROM_SCHEDULE,
    VISIBLE,
    /** The excess by the polls, at the edges that have both polls and a record. */
    POLLED_EXCESS,
    /** The excess by the records of those edges. */
    RECORDED_EXCESS,
    /** The key was not cached at a polled edge, or a poll waited in the load generator. */
    FAILED_MEASUREMENT,
    /** Whether a spot read returned the old value. */
    STALE_SPOT_READ,
    /** Whether a spot read was sent before its edge's record. */
    EARLY_SPOT_READ
  }

  record Encoded(
      Map<Figure, Map<Integer, Integer>> maxima,
      Map<Integer, Finish> lastEdges,
      Map<Integer, byte[]> windows) {}

  private final Map<Figure, Map<Integer, Integer>> maxima = new EnumMap<>(Figure.class);
  private final Map<Integer, Finish> lastEdges = new HashMap<>();
  private final Map<Integer, Histogram> windows = new HashMap<>();

  public synchronized void recordMaximum(Figure figure, int probeIndex, int value) {
    maxima.computeIfAbsent(figure, _ -> new HashMap<>()).merge(probeIndex, value, Math::max);
  }

  /** Records the window and the excess of one probe at one edge. */
  public synchronized void recordPair(
      int probeIndex, Node edge, int windowMicros, int excessMicros) {
    recordMaximum(Figure.WINDOW, probeIndex, windowMicros);
    recordMaximum(Figure.EXCESS, probeIndex, excessMicros);
    recordLastEdge(probeIndex, new Finish(edge, excessMicros));
    getHistogram(probeIndex).recordValue(windowMicros);
  }

  /** Returns the maximum of each probe that has one, by index. */
  public synchronized Map<Integer, Integer> getMaxima(Figure figure) {
    return Map.copyOf(maxima.getOrDefault(figure, Map.of()));
  }

  /** Returns the edge with the highest excess of each probe. */
  public synchronized List<Finish> getLastEdges() {
    return List.copyOf(lastEdges.values());
  }

  /** Returns the edges' windows in microseconds, for each probe. */
  public synchronized List<Histogram> getWindows() {
    return List.copyOf(windows.values());
  }

  synchronized Encoded encode() {
    return new Encoded(maxima, lastEdges, Histograms.encodeAll(windows));
  }

  synchronized void mergeEncoded(Encoded other) throws IOException {
    other.maxima.forEach(
        (figure, values) -> values.forEach((index, value) -> recordMaximum(figure, index, value)));
    other.lastEdges.forEach(this::recordLastEdge);
    Histograms.mergeAll(other.windows, this::getHistogram);
  }

  private void recordLastEdge(int probeIndex, Finish finish) {
    lastEdges.merge(
        probeIndex, finish, (left, right) -> left.micros() >= right.micros() ? left : right);
  }

  private Histogram getHistogram(int probeIndex) {
    return windows.computeIfAbsent(probeIndex, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }
}
