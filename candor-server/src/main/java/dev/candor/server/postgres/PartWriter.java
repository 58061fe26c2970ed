package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import dev.candor.server.postgres.rows.ChangeSink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores changes that no reader may see yet, in writes of {@code partBytes}. */
class PartWriter implements ChangeSink {
  private final ShardWriter writer;
  private final long partBytes;
  private final WeighedChanges changes;

  PartWriter(ShardWriter writer, ChangeWeigher weigher, long partBytes) {
    changes = new WeighedChanges(weigher::estimateBytes);
    this.partBytes = partBytes;
    this.writer = writer;
  }

  @Override
  public void addChange(Change change) throws InterruptedException {
    changes.putChange(change);
    if (changes.getByteCount() >= partBytes) {
      flushChanges();
    }
  }

  @Override
  public @Nullable Change findContent(String key) throws InterruptedException {
    Change change = changes.findChange(key);
    return change != null ? change : writer.findContent(key);
  }

  /** Keeps one part pending, so that the shard's live transactions wait for at most that one. */
  void flushChanges() throws InterruptedException {
    if (!changes.isEmpty()) {
      writer.awaitSealed();
      writer.writeChanges(changes.takeChanges(), List.of(), null);
    }
  }
}
