package dev.candor.cli.cluster;

import dev.candor.cli.support.ConfigOptions;
import dev.candor.cli.support.Converters;
import dev.candor.core.node.Topology;
import dev.candor.server.config.ByteSize;
import dev.candor.server.config.ConfigException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code candor cluster up}. */
public final class ClusterOptions {
  @Mixin DataDirectoryOption dataDirectory = new DataDirectoryOption();

  @Option(names = "--regions", paramLabel = "N", description = "Regions (default: 3).")
  int regionCount = 3;

  @Option(
      names = "--edges-per-region",
      paramLabel = "N",
      description = "Edges in each region (default: 3).")
  int edgesPerRegion = 3;

  @Option(names = "--shards", paramLabel = "N", description = "Origin shards (default: 4).")
  int shardCount = 4;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each shard: 1, 3 or 5 (default: 1).")
  int replicaCount = 1;

  @Option(
      names = "--origin-regions",
      paramLabel = "N",
      description = "Spread the shards over the first N regions (default: 1).")
  int originRegionCount = 1;

  @Option(
      names = "--edges-per-process",
      paramLabel = "N",
      description = "Edges that share a JVM, and its faults (default: 1).")
  int edgesPerProcess = 1;

  @Option(
      names = "--round-trip",
      paramLabel = "DURATION",
      description = "Round trip between regions, such as 100ms (default: 0).")
  Duration roundTrip = Duration.ZERO;

  @Option(
      names = "--secure",
      description = "Create certificates and a token, and use TLS on every port.")
  boolean secure;

  @Option(
      names = "--fill-logs",
      description = "Make each origin append its fills to DIR/NAME.fills.jsonl.")
  boolean fillLogs;

  @Option(
      names = "--origin-heap",
      paramLabel = "SIZE",
      description = "Maximum heap of each origin (default: a share of the memory, up to 4GiB).")
  @Nullable ByteSize originHeap;

  @Option(
      names = "--edge-heap",
      paramLabel = "SIZE",
      description =
          "Maximum heap of each edge process (default: a share of the memory, up to 1GiB for one edge).")
  @Nullable ByteSize edgeHeap;

  @Option(
      names = "--origin-java-options",
      split = "\\s+",
      splitSynopsisLabel = " ",
      paramLabel = "OPTION",
      description = "JVM options for each origin process.")
  List<String> originJavaOptions = new ArrayList<>();

  @Option(
      names = "--edge-java-options",
      split = "\\s+",
      splitSynopsisLabel = " ",
      paramLabel = "OPTION",
      description = "JVM options for each edge process.")
  List<String> edgeJavaOptions = new ArrayList<>();

  @Mixin ConfigOptions config = new ConfigOptions();

  /** Parses flags as {@code candor cluster up} does. */
  public static ClusterOptions parse(String... flags) {
    ClusterOptions options = new ClusterOptions();
    Converters.register(new CommandLine(options)).parseArgs(flags);
    return options;
  }

  public Path getDataDirectory() {
    return dataDirectory.getPath();
  }

  void validate() {
    ConfigException.requireRange(regionCount, 1, 256, "--regions");
    ConfigException.requireRange(
        edgesPerRegion, 1, PortReservation.MAX_NODE_COUNT, "--edges-per-region");
    ConfigException.requireRange(shardCount, 1, Topology.MAX_SHARD_COUNT, "--shards");
    ConfigException.require(
        Set.of(1, 3, 5).contains(replicaCount),
        "--replicas",
        "must be 1, 3 or 5, but is " + replicaCount);
    ConfigException.requireRange(originRegionCount, 1, regionCount, "--origin-regions");
    ConfigException.requireRange(
        edgesPerProcess, 1, PortReservation.MAX_NODE_COUNT, "--edges-per-process");
    ConfigException.requireRange(
        getNodeCount(), 1, PortReservation.MAX_NODE_COUNT, "the number of nodes");
  }

  int getProcessCount() {
    return shardCount * replicaCount + regionCount * Math.ceilDiv(edgesPerRegion, edgesPerProcess);
  }

  int getNodeCount() {
    return shardCount * replicaCount + regionCount * edgesPerRegion;
  }
}
