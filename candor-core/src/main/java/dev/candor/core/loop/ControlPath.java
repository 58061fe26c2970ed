package dev.candor.core.loop;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.VersionCallback;
import java.util.function.Consumer;

/** What the control thread does for the loops. Only that thread calls these methods. */
public interface ControlPath {
  /** Gets a version that covers {@code request}, or none, and calls back once. */
  void fetch(FetchRequest request, VersionCallback callback, long nowNanos);

  /** Runs the whole read rule, and calls back once. */
  void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos);

  /** Finds out whether {@code holder}, whose answer is late, has failed. */
  void probeHolder(int shard, Address holder);

  /**
   * Records that {@code holder} runs and receives, however late its control thread answers pings.
   */
  void recordAnswer(Peer holder);
}
