package dev.candor.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StormScenarioTest {
  @ParameterizedTest
  @EnumSource(names = {"NONE", "STALLS"})
  void promisesHoldWithFilteredPushes(Profile profile) {
    ScenarioReport report =
        ScenarioRun.runScenario(
            new Scenario(1, 15, 1, 2, Duration.ofSeconds(5), profile, false, false, false, true));

    assertThat(report.failures()).as(report.formatText()).isEmpty();
  }
}
