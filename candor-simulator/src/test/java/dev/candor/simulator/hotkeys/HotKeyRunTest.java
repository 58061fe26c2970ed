package dev.candor.simulator.hotkeys;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Promise;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.origin.OriginSettings;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HotKeyRunTest {
  private static HotKeyReport measureReads(Consumer<HotKeyOptions> customizer) {
    HotKeyOptions options = new HotKeyOptions();
    options.edgeCount = 4;
    options.shardCount = 2;
    options.keyCount = 2;
    options.writesPerSecond = 1_000;
    options.readsPerSecond = 1_000;
    customizer.accept(options);
    HotKeyReport report = new HotKeyRun(options, new SplittableRandom(1)).measureReads();
    assertThat(report.refusedCount()).isZero();
    return report;
  }

  @Test
  void pushRemovesTheRoundTripWithoutRepeatingBodies() {
    HotKeyReport pushed = measureReads(_ -> {});
    assertThat(pushed.reads().p99()).isLessThan(20);
    assertThat(pushed.snapshots().p99()).isLessThan(20);
    assertThat(pushed.bodiesPerSecond())
        .isLessThanOrEqualTo(2_000 / OriginSettings.DEFAULT_TICK_MILLIS);
    assertThat(measureReads(options -> options.pushPolicy = PushPolicy.NEVER).reads().p99())
        .isGreaterThan(150);
  }

  @Test
  void keyThatIsReadMuchMoreOftenThanWrittenIsPushed() {
    assertThat(measureReads(options -> options.writesPerSecond = 6).reads().p99()).isLessThan(20);
  }

  @Test
  void rarelyReadKeyCostsOneBodyPerReadWithoutPushesAndOnePerTickWithThem() {
    Consumer<HotKeyOptions> rareReads =
        options -> {
          options.readsPerSecond = 2;
          options.duration = Duration.ofSeconds(30);
        };
    assertThat(
            measureReads(rareReads.andThen(options -> options.pushPolicy = PushPolicy.NEVER))
                .bodiesPerSecond())
        .isLessThan(40);
    assertThat(measureReads(rareReads).bodiesPerSecond())
        .isLessThanOrEqualTo(2_000 / OriginSettings.DEFAULT_TICK_MILLIS);
  }

  @Test
  void rarelyReadKeyIsAnsweredInTheRegion() {
    HotKeyReport report =
        measureReads(
            options -> {
              options.readsPerSecond = 5;
              options.duration = Duration.ofSeconds(30);
            });
    assertThat(report.reads().p99()).isLessThan(20);
  }

  @Test
  void stormStaysWithinThePushBudgetAndDelaysNoDelta() {
    Consumer<HotKeyOptions> storm =
        options -> {
          // Only reads of distinct keys raise the budget.
          options.keyCount = 20;
          options.stormKeyCount = 100_000;
          options.duration = Duration.ofSeconds(1);
        };
    HotKeyReport pushed =
        measureReads(storm.andThen(options -> options.pushPolicy = PushPolicy.ALWAYS));
    HotKeyReport requested =
        measureReads(storm.andThen(options -> options.pushPolicy = PushPolicy.NEVER));

    // Two owners, each with a budget of at most 4 MiB a second and a quarter of that from before.
    assertThat(150 * pushed.bodiesPerSecond()).isBetween(1L << 20, 10L << 20);
    assertThat(pushed.leaseAges().p99()).isLessThan(requested.leaseAges().p99() + 5);
    assertThat(pushed.reads().p99()).isLessThan(20);
  }

  @Test
  void largeRegionKeepsEveryPromiseUnderChurn() {
    HotKeyOptions options = new HotKeyOptions();
    options.edgeCount = 70;
    options.shardCount = 2;
    options.writesPerSecond = 500;
    options.readsPerSecond = 2_000;
    options.fault = OwnerFault.CHURN;
    options.isChecked = true;
    HotKeyRun run = new HotKeyRun(options, new SplittableRandom(1));

    assertThat(run.measureReads().refusedCount()).isZero();
    CheckReport verdict = run.checkHistory().orElseThrow();
    assertThat(verdict.violations()).isEmpty();
    assertThat(verdict.getCheckedCount(Promise.ONE_REFETCH)).isPositive();
    assertThat(verdict.getCheckedCount(Promise.CAUSAL_ORDER)).isPositive();
  }

  @ParameterizedTest
  @EnumSource(OwnerFault.class)
  void otherEdgesRefuseNoReadOfAFaultyOwnersHotKeys(OwnerFault fault) {
    HotKeyReport report = measureReads(options -> options.fault = fault);

    assertThat(report.reads().p50()).isLessThan(20);
  }
}
