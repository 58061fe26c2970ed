package dev.candor.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FailedReadsTest {
  @Test
  void groupsFailuresByCause() {
    FailedReads failures = new FailedReads();
    String refusal = "{\"status\":503,\"cause\":\"timeout\",\"detail\":\"shard %d: late\"}";
    failures.recordFailure("a", 503, refusal.formatted(7), 5_000_000);
    failures.recordFailure("b", 503, refusal.formatted(2), 3_000_000);
    failures.recordFailure("b", 503, refusal.formatted(7), 9_000_000);
    failures.recordFailure(
        "a", 503, "{\"cause\":\"overloaded\",\"detail\":\"the limit\"}", 1_000_000);
    failures.recordFailure("c", 0, "", 2_000_000);

    assertThat(failures.listGroups())
        .containsExactly(
            new FailedReads.Group("timeout", 3, 2, "b", List.of(2, 7), 3, 9),
            new FailedReads.Group("no response", 1, 1, "c", List.of(), 2, 2),
            new FailedReads.Group("overloaded", 1, 1, "a", List.of(), 1, 1));
  }
}
