package dev.candor.core.causal;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * When this edge received the ticks of one shard, and with which stamps. Old samples are thinned,
 * so a result can be late by an eighth of its age, and is never early.
 */
final class StampHistory {
  /** Thinning leaves at most 12 samples for each doubling of the age. */
  private static final int MAX_SAMPLE_COUNT = 1_024;

  private static final int AGE_DIVISOR = 8;

  private record Sample(long tick, long stampNanos, long receivedNanos) {}

  /** Ticks and stamps never decrease. */
  private List<Sample> samples = new ArrayList<>();

  void addSample(long tick, long stampNanos, long nowNanos) {
    if (samples.size() >= MAX_SAMPLE_COUNT) {
      thinSamples(nowNanos);
    }
    samples.add(new Sample(tick, stampNanos, nowNanos));
  }

  /** Returns a time by which {@code tick} was received, or {@link Long#MAX_VALUE}. */
  long findReceivedNanos(long tick) {
    int index = findFirstIndex(sample -> sample.tick >= tick);
    return index == samples.size() ? Long.MAX_VALUE : samples.get(index).receivedNanos;
  }

  /** Returns a tick with a stamp after {@code nanos}, or {@link Long#MAX_VALUE}. */
  long findTickStampedAfter(long nanos) {
    int index = findFirstIndex(sample -> sample.stampNanos > nanos);
    return index == samples.size() ? Long.MAX_VALUE : samples.get(index).tick;
  }

  private void thinSamples(long nowNanos) {
    List<Sample> retained = new ArrayList<>(List.of(samples.getFirst()));
    for (int index = 1; index < samples.size() - 1; index++) {
      long nextNanos = samples.get(index + 1).receivedNanos;
      if (nextNanos - retained.getLast().receivedNanos
          > Math.max(0, nowNanos - nextNanos) / AGE_DIVISOR) {
        retained.add(samples.get(index));
      }
    }
    retained.add(samples.getLast());
    samples = retained;
  }

  /** Searches for the first sample that satisfies the monotonic {@code condition}. */
  private int findFirstIndex(Predicate<Sample> condition) {
    int low = 0;
    for (int high = samples.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (condition.test(samples.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
