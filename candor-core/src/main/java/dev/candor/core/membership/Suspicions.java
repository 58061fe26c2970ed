package dev.candor.core.membership;

import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Lifeguard's suspicion timers: each independent reporter shortens the time left to refute. */
final class Suspicions {
  static final int MIN_TIMEOUT_ROUNDS = 6;
  private static final int MAX_TIMEOUT_ROUNDS = 18;
  private static final int MAX_CONFIRMATION_COUNT = 2;
  private static final int REFUTATION_ROUNDS = 3;
  private static final int GOSSIP_ROUNDS = 2;

  private static final class Suspicion {
    final Set<Long> reporterBootIds = new HashSet<>();
    int roundCount;
  }

  private final Map<Address, Suspicion> suspicions = new LinkedHashMap<>();

  /** Starts or confirms a suspicion, and returns whether its reporter was counted. */
  boolean addReport(Member suspect) {
    Set<Long> reporterBootIds =
        suspicions.computeIfAbsent(suspect.address(), _ -> new Suspicion()).reporterBootIds;
    return reporterBootIds.size() <= MAX_CONFIRMATION_COUNT
        && reporterBootIds.add(suspect.reporterBootId());
  }

  List<Address> listSuspected() {
    return List.copyOf(suspicions.keySet());
  }

  void removeSuspicion(Address address) {
    suspicions.remove(address);
  }

  /** Returns whether {@code address} is suspected and a refutation has had time to arrive. */
  boolean isUnrefuted(Address address) {
    Suspicion suspicion = suspicions.get(address);
    return suspicion != null && suspicion.roundCount >= REFUTATION_ROUNDS;
  }

  /** Returns how long {@code address} can have been suspected, by this edge's own timer. */
  long getMaxAgeNanos(Address address) {
    Suspicion suspicion = suspicions.get(address);
    return suspicion == null
        ? Long.MAX_VALUE
        : (suspicion.roundCount + GOSSIP_ROUNDS) * FailureDetector.ROUND_NANOS;
  }

  /**
   * Advances every timer by one round, and returns the addresses whose timer has expired. If a
   * packed host fails, each of its edges has only two reporters, its monitors.
   */
  List<Address> runRound(int liveCount, Predicate<Address> isMonitored, int falseAlarmRounds) {
    List<Address> expired = new ArrayList<>();
    suspicions.forEach(
        (address, suspicion) -> {
          int expectedCount =
              Math.clamp(liveCount - 2L, 0, isMonitored.test(address) ? 1 : MAX_CONFIRMATION_COUNT);
          int missingCount = Math.max(0, expectedCount - (suspicion.reporterBootIds.size() - 1));
          int extraRounds =
              (MAX_TIMEOUT_ROUNDS - MIN_TIMEOUT_ROUNDS) * missingCount / MAX_CONFIRMATION_COUNT;
          if (++suspicion.roundCount > MIN_TIMEOUT_ROUNDS + extraRounds + falseAlarmRounds) {
            expired.add(address);
          }
        });
    return expired;
  }
}
