package dev.candor.server.postgres;

import dev.candor.server.postgres.rows.ChangeMapper;
import dev.candor.server.postgres.rows.ChangeSink;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.XidSnapshot;
import dev.candor.server.postgres.wal.TransactionSpool;
import dev.candor.server.postgres.wal.WalDecoder;
import dev.candor.server.postgres.wal.WalMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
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
  private long appendedBytes;

  ChangeBacklog(SourceContext context, ChangeMapper mapper, RowEncoding encoding) {
    this.encoding = encoding;
    directory = context.node().origin().dataDir();
    this.mapper = mapper;
  }

  ChangeMapper getMapper() {
    return mapper;
  }

  /** Returns the size of all changes that were ever appended. */
  synchronized long getAppendedBytes() {
    return appendedBytes;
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
    appendedBytes += entry.capacity();
    try {
      spool = spool != null ? spool : new TransactionSpool(directory);
      spool.appendMessage(
          0, entry.putInt(xid).putInt(relationIndex).put(change.encoded().duplicate()).flip());
    } catch (IOException e) {
      abortBacklog("its changes cannot be spooled: " + e);
    }
  }

  /** Replays the changes that were appended before this call, and returns their size in bytes. */
  long replayChanges(ChangeSink sink) throws InterruptedException {
    long byteCount = 0;
    try (TransactionSpool taken = takeSpool()) {
      for (ByteBuffer entry; taken != null && (entry = taken.readMessage()) != null; ) {
        byteCount += entry.remaining();
        if (!isInSnapshot(entry.getInt())) {
          mapper.applyRowChange(
              relations.get(entry.getInt()),
              (WalMessage.RowChange) WalDecoder.decodeMessage(entry, encoding),
              sink);
        }
      }
    } catch (IOException e) {
      throw new SourceException.CopyRequired("its spooled changes cannot be read: " + e);
    }
    return byteCount;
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

  private synchronized @Nullable TransactionSpool takeSpool() {
    if (abortReason != null) {
      throw new SourceException.CopyRequired(abortReason);
    }
    TransactionSpool taken = spool;
    spool = null;
    return taken;
  }
}
