package dev.candor.bench.probe;

import static dev.candor.bench.summary.ProbeSummary.INFINITE_MICROS;

import dev.candor.bench.cluster.Node;
import dev.candor.bench.probe.ProbeSample.Status;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.summary.ProbeSummary.Figure;
import dev.candor.bench.summary.Summary;
import org.jspecify.annotations.Nullable;

/**
 * Adds what is known of one probe at one edge to a summary. Times are microseconds after the
 * probe's scheduled write.
 *
 * @param acknowledgedMicros null if the write was not acknowledged, which makes its window infinite
 * @param delayMicros the one-way delay from the shard to the edge
 */
public record PairRecorder(
    Summary summary,
    int probeIndex,
    Node edge,
    @Nullable Integer acknowledgedMicros,
    int delayMicros) {
  /** Covers the slew of the common clock, which is at most 1/1000 of the elapsed time. */
  private static final int CLOCK_TOLERANCE_MICROS = 1000;

  /**
   * Records the window from the edge's polls. A delayed poll proves only how long the old value was
   * served.
   */
  void recordPolledWindow(ProbeSample polls) {
    countPolls(polls);
    if (polls.status() == Status.MEASURED) {
      recordWindow(polls.staleEndMicros());
    } else {
      summary.getProbes().recordMaximum(Figure.FAILED_MEASUREMENT, probeIndex, 1);
      if (polls.oldValueMicros() != ProbeSample.NEVER) {
        recordWindow(polls.oldValueMicros());
      }
    }
  }

  public void recordWindow(int staleEndMicros) {
    int excessMicros = computeExcess(staleEndMicros);
    summary
        .getProbes()
        .recordPair(probeIndex, edge, subtractAcknowledgement(staleEndMicros, 0), excessMicros);
    summary.recordLatency(Latency.PAIR_EXCESS, 1000L * excessMicros);
    recordMaximum(
        Figure.EXCESS_FROM_SCHEDULE,
        excessMicros == INFINITE_MICROS
            ? INFINITE_MICROS
            : Math.max(0, staleEndMicros - delayMicros));
  }

  /** Compares the edge's polls with its record, which is null if it has none. */
  void comparePolls(ProbeSample polls, @Nullable Integer recordMicros) {
    countPolls(polls);
    checkRecord(polls, recordMicros);
    if (polls.status() == Status.MEASURED && recordMicros != null) {
      recordMaximum(Figure.POLLED_EXCESS, computeExcess(polls.staleEndMicros()));
      recordMaximum(Figure.RECORDED_EXCESS, computeExcess(recordMicros));
      long differenceNanos = 1000L * ((long) polls.staleEndMicros() - recordMicros);
      summary.recordLatency(Latency.POLL_AFTER_RECORD, differenceNanos);
      summary.recordLatency(Latency.POLL_BEFORE_RECORD, -differenceNanos);
    }
  }

  /** Compares the edge's spot read with its record, which is null if it has none. */
  void compareSpotRead(ProbeSample read, @Nullable Integer recordMicros) {
    countSample(read);
    checkRecord(read, recordMicros);
    int staleCount = read.oldValueMicros() == ProbeSample.NEVER ? 0 : 1;
    if (read.status() == Status.MEASURED || staleCount > 0) {
      summary.incrementCount(Count.SPOT_READS);
      summary.addCount(Count.SPOT_READS_STALE, staleCount);
      recordMaximum(Figure.STALE_SPOT_READ, staleCount);
      recordMaximum(
          Figure.EARLY_SPOT_READ,
          recordMicros != null && recordMicros > read.staleEndMicros() ? 1 : 0);
    }
  }

  private void checkRecord(ProbeSample sample, @Nullable Integer recordMicros) {
    if (recordMicros != null
        && sample.oldValueMicros()
            > (long) recordMicros + recordMicros / 1000 + CLOCK_TOLERANCE_MICROS) {
      summary.incrementCount(Count.RECORDS_CONTRADICTED);
    }
  }

  private void countPolls(ProbeSample polls) {
    countSample(polls);
    summary.addCount(Count.PAIRS_ENDED_BY_REFUSAL, polls.isEndedByRefusal() ? 1 : 0);
    if (polls.status() == Status.MEASURED) {
      recordMaximum(Figure.VISIBLE, subtractAcknowledgement(polls.visibleMicros(), 0));
    }
  }

  private void countSample(ProbeSample sample) {
    summary.incrementCount(Count.PAIRS_READ);
    summary.addCount(Count.POLLS_REFUSED, sample.refusalCount());
    summary.addCount(Count.PAIRS_NOT_CACHED, sample.status() == Status.NOT_CACHED ? 1 : 0);
    summary.addCount(Count.PAIRS_DELAYED_IN_GENERATOR, sample.status() == Status.DELAYED ? 1 : 0);
  }

  private void recordMaximum(Figure figure, int value) {
    summary.getProbes().recordMaximum(figure, probeIndex, value);
  }

  private int computeExcess(int endMicros) {
    return subtractAcknowledgement(endMicros, delayMicros);
  }

  private int subtractAcknowledgement(int endMicros, int furtherMicros) {
    return acknowledgedMicros == null || endMicros == INFINITE_MICROS
        ? INFINITE_MICROS
        : Math.max(0, endMicros - acknowledgedMicros - furtherMicros);
  }
}
