package dev.candor.core.membership;

import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hash rings over the live members, which select the edges that this one probes.
 *
 * <p>The members of a {@linkplain MemberView#PACKED_HOST_EDGE_COUNT packed host} are adjacent on
 * the rings of neighbors, so gossip enters and leaves that host on six links, whatever its size.
 * Their neighbors would fail with them, so each also has two monitors on other hosts.
 */
final class Rings {
  private static final int RING_COUNT = 3;
  private static final long FIRST_RING_SUBJECT = 0x52494E47_00000000L;
  private static final long MONITOR_SUBJECT = FIRST_RING_SUBJECT + RING_COUNT;

  /** The low bits of a position, which order the members of one packed host. */
  private static final int HOST_SPAN_BITS = 36;

  private static final int MAX_MONITORED_COUNT_PER_SIDE = 4;

  private final Address self;
  private final Set<Address> members = new HashSet<>();
  private final Map<String, Integer> memberCountsByHost = new HashMap<>();

  /** The last neighbors, and the members that have joined since. */
  private Set<Address> neighborCandidates = new HashSet<>();

  /** The nearest members on the ring of monitors, and those that have joined since. */
  private Set<Address> monitorCandidates = new HashSet<>();

  /** Whether a selected member has left, so that the candidates may lack its replacement. */
  private boolean needsAllNeighborCandidates;

  private boolean needsAllMonitorCandidates;
  private @Nullable List<Address> cachedNeighbors;
  private @Nullable List<Address> cachedMonitored;

  Rings(Address self) {
    this.self = self;
  }

  void addMember(Address address) {
    members.add(address);
    neighborCandidates.add(address);
    monitorCandidates.add(address);
    invalidate(
        memberCountsByHost.merge(address.host(), 1, Integer::sum)
            == MemberView.PACKED_HOST_EDGE_COUNT);
  }

  void removeMember(Address address) {
    members.remove(address);
    needsAllMonitorCandidates |= monitorCandidates.remove(address);
    boolean wasPacked = isPacked(address);
    memberCountsByHost.computeIfPresent(address.host(), (_, count) -> count > 1 ? count - 1 : null);
    invalidate(neighborCandidates.remove(address) || wasPacked != isPacked(address));
  }

  /**
   * Returns this edge's successor and predecessor on each of {@link #RING_COUNT} rings. The
   * relation is symmetric, its graph is connected with a logarithmic diameter, and one join or
   * leave changes the neighbors of at most six edges, unless it makes a host packed or not.
   */
  List<Address> getNeighbors() {
    if (cachedNeighbors == null) {
      Set<Address> neighbors = new LinkedHashSet<>();
      for (int ring = 0; ring < RING_COUNT; ring++) {
        addRingNeighbors(FIRST_RING_SUBJECT + ring, neighbors);
      }
      neighbors.remove(self);
      neighborCandidates = neighbors;
      needsAllNeighborCandidates = false;
      cachedNeighbors = List.copyOf(neighbors);
    }
    return cachedNeighbors;
  }

  /**
   * Returns the members of packed hosts that this edge monitors. On a further ring, it is the
   * nearest edge of another host before or after each.
   */
  List<Address> getMonitored() {
    if (cachedMonitored == null) {
      cachedMonitored = selectMonitored();
    }
    return cachedMonitored;
  }

  boolean isMonitored(Address address) {
    return memberCountsByHost.size() > 1 && isPacked(address);
  }

  private List<Address> selectMonitored() {
    if (memberCountsByHost.size() == 1
        || memberCountsByHost.values().stream()
            .allMatch(count -> count < MemberView.PACKED_HOST_EDGE_COUNT)) {
      return List.of();
    }
    record Point(Address address, long distance) {}
    long selfPosition = Rendezvous.computeWeight(self, MONITOR_SUBJECT);
    List<Address> ring =
        (needsAllMonitorCandidates ? members : monitorCandidates)
            .stream()
                .filter(address -> !address.equals(self))
                .map(
                    address ->
                        new Point(
                            address,
                            (Rendezvous.computeWeight(address, MONITOR_SUBJECT) - selfPosition)
                                >>> 1))
                .sorted(Comparator.comparingLong(Point::distance))
                .map(Point::address)
                .toList();
    List<Address> monitored = new ArrayList<>();
    needsAllMonitorCandidates = false;
    monitorCandidates = new HashSet<>();
    for (List<Address> side : List.of(ring, ring.reversed())) {
      side.stream().limit(MAX_MONITORED_COUNT_PER_SIDE).forEach(monitorCandidates::add);
      String host = side.getFirst().host();
      if (!host.equals(self.host()) && isPacked(side.getFirst())) {
        side.stream()
            .limit(MAX_MONITORED_COUNT_PER_SIDE)
            .takeWhile(address -> address.host().equals(host))
            .forEach(monitored::add);
      }
    }
    return monitored;
  }

  private void invalidate(boolean needsAllCandidates) {
    cachedNeighbors = null;
    cachedMonitored = null;
    needsAllNeighborCandidates |= needsAllCandidates;
  }

  private void addRingNeighbors(long subject, Set<Address> neighbors) {
    long selfPosition = computePosition(self, subject);
    Address successor = self;
    Address predecessor = self;
    long lowestDistance = Long.MAX_VALUE;
    long highestDistance = 0;
    for (Address candidate : needsAllNeighborCandidates ? members : neighborCandidates) {
      long distance = (computePosition(candidate, subject) - selfPosition) >>> 1;
      if (distance > 0 && distance < lowestDistance) {
        lowestDistance = distance;
        successor = candidate;
      }
      if (distance > highestDistance) {
        highestDistance = distance;
        predecessor = candidate;
      }
    }
    neighbors.add(successor);
    neighbors.add(predecessor);
  }

  private long computePosition(Address address, long subject) {
    long weight = Rendezvous.computeWeight(address, subject);
    return isPacked(address)
        ? Rendezvous.computeWeight(new Address(address.host(), 1), subject) << HOST_SPAN_BITS
            | weight >>> (Long.SIZE - HOST_SPAN_BITS)
        : weight;
  }

  private boolean isPacked(Address address) {
    return memberCountsByHost.getOrDefault(address.host(), 0) >= MemberView.PACKED_HOST_EDGE_COUNT;
  }
}
