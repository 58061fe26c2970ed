package dev.candor.bench.workload;

import dev.candor.bench.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Generates one region's schedule once for all threads of a worker. The thread that needs its next
 * read generates a few more, and queues each for the thread of its edge. Thread-safe.
 */
public final class RegionReads {
  private static final int CHUNK_SIZE = 64;

  private final RegionSchedule schedule;
  private final List<Node> edges;

  /** By the edge's index in the region; null for the edges of other workers. */
  private final List<@Nullable Queue<ScheduledRead>> queues = new ArrayList<>();

  public RegionReads(RunPlan plan, String region) {
    schedule = new RegionSchedule(plan, region);
    edges = plan.cluster().getEdges(region);
    edges.forEach(_ -> queues.add(null));
  }

  int getEdgeCount() {
    return edges.size();
  }

  /**
   * Routes the reads of {@code edge} to {@code queue}, and returns the edge's index. It precedes
   * every {@link #takeRead}.
   */
  synchronized int addEdge(Node edge, Queue<ScheduledRead> queue) {
    int index = edges.indexOf(edge);
    queues.set(index, queue);
    return index;
  }

  ScheduledRead takeRead(Queue<ScheduledRead> queue) {
    while (queue.isEmpty()) {
      generateChunk();
    }
    return queue.remove();
  }

  private synchronized void generateChunk() {
    for (int count = 0; count < CHUNK_SIZE; count++) {
      ScheduledRead read = schedule.generateRead();
      Queue<ScheduledRead> queue = queues.get(read.edgeIndex());
      if (queue != null) {
        queue.add(read);
      }
    }
  }
}
