package dev.candor.simulator;

import static dev.candor.simulator.CommonOptions.requireRange;

import dev.candor.checker.CheckReport;
import dev.candor.core.node.Topology;
import dev.candor.simulator.hotkeys.HotKeyOptions;
import dev.candor.simulator.hotkeys.HotKeyReport;
import dev.candor.simulator.hotkeys.HotKeyRun;
import dev.candor.simulator.hotkeys.OwnerFault;
import java.io.IOException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code candor simulate hot-keys}. */
@Command(
    name = "hot-keys",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Time reads of frequently written keys in a simulated region, 200 ms from the origins.")
final class HotKeysCommand implements Callable<Integer> {
  @Mixin CommonOptions common = new CommonOptions();
  @Mixin HotKeyOptions options = new HotKeyOptions();

  @Override
  public Integer call() throws IOException {
    requireRange("--faulty-edges", options.faultyEdgeCount, 1, 1_000);
    int faultyCount = options.fault == OwnerFault.NONE ? 0 : options.faultyEdgeCount;
    requireRange("--edges", options.edgeCount, faultyCount + 1, 10_000);
    requireRange("--shards", options.shardCount, 1, Topology.MAX_SHARD_COUNT);
    requireRange("--keys", options.keyCount, 1, 100_000_000);
    requireRange("--warm-up in ms", options.warmUp.toMillis(), 0, 3_600_000);
    requireRange("--storm-keys", options.stormKeyCount, 0, 100_000_000);
    requireRange("--write-rate", options.writesPerSecond, 1, 1_000_000);
    requireRange("--read-rate", options.readsPerSecond, 1, 10_000_000);
    requireRange("--key-lifetime in ms", options.keyLifetime.toMillis(), 0, 3_600_000);
    requireRange("--duration in ms", options.duration.toMillis(), 1, 3_600_000);
    requireRange("--loss-percent", options.lossPercent, 0, 50);
    HotKeyRun run = new HotKeyRun(options, new SplittableRandom(common.seed));
    HotKeyReport report = run.measureReads();
    common.printReport(report, report.formatText());
    Optional<CheckReport> verdict = run.checkHistory();
    verdict.map(CheckReport::format).ifPresent(System.err::println);
    return verdict.map(CheckReport::isValid).orElse(true) ? 0 : 1;
  }
}
