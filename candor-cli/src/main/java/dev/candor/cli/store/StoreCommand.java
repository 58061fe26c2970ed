package dev.candor.cli.store;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.node.OriginOptions;
import dev.candor.cli.request.AdminClient;
import dev.candor.cli.request.TargetOptions;
import dev.candor.cli.support.CommandException;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.origin.StoreAdmin;
import dev.candor.server.store.BackupArchive;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code candor store}: the operator's commands for one shard's data. */
@Command(
    name = "store",
    description = "Create, adopt, back up or restore a shard, or accept the loss of its writes.",
    synopsisSubcommandLabel = "COMMAND")
public final class StoreCommand {
  /** The flags of {@code candor origin}, with its directory also as a parameter. */
  static final class StoreOptions {
    @Parameters(paramLabel = "DIR", arity = "0..1", description = "The same as --data-dir.")
    @Nullable Path dataDirectory;

    @Mixin OriginOptions origin = new OriginOptions();

    NodeConfig loadConfig() throws IOException {
      return origin.loadConfig(dataDirectory);
    }
  }

  @Command(
      name = "init",
      description =
          "Create a new, empty shard. It takes the flags and settings of 'candor origin'.")
  void initializeStore(@Mixin StoreOptions options) throws IOException {

    NodeConfig config = options.loadConfig();
    String result =
        StoreBootstrap.initialize(config)
            ? "Created shard %d of cluster %s in %s%n"
            : "Created no shard, which only replica 0 does. This replica will copy shard %d of cluster %s to %s%n";
    System.out.printf(
        result, config.origin().shard(), config.requireClusterId(), config.origin().dataDir());
  }

  @Command(
      name = "adopt",
      description =
          "Give a stopped origin's data directory the addresses and cluster_id of its settings. It takes the flags of 'candor origin'.")
  void adoptStore(
      @Option(
              names = "--from-cluster-id",
              paramLabel = "ID",
              description = "The directory's cluster, if that is another one.")
          @Nullable String formerId,
      @Option(
              names = "--reset-replicas",
              description =
                  "Make 'shards' the shard's replicas without a majority. Stop all former replicas first.")
          boolean resetsReplicas,
      @Mixin StoreOptions options)
      throws IOException {
    NodeConfig config = options.loadConfig();
    ClusterId formerClusterId = formerId == null ? null : new ClusterId(formerId);
    if (resetsReplicas) {
      StoreBootstrap.resetReplicas(config, formerClusterId);
    } else {
      StoreBootstrap.adopt(config, formerClusterId);
    }
    System.out.printf(
        "%s is replica %d of shard %d in cluster %s%n",
        config.origin().dataDir(),
        config.origin().replica(),
        config.origin().shard(),
        config.requireClusterId());
  }

  @Command(
      name = "id",
      description = "Print the cluster_id of a data directory, which may be in use.")
  void printClusterId(
      @Parameters(paramLabel = "DIR", description = "An origin's data directory.")
          Path dataDirectory)
      throws IOException {
    // Fails for a missing or unreadable directory, which would otherwise pass as an empty one.
    var _ = Files.size(dataDirectory.resolve(DataDirectory.IDENTITY_FILE));
    ClusterId clusterId = StoreIdentity.read(dataDirectory).findClusterId();
    if (clusterId == null) {
      throw new CommandException(
          dataDirectory
              + " has no cluster_id. Use that of another origin's directory, or a new one if none has any, and run 'candor store adopt' on this one");
    }
    System.out.println(clusterId);
  }

  @Command(name = "backup", description = "Save a consistent copy of a running origin's shard.")
  void saveBackup(
      @Parameters(paramLabel = "FILE", description = "The ZIP file to create.") Path file,
      @Mixin TargetOptions target)
      throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new CommandException(file + " already exists");
    }
    URI url = resolveOrigin(target).resolve(StoreAdmin.BACKUP_PATH);
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path partial = Files.createTempFile(directory, "candor-backup", ".partial");
    partial.toFile().deleteOnExit();
    try {
      new AdminClient(target).downloadFile(url, partial);
      DataDirectory.sync(partial);
      Files.move(partial, file);
      DataDirectory.sync(directory);
    } finally {
      Files.deleteIfExists(partial);
    }
    long byteCount = Files.size(file);
    target.printResult(
        Map.of("file", file.toString(), "bytes", byteCount),
        "Saved " + byteCount + " bytes to " + file);
  }

  @Command(
      name = "restore",
      description = "Create a stopped origin's data directory from a backup.")
  void restoreBackup(
      @Parameters(paramLabel = "FILE", description = "A file from 'candor store backup'.")
          Path file,
      @Parameters(paramLabel = "DIR", description = "The origin's new or empty data directory.")
          Path dataDirectory)
      throws IOException {
    try (DataDirectory directory = DataDirectory.lock(dataDirectory)) {
      BackupArchive.restore(file, directory);
    }
    System.out.println("Restored " + file + " to " + dataDirectory);
  }

  @Command(
      name = "accept-loss",
      description =
          "Let an origin serve although its store or database lacks writes that edges have seen.")
  void acceptLoss(@Mixin TargetOptions target) throws IOException, InterruptedException {
    URI url = resolveOrigin(target).resolve(StoreAdmin.ACCEPT_LOSS_PATH);
    JsonNode result =
        new AdminClient(target)
            .sendRequest(HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.noBody()));
    String outcome =
        result.path("needs_snapshot").asBoolean()
            ? " serves its database's rows after a snapshot."
            : " serves its store as a new incarnation.";
    target.printResult(result, "Shard " + result.path("shard") + outcome);
  }

  /** Of a local cluster's replicas it takes the leader, which alone can accept some losses. */
  private static URI resolveOrigin(TargetOptions target) throws IOException, InterruptedException {
    List<List<URI>> shards = target.resolveOriginsByShard(null);
    ConfigException.require(
        shards.size() == 1 && (shards.getFirst().size() == 1 || target.namesLocalCluster()),
        "",
        "name one origin, with --url or with --node");
    List<URI> urls = shards.getFirst();
    AdminClient client = new AdminClient(target);
    for (URI url : urls.subList(1, urls.size())) {
      if (client
          .sendRequest(HttpRequest.newBuilder(url.resolve("/status")))
          .findPath("leader")
          .asBoolean()) {
        return url;
      }
    }
    return urls.getFirst();
  }
}
