package dev.candor.core.membership;

import dev.candor.core.membership.MembershipMessage.Body;
import dev.candor.core.membership.MembershipMessage.Discover;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds edges of this region through the seeds, and never stops, so that split halves merge. A seed
 * of another region refers callers to each other, so a region needs no seed of its own.
 */
final class SeedDiscovery {
  static final int MAX_CONTACT_COUNT = 3;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CONTACT_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int JOIN_FANOUT = 3;
  private static final long MAX_JOIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** The wait for a state while the region may have other edges. */
  private static final long STATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(6);

  /**
   * A busy seed will answer, and giving up on it would add a gateway, so the wait is this much
   * longer.
   */
  private static final int BUSY_WAIT_FACTOR = 16;

  /** A seed of this region that has answered within this many attempts counts as busy. */
  private static final int CONTACT_ATTEMPT_COUNT = 4;

  private static final int FULL_RATE_MEMBER_COUNT = 100;
  private static final int MAX_REGION_COUNT = 1_024;

  private final List<Address> seeds;
  private final BiConsumer<Address, Body> output;
  private final Network network;
  private final RandomGenerator random;
  private final Map<String, LinkedHashMap<Address, Long>> callersByRegion = new HashMap<>();
  private List<Address> resolvedSeeds = List.of();

  /** The seeds that have been asked. The last {@link #JOIN_FANOUT} of them are asked again. */
  private int askedCount;

  private int attemptsSinceContact = CONTACT_ATTEMPT_COUNT;
  private int referralAttemptCount;

  private @Nullable Address referredContact;
  private long joinIntervalNanos = INTERVAL_NANOS;

  /** The sum of the intervals that have passed, which excludes this edge's own pauses. */
  private long waitedNanos = -INTERVAL_NANOS;

  private long joinTimeoutNanos = STATE_TIMEOUT_NANOS;
  private boolean hasContact;
  private boolean isFounder;
  private long deadlineNanos = Long.MIN_VALUE;

  SeedDiscovery(
      Peer self,
      List<Address> seeds,
      BiConsumer<Address, Body> output,
      Network network,
      RandomGenerator random) {
    // A region's edges try the seeds in one order, so that they meet at the first that answers.
    long subject = self.region().hashCode();
    this.seeds =
        seeds.stream()
            .filter(seed -> !seed.equals(self.address()))
            .sorted(Comparator.comparingLong(seed -> Rendezvous.computeWeight(seed, subject)))
            .toList();
    isFounder = seeds.contains(self.address());
    this.output = output;
    this.network = network;
    this.random = random;
  }

  /** Returns whether this edge should stop waiting for a state, and serve its region alone. */
  boolean isExhausted() {
    return seeds.isEmpty() || waitedNanos >= joinTimeoutNanos;
  }

  /** Returns whether others may join this edge before it has joined: a seed, or a first caller. */
  boolean isFounder() {
    return isFounder;
  }

  void setResolvedSeeds(List<Address> addresses) {
    resolvedSeeds = addresses;
  }

  void markFounder() {
    isFounder = true;
  }

  /** Records a seed's answer, which shows whether the region has another edge. */
  void recordAnswer(boolean namesContact) {
    if (!isExhausted() && !hasContact) {
      hasContact = namesContact;
      joinTimeoutNanos =
          namesContact
              ? STATE_TIMEOUT_NANOS
              : Math.min(joinTimeoutNanos, waitedNanos + ANSWER_TIMEOUT_NANOS);
    }
  }

  /**
   * Asks the first edge to which a seed has referred this one. Returns false if there is none, or
   * if it has had its time, so that the seed's own state is needed.
   */
  boolean followReferral(List<Address> contacts) {
    attemptsSinceContact = 0;
    if (contacts.isEmpty()) {
      return false;
    }
    if (referredContact == null) {
      referredContact = contacts.getFirst();
    }
    output.accept(referredContact, new Discover());
    return referralAttemptCount < CONTACT_ATTEMPT_COUNT && !network.isRefusing(referredContact);
  }

  /** Contacts the seeds that are due, and returns the next deadline. */
  long poll(boolean isJoined, int liveCount, long nowNanos) {
    if (seeds.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (nowNanos < deadlineNanos) {
      return deadlineNanos;
    }
    if (!isJoined) {
      sendJoinRequests();
      deadlineNanos = nowNanos + joinIntervalNanos;
      return deadlineNanos;
    }
    // The region as a whole sends one request per interval. In a large one most requests cost a
    // handshake, so it sends fewer.
    int intervalCount = Math.min(liveCount, (int) (MAX_JOIN_INTERVAL_NANOS / INTERVAL_NANOS));
    deadlineNanos = nowNanos + intervalCount * INTERVAL_NANOS;
    if (random.nextInt(liveCount * Math.ceilDiv(liveCount, FULL_RATE_MEMBER_COUNT))
        < intervalCount) {
      List<Address> targets =
          resolvedSeeds.isEmpty() || random.nextBoolean() ? seeds : resolvedSeeds;
      output.accept(targets.get(random.nextInt(targets.size())), new Discover());
    }
    return deadlineNanos;
  }

  /**
   * Each new seed costs a handshake, so attempts back off and add one seed each, apart from those
   * that replace a refusing seed. Seeds start with more, to meet each other. None is added while
   * one is busy.
   */
  private void sendJoinRequests() {
    boolean isBusy =
        joinTimeoutNanos == STATE_TIMEOUT_NANOS
            && (attemptsSinceContact < CONTACT_ATTEMPT_COUNT
                || seeds.stream().anyMatch(network::isBusy));
    attemptsSinceContact++;
    referralAttemptCount += referredContact == null ? 0 : 1;
    waitedNanos += joinIntervalNanos / (isBusy ? BUSY_WAIT_FACTOR : 1);
    joinIntervalNanos =
        Math.min(askedCount == 0 ? INTERVAL_NANOS : 2 * joinIntervalNanos, MAX_JOIN_INTERVAL_NANOS);
    if (askedCount == 0) {
      askedCount = isFounder ? JOIN_FANOUT : 1;
    } else if (network.isRefusing(seeds.get((askedCount - 1) % seeds.size()))) {
      askedCount += JOIN_FANOUT;
    } else if (!isBusy) {
      askedCount++;
    }
    int firstIndex = askedCount - Math.min(askedCount, Math.min(JOIN_FANOUT, seeds.size()));
    for (int index = firstIndex; index < askedCount; index++) {
      output.accept(seeds.get(index % seeds.size()), new Discover());
    }
    // A silent seed may only be busy, and an edge that serves alone subscribes to every origin.
    if (seeds.stream().allMatch(network::isRefusing)) {
      recordAnswer(false);
    }
  }

  /** Records a caller from another region, and returns earlier callers from that region. */
  List<Address> referCaller(Peer caller, long nowNanos) {
    if (callersByRegion.size() >= MAX_REGION_COUNT) {
      callersByRegion.clear();
    }
    LinkedHashMap<Address, Long> callers =
        callersByRegion.computeIfAbsent(caller.region(), _ -> new LinkedHashMap<>());
    List<Address> contacts = List.copyOf(callers.keySet());
    callers.values().removeIf(calledNanos -> nowNanos - calledNanos > CONTACT_RETENTION_NANOS);
    // The first entries stay, so that a mass join forms one group; the last is the latest caller.
    if (callers.size() == MAX_CONTACT_COUNT && !callers.containsKey(caller.address())) {
      callers.pollLastEntry();
    }
    callers.put(caller.address(), nowNanos);
    return contacts;
  }
}
