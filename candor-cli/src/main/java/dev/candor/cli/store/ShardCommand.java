package dev.candor.cli.store;

import dev.candor.cli.request.ReplicaClient;
import dev.candor.cli.request.TargetOptions;
import dev.candor.cli.support.TextTable;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ReplicaConfig;
import dev.candor.server.origin.ReplicaAdmin.Listing;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code candor shard}: the replicas of a running shard. */
@Command(
    name = "shard",
    description = "List, add or remove the replicas of a running shard.",
    synopsisSubcommandLabel = "COMMAND")
public final class ShardCommand {
  /** The flags that select a shard, by the admin port of any of its replicas. */
  static final class ShardOptions {
    @Option(
        names = "--shard",
        paramLabel = "INDEX",
        description =
            "The shard. It selects one of --data-dir, and is compared with that of --url.")
    @Nullable Integer shard;

    @Mixin TargetOptions target = new TargetOptions();

    ReplicaClient createClient() throws IOException {
      List<List<URI>> shards = target.resolveOriginsByShard(shard);
      ConfigException.require(
          shards.size() == 1,
          "--shard",
          "is required, because the cluster has " + shards.size() + " shards");
      return new ReplicaClient(target, shards.getFirst(), shard);
    }
  }

  @Command(name = "list", description = "Show a shard's replicas, as its leader sees them.")
  void listReplicas(@Mixin ShardOptions options) throws IOException, InterruptedException {
    List<Listing> listings = new ArrayList<>();
    for (List<URI> urls : options.target.resolveOriginsByShard(options.shard)) {
      listings.add(new ReplicaClient(options.target, urls, options.shard).listReplicas());
    }
    printListings(options, listings);
  }

  @Command(
      name = "add-replica",
      description = "Add a running origin with an empty directory, and wait until it votes.")
  void addReplica(
      @Parameters(
              paramLabel = "HOST[:PORT]",
              description = "The origin's mesh address, as in its own 'shards'.")
          String address,
      @Option(
              names = "--http-port",
              paramLabel = "PORT",
              description = "Its port for clients (default: mesh port + 1).")
          @Nullable Integer httpPort,
      @Option(
              names = "--replication-port",
              paramLabel = "PORT",
              description = "Its port for replicas (default: mesh port + 3).")
          @Nullable Integer replicationPort,
      @Option(
              names = "--client-url",
              paramLabel = "URL",
              description =
                  "The base URL to which writers are redirected (default: its host and HTTP port).")
          @Nullable URI url,
      @Mixin ShardOptions options)
      throws IOException, InterruptedException {
    ReplicaConfig parsed = ReplicaConfig.parse(address);
    var origin =
        new ReplicaConfig(parsed.host(), parsed.meshPort(), httpPort, replicationPort, url);
    printListings(options, List.of(options.createClient().addReplica(origin)));
  }

  @Command(
      name = "remove-replica",
      description = "Remove a replica, which may be down. A leader hands over first.")
  void removeReplica(
      @Parameters(
              paramLabel = "REPLICA",
              description = "Its ID or mesh address, from 'candor shard list'.")
          String name,
      @Mixin ShardOptions options)
      throws IOException, InterruptedException {
    printListings(options, List.of(options.createClient().removeReplica(name)));
  }

  private static void printListings(ShardOptions options, List<Listing> listings)
      throws IOException {
    TextTable table = new TextTable("SHARD", "ID", "ADDRESS", "ROLE", "STATE", "URL");
    for (Listing listing : listings) {
      listing
          .replicas()
          .forEach(
              entry ->
                  table.addRow(
                      listing.shard(),
                      entry.id(),
                      entry.address(),
                      entry.role(),
                      entry.state(),
                      entry.url()));
    }
    options.target.printResult(Map.of("shards", listings), table);
    for (Listing listing : listings) {
      if (listing.problem() != null) {
        System.err.printf(
            "No leader has confirmed the list of shard %d: %s%n",
            listing.shard(), listing.problem());
      }
      long voterCount =
          listing.replicas().stream().filter(entry -> entry.role().equals("voter")).count();
      if (voterCount % 2 == 0) {
        System.err.printf(
            "Shard %d has %d voters, and stops if %d of them fail. Add or remove one more.%n",
            listing.shard(), voterCount, voterCount / 2);
      }
    }
  }
}
