package dev.candor.bench.workload;

import dev.candor.bench.http.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Pipelines one edge's reads that are due together, since a system call and a TLS record for each
 * would cost more than the rest of the load generator. None waits for a later one to be due.
 *
 * <p>A response waits for those before it, which can only raise its latency. To limit that, a batch
 * has only reads for which the schedule expects the same wait: {@code latencyClass}.
 */
final class ReadBatches {
  private static final int MAX_BATCH_SIZE = 64;

  private final Executor loop;
  private final Consumer<List<Exchange>> sender;
  private final Long2ObjectHashMap<List<Exchange>> batchesByClass = new Long2ObjectHashMap<>();
  private boolean isSendScheduled;

  ReadBatches(Executor loop, Consumer<List<Exchange>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  /** Sends {@code read} once the loop's current task has ended, or its batch is full. */
  void addRead(long latencyClass, Exchange read) {
    List<Exchange> batch = batchesByClass.computeIfAbsent(latencyClass, _ -> new ArrayList<>());
    batch.add(read);
    if (batch.size() == MAX_BATCH_SIZE) {
      sendBatch(batch);
    } else if (!isSendScheduled) {
      isSendScheduled = true;
      loop.execute(this::sendBatches);
    }
  }

  private void sendBatches() {
    isSendScheduled = false;
    batchesByClass.values().forEach(this::sendBatch);
  }

  private void sendBatch(List<Exchange> batch) {
    if (!batch.isEmpty()) {
      sender.accept(batch);
      batch.clear();
    }
  }
}
