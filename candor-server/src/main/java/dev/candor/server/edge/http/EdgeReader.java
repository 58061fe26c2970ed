package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An edge's read rule, for its HTTP loops. Keys are normalized and shards are in range. */
public interface EdgeReader {
  /** Returns the entry that answers the read from memory now, or null. Takes no lock. */
  @Nullable Entry findHit(String key, List<Version> after);

  /** Returns the last version of the latest tick that the edge has of the shard of {@code key}. */
  Version getReceivedVersion(String key);

  /** Starts the read on the calling loop, and calls back once, on {@code executor}, within 2 s. */
  void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback);
}
