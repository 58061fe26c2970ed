package dev.candor.bench.probe;

import static dev.candor.bench.summary.ProbeSummary.INFINITE_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.ManualScheduler;
import dev.candor.bench.cluster.Connectivity;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.ScriptedEndpoint;
import dev.candor.bench.http.ScriptedEndpoint.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class EdgePollerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Probe PROBE = new Probe(0, "/key", 0, EdgePoller.LEAD_NANOS, new byte[] {2});
  private static final Response OLD_VALUE = new Response(200, "0:1:0", true, new byte[] {1});
  private static final Reply OLD_HIT = new Reply(OLD_VALUE, MILLISECOND / 10);
  private static final Reply NEW_MISS =
      new Reply(new Response(200, "0:2:0", false, PROBE.value()), 100 * MILLISECOND);
  private static final Reply REFUSAL =
      new Reply(new Response(503, null, false, new byte[0]), MILLISECOND / 10);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Connectivity connectivity = new Connectivity();

  /** Requests after the write wait in the client until this time. */
  private long nextSendNanos;

  @Test
  void boundsTheInvalidationWithinOnePollIntervalAndExcludesTheFill() {
    ProbeSample sample = measureProbe(millis -> millis < 61 ? OLD_HIT : NEW_MISS).getFirst();
    assertThat(sample.staleEndMicros()).isBetween(61_000, 63_000);
    assertThat(sample.visibleMicros()).isEqualTo(sample.staleEndMicros() + 100_000);
    assertThat(sample.oldValueMicros()).isBetween(59_000, 61_000);
  }

  @Test
  void refusalEndsTheStalePeriodButIsCountedAndDelaysVisibility() {
    ProbeSample sample =
        measureProbe(millis -> millis < 55 ? OLD_HIT : millis < 80 ? REFUSAL : NEW_MISS).getFirst();
    assertThat(sample.staleEndMicros()).isBetween(55_000, 57_000);
    assertThat(sample.visibleMicros()).isBetween(180_000, 182_000);
    assertThat(sample.refusalCount()).isEqualTo(12);
    assertThat(sample.isEndedByRefusal()).isTrue();
  }

  @Test
  void oldValueAfterARefusalExtendsTheStalePeriod() {
    ProbeSample sample =
        measureProbe(
                millis -> millis >= 90 ? NEW_MISS : millis >= 55 && millis < 80 ? REFUSAL : OLD_HIT)
            .getFirst();
    assertThat(sample.staleEndMicros()).isBetween(90_000, 92_000);
    assertThat(sample.isEndedByRefusal()).isFalse();
  }

  @Test
  void failedPollDoesNotEndTheStalePeriod() {
    Reply failure = new Reply(Response.FAILED, MILLISECOND / 10);
    ProbeSample sample =
        measureProbe(millis -> millis < 55 ? OLD_HIT : millis < 80 ? failure : NEW_MISS).getFirst();
    assertThat(sample.staleEndMicros()).isBetween(80_000, 82_000);
  }

  @Test
  void edgeThatOnlyRefusesIsInfinite() {
    assertThat(measureProbe(millis -> millis < 55 ? OLD_HIT : REFUSAL).getFirst().staleEndMicros())
        .isEqualTo(INFINITE_MICROS);
  }

  @Test
  void slowStaleResponseExtendsTheStalePeriod() {
    ProbeSample sample =
        measureProbe(
                millis ->
                    millis < 50
                        ? OLD_HIT
                        : millis < 51 ? new Reply(OLD_VALUE, 300 * MILLISECOND) : NEW_MISS)
            .getFirst();
    assertThat(sample.staleEndMicros()).isEqualTo(350_000);
  }

  @Test
  void staleResponseToALaterPollOverridesAnEarlierFreshOne() {
    ProbeSample sample =
        measureProbe(millis -> millis == 50 || millis >= 200 ? NEW_MISS : OLD_HIT).getFirst();
    assertThat(sample.staleEndMicros()).isBetween(200_000, 210_000);
  }

  @Test
  void lostInvalidationIsInfinite() {
    assertThat(measureProbe(_ -> OLD_HIT).getFirst().staleEndMicros()).isEqualTo(INFINITE_MICROS);
  }

  @Test
  void keyThatWasNeverCachedIsAFailedMeasurement() {
    assertThat(measureProbe(millis -> millis < 0 ? REFUSAL : NEW_MISS))
        .containsExactly(ProbeSample.NOT_CACHED);
  }

  @Test
  void decidingPollThatWaitsForAConnectionIsAFailedMeasurement() {
    nextSendNanos = PROBE.writeNanos() + 3000 * MILLISECOND;
    ProbeSample sample = measureProbe(millis -> millis < 61 ? OLD_HIT : NEW_MISS).getFirst();
    assertThat(sample.status()).isEqualTo(ProbeSample.Status.DELAYED);
  }

  @Test
  void spotReadShowsWhetherTheOldValueWasServedAtItsTime() {
    EdgePoller poller = createPoller(millis -> millis < 61 ? OLD_HIT : NEW_MISS);
    List<Integer> oldValueTimes = new ArrayList<>();
    for (long millis : List.of(60L, 61L)) {
      poller.startSpotRead(
          PROBE,
          PROBE.writeNanos() + millis * MILLISECOND,
          0,
          sample -> oldValueTimes.add(sample.orElseThrow().oldValueMicros()));
    }
    scheduler.runAllTasks();
    assertThat(oldValueTimes).containsExactly(60_000, ProbeSample.NEVER);
  }

  @Test
  void edgeThatTheScheduleDisconnectsHasNoSample() {
    scheduler.scheduleAt(
        PROBE.writeNanos() + MILLISECOND, () -> connectivity.startFault(scheduler.getNanos()));
    assertThat(measureProbe(_ -> OLD_HIT)).isEmpty();
  }

  /**
   * Runs the probe against an edge 50 ms away; {@code script} takes milliseconds after the write.
   */
  private List<ProbeSample> measureProbe(LongFunction<Reply> script) {
    List<ProbeSample> samples = new ArrayList<>();
    AtomicLong finishedCount = new AtomicLong();
    createPoller(script)
        .startPolls(
            PROBE,
            50 * MILLISECOND,
            sample -> {
              sample.ifPresent(samples::add);
              finishedCount.incrementAndGet();
            });
    scheduler.runAllTasks();
    assertThat(finishedCount).hasValue(1);
    return samples;
  }

  private EdgePoller createPoller(LongFunction<Reply> script) {
    Endpoint edge =
        new ScriptedEndpoint(
            scheduler,
            nanos -> script.apply(Math.floorDiv(nanos - PROBE.writeNanos(), MILLISECOND)));
    Endpoint queue =
        exchange -> {
          if (scheduler.getNanos() > PROBE.writeNanos() && scheduler.getNanos() < nextSendNanos) {
            scheduler.scheduleAt(nextSendNanos, () -> edge.submit(exchange));
          } else {
            edge.submit(exchange);
          }
        };
    return new EdgePoller(scheduler, queue, connectivity, 2 * MILLISECOND, _ -> {});
  }
}
