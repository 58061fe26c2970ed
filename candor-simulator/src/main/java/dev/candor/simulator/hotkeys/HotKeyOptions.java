package dev.candor.simulator.hotkeys;

import dev.candor.core.fill.PushPolicy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The parameters of a hot-key measurement in one region, 200 ms of round trip from its origins. */
public final class HotKeyOptions {
  @Option(names = "--edges", paramLabel = "N", description = "Edges in the region.")
  public int edgeCount = 100;

  @Option(names = "--shards", paramLabel = "N", description = "Origin shards.")
  public int shardCount = 8;

  @Option(names = "--keys", paramLabel = "N", description = "Keys in the hot set.")
  public int keyCount = 20;

  @Option(names = "--zipf", description = "Draw keys by Zipf's law with exponent 1, not uniformly.")
  public boolean isSkewed;

  @Option(names = "--write-rate", paramLabel = "N", description = "Writes per second.")
  public int writesPerSecond = 10_000;

  @Option(names = "--read-rate", paramLabel = "N", description = "Reads per second in the region.")
  public int readsPerSecond = 10_000;

  @Option(
      names = "--key-lifetime",
      paramLabel = "TIME",
      description = "Time after which a new key replaces each of the 1,000 hottest; 0s for never.")
  public Duration keyLifetime = Duration.ZERO;

  @Option(names = "--duration", paramLabel = "TIME", description = "Simulated time to measure.")
  public Duration duration = Duration.ofSeconds(5);

  @Option(names = "--loss-percent", paramLabel = "X", description = "Packet loss between sites.")
  public double lossPercent;

  @Option(
      names = "--large-percent",
      paramLabel = "X",
      description = "Share of values that have 1 to 50 KB, not 150 B.")
  public double largeValuePercent;

  @Option(
      names = "--broadcast",
      paramLabel = "NAME=VALUE",
      split = ",",
      description = "Broadcast settings.")
  public Map<String, String> broadcastSettings = new LinkedHashMap<>();

  @Option(names = "--push", paramLabel = "POLICY", description = "recent, always or never.")
  public PushPolicy pushPolicy = PushPolicy.RECENT;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      description = "Simulated load before the measurement.")
  public Duration warmUp = Duration.ofSeconds(3);

  @Option(
      names = "--fault",
      paramLabel = "KIND",
      description =
          "A fault of the busiest owner, whose own reads then stop: ${COMPLETION-CANDIDATES}.")
  public OwnerFault fault = OwnerFault.NONE;

  @Option(
      names = "--faulty-edges",
      paramLabel = "N",
      description = "How many of the busiest owners get the fault.")
  public int faultyEdgeCount = 1;

  @Option(
      names = "--storm-keys",
      paramLabel = "N",
      description = "Keys that are rewritten in the first second of the measurement.")
  public int stormKeyCount;

  @Option(
      names = "--check",
      description =
          "Also check the promises, with no fault as an excuse. A violation exits with 1.")
  public boolean isChecked;
}
