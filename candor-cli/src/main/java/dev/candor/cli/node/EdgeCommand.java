package dev.candor.cli.node;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.node.Role;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.edge.EdgeServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor edge}. */
@Command(name = "edge", description = "Run an edge cache.")
public final class EdgeCommand implements Callable<Integer> {
  private static final int MAX_COUNT = 4_000;

  private static final Pattern NUMBERED_NAME = Pattern.compile("(.*-)(\\d{1,9})");

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      description = "The limit on cached bytes, such as 4GiB (default: a third of the heap).")
  @Nullable String cacheSize;

  @Option(
      names = "--count",
      paramLabel = "N",
      description =
          "Host N edges in this JVM, for scale tests. Each one's ports are 4 above the last one's.")
  int count = 1;

  @Mixin NodeOptions options = new NodeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConfigException.requireRange(count, 1, MAX_COUNT, "--count");
    ConfigLoader loader = options.createLoader(Role.EDGE);

    if (!loader.isSet("edge.cache_size")) {
      long cacheBytes = ProcessHeap.getSize(count).getShareBytes(HeapShare.CACHED_ENTRIES);
      loader.set("edge.cache_size", Long.toString(cacheBytes), "the default");
    }
    NodeConfig first = options.loadConfig(loader);
    List<NodeConfig> configs = new ArrayList<>(List.of(first));
    Map<String, InetSocketAddress> firstAddresses =
        Map.of(
            "listen.mesh_port",
            first.getMeshBindAddress(),
            "listen.http_port",
            first.getHttpBindAddress(),
            "listen.admin_port",
            first.getAdminBindAddress());
    for (int index = 1; index < count; index++) {
      int offset = index * Ports.PORTS_PER_NODE;
      firstAddresses.forEach(
          (setting, address) ->
              loader.set(setting, Integer.toString(address.getPort() + offset), "--count"));
      if (first.name() != null) {
        loader.set("name", deriveName(first.name(), index), "--count");
      }
      configs.add(loader.load());
    }

    options.runNodes(configs, options.isFirstStart ? EdgeServer::startEligible : EdgeServer::start);
    return 0;
  }

  /** Counts on from the name's final number, or appends {@code index} if it has none. */
  private static String deriveName(String firstName, int index) {
    Matcher matcher = NUMBERED_NAME.matcher(firstName);
    return matcher.matches()
        ? matcher.group(1) + (Integer.parseInt(matcher.group(2)) + index)
        : firstName + "-" + index;
  }
}
