package dev.candor.server.store;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.node.HistoryIds;
import dev.candor.core.node.ReplicaSet;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.StoreIdentity.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares an origin's data directory with its settings (journal/identity.md). Thread-safe.
 *
 * <p>An empty directory may be a new shard or a lost one, and a directory at other addresses may
 * have moved or be a copy. No node can tell which, so {@link #open} refuses both, and the operator
 * decides with {@link #initialize} or {@link #adopt}.
 */
public final class StoreBootstrap {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreBootstrap.class);

  private final NodeConfig config;
  private final StoreIdentity identity;
  private final String origins;
  private String lockCreatedMillis = "";

  private StoreBootstrap(NodeConfig config, StoreIdentity identity) {
    this.config = config;
    this.identity = identity;
    origins =
        config.toTopology().origins().stream()
            .map(shard -> shard.stream().map(Object::toString).collect(Collectors.joining(",")))
            .collect(Collectors.joining(";"));
  }

  /**
   * Prepares {@code directory} for the origin of {@code config}. An empty replica gets no history;
   * it copies one.
   *
   * @throws ConfigException if the origin may not run on it. No file has then changed
   */
  public static StoreBootstrap open(DataDirectory directory, NodeConfig config) throws IOException {
    StoreBootstrap bootstrap = load(directory, config);
    if (bootstrap.identity.hasHistory()) {
      bootstrap.requireClusterId(config.requireClusterId());
      bootstrap.require(
          bootstrap.identity.findClusterId() != null && bootstrap.identity.getHistoryId() != 0,
          "is from a release that had assigned it no cluster_id. If it belongs to cluster %s, run 'candor store adopt' with this origin's flags"
              .formatted(config.requireClusterId()));
      bootstrap.require(
          !bootstrap.hasMoved(),
          "last ran at %s, but 'shards' lists only other addresses for its shard. If the shard has moved, run 'candor store adopt' with this origin's flags. A copy that runs beside its source needs its own cluster_id"
              .formatted(bootstrap.listOwnShard(bootstrap.getStoredOrigins())));
      bootstrap.identity.saveFields(Map.of(Field.ADOPTED_FROM, ""));
    } else {
      bootstrap.require(
          !bootstrap.isSingleCopy() || config.origin().join(),
          "holds no shard. Mount its disk, or run 'candor store restore'. To join a running shard, pass --join. For a new shard, run 'candor store init' with this origin's flags");
      bootstrap.saveNewIdentity();
    }
    bootstrap.lockCreatedMillis = Long.toString(directory.readLockCreationMillis());
    if (!bootstrap.isCopied()) {
      bootstrap.saveLockCreation();
    }
    return bootstrap;
  }

  /**
   * Creates an empty shard in {@code origin.data_dir}. Only replica 0 gets a history, so that the
   * same command on every replica yields one shard.
   *
   * @return whether a history was created
   * @throws ConfigException if the directory already has a history
   */
  public static boolean initialize(NodeConfig config) throws IOException {
    try (DataDirectory directory = DataDirectory.lock(config.origin().dataDir())) {
      StoreBootstrap bootstrap = load(directory, config);
      bootstrap.require(!bootstrap.identity.hasHistory(), "already holds a shard");
      bootstrap.saveNewIdentity();
      if (bootstrap.isSingleCopy()) {
        SingleCopyStore.create(directory);
      }
      if (config.origin().replica() == 0) {
        String historyId = StoreIdentity.formatId(StoreIdentity.createId());
        bootstrap.identity.saveFields(
            Map.of(Field.HISTORY_ID, historyId, Field.IS_INITIALIZED, "true"));
      }
      return bootstrap.identity.hasHistory();
    }
  }

  /**
   * Gives {@code origin.data_dir} the cluster and addresses of {@code config}. If it leaves its
   * cluster or all of its addresses, its history ID changes, so that its source's replicas refuse
   * it. The new ID is a hash, on which replicas that are adopted separately agree.
   *
   * @param formerId the directory's cluster, if that is another one
   */
  public static void adopt(NodeConfig config, @Nullable ClusterId formerId) throws IOException {
    adoptDirectory(config, formerId, false);
  }

  /**
   * Like {@link #adopt}, and replaces the shard's replicas with those of {@code config}, without a
   * majority. The history ID changes, so that the former replicas refuse the directory. Survivors
   * that are reset to one list get one ID, and their election selects the longest log.
   */
  public static void resetReplicas(NodeConfig config, @Nullable ClusterId formerId)
      throws IOException {
    adoptDirectory(config, formerId, true);
  }

  private static void adoptDirectory(
      NodeConfig config, @Nullable ClusterId formerId, boolean resetsReplicas) throws IOException {
    try (DataDirectory directory = DataDirectory.lock(config.origin().dataDir())) {
      StoreBootstrap bootstrap = load(directory, config);
      StoreIdentity identity = bootstrap.identity;
      bootstrap.require(identity.hasHistory(), "holds no shard to adopt");
      ClusterId clusterId = config.requireClusterId();
      ClusterId storedId = identity.findClusterId();
      boolean changesCluster = storedId != null && !storedId.equals(clusterId);
      if (changesCluster) {
        bootstrap.requireClusterId(formerId == null ? clusterId : formerId);
        Files.deleteIfExists(directory.resolve(DataDirectory.SEEN_POSITIONS_FILE));
      }
      long historyId = identity.getHistoryId();
      // A repeated command must yield the ID that the other replicas got from one.
      String sourceId = identity.findField(Field.ADOPTED_FROM);
      ReplicaSet replicas = identity.findReplicas();
      ReplicaSet configured = config.toReplicaSet(config.origin().shard());

      boolean leavesSource = changesCluster || bootstrap.hasMoved();
      if (historyId == 0 || leavesSource || resetsReplicas) {
        sourceId = Objects.requireNonNullElse(sourceId, StoreIdentity.formatId(historyId));
        String target = clusterId + " " + bootstrap.listOwnShard(bootstrap.origins);
        long seed = Long.parseUnsignedLong(sourceId, 16);
        long hash = Hashing.komihash5_0(seed).hashCharsToLong(target) >>> 1 | 1;
        historyId =
            resetsReplicas || HistoryIds.isRestored(historyId)
                ? HistoryIds.markRestored(hash)
                : leavesSource ? HistoryIds.markAdopted(hash) : hash;
        replicas = replicas == null ? null : configured.withHistory(historyId, 1);
      }
      identity.saveFields(
          Map.of(
              Field.CLUSTER_ID,
              clusterId.text(),
              Field.HISTORY_ID,
              StoreIdentity.formatId(historyId),
              Field.ORIGINS,
              bootstrap.origins,
              Field.REPLICAS,
              replicas == null ? "" : StoreIdentity.formatReplicas(replicas),
              Field.ADOPTED_FROM,
              Objects.requireNonNullElse(sourceId, ""),
              Field.UPGRADE_ID,
              ""));
    }
  }

  /** Returns whether {@code origin.data_dir} last ran at none of its shard's addresses. */
  public static boolean hasMoved(NodeConfig config) throws IOException {
    return new StoreBootstrap(config, StoreIdentity.read(config.origin().dataDir())).hasMoved();
  }

  public StoreIdentity getIdentity() {
    return identity;
  }

  /** Returns whether the files were copied since {@link #saveLockCreation}. */
  public boolean isCopied() {
    String stored = identity.findField(Field.LOCK_CREATED_MILLIS);
    return stored != null && !stored.equals(lockCreatedMillis);
  }

  /** Records that these files are the shard's own. An origin must also run on a full disk. */
  public void saveLockCreation() {
    try {
      identity.saveFields(Map.of(Field.LOCK_CREATED_MILLIS, lockCreatedMillis));
    } catch (IOException e) {
      LOGGER.warn("The creation time of the lock file was not stored: {}", e.getMessage());
    }
  }

  /** Returns whether {@code shards} differs from the list at the last confirmation. */
  public boolean hasChangedOrigins() {
    return !origins.equals(getStoredOrigins());
  }

  /** Throws if the shard's own list in {@code shards} differs from the last confirmed one. */
  public void requireUnchangedReplicas() {
    List<String> stored = listOwnShard(getStoredOrigins());
    require(
        stored.equals(listOwnShard(origins)),
        "last ran with the replicas %s, which may still run. Start it with that list in 'shards', and then use 'candor shard add-replica' and 'remove-replica'"
            .formatted(stored));
  }

  /** Records that the cluster has confirmed this origin's settings. */
  public void saveConfirmation() throws IOException {
    if (identity.isNew() || !origins.equals(identity.findField(Field.ORIGINS))) {
      identity.saveFields(Map.of(Field.ORIGINS, origins, Field.IS_NEW, ""));
    }
  }

  private static StoreBootstrap load(DataDirectory directory, NodeConfig config)
      throws IOException {
    return new StoreBootstrap(
        config, StoreIdentity.open(directory, config.origin().shard(), config.shards().size()));
  }

  private void saveNewIdentity() throws IOException {
    identity.saveFields(
        Map.of(
            Field.CLUSTER_ID,
            config.requireClusterId().text(),
            Field.ORIGINS,
            origins,
            Field.IS_NEW,
            "true"));
  }

  private boolean isSingleCopy() {
    return config.shards().get(config.origin().shard()).size() == 1;
  }

  private boolean hasMoved() {
    return Collections.disjoint(listOwnShard(getStoredOrigins()), listOwnShard(origins));
  }

  /** A directory of format 2 has no list. */
  private String getStoredOrigins() {
    String stored = identity.findField(Field.ORIGINS);
    return stored == null ? origins : stored;
  }

  private List<String> listOwnShard(String allOrigins) {
    String[] shards = allOrigins.split(";", -1);
    int shard = config.origin().shard();
    return shard < shards.length ? List.of(shards[shard].split(",", -1)) : List.of();
  }

  private void requireClusterId(ClusterId expectedId) {
    ClusterId storedId = identity.findClusterId();
    require(
        storedId == null || storedId.equals(expectedId),
        "belongs to cluster %s, not to %s. Correct cluster_id, or use this origin's own directory. To move its data into this cluster, run 'candor store adopt --from-cluster-id %s' with this origin's flags"
            .formatted(storedId, expectedId, storedId));
  }

  private void require(boolean condition, String problem) {
    Path root = config.origin().dataDir().toAbsolutePath();
    ConfigException.require(condition, "", "the data directory " + root + " " + problem);
  }
}
