package dev.candor.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageScenarioTest {
  private static ScenarioReport runScenario(long seed) {
    return ScenarioRun.runScenario(new Scenario(seed, null, null, null, null, null, true, false));
  }

  /** The seeds were chosen to fail for the mutations in journal/page-protocol.md. */
  @ParameterizedTest
  @ValueSource(longs = {6, 22, 31, 37})
  void promisesHoldForPages(long seed) {
    ScenarioReport report = runScenario(seed);

    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }

  @Test
  void equalSeedsGiveEqualRuns() {
    ScenarioReport report = runScenario(2);

    assertThat(runScenario(2)).isEqualTo(report);
  }
}
