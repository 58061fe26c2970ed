package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An edge's read rule, for any thread. Keys are normalized and shards are in range. */
public interface EdgeReader {
  /** Returns the entry that answers the read from memory now, or null. Takes no lock. */
  @Nullable Entry findHit(String key, List<Version> after);

  /** Runs the read on the mesh thread, and calls back once, on {@code executor}, within 2 s. */
  void read(ReadRequest request, Executor executor, Consumer<ReadResult> callback);
}
