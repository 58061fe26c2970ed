package dev.candor.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives connectivity during an interval from the recorded faults alone. Thread-safe. */
final class FaultSchedule {
  /** Intervals that lie alike among the faults' start and end times select the same faults. */
  private record IntervalClass(int startedCount, int endedCount) {}

  private final List<Fault> faults;
  private final List<Node> vertices = new ArrayList<>();
  private final Map<String, Integer> vertexByName = new HashMap<>();
  private final long[] requestTimes;
  private final long[] startTimes;
  private final long[] endTimes;
  private final long[] recoveryTimes;
  private final Map<IntervalClass, Connectivity> bestCases = new ConcurrentHashMap<>();
  private final Map<IntervalClass, Connectivity> worstCases = new ConcurrentHashMap<>();

  FaultSchedule(Collection<Node> nodes, List<Fault> faults) {
    this.faults = faults;
    Set<String> namedInFaults =
        faults.stream()
            .flatMap(fault -> Stream.concat(fault.targets().stream(), fault.peers().stream()))
            .collect(Collectors.toSet());
    Map<String, Integer> vertexByRegion = new HashMap<>();
    for (Node node : nodes) {
      boolean isInterchangeable = node.shard() == null && !namedInFaults.contains(node.name());
      vertexByName.put(
          node.name(),
          isInterchangeable
              ? vertexByRegion.computeIfAbsent(node.region(), _ -> addVertex(node))
              : addVertex(node));
    }
    requestTimes = sortTimes(Fault::requestedNanos);
    startTimes = sortTimes(Fault::startNanos);
    endTimes = sortTimes(Fault::endNanos);
    recoveryTimes = sortTimes(Fault::recoveredNanos);
  }

  /** Returns the vertex of a node in each {@link Connectivity}, or -1 if it is not declared. */
  int getVertex(String nodeName) {
    return vertexByName.getOrDefault(nodeName, -1);
  }

  /** Applies only the faults that were certainly in effect during the whole interval. */
  Connectivity getBestCase(long fromNanos, long toNanos) {
    return bestCases.computeIfAbsent(
        new IntervalClass(
            Indexes.countBelow(startTimes, fromNanos), Indexes.countBelow(endTimes, toNanos + 1)),
        _ ->
            applyFaults(
                fault ->
                    fault.kind() != Fault.Kind.DEGRADE
                        && fault.kind() != Fault.Kind.OVERLOAD
                        && fault.kind() != Fault.Kind.ACCEPT_LOSS
                        && fault.startNanos() < fromNanos
                        && fault.endNanos() > toNanos));
  }

  /** Applies every fault that may have been in effect at any instant of the interval. */
  Connectivity getWorstCase(long fromNanos, long toNanos) {
    return worstCases.computeIfAbsent(
        new IntervalClass(
            Indexes.countBelow(requestTimes, toNanos + 1),
            Indexes.countBelow(recoveryTimes, fromNanos)),
        _ -> applyFaults(fault -> fault.mayOverlap(fromNanos, toNanos)));
  }

  /** Returns whether no fault may have started or ended during the interval. */
  boolean isStable(long fromNanos, long toNanos) {
    return Indexes.countBelow(requestTimes, toNanos + 1)
            == Indexes.countBelow(startTimes, fromNanos)
        && Indexes.countBelow(endTimes, toNanos + 1) == countHealedFaults(fromNanos);
  }

  int countStartedFaults(long timeNanos) {
    return Indexes.countBelow(startTimes, timeNanos);
  }

  int countHealedFaults(long timeNanos) {
    return Indexes.countBelow(recoveryTimes, timeNanos);
  }

  private Connectivity applyFaults(Predicate<Fault> condition) {
    return new Connectivity(vertices, faults.stream().filter(condition).toList());
  }

  private int addVertex(Node node) {
    vertices.add(node);
    return vertices.size() - 1;
  }

  private long[] sortTimes(ToLongFunction<Fault> time) {
    return faults.stream().mapToLong(time).sorted().toArray();
  }
}
