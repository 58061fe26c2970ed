package dev.candor.cli.node;

import dev.candor.core.node.Role;
import dev.candor.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags of {@code candor origin}, which the commands that prepare its directory share. */
public final class OriginOptions {
  @Option(names = "--shard", paramLabel = "INDEX", description = "The shard to serve (default: 0).")
  @Nullable String shard;

  @Option(
      names = "--replica",
      paramLabel = "INDEX",
      description = "This origin's index among the shard's replicas (default: 0).")
  @Nullable String replica;

  @Option(
      names = "--join",
      description =
          "On an empty directory, wait for 'candor shard add-replica' even if 'shards' lists no other replica.")
  @Nullable Boolean join;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The store's directory (default: candor-data).")
  @Nullable String dataDirectory;

  @Option(
      names = "--fill-log",
      paramLabel = "FILE",
      description = "Append each fill as a JSON line: time, region, key, version and result.")
  @Nullable String fillLog;

  @Mixin NodeOptions node = new NodeOptions();

  /** Loads the origin's settings. {@code directory}, if given, replaces {@code origin.data_dir}. */
  public NodeConfig loadConfig(@Nullable Path directory) throws IOException {
    var loader = node.createLoader(Role.ORIGIN);
    if (directory != null) {
      loader.set("origin.data_dir", directory.toAbsolutePath().toString(), "DIR");
    }
    return node.loadConfig(loader);
  }
}
