package dev.candor.server.store;

import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.StoreKeys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Proves that a database lacks no durable batch before its last one. RocksDB opens without an error
 * if a write-ahead log or the end of its MANIFEST is missing.
 *
 * <p>Each flush of logged commits puts a key with its last one's index, and deletes that of the
 * previous flush. The first also puts the key of index 0, which is never deleted. A gap thus leaves
 * a third key, or removes key 0.
 */
final class WriteChain {
  private static final byte[] EMPTY_VALUE = {};

  private WriteChain() {}

  /** Returns the mutations that extend the chain from {@code flushedIndex}, which is 0 at first. */
  static Mutations createLink(long flushedIndex, long lastIndex) {
    Mutations link = new Mutations();
    if (flushedIndex == 0) {
      link.put(StoreKeys.forWriteChain(0), EMPTY_VALUE);
    } else {
      link.delete(StoreKeys.forWriteChain(flushedIndex));
    }
    link.put(StoreKeys.forWriteChain(lastIndex), EMPTY_VALUE);
    return link;
  }

  /** Returns the index of the last batch, or 0 if there is no chain. Throws if there is a gap. */
  static long readLastIndex(RocksDB database, Path directory)
      throws RocksDBException, DamagedStoreException {
    List<Long> indexes = new ArrayList<>();
    try (Slice upperBound = new Slice(StoreKeys.forWriteChain(Long.MAX_VALUE));
        ReadOptions options = new ReadOptions();
        RocksIterator iterator = database.newIterator(options.setIterateUpperBound(upperBound))) {
      for (iterator.seek(StoreKeys.forWriteChain(0)); iterator.isValid(); iterator.next()) {
        indexes.add(StoreKeys.getNumber(iterator.key()));
      }
      iterator.status();
    }
    if (indexes.isEmpty()) {
      return 0;
    }
    if (indexes.size() != 2 || indexes.getFirst() != 0) {
      throw new DamagedStoreException(
          directory, "its MANIFEST or its write-ahead log lacks saved records. Restore a backup");
    }
    return indexes.getLast();
  }
}
