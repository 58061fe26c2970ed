package dev.candor.server.store;

import dev.candor.core.origin.StoreKeys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;

/**
 * Converts the identity file and the database of an earlier store format while they are opened
 * (journal/store-migration.md).
 */
final class DirectoryMigration {
  private static final String FORMAT_WITHOUT_IDS = "2";
  private static final List<String> EARLIER_FORMATS =
      List.of(FORMAT_WITHOUT_IDS, "3", "4", "5", "6", "7");

  private DirectoryMigration() {}

  /** Marks data of format 2, which would count as an empty directory until it is adopted. */
  static void markMissingHistory(Map<String, String> properties, long historyId) {
    if (FORMAT_WITHOUT_IDS.equals(properties.get(StoreIdentity.FORMAT_VERSION)) && historyId == 0) {
      properties.put(StoreIdentity.Field.UPGRADE_ID.getName(), "1");
    }
  }

  /** Replaces an earlier format's number in {@code properties}, and leaves an unknown one. */
  static void raiseFormat(Map<String, String> properties) {
    String currentFormat = Integer.toString(StoreKeys.FORMAT_VERSION);
    EARLIER_FORMATS.forEach(
        format -> properties.replace(StoreIdentity.FORMAT_VERSION, format, currentFormat));
  }

  /**
   * Up to format 6, a single copy's commits are in RocksDB's own write-ahead log, which opening
   * moves into a table. {@link #requireLoggedCommits} then tells a torn end from damage.
   */
  static WALRecoveryMode selectRecoveryMode(SyncedSequence.Bound bound) {
    return bound.sequenceNumber() == 0
        ? WALRecoveryMode.TolerateCorruptedTailRecords
        : WALRecoveryMode.PointInTimeRecovery;
  }

  /** Throws if RocksDB's write-ahead log ends before the sequence number of {@code bound}. */
  static void requireLoggedCommits(RocksDB database, Path directory, SyncedSequence.Bound bound)
      throws DamagedStoreException {
    long missingCount = bound.sequenceNumber() - database.getLatestSequenceNumber();
    if (missingCount > 0) {
      throw new DamagedStoreException(
          directory,
          "its write-ahead log lacks %d saved records. Restore a backup".formatted(missingCount));
    }
  }
}
