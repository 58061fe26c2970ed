package dev.candor.server.replication;

import dev.candor.core.replication.StarvationDetector;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Compares how well the replicas could serve. A fitness orders them by the number of regions that
 * reach them, and then by their CPU time; it is negative for one that can serve no region. The
 * leadership moves only to a higher fitness, so it does not circle among replicas with the same
 * fault. Thread-safe.
 */
final class LeaderFitness {
  /** The replica's settings or identity forbid it to serve. */
  static final int IN_CONFLICT = -2;

  /** See {@link DiskMonitor}. */
  static final int DISK_BLOCKED = -1;

  private static final int CPU_LEVEL_COUNT = StarvationDetector.STARVED_LEVEL + 1;

  /** Longer than the time by which replicas differ in noticing a region's start or end. */
  private static final long MIN_ADVANTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int ownIndex;
  private final Map<Integer, Integer> fitnessByIndex = new HashMap<>();
  private final Map<Integer, Long> fitterSinceNanos = new HashMap<>();
  private final Map<Integer, Long> failedTransferNanos = new HashMap<>();

  /** When each peer last led, if it then lacked CPU time. */
  private final Map<Integer, Long> delayedLeaderNanos = new HashMap<>();

  private final StarvationDetector starvation;

  /** Whether the own fitness is a leader's. A follower's does not apply after an election. */
  private boolean isRatedAsLeader;

  private int ownFitnessAsFollower;

  LeaderFitness(int ownIndex, boolean sharesMachine, long startNanos) {
    this.ownIndex = ownIndex;
    starvation = new StarvationDetector(sharesMachine, startNanos);
  }

  static int getRegionCount(int fitness) {
    return Math.max(0, fitness) / CPU_LEVEL_COUNT;
  }

  static boolean isStarved(int fitness) {
    return fitness >= 0 && fitness % CPU_LEVEL_COUNT == 0;
  }

  static boolean lacksCpuTime(int fitness) {
    return fitness >= 0 && fitness % CPU_LEVEL_COUNT < StarvationDetector.STARVED_LEVEL;
  }

  /** Takes the number of regions that reach this replica, or a negative fitness. */
  synchronized void setOwnFitness(int regionCount, boolean isLeader, long nowNanos) {
    if (isLeader != isRatedAsLeader) {
      // An earlier advantage may be that of the lost leader, whose last probe has yet to fail.
      fitterSinceNanos.clear();
    }
    isRatedAsLeader = isLeader;
    ownFitnessAsFollower = computeFitness(regionCount, false, nowNanos);
    setFitness(ownIndex, computeFitness(regionCount, isLeader, nowNanos), nowNanos);
  }

  private int computeFitness(int regionCount, boolean isLeader, long nowNanos) {
    int cpuFitness = StarvationDetector.STARVED_LEVEL - starvation.getLevel(isLeader, nowNanos);
    return regionCount < 0 ? regionCount : CPU_LEVEL_COUNT * regionCount + cpuFitness;
  }

  /** See {@link StarvationDetector#recordWakeUp}. */
  synchronized void recordWakeUp(long nowNanos) {
    starvation.recordWakeUp(nowNanos);
  }

  /** Records that this replica starts to hand over to a fitter follower. */
  synchronized void recordHandover(long nowNanos) {
    starvation.recordHandover(nowNanos);
  }

  /** Records the fitness of a replica, which may be this one. */
  synchronized void setFitness(int index, int fitness, long nowNanos) {
    fitnessByIndex.put(index, fitness);
    for (int peerIndex : fitnessByIndex.keySet()) {
      if (getFitness(peerIndex) > getOwnFitness() && getFitness(peerIndex) >= 0) {
        fitterSinceNanos.putIfAbsent(peerIndex, nowNanos);
      } else {
        fitterSinceNanos.remove(peerIndex);
      }
    }
  }

  /** Records that a peer leads, with the fitness that it has just reported. */
  synchronized void recordLeader(int peerIndex, long nowNanos) {
    if (lacksCpuTime(getFitness(peerIndex))) {
      delayedLeaderNanos.put(peerIndex, nowNanos);
    } else {
      delayedLeaderNanos.remove(peerIndex);
    }
  }

  /** Records that a peer is unreachable, not current or about to stop. */
  synchronized void removePeer(int peerIndex) {
    fitnessByIndex.remove(peerIndex);
    delayedLeaderNanos.remove(peerIndex);
    fitterSinceNanos.remove(peerIndex);
  }

  synchronized int getFitness(int index) {
    return fitnessByIndex.getOrDefault(index, index == ownIndex ? 0 : DISK_BLOCKED);
  }

  int getOwnFitness() {
    return getFitness(ownIndex);
  }

  /** Returns whether this replica, as the leader, must hand over to one of {@code followers}. */
  synchronized boolean hasFitterFollower(List<Integer> followers, long nowNanos) {
    long minNanos =
        switch (getOwnFitness()) {
          case IN_CONFLICT -> 0;
          case DISK_BLOCKED -> MIN_ADVANTAGE_NANOS - DiskMonitor.MAX_WAIT_NANOS;
          default -> MIN_ADVANTAGE_NANOS;
        };
    return isRatedAsLeader
        && fitterSinceNanos.entrySet().stream()
            .anyMatch(
                peer ->
                    followers.contains(peer.getKey()) && nowNanos - peer.getValue() >= minNanos);
  }

  synchronized void recordFailedTransfer(int peerIndex, long nowNanos) {
    failedTransferNanos.put(peerIndex, nowNanos);
  }

  /**
   * Orders successors by their fitness now. One that has just failed to take over follows the
   * others that can serve, because an idle replica does not know that its disk has stalled.
   */
  synchronized Comparator<Integer> orderSuccessors(long nowNanos) {
    failedTransferNanos.values().removeIf(nanos -> nowNanos - nanos > RETRY_DELAY_NANOS);
    Map<Integer, Long> failures = Map.copyOf(failedTransferNanos);
    return Comparator.comparing((Integer index) -> !isAsFit(index))
        .thenComparingLong(index -> failures.getOrDefault(index, Long.MIN_VALUE))
        .thenComparingInt(index -> -getFitness(index));
  }

  /**
   * Returns whether the preferred replica may take over from this one. Both are rated as followers,
   * so equally crowded machines share the leaders, and that replica has no reason to hand back. One
   * that lacked CPU time as the leader waits for the longest backoff.
   */
  synchronized boolean isFitForPreference(int peerIndex, long nowNanos) {
    delayedLeaderNanos
        .values()
        .removeIf(nanos -> nowNanos - nanos >= StarvationDetector.MAX_BACKOFF_NANOS);
    int peerFitness = getFitness(peerIndex);
    return peerFitness >= Math.max(0, ownFitnessAsFollower)
        && !isStarved(peerFitness)
        && !delayedLeaderNanos.containsKey(peerIndex);
  }

  /** Returns whether a peer can serve, and at least as well as this replica. */
  private synchronized boolean isAsFit(int peerIndex) {
    return getFitness(peerIndex) >= Math.max(0, getOwnFitness());
  }
}
