package dev.candor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmBudgetTest {
  @ParameterizedTest
  @CsvSource({"4, 13", "8, 21", "128, 13", "128, 400"})
  void heapsAndBlockCachesLeaveAThirdOfTheMemory(long gibibytes, int processCount) {
    JvmBudget budget = new JvmBudget(4, gibibytes << 30, processCount);
    budget.requireEnoughMemory();

    long processBytes =
        budget.computeHeap(Long.MAX_VALUE).bytes() + budget.computeBlockCache().bytes();
    assertThat(processBytes * processCount).isLessThan(budget.memoryBytes() * 2 / 3);
  }

  @ParameterizedTest
  @CsvSource({"0.003, 2", "0.25, 16", "1, 32"})
  void processorCountFollowsHostedNodes(double nodeFraction, int expectedCount) {
    assertThat(new JvmBudget(32, 128L << 30, 67).createJavaOptions(null, nodeFraction))
        .contains("-XX:ActiveProcessorCount=" + expectedCount);
  }

  @Test
  void refusesMoreProcessesThanFit() {
    assertThatThrownBy(new JvmBudget(4, 8L << 30, 100)::requireEnoughMemory)
        .hasMessageContainingAll("100 processes", "8192 MiB", "--edges-per-process");
  }
}
