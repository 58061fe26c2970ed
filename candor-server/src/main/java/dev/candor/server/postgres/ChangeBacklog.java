package dev.candor.server.postgres;

import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.rows.ChangeSink;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalDecoder;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.sql.XidSnapshot;
import dev.candor.server.postgres.wal.TransactionSpool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table that the stream has delivered during its {@link TableCopy} or {@link
 * RowDeferral}, in temporary files. The stream's thread appends while another one replays.
 */
final class ChangeBacklog {
  private final Path directory;
  private final ChangeMapper mapper;
  private final RowEncoding encoding;
  private final List<WalMessage.Relation> relations = new CopyOnWriteArrayList<>();
  private final Map<WalMessage.Relation, Integer> relationIndexes = new HashMap<>();
  private volatile @Nullable XidSnapshot snapshot;
  private @Nullable TransactionSpool spool;
  private @Nullable String abortReason;
  private long spooledBytes;

  ChangeBacklog(SourceContext context, ChangeMapper mapper, RowEncoding encoding) {
    this.encoding = encoding;
    directory = context.node().origin().dataDir();
    this.mapper = mapper;
  }

  ChangeMapper getMapper() {
    return mapper;
  }

  /** Returns the size of the changes that were appended since the last replay began. */
  synchronized long getSpooledBytes() {
    return spooledBytes;
  }

  /** Makes replays skip the transactions that {@code copied} shows. */
  void setSnapshot(XidSnapshot copied) {
    snapshot = copied;
  }

  /** Returns whether the copy's snapshot is known to show the transaction {@code xid}. */
  boolean isInSnapshot(int xid) {
    XidSnapshot copied = snapshot;
    return copied != null && copied.isVisible(xid);
  }

  synchronized void appendChange(
      int xid, WalMessage.Relation relation, WalMessage.RowChange change) {
    if (abortReason != null) {
      return;
    }
    int relationIndex = relationIndexes.computeIfAbsent(relation, _ -> relations.size());
    if (relationIndex == relations.size()) {
      relations.add(relation);
    }
    ByteBuffer entry = ByteBuffer.allocate(2 * Integer.BYTES + change.encoded().remaining());
    spooledBytes += entry.capacity();
    try {
      spool = spool != null ? spool : new TransactionSpool(directory);
      spool.appendMessage(
          0, entry.putInt(xid).putInt(relationIndex).put(change.encoded().duplicate()).flip());
    } catch (IOException e) {
      abortBacklog("its changes cannot be spooled: " + e);
    }
  }

  /** Replays the changes that were appended before this call. */
  void replayChanges(ChangeSink sink) throws InterruptedException {
    var _ = replayWhile(sink, () -> true);
  }

  /**
   * Like {@link #replayChanges}, but checks {@code condition} after each change.
   *
   * @return false if that has failed. The next replay continues, and no append may precede it
   */
  boolean replayWhile(ChangeSink sink, BooleanSupplier condition) throws InterruptedException {
    TransactionSpool taken = takeSpool();
    boolean isPaused = false;
    try {
      try {
        for (ByteBuffer entry;
            taken != null && !isPaused && (entry = taken.readMessage()) != null; ) {
          if (!isInSnapshot(entry.getInt())) {
            mapper.applyRowChange(
                relations.get(entry.getInt()),
                (WalMessage.RowChange) WalDecoder.decodeMessage(entry, encoding),
                sink);
          }
          isPaused = !condition.getAsBoolean();
        }
      } finally {
        if (isPaused) {
          restoreSpool(taken);
        } else if (taken != null) {
          taken.close();
        }
      }
    } catch (IOException e) {
      throw new SourceException.CopyRequired("its spooled changes cannot be read: " + e);
    }
    return !isPaused;
  }

  /** Frees the file, and makes the next replay fail with {@code reason}. */
  synchronized void abortBacklog(String reason) {
    try (var _ = spool) {
      spool = null;
      abortReason = reason;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void restoreSpool(@Nullable TransactionSpool taken) {
    spool = taken;
  }

  private synchronized @Nullable TransactionSpool takeSpool() {
    if (abortReason != null) {
      throw new SourceException.CopyRequired(abortReason);
    }
    TransactionSpool taken = spool;
    spool = null;
    spooledBytes = 0;
    return taken;
  }
}
