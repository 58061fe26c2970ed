package dev.candor.cli.cluster;

import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.replication.SingleCopyMemory;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the operator's {@code store init} and {@code store adopt} for a local cluster's origins. */
final class ClusterStores {
  private record Store(ClusterPlan.Node origin, StoreIdentity identity) {}

  private final ClusterPlan plan;
  private final Path directory;
  private final ClusterDirectory.@Nullable Layout layout;
  private final List<Store> stores = new ArrayList<>();

  /** Reads the origins' identities. {@code layout} is null if the cluster has never started. */
  ClusterStores(ClusterPlan plan, Path directory, ClusterDirectory.@Nullable Layout layout)
      throws IOException {
    this.plan = plan;
    this.directory = directory;
    this.layout = layout;
    for (ClusterPlan.Node origin : plan.listOrigins()) {
      StoreIdentity identity = StoreIdentity.read(directory.resolve(origin.processName()));
      if (identity.hasHistory()) {
        stores.add(new Store(origin, identity));
      }
    }
  }

  /** Returns the cluster's ID. {@code configuredId} is the one in the user's settings, if any. */
  ClusterId selectClusterId(@Nullable ClusterId configuredId) throws IOException {
    ClusterId storedId = findStoredId();
    if (storedId == null) {
      return configuredId != null ? configuredId : ClusterId.createRandom();
    }
    ConfigException.require(
        configuredId == null || configuredId.equals(storedId),
        "cluster_id",
        "is %s, but %s holds cluster %s".formatted(configuredId, directory, storedId));
    // A copy with its source's ID would take its source's PostgreSQL slots.
    return configuredId == null && isCopy(storedId) ? ClusterId.createRandom() : storedId;
  }

  /**
   * Initializes a new cluster, and adopts its directories, whose ports may have changed. An origin
   * refuses a directory of another cluster itself.
   */
  void prepareStores(ClusterId clusterId) throws IOException {
    ClusterId storedId = findStoredId();
    for (ClusterPlan.Node origin : plan.listOrigins()) {
      if (stores.stream()
          .noneMatch(store -> Objects.equals(store.origin.shard(), origin.shard()))) {
        ConfigException.require(
            isNewCluster(),
            "",
            "no directory of shard %d in %s holds data. Restore it with 'candor store restore FILE %s', or start it empty with 'candor store init --config %s --shard %1$d %3$s'"
                .formatted(
                    origin.shard(),
                    directory,
                    directory.resolve(origin.processName()),
                    plan.getTopologyFile()));
        StoreBootstrap.initialize(createConfig(origin, clusterId));
      }
    }
    for (Store store : stores) {
      ClusterId ownId = store.identity.findClusterId();
      if (ownId == null || ownId.equals(storedId)) {
        NodeConfig config = createConfig(store.origin, clusterId);
        StoreBootstrap.adopt(config, storedId);
        // Copies of a local cluster's directory run at the same ports, so each start is a boot.
        Files.deleteIfExists(SingleCopyMemory.resolveFile(config));
      }
    }
  }

  /** An interrupted first start leaves new stores and no layout. */
  private boolean isNewCluster() {
    return layout == null && stores.stream().allMatch(store -> store.identity.isNew());
  }

  private @Nullable ClusterId findStoredId() {
    if (layout != null && layout.clusterId() != null) {
      return new ClusterId(layout.clusterId());
    }
    return stores.stream()
        .map(store -> store.identity.findClusterId())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the data comes from another directory, and ran at other addresses there. */
  private boolean isCopy(ClusterId storedId) throws IOException {
    if (layout != null
        && (layout.directory() == null
            || layout.directory().equals(directory.toRealPath().toString()))) {
      return false;
    }
    for (Store store : stores) {
      if (StoreBootstrap.hasMoved(createConfig(store.origin, storedId))) {
        return true;
      }
    }
    return false;
  }

  private NodeConfig createConfig(ClusterPlan.Node origin, ClusterId clusterId) {
    String source = "the local cluster";
    return new ConfigLoader()
        .addYaml(plan.formatTopology(clusterId), source)
        .set("role", "origin", source)
        .set("origin.shard", String.valueOf(origin.shard()), source)
        .set("origin.replica", String.valueOf(origin.replica()), source)
        .set("origin.data_dir", directory.resolve(origin.processName()).toString(), source)
        .load();
  }
}
