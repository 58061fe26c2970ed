package dev.candor.checker;

import dev.candor.checker.History.KeyWrite;
import dev.candor.client.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks one refetch against the origins' fill logs. A repeated fill is permitted if the fault
 * schedule or the recorded writes explain it. The reason that the region states counts only for the
 * causes in {@link Exclusion.Cause}, and those repeats are reported as "stated".
 */
final class RefetchCheck {
  /** How long an answer or a delta may be under way when no fault delays it. */
  private static final long TRANSIT_NANOS = Promise.FRESHNESS_NANOS;

  /** An owner that is silent for this long counts as crashed. */
  private static final long CRASH_SILENCE_NANOS = 8_000_000_000L;

  private record Subject(String region, String key, Version version) {}

  /**
   * The faults that concern one region's fills from one shard.
   *
   * @param ownerFaults can remove an owner or split the region, and so lose a stored copy
   * @param pathFaults leave the region intact, and so can only lose an answer in transit
   */
  private record RelevantFaults(List<Fault> ownerFaults, List<Fault> pathFaults) {}

  /** The sorted times from which, and until which, each write of a key may have taken effect. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record WriteTimes(long[] starts, long[] ends) {}

  private final History history;
  private final Findings findings;
  private final Map<String, Long> excusedCounts = new TreeMap<>();
  private final Map<Map.Entry<String, Integer>, RelevantFaults> faultsByRegionAndShard =
      new HashMap<>();
  private final Map<Subject, Integer> mergedDeltaCounts = new HashMap<>();
  private final Map<String, WriteTimes> writeTimesByKey = new HashMap<>();
  private @Nullable Map<String, List<KeyWrite>> writesByKey;

  RefetchCheck(History history, Findings findings) {
    this.history = history;
    this.findings = findings;
  }

  /** Returns the number of permitted repeats for each exception. */
  Map<String, Long> checkFills() {
    Map<Subject, Fill> lastAnswers = new HashMap<>();
    Map<Subject, Fill> lastBodies = new HashMap<>();
    history.fills.sort(Comparator.comparingLong(Fill::timeNanos));
    for (Fill fill : history.fills) {
      Subject subject = new Subject(fill.region(), fill.key(), fill.version());
      Fill lastAnswer = lastAnswers.put(subject, fill);
      Fill previous = hasBody(fill) ? lastBodies.put(subject, fill) : lastAnswer;
      String exception = previous == null ? null : findException(subject, previous, fill);
      if (exception != null) {
        excusedCounts.merge(exception, 1L, Long::sum);
      }
      findings.addCase(
          Promise.ONE_REFETCH,
          previous == null || exception != null,
          fill.timeNanos(),
          () ->
              "%s got %s at version %s twice: %s and %s"
                  .formatted(
                      fill.region(),
                      fill.key(),
                      fill.version(),
                      describeFill(Objects.requireNonNull(previous)),
                      describeFill(fill)));
    }
    return excusedCounts;
  }

  private @Nullable String findException(Subject subject, Fill previous, Fill fill) {
    RelevantFaults faults =
        faultsByRegionAndShard.computeIfAbsent(
            Map.entry(fill.region(), fill.version().shard()),
            entry -> selectFaults(entry.getKey(), entry.getValue()));
    long fromNanos = previous.timeNanos() - Promise.CONVERGENCE_NANOS;
    if (faults.ownerFaults.stream()
        .anyMatch(
            fault ->
                fault.mayOverlap(fromNanos, fill.timeNanos())
                    && !(hasBody(fill) && isExcludedPause(fault)))) {
      return "owner fault";
    }
    long arrivalNanos = Math.min(previous.timeNanos() + TRANSIT_NANOS, fill.timeNanos());
    if (mayAnyOverlap(
        faults.pathFaults, fromNanos, hasBody(fill) ? arrivalNanos : fill.timeNanos())) {
      return hasBody(fill) ? "lost answer" : "revalidation after fault";
    }
    if (!hasBody(fill)
        && isRevalidation(fill)
        && mergedDeltaCounts.merge(subject, 1, Integer::sum)
            <= countWrites(fill.key(), previous.timeNanos() - TRANSIT_NANOS, fill.timeNanos())) {
      return "merged delta";
    }
    Exclusion.Cause cause = getStatedCause(fill);
    return cause == null || history.excludedCauses.contains(cause)
        ? null
        : "stated " + cause.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private boolean isExcludedPause(Fault fault) {
    return history.excludedCauses.contains(Exclusion.Cause.SHORT_PAUSE)
        && fault.kind() == Fault.Kind.PAUSE
        && fault.recoveredNanos() - fault.requestedNanos() < CRASH_SILENCE_NANOS;
  }

  private static Exclusion.@Nullable Cause getStatedCause(Fill fill) {
    if (fill.reason().equals("evicted")) {
      return Exclusion.Cause.EVICTION;
    }
    if (hasBody(fill) || !isRevalidation(fill)) {
      return null;
    }
    return fill.result().equals("absent")
        ? Exclusion.Cause.SHARED_ABSENT_ID
        : Exclusion.Cause.LAPSED_LEASE;
  }

  private RelevantFaults selectFaults(String region, int shard) {
    List<Node> nodes =
        history.nodes.values().stream()
            .filter(node -> node.shard() == null ? node.matches(region) : node.shard() == shard)
            .toList();
    List<Node> edges = nodes.stream().filter(node -> node.shard() == null).toList();
    Map<Boolean, List<Fault>> faults =
        history.faults.stream()
            .filter(fault -> fault.kind() != Fault.Kind.OVERLOAD)
            .filter(
                fault ->
                    nodes.stream().anyMatch(node -> fault.hasTarget(node) || fault.hasPeer(node)))
            .collect(Collectors.partitioningBy(fault -> canRemoveOwner(fault, edges)));
    return new RelevantFaults(
        Objects.requireNonNull(faults.get(true)), Objects.requireNonNull(faults.get(false)));
  }

  private static boolean canRemoveOwner(Fault fault, List<Node> edges) {
    return edges.stream().anyMatch(fault::hasTarget)
        && switch (fault.kind()) {
          case PARTITION -> !edges.stream().allMatch(fault::hasTarget);
          case CUT -> edges.stream().anyMatch(fault::hasPeer);
          case KILL, PAUSE, DEGRADE, OVERLOAD, ACCEPT_LOSS -> true;
        };
  }

  /** Returns how many writes of {@code key} may have taken effect during the interval. */
  private int countWrites(String key, long fromNanos, long toNanos) {
    WriteTimes times = writeTimesByKey.computeIfAbsent(key, this::collectWriteTimes);
    return Indexes.countBelow(times.starts, toNanos) - Indexes.countBelow(times.ends, fromNanos);
  }

  private WriteTimes collectWriteTimes(String key) {
    if (writesByKey == null) {
      writesByKey =
          history.writes.stream()
              .filter(write -> write.outcome() != Write.Outcome.REJECTED)
              .collect(Collectors.groupingBy(write -> history.keys.getName(write.keyId())));
    }
    List<KeyWrite> writes = writesByKey.getOrDefault(key, List.of());
    ToLongFunction<KeyWrite> getEndNanos =
        write ->
            write.outcome() == Write.Outcome.INDETERMINATE
                ? Long.MAX_VALUE
                : write.completedNanos();
    return new WriteTimes(
        writes.stream().mapToLong(KeyWrite::invokedNanos).sorted().toArray(),
        writes.stream().mapToLong(getEndNanos).sorted().toArray());
  }

  private static boolean mayAnyOverlap(List<Fault> faults, long fromNanos, long toNanos) {
    return faults.stream().anyMatch(fault -> fault.mayOverlap(fromNanos, toNanos));
  }

  private static boolean isRevalidation(Fill fill) {
    return Set.of("revalidation", "invalidated", "").contains(fill.reason());
  }

  private static boolean hasBody(Fill fill) {
    return fill.result().equals("value") || fill.result().equals("pushed");
  }

  private static String describeFill(Fill fill) {
    return "%s (%s) at %s"
        .formatted(fill.result(), fill.reason(), Findings.formatTime(fill.timeNanos()));
  }
}
