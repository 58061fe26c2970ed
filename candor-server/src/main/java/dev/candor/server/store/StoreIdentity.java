package dev.candor.server.store;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.candor.core.node.Address;
import dev.candor.core.origin.StoreKeys;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The identity file of a data directory: the format of its store, and the shard, cluster and
 * history that it belongs to. Thread-safe.
 */
public final class StoreIdentity {
  private static final String FORMAT_VERSION = "format_version";
  private static final String ORIGINS = "origins";
  private static final String FORMAT_WITHOUT_IDS = "2";

  /** Later formats read these as they are. */
  private static final List<String> READABLE_FORMATS = List.of("3", "4", "5");

  /** A property that holds hexadecimal IDs, and is absent until they are known. */
  public enum Field {
    CLUSTER_ID,
    /** Random for each creation or restore of a shard, and the same on all its replicas. */
    HISTORY_ID,
    /** Random for a directory that held data before it had a history ID. */
    UPGRADE_ID,
    /** The upgrade IDs of the replicas that were present when the history ID was created. */
    UPGRADED_REPLICAS,
    /** Random for a restored directory that has not been admitted yet. */
    RESTORE_ID;

    private String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final DataDirectory directory;
  private final long loadedClusterId;
  private volatile Map<String, String> properties;
  private boolean hasUnsavedOrigins;
  private volatile boolean isPossiblyForeign;

  private StoreIdentity(DataDirectory directory, Path file) throws IOException {
    this.directory = directory;
    Properties stored = new Properties();
    if (Files.exists(file)) {
      stored.load(new StringReader(Files.readString(file)));
    }
    properties =
        stored.stringPropertyNames().stream()
            .collect(Collectors.toMap(name -> name, stored::getProperty));
    for (Field field : Field.values()) {
      try {
        var _ = getIds(field);
      } catch (NumberFormatException e) {
        throw new IOException(file + " has an invalid " + field.getName(), e);
      }
    }
    loadedClusterId = getId(Field.CLUSTER_ID);
  }

  /** Records the shard in a new directory, and compares it in an existing one. */
  public static StoreIdentity open(DataDirectory directory, int shard, int shardCount)
      throws IOException {
    BackupArchive.requireCompleteRestore(directory);
    StoreIdentity identity =
        new StoreIdentity(directory, directory.resolve(DataDirectory.IDENTITY_FILE));
    Map<String, String> expected = new TreeMap<>();
    expected.put(FORMAT_VERSION, Integer.toString(StoreKeys.FORMAT_VERSION));
    expected.put("shard", Integer.toString(shard));
    expected.put("shard_count", Integer.toString(shardCount));
    Path root = directory.getRoot();
    if (identity.properties.isEmpty()) {
      if (directory.hasStore()) {
        throw new IOException(
            "the data directory "
                + root
                + " holds a store, but no "
                + DataDirectory.IDENTITY_FILE
                + " that identifies it");
      }
      identity.saveProperties(expected);
      DataDirectory.sync(Objects.requireNonNullElse(root.getParent(), root));
    }
    Map<String, String> stored = new HashMap<>(identity.properties);
    boolean isUpgrade =
        stored.replace(FORMAT_VERSION, FORMAT_WITHOUT_IDS, expected.get(FORMAT_VERSION));
    READABLE_FORMATS.forEach(
        format -> stored.replace(FORMAT_VERSION, format, expected.get(FORMAT_VERSION)));
    for (Map.Entry<String, String> property : expected.entrySet()) {
      String storedValue = stored.get(property.getKey());
      if (!property.getValue().equals(storedValue)) {
        throw new IOException(
            "the data directory %s has %s %s, but this origin has %s"
                .formatted(root, property.getKey(), storedValue, property.getValue()));
      }
    }
    if (isUpgrade) {
      stored.put(Field.UPGRADE_ID.getName(), formatIds(List.of(createId())));
    }
    if (!stored.equals(identity.properties)) {
      identity.saveProperties(stored);
    }
    return identity;
  }

  /**
   * Ties the IDs to the configured addresses, so that a copy of a directory that runs elsewhere is
   * a stranger to its source. If every address of the shard has changed, it derives another history
   * ID, and if every address of the cluster has, another cluster ID. Directories that moved
   * together derive the same ones. Nothing is stored before {@link #saveOrigins}, so a start with
   * the wrong settings does no harm.
   */
  public synchronized void bindOrigins(List<List<Address>> origins, int shard) {
    List<String> current =
        origins.stream()
            .map(
                replicas ->
                    replicas.stream().map(Address::toString).collect(Collectors.joining(",")))
            .toList();
    Map<String, String> updated = new TreeMap<>(properties);
    String joined = String.join(";", current);
    String previous = updated.put(ORIGINS, joined);
    if (previous != null) {
      String[] previousShards = previous.split(";", -1);
      String previousReplicas = shard < previousShards.length ? previousShards[shard] : "";
      deriveIdIfMoved(updated, Field.HISTORY_ID, previousReplicas, current.get(shard));
      deriveIdIfMoved(updated, Field.CLUSTER_ID, previous, joined);
    }
    boolean isRestored = updated.remove(Field.RESTORE_ID.getName()) != null;
    String clusterIdName = Field.CLUSTER_ID.getName();
    isPossiblyForeign =
        !isRestored && !Objects.equals(updated.get(clusterIdName), properties.get(clusterIdName));
    hasUnsavedOrigins = isRestored || !joined.equals(previous);
    properties = updated;
  }

  /**
   * Returns whether this directory last ran among other origins, and neither a restore nor another
   * replica shows that it belongs here.
   */
  public boolean isPossiblyForeign() {
    return isPossiblyForeign;
  }

  /** Stores the result of {@link #bindOrigins}, once this directory has been admitted. */
  public synchronized void saveOrigins() throws IOException {
    if (hasUnsavedOrigins) {
      saveProperties(Map.of());
    }
  }

  private void deriveIdIfMoved(
      Map<String, String> updated, Field field, String previousAddresses, String addresses) {
    if (getId(field) != 0
        && Collections.disjoint(
            List.of(previousAddresses.split("[,;]", -1)), List.of(addresses.split("[,;]", -1)))) {
      long derivedId = Hashing.komihash5_0(getId(field)).hashCharsToLong(addresses) >>> 1 | 1;
      updated.put(field.getName(), formatIds(List.of(derivedId)));
    }
  }

  /** Gives {@code directory} the identity in a backup's {@code file}, with a new history ID. */
  static void restore(Path file, DataDirectory directory) throws IOException {
    StoreIdentity identity = new StoreIdentity(directory, file);
    identity.startHistory();
    identity.saveIds(Map.of(Field.RESTORE_ID, List.of(createId())));
  }

  /** Stores a new history ID. */
  public void startHistory() throws IOException {
    saveIds(
        Map.of(
            Field.HISTORY_ID,
            List.of(createId()),
            Field.UPGRADE_ID,
            List.of(),
            Field.UPGRADED_REPLICAS,
            List.of()));
  }

  public static long createId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Returns the cluster ID that the file held before {@link #bindOrigins}, or 0. */
  public long getLoadedClusterId() {
    return loadedClusterId;
  }

  /** Returns 0 if {@code field} is absent. */
  public long getId(Field field) {
    return getIds(field).stream().findFirst().orElse(0L);
  }

  public List<Long> getIds(Field field) {
    String text = properties.getOrDefault(field.getName(), "");
    return text.isEmpty()
        ? List.of()
        : Arrays.stream(text.split(",", -1)).map(id -> Long.parseUnsignedLong(id, 16)).toList();
  }

  /** Replaces fields atomically and durably. */
  public void saveIds(Map<Field, List<Long>> idsByField) throws IOException {
    Map<String, String> changes = new HashMap<>();
    idsByField.forEach((field, ids) -> changes.put(field.getName(), formatIds(ids)));
    saveProperties(changes);
  }

  private static String formatIds(List<Long> ids) {
    return ids.stream().map(HexFormat.of()::toHexDigits).collect(Collectors.joining(","));
  }

  private synchronized void saveProperties(Map<String, String> changes) throws IOException {
    Map<String, String> updated = new TreeMap<>(properties);
    updated.putAll(changes);
    updated.values().removeIf(String::isEmpty);
    StringBuilder text = new StringBuilder();
    updated.forEach((name, value) -> text.append(name).append('=').append(value).append('\n'));
    directory.writeFile(DataDirectory.IDENTITY_FILE, text.toString());
    properties = updated;
    hasUnsavedOrigins = false;
    isPossiblyForeign = false;
  }
}
