package dev.candor.cli.node;

import dev.candor.cli.cluster.SupervisorChannel;
import dev.candor.cli.support.ConfigOptions;
import dev.candor.cli.support.Foreground;
import dev.candor.core.node.Role;
import dev.candor.server.admin.ManagedNode;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.output.FatalErrors;
import dev.candor.server.output.StandardError;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * The flags that {@code candor origin} and {@code candor edge} share, and the code that runs their
 * nodes.
 */
final class NodeOptions {
  /** The setting for which each flag of either command is a short form. */
  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("--cluster-id", "cluster_id"),
          Map.entry("--name", "name"),
          Map.entry("--region", "region"),
          Map.entry("--origins", "shards"),
          Map.entry("--seeds", "seeds"),
          Map.entry("--host", "listen.host"),
          Map.entry("--admin-host", "listen.admin_host"),
          Map.entry("--advertised-host", "listen.advertised_host"),
          Map.entry("--mesh-port", "listen.mesh_port"),
          Map.entry("--http-port", "listen.http_port"),
          Map.entry("--admin-port", "listen.admin_port"),
          Map.entry("--shard", "origin.shard"),
          Map.entry("--replica", "origin.replica"),
          Map.entry("--join", "origin.join"),
          Map.entry("--data-dir", "origin.data_dir"),
          Map.entry("--fill-log", "origin.fill_log"),
          Map.entry("--cache-size", "edge.cache_size"));

  @Mixin ConfigOptions config = new ConfigOptions();

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "The cluster's ID, the same on every node.")
  @Nullable String clusterId;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The node's name (default: its mesh address).")
  @Nullable String name;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The node's region (default: default).")
  @Nullable String region;

  @Option(
      names = "--origins",
      paramLabel = "HOST:PORT,...",
      description =
          "The mesh address of each shard, or [[a, b, c], ...] with replicas (default: 127.0.0.1:7400).")
  @Nullable String origins;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT,...",
      description = "Mesh addresses of some edges in each region.")
  @Nullable String seeds;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The interface to listen on (default: 127.0.0.1).")
  @Nullable String host;

  @Option(
      names = "--admin-host",
      paramLabel = "HOST",
      description = "The interface of the admin port (default: --host).")
  @Nullable String adminHost;

  @Option(
      names = "--advertised-host",
      paramLabel = "HOST",
      description = "How other nodes reach an edge (default: --host).")
  @Nullable String advertisedHost;

  @Option(
      names = "--mesh-port",
      paramLabel = "PORT",
      description =
          "TCP and UDP port for other nodes (default: 7400 at an origin, 7500 at an edge).")
  @Nullable String meshPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Port for clients (default: mesh port + 1).")
  @Nullable String httpPort;

  @Option(
      names = "--admin-port",
      paramLabel = "PORT",
      description = "Port for health, status and metrics (default: mesh port + 2).")
  @Nullable String adminPort;

  @Option(
      names = "--dev",
      description =
          "For development, on loopback only: allow anonymous access, use the cluster_id 'dev', and initialize an empty single copy.")
  boolean isDevelopment;

  @Option(names = "--supervised", hidden = true)
  boolean supervised;

  /** The whole cluster is starting and has no load. A local one skips the default warm-up. */
  @Option(names = "--first-start", hidden = true)
  boolean isFirstStart;

  /** At the first start, each node waits until the supervisor starts it. */
  @Option(names = "--deferred-start", hidden = true)
  boolean isStartDeferred;

  @Option(names = "--link-table", hidden = true)
  @Nullable Path linkTableFile;

  /** Files from the supervisor, which take precedence over every other source. */
  @Option(names = "--override", hidden = true)
  List<Path> overrideFiles = new ArrayList<>();

  private @Nullable ReloadSignal reloadSignal;

  /** Reads the settings of the start. From then on, SIGHUP reads them again. */
  ConfigLoader createLoader(Role role) throws IOException {
    if (reloadSignal == null) {
      configureDnsCache(role);
      reloadSignal = new ReloadSignal(() -> readSources(role));
    }
    return readSources(role);
  }

  private ConfigLoader readSources(Role role) throws IOException {
    ConfigLoader loader =
        config.createLoader(System.getenv()).set("role", role.name(), "the command");
    for (var option :
        Objects.requireNonNull(command).commandLine().getParseResult().matchedOptions()) {
      String setting = SETTINGS.get(option.longestName());
      if (setting != null) {
        String value =
            option.typeInfo().isBoolean()
                ? String.valueOf(option.<Boolean>getValue())
                : option.originalStringValues().getLast();
        loader.set(setting, value, option.longestName());
      }
    }
    for (Path file : overrideFiles) {
      loader.addFile(file);
    }
    if (isDevelopment) {
      Map.of("cluster_id", "dev", "access.allow_anonymous", "true")
          .forEach(
              (setting, value) -> {
                if (!loader.isSet(setting)) {
                  loader.set(setting, value, "--dev");
                }
              });
    }
    return loader;
  }

  NodeConfig loadConfig(ConfigLoader loader) {
    NodeConfig loaded = loader.load();
    var _ = loaded.requireClusterId();
    ConfigException.require(
        !isDevelopment || loaded.isLoopbackOnly(),
        "--dev",
        "needs listen.host and listen.admin_host on loopback");
    return loaded;
  }

  /**
   * The JDK's defaults keep an old address for 30 s, and forget a good one when DNS is down. An
   * edge has only the cache of {@code HostAddresses}. The JDK reads these properties at its first
   * lookup.
   */
  private static void configureDnsCache(Role role) {
    Security.setProperty("networkaddress.cache.ttl", role == Role.EDGE ? "0" : "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    Security.setProperty("networkaddress.cache.stale.ttl", "86400");
  }

  /** Runs the nodes until SIGINT or SIGTERM, and then drains them. */
  void runNodes(List<NodeConfig> configs, ManagedNode.Factory factory)
      throws IOException, InterruptedException {
    StandardError.startQueuing();
    HeapSizer.startSizing();
    ConfigException.require(
        linkTableFile == null || (supervised && configs.getFirst().isLoopbackOnly()),
        "--link-table",
        "faults can be injected only under 'candor cluster up'");
    SupervisorChannel channel = new SupervisorChannel(linkTableFile);
    if (supervised) {
      channel.startReading();
    }
    NodeConfig first = configs.getFirst();
    boolean isLocalClusterStart = isFirstStart && linkTableFile != null;
    if (first.getWarmUp().isPositive()
        && (!isLocalClusterStart || first.admin().warmUp() != null)) {
      WarmUp.run(
          first.getWarmUp(),
          first.security().isEnabled(),
          first.role() == Role.ORIGIN ? first.toTopology().origins().getFirst().size() : 1);
    }
    FatalErrors.installHandler();
    NodeHost nodes = NodeHost.create(configs, factory, channel::createShaper);
    if (!isFirstStart || !isStartDeferred) {
      nodes.startNodes();
    }
    Foreground foreground = new Foreground(nodes::drain);
    Objects.requireNonNull(reloadSignal).setNodes(nodes);
    channel.startAnswering(nodes);
    foreground.awaitSignal();
  }
}
