package dev.candor.bench.workload;

import dev.candor.bench.cluster.Edge;
import dev.candor.bench.cluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Issues the reads of one region's schedule that go to the edges of one thread. */
public final class ReadDriver {
  private final RunPlan plan;
  private final ClientThread thread;
  private final RegionSchedule schedule;

  /** By index in the region; null for the edges of other threads. */
  private final @Nullable EdgeReader[] readers;

  private @Nullable ScheduledRead nextRead;

  /** All {@code edges} must be in one region. */
  public ReadDriver(RunPlan plan, ClientThread thread, List<Edge> edges, int connectionsPerEdge) {
    this.plan = plan;
    this.thread = thread;
    String region = edges.getFirst().node().region();
    schedule = new RegionSchedule(plan, region);
    List<Node> regionEdges = plan.cluster().getEdges(region);
    readers = new EdgeReader[regionEdges.size()];
    for (Edge edge : edges) {
      readers[regionEdges.indexOf(edge.node())] =
          new EdgeReader(plan, thread, edge, connectionsPerEdge);
    }
  }

  public void start(Duration sendInterval) {
    new ArrivalProcess(
            thread.loop(), this::advanceToOwnRead, plan.load().endNanos(), _ -> sendNextRead())
        .start(sendInterval);
  }

  /** Skips other threads' reads ahead of their time, so that they cause no wake-up here. */
  private long advanceToOwnRead() {
    do {
      nextRead = schedule.generateRead();
    } while (readers[nextRead.edgeIndex()] == null);
    return nextRead.timeNanos();
  }

  private void sendNextRead() {
    ScheduledRead read = Objects.requireNonNull(nextRead);
    Objects.requireNonNull(readers[read.edgeIndex()]).sendRead(read);
  }
}
