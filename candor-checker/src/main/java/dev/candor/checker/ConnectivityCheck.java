package dev.candor.checker;

import dev.candor.client.Keys;
import java.util.BitSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Checks the promises that depend on the fault schedule: no blind serving, convergence and no
 * coordinator. It skips reads whose edge or shard the history does not declare.
 */
final class ConnectivityCheck {
  private final History history;
  private final Findings findings;
  private final FaultSchedule schedule;

  /** The nodes may just have started at the first read, so it counts as the end of a fault. */
  private final long firstReadNanos;

  private final BitSet declaredShards = new BitSet();
  private final LongAdder connectedReadCount = new LongAdder();
  private final LongAdder connectedServedCount = new LongAdder();

  ConnectivityCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
    schedule = new FaultSchedule(history.nodes.values(), history.faults);
    firstReadNanos = history.readInvocations.longStream().min().orElse(0);
    for (Node node : history.nodes.values()) {
      if (node.shard() != null) {
        declaredShards.set(node.shard());
      }
    }
  }

  void checkReads() {
    int[] vertices =
        IntStream.range(0, history.nodeNames.size())
            .map(
                id -> history.isOrigin(id) ? -1 : schedule.getVertex(history.nodeNames.getName(id)))
            .toArray();
    IntStream.range(0, declaredShards.isEmpty() ? 0 : history.getReadCount())
        .parallel()
        .filter(read -> vertices[history.readNodes.getInt(read)] >= 0)
        .filter(read -> history.getInputStart(read) < history.getInputEnd(read))
        .forEach(read -> checkRead(read, vertices[history.readNodes.getInt(read)]));
  }

  long getConnectedReadCount() {
    return connectedReadCount.sum();
  }

  long getConnectedServedCount() {
    return connectedServedCount.sum();
  }

  private void checkRead(int read, int vertex) {
    long invokedNanos = history.readInvocations.getLong(read);
    long completedNanos = history.readCompletions.getLong(read);
    boolean isServed = history.isServed(read);
    checkBlindServing(read, vertex);
    long stableSinceNanos = invokedNanos - Promise.CONVERGENCE_NANOS;
    if (!isConnected(read, vertex, schedule.getWorstCase(stableSinceNanos, completedNanos))) {
      return;
    }
    connectedReadCount.increment();
    connectedServedCount.add(isServed ? 1 : 0);
    int startedCount = schedule.countStartedFaults(invokedNanos);
    if ((startedCount > 0 || stableSinceNanos >= firstReadNanos)
        && schedule.isStable(stableSinceNanos, completedNanos)) {
      findings.addCase(
          startedCount == schedule.countHealedFaults(invokedNanos)
              ? Promise.CONVERGENCE
              : Promise.NO_COORDINATOR,
          isServed,
          invokedNanos,
          () ->
              history.describeInput(history.getInputStart(read))
                  + " although the edge was connected and no fault had started or ended for 10 s");
    }
  }

  private void checkBlindServing(int read, int vertex) {
    long invokedNanos = history.readInvocations.getLong(read);
    Connectivity bestCase =
        schedule.getBestCase(
            invokedNanos - Promise.FRESHNESS_NANOS, history.readCompletions.getLong(read));
    for (int index = history.getInputStart(read); index < history.getInputEnd(read); index++) {
      int input = index;
      int shard = getShard(input);
      if (declaredShards.get(shard) && !bestCase.hasPathFromShard(shard, vertex)) {
        findings.addCase(
            Promise.NO_BLIND_SERVING,
            !history.isServed(read),
            invokedNanos,
            () -> history.describeInput(input) + " with no path from shard " + shard + " for 1 s");
      }
    }
  }

  private boolean isConnected(int read, int vertex, Connectivity connectivity) {
    for (int input = history.getInputStart(read); input < history.getInputEnd(read); input++) {
      if (!connectivity.isConnected(getShard(input), vertex)) {
        return false;
      }
    }
    return true;
  }

  private int getShard(int input) {
    int shard = history.getInputShard(input);
    return shard != History.UNKNOWN_SHARD
        ? shard
        : Keys.getShard(
            history.keys.getName(history.inputKeys.getInt(input)), declaredShards.length());
  }
}
