package dev.candor.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioRunTest {
  private static ScenarioReport runScenario(Profile profile, long seed) {
    return ScenarioRun.runScenario(
        new Scenario(seed, null, null, null, null, profile, false, false));
  }

  /** Every profile. Each seed above 100 once found a bug. */
  @ParameterizedTest
  @CsvSource({
    "NONE, 1",
    "MIXED, 1",
    "LAG, 1",
    "STALLS, 142",
    "OVERLOAD, 76",
    "OVERLOAD, 165",
    "OVERLOAD, 389",
    "OVERLOAD, 407",
    "OVERLOAD, 6099",
    "OVERLOAD, 24030",
    "FAILOVER, 1",
    "OUTAGE, 1",
    "OUTAGE, 673",
    "ROLLBACK, 1",
    "CHURN, 150",
    "OUTAGE, 275",
    "OUTAGE, 5113",
    "OUTAGE, 9258",
    "FAILOVER, 488",
    "REPLAY, 1415"
  })
  void promisesHold(Profile profile, long seed) {
    ScenarioReport report = runScenario(profile, seed);
    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }

  /** The region is large enough for relays, and one of its edges hears no other. */
  @Test
  void isolatedEdgeOfALargeRegionServes() {
    ScenarioReport report =
        ScenarioRun.runScenario(new Scenario(26, 100, 1, 4, null, null, false, false));
    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }

  /** An edge hears neither its peers nor one origin, so it needs a detour of its own. */
  @Test
  void isolatedEdgeFindsADetour() {
    ScenarioReport report =
        ScenarioRun.runScenario(new Scenario(6136, null, null, null, null, null, false, false));
    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    ScenarioReport report = runScenario(Profile.MIXED, 2);
    assertThat(runScenario(Profile.MIXED, 2)).isEqualTo(report);
    assertThat(runScenario(Profile.MIXED, 3).traceHash()).isNotEqualTo(report.traceHash());
  }

  @Test
  void replayCommandNamesEveryGivenParameter() {
    assertThat(
            new Scenario(7, 12, 3, null, Duration.ofSeconds(5), Profile.LAG, false, false)
                .formatCommand())
        .isEqualTo(
            "candor simulate --seed 7 --edges 12 --regions 3 --duration 5000ms --faults lag");
  }
}
