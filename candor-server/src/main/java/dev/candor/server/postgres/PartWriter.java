package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.server.postgres.rows.ChangeSink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores changes that no reader may see yet, in writes of {@code partBytes}. */
class PartWriter implements ChangeSink {
  private final ShardWriter writer;
  private final ChangeWeigher weigher;
  private final long partBytes;
  private final Map<String, Change> changes = new LinkedHashMap<>();
  private long byteCount;

  PartWriter(ShardWriter writer, ChangeWeigher weigher, long partBytes) {
    this.weigher = weigher;
    this.partBytes = partBytes;
    this.writer = writer;
  }

  @Override
  public void addChange(Change change) throws InterruptedException {
    changes.put(change.key(), change);
    byteCount += weigher.estimateBytes(change);
    if (byteCount >= partBytes) {
      flushChanges();
    }
  }

  @Override
  public @Nullable Change findContent(String key) throws InterruptedException {
    Change change = changes.get(key);
    return change != null ? change : writer.findContent(key);
  }

  /** Keeps one part pending, so that the shard's live transactions wait for at most that one. */
  void flushChanges() throws InterruptedException {
    if (!changes.isEmpty()) {
      writer.awaitSealed();
      writer.writeChanges(List.copyOf(changes.values()), List.of(), null);
      changes.clear();
      byteCount = 0;
    }
  }
}
