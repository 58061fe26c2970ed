package dev.candor.core.membership;

import dev.candor.core.membership.MembershipMessage.Body;
import dev.candor.core.membership.MembershipMessage.Probe;
import dev.candor.core.node.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Probes each neighbor that was silent for a round, first directly and then through other
 * neighbors.
 *
 * <p>Timeouts count rounds that this edge ran, so its own pause is never held against a peer. They
 * are multiplied by Lifeguard's local health score, which rises when a round starts late or no
 * neighbor answers. False alarms, which are late answers and the refutations of any member, extend
 * them further. Each suspicion is flooded, so a region that is late as a whole then sends about one
 * a second, whatever its size.
 */
final class FailureDetector {
  static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int INDIRECT_AFTER_ROUNDS = 1;
  private static final int SUSPECT_AFTER_ROUNDS = 4;

  /** Extra rounds for a new neighbor: its first datagram may need a handshake and a route. */
  private static final int FIRST_CONTACT_ROUNDS = 4;

  /** An edge of a packed host is probed less often, but by eight edges at different times. */
  private static final int PACKED_INTERVAL_ROUNDS = 4;

  private static final int INDIRECT_PROBE_COUNT = 3;
  private static final int MAX_HEALTH_MULTIPLIER = 3;

  private static final int MAX_FALSE_ALARM_COUNT = 16;

  private static final class Link {
    int unansweredRoundCount;
    boolean hasAnswered;
    boolean wasHeard;
    int idleRoundCount;
    long digestDifference;
  }

  private final Address selfAddress;
  private final BiConsumer<Address, Body> output;
  private final Predicate<Address> isBusy;
  private final Predicate<Address> hasMonitors;
  private final Map<Address, Link> links = new LinkedHashMap<>();
  private int healthMultiplier = 1;

  /** Falls by one in each round. */
  private int falseAlarmCount;

  FailureDetector(
      Address selfAddress,
      BiConsumer<Address, Body> output,
      Predicate<Address> isBusy,
      Predicate<Address> hasMonitors) {
    this.hasMonitors = hasMonitors;
    this.isBusy = isBusy;
    this.selfAddress = selfAddress;
    this.output = output;
  }

  /** Sends one round of probes, and returns the targets whose timeout has expired. */
  List<Address> runRound(List<Address> neighbors, List<Address> monitored, boolean isLate) {
    List<Address> targets = Stream.concat(neighbors.stream(), monitored.stream()).toList();
    links.keySet().retainAll(targets);
    List<Address> relays = new ArrayList<>();
    links.forEach(
        (address, link) -> {
          if (link.unansweredRoundCount == 0) {
            relays.add(address);
          }
        });
    boolean isUnhealthy = isLate || (relays.isEmpty() && links.size() > 1);
    healthMultiplier =
        Math.clamp(healthMultiplier + (isUnhealthy ? 1L : -1L), 1, MAX_HEALTH_MULTIPLIER);

    falseAlarmCount = Math.max(0, falseAlarmCount - 1);

    List<Address> unresponsive = new ArrayList<>();
    for (Address neighbor : targets) {
      Link link = links.computeIfAbsent(neighbor, _ -> new Link());
      int skippedRoundCount = hasMonitors.test(neighbor) ? PACKED_INTERVAL_ROUNDS - 1 : 1;
      if (link.wasHeard && link.idleRoundCount++ < skippedRoundCount) {
        continue;
      }
      link.wasHeard = false;
      Probe probe = new Probe(selfAddress, neighbor);
      output.accept(neighbor, probe);
      if (!link.hasAnswered && isBusy.test(neighbor)) {
        continue;
      }
      int extraRounds = getExtraRounds() + (link.hasAnswered ? 0 : FIRST_CONTACT_ROUNDS);
      // A relay must dial the neighbor, so each round adds only one.
      int relayCount =
          1 + link.unansweredRoundCount - INDIRECT_AFTER_ROUNDS * healthMultiplier - extraRounds;
      if (relayCount > 0) {
        // A relay on a third host has another path. A packed host has hundreds of monitors.
        relays.stream()
            .sorted(Comparator.comparing(relay -> sharesHost(relay, neighbor)))
            .limit(Math.min(relayCount, monitored.contains(neighbor) ? 1 : INDIRECT_PROBE_COUNT))
            .forEach(relay -> output.accept(relay, probe));
      }
      int timeoutRounds = SUSPECT_AFTER_ROUNDS * healthMultiplier + extraRounds;
      if (link.unansweredRoundCount++ >= timeoutRounds) {
        unresponsive.add(neighbor);
      }
    }
    return unresponsive;
  }

  private boolean sharesHost(Address relay, Address target) {
    return !target.host().equals(selfAddress.host())
        && (relay.host().equals(selfAddress.host()) || relay.host().equals(target.host()));
  }

  /**
   * Records an answer, and returns whether the two views differ exactly as at the previous one.
   * Updates that reach both edges cancel out of the XOR, so that indicates lost gossip.
   */
  boolean recordAck(Address neighbor, long digestDifference) {
    Link link = links.get(neighbor);
    if (link == null) {
      return false;
    }
    boolean isDiverged = digestDifference != 0 && digestDifference == link.digestDifference;
    if (link.unansweredRoundCount > 1) {
      recordFalseAlarm();
    }
    link.unansweredRoundCount = 0;
    link.hasAnswered = true;
    link.wasHeard = digestDifference == 0;
    link.idleRoundCount = 0;
    link.digestDifference = digestDifference;
    return isDiverged;
  }

  void recordFalseAlarm() {
    falseAlarmCount = Math.min(falseAlarmCount + 2, MAX_FALSE_ALARM_COUNT);
  }

  /** Returns the rounds that the recent false alarms add to each timeout. */
  int getExtraRounds() {
    return 2 * Math.max(0, falseAlarmCount - 2);
  }

  /** Lets a healthy neighbor's own probe replace the next one to it. */
  void recordProbe(Address neighbor) {
    Link link = links.get(neighbor);
    if (link != null && link.unansweredRoundCount == 0 && link.digestDifference == 0) {
      link.wasHeard = true;
      link.idleRoundCount = 0;
      link.hasAnswered = true;
    }
  }

  /** Returns whether no neighbor has answered for twice the usual timeout. */
  boolean isIsolated() {
    for (Link link : links.values()) {
      if (link.unansweredRoundCount < 2 * SUSPECT_AFTER_ROUNDS) {
        return false;
      }
    }
    return !links.isEmpty();
  }

  /** Returns how long ago an isolated edge's last neighbor exceeded the usual timeout; else 0. */
  long getIsolationNanos() {
    int roundCount = Integer.MAX_VALUE;
    for (Link link : links.values()) {
      roundCount = Math.min(roundCount, link.unansweredRoundCount);
    }
    return isIsolated() ? (roundCount - SUSPECT_AFTER_ROUNDS) * ROUND_NANOS : 0;
  }

  /** Restarts the timeout of a neighbor that has announced itself again. */
  void resetTimeout(Address neighbor) {
    links.remove(neighbor);
  }
}
