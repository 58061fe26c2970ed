package dev.candor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.config.ByteSize;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  @ParameterizedTest
  @CsvSource({"128, 2, false", "128, 1, true", "128, , true", "32, 2, true"})
  void localEdgeStartsSmallUnlessItsHeapAndTheMachineAreLarge(
      long memoryGibibytes, @Nullable Long heapGibibytes, boolean isSmall) {
    ByteSize heap = heapGibibytes == null ? null : new ByteSize(heapGibibytes << 30);
    assertThat(new JvmBudget(32, memoryGibibytes << 30, 30).createLocalEdgeOptions(heap))
        .isEqualTo(isSmall ? JvmBudget.SMALL_INITIAL_HEAP : List.of());
  }

  @Test
  void refusesMoreProcessesThanFit() {
    assertThatThrownBy(new JvmBudget(4, 8L << 30, 100)::requireEnoughMemory)
        .hasMessageContainingAll("100 processes", "8192 MiB", "--edges-per-process");
  }
}
