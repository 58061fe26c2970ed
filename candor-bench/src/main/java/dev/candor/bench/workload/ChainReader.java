package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.http.SnapshotBody;
import java.util.List;

/**
 * Reads the hottest keys of the history's sample at one edge, each as soon as the previous read has
 * returned. Causal order has cases only between such close reads, which an edge that gets one read
 * a second never has. They are checked, and count in no figure.
 */
public final class ChainReader {
  private static final double CHAINS_PER_SECOND = 25;
  private static final int READS_PER_CHAIN = 4;
  private static final int HOT_KEY_COUNT = 16;
  private static final int SNAPSHOT_KEY_COUNT = 3;
  private static final int MAX_CONNECTIONS = 16;

  private final RunPlan plan;
  private final ClientThread thread;
  private final Node edge;
  private final Endpoint endpoint;

  /** Chooses one of the worker's edges. */
  public ChainReader(RunPlan plan, ClientThread thread) {
    this.plan = plan;
    this.thread = thread;
    edge = plan.edges().get(thread.random().nextInt(plan.edges().size())).node();
    endpoint = thread.loop().createEndpoint(edge.url(), MAX_CONNECTIONS);
  }

  /** Returns whether the workload reads each edge, but less often than the chains would. */
  public static boolean isNeeded(RunPlan plan) {
    double readsPerEdge = plan.workload().readsPerSecond() / plan.cluster().edges().size();
    return !plan.edges().isEmpty()
        && readsPerEdge > 0
        && readsPerEdge < CHAINS_PER_SECOND * READS_PER_CHAIN;
  }

  public void start() {
    new ArrivalProcess(
            thread.loop(),
            CHAINS_PER_SECOND,
            plan.load(),
            thread.random(),
            _ -> sendRead(READS_PER_CHAIN))
        .start();
  }

  /** The last read of a chain is a snapshot. */
  private void sendRead(int remainingCount) {
    long invokedNanos = thread.loop().getNanos();
    boolean isSnapshot = remainingCount == 1;
    List<String> keys =
        thread
            .random()
            .ints(isSnapshot ? SNAPSHOT_KEY_COUNT : 1, 0, HOT_KEY_COUNT)
            .mapToObj(rank -> plan.getKeySpace().getKey(getSampledIndex(rank, invokedNanos)))
            .distinct()
            .toList();
    endpoint.submit(
        new Exchange(isSnapshot ? SnapshotBody.formatTarget(keys) : keys.getFirst()) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            Interval time = new Interval(invokedNanos, nowNanos);
            if (isSnapshot) {
              thread.history().recordSnapshot(edge, keys, time, response);
              return;
            }
            thread.history().recordRead(edge, keys.getFirst(), time, response);
            if (response.isServed() && plan.load().contains(nowNanos)) {
              sendRead(remainingCount - 1);
            }
          }
        });
  }

  /** Returns the index of the key that has {@code rank}, from 0, among the sampled keys. */
  private int getSampledIndex(int rank, long timeNanos) {
    int keyCount = plan.workload().keyCount();
    int period = thread.history().samplingPeriod();
    int hottest = Math.ceilDiv(KeySampler.getIndex(1, keyCount, timeNanos), period);
    return (hottest + rank) % Math.ceilDiv(keyCount, period) * period;
  }
}
