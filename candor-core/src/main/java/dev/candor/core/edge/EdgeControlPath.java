package dev.candor.core.edge;

import dev.candor.core.loop.ControlPath;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.EdgeFills;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.VersionCallback;
import java.util.function.Consumer;

/** Gives the loops' rare cases to the control thread's read rule and fills. */
record EdgeControlPath(ReadScheduler reads, EdgeFills fills) implements ControlPath {
  @Override
  public void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    reads.read(request, callback, nowNanos);
  }

  @Override
  public void fetch(FetchRequest request, VersionCallback callback, long nowNanos) {
    fills.fetchVersion(request, callback, nowNanos);
  }

  @Override
  public void probeHolder(int shard, Address holder) {
    fills.pingHolder(shard, holder);
  }

  @Override
  public void recordAnswer(Peer holder) {
    fills.recordAnswer(holder);
  }
}
