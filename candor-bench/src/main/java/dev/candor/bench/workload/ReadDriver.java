package dev.candor.bench.workload;

import dev.candor.bench.cluster.Edge;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Issues the reads of one region's schedule that go to the edges of one thread. */
public final class ReadDriver {
  private final RunPlan plan;
  private final ClientThread thread;
  private final RegionReads reads;
  private final Queue<ScheduledRead> queue = new ConcurrentLinkedQueue<>();

  /** By index in the region; null for the edges of other threads. */
  private final @Nullable EdgeReader[] readers;

  private @Nullable ScheduledRead nextRead;

  /**
   * All {@code edges} must be in the region of {@code reads}, none of whose drivers has started.
   */
  public ReadDriver(
      RunPlan plan,
      ClientThread thread,
      RegionReads reads,
      List<Edge> edges,
      int connectionsPerEdge) {
    this.plan = plan;
    this.thread = thread;
    this.reads = reads;
    readers = new EdgeReader[reads.getEdgeCount()];
    for (Edge edge : edges) {
      readers[reads.addEdge(edge.node(), queue)] =
          new EdgeReader(plan, thread, edge, connectionsPerEdge);
    }
  }

  public void start(Duration sendInterval) {
    new ArrivalProcess(
            thread.loop(), this::advanceToOwnRead, plan.load().endNanos(), _ -> sendNextRead())
        .start(sendInterval);
  }

  private long advanceToOwnRead() {
    nextRead = reads.takeRead(queue);
    return nextRead.timeNanos();
  }

  private void sendNextRead() {
    ScheduledRead read = Objects.requireNonNull(nextRead);
    Objects.requireNonNull(readers[read.edgeIndex()]).sendRead(read);
  }
}
