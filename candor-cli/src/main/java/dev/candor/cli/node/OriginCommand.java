package dev.candor.cli.node;

import dev.candor.server.config.NodeConfig;
import dev.candor.server.origin.OriginServer;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code candor origin}. */
@Command(name = "origin", description = "Run one replica of an origin shard.")
public final class OriginCommand implements Callable<Integer> {
  @Mixin OriginOptions options = new OriginOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig config = options.loadConfig(null);
    if (options.node.isDevelopment
        && !config.origin().join()
        && config.shards().get(config.origin().shard()).size() == 1
        && !StoreIdentity.read(config.origin().dataDir()).hasHistory()) {
      StoreBootstrap.initialize(config);
    }
    options.node.runNodes(List.of(config), OriginServer::start);
    return 0;
  }
}
