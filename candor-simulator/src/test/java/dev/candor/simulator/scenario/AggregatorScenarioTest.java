package dev.candor.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AggregatorScenarioTest {
  @ParameterizedTest
  @EnumSource(names = {"MIXED", "FAILOVER", "ROLLBACK"})
  void promisesHoldWithAggregators(Profile profile) {
    ScenarioReport report =
        ScenarioRun.runScenario(new Scenario(1, 5, 2, 4, null, profile, false, false, true, false));

    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }
}
