package dev.candor.server.store;

import dev.candor.core.node.HistoryIds;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.wire.WireReader;
import dev.candor.server.config.ClusterId;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The identity file of a data directory: the format of its store, and the shard, cluster and
 * history that it belongs to. {@link StoreBootstrap} decides what it may hold. Thread-safe.
 */
public final class StoreIdentity {
  static final String FORMAT_VERSION = "format_version";

  /** A property that is absent until it is known. */
  enum Field {
    CLUSTER_ID,

    /** New for each initialization, restore or adoption, and the same on all replicas. */
    HISTORY_ID,

    /** The addresses in {@code shards} at the last confirmation. */
    ORIGINS,

    /** The encoded {@link ReplicaSet} and its checksum, once a leader has used one. */
    REPLICAS,
    /** Present until the first confirmation of a directory that began without data. */
    IS_NEW,
    /** Present from {@code store init} until a replica has applied its first entry. */
    IS_INITIALIZED,

    /** The history ID before {@code store adopt}, until the next start. */
    ADOPTED_FROM,
    /** The creation time of the lock file, which a copy of the files does not keep. */
    LOCK_CREATED_MILLIS,
    /** Present if the directory holds data of format 2, which has no history ID. */
    UPGRADE_ID;

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private volatile Map<String, String> properties;
  private final Path root;

  private StoreIdentity(Path root, Path file) throws IOException {
    this.root = root;
    Properties stored = new Properties();
    Map<String, String> loaded = new TreeMap<>();
    properties = loaded;
    try {
      if (Files.exists(file)) {
        stored.load(new StringReader(Files.readString(file)));
      }
      stored.stringPropertyNames().forEach(name -> loaded.put(name, stored.getProperty(name)));
      var _ = getHistoryId();
      var _ = findClusterId();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " has an invalid cluster_id or history_id", e);
    }
    DirectoryMigration.markMissingHistory(loaded, getHistoryId());
  }

  /** Reads the identity in {@code root}, which need not exist or be locked. */
  public static StoreIdentity read(Path root) throws IOException {
    return new StoreIdentity(root, root.resolve(DataDirectory.IDENTITY_FILE));
  }

  /**
   * Reads the identity of {@code directory}, and compares its format and shard if it has one. Only
   * {@link #saveFields} writes them, so the earlier release can still open a refused directory.
   */
  static StoreIdentity open(DataDirectory directory, int shard, int shardCount) throws IOException {
    BackupArchive.requireCompleteRestore(directory);
    Path root = directory.getRoot();
    StoreIdentity identity = read(root);
    Map<String, String> expected = new TreeMap<>();
    expected.put(FORMAT_VERSION, Integer.toString(StoreKeys.FORMAT_VERSION));
    expected.put("shard", Integer.toString(shard));
    expected.put("shard_count", Integer.toString(shardCount));

    Map<String, String> stored = new TreeMap<>(identity.properties);
    if (stored.isEmpty()) {
      if (directory.hasStore()) {
        throw new IOException(
            "the data directory %s holds a store, but no %s that identifies it"
                .formatted(root, DataDirectory.IDENTITY_FILE));
      }
      stored.putAll(expected);
    }
    DirectoryMigration.raiseFormat(stored);
    for (Map.Entry<String, String> property : expected.entrySet()) {
      String storedValue = stored.get(property.getKey());
      if (!property.getValue().equals(storedValue)) {
        throw new IOException(
            "the data directory %s has %s %s, but this origin has %s"
                .formatted(root, property.getKey(), storedValue, property.getValue()));
      }
    }
    identity.properties = stored;
    return identity;
  }

  /** Gives {@code directory} the identity in a backup's {@code file}, with a new history ID. */
  static void restore(Path file, DataDirectory directory) throws IOException {
    new StoreIdentity(directory.getRoot(), file).saveHistoryId(HistoryIds.markRestored(createId()));
  }

  public static long createId() {
    return new SecureRandom().nextLong(1, Long.MAX_VALUE);
  }

  /** Returns null for an empty directory, and for one of a release that had not assigned an ID. */
  public @Nullable ClusterId findClusterId() {
    String text = findField(Field.CLUSTER_ID);
    return text == null ? null : new ClusterId(text);
  }

  /** Returns 0 if the directory has no history ID. */
  public long getHistoryId() {
    return Long.parseUnsignedLong(Objects.requireNonNullElse(findField(Field.HISTORY_ID), "0"), 16);
  }

  /** Returns false if the directory has never been initialized, restored or copied to. */
  public boolean hasHistory() {
    return getHistoryId() != 0 || findField(Field.UPGRADE_ID) != null;
  }

  /** Returns whether the directory began without data, and has not been confirmed since. */
  public boolean isNew() {
    return findField(Field.IS_NEW) != null;
  }

  /** Returns whether the directory holds the whole shard even if it has no data. */
  public boolean isInitialized() {
    return findField(Field.IS_INITIALIZED) != null;
  }

  public void clearInitialized() throws IOException {
    if (isInitialized()) {
      saveFields(Map.of(Field.IS_INITIALIZED, ""));
    }
  }

  /** Begins a history, whose replicas are those of the settings. */
  public void saveHistoryId(long historyId) throws IOException {
    saveFields(
        Map.of(Field.HISTORY_ID, formatId(historyId), Field.UPGRADE_ID, "", Field.REPLICAS, ""));
  }

  /** Returns the stored set, or null if the shard has only run with the list in its settings. */
  public @Nullable ReplicaSet findReplicas() throws IOException {
    String text = findField(Field.REPLICAS);
    if (text == null) {
      return null;
    }
    String digits = DataDirectory.removeChecksum(text);
    if (digits == null) {
      throw new IOException(
          root.resolve(DataDirectory.IDENTITY_FILE)
              + " has a wrong checksum in 'replicas'. Copy that line from another replica, or start this one on an empty directory");
    }
    return ReplicaSet.decode(new WireReader(HexFormat.of().parseHex(digits)));
  }

  /** Stores {@code set} together with its history ID. */
  public void saveReplicas(ReplicaSet set) throws IOException {
    saveFields(
        Map.of(Field.HISTORY_ID, formatId(set.historyId()), Field.REPLICAS, formatReplicas(set)));
  }

  static String formatReplicas(ReplicaSet set) {
    return DataDirectory.addChecksum(HexFormat.of().formatHex(set.toByteArray()));
  }

  static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  @Nullable String findField(Field field) {
    return properties.get(field.getName());
  }

  /** Replaces fields atomically and durably. An empty value removes its field. */
  synchronized void saveFields(Map<Field, String> changes) throws IOException {
    Map<String, String> updated = new TreeMap<>(properties);
    changes.forEach((field, value) -> updated.put(field.getName(), value));
    updated.values().removeIf(String::isEmpty);
    // An origin must be able to start on a full disk.
    if (!updated.equals(read(root).properties)) {
      StringBuilder text = new StringBuilder();
      updated.forEach((name, value) -> text.append(name).append('=').append(value).append('\n'));
      DataDirectory.replaceFile(root.resolve(DataDirectory.IDENTITY_FILE), text.toString());
      DataDirectory.sync(Objects.requireNonNullElse(root.getParent(), root));
    }
    properties = updated;
  }
}
