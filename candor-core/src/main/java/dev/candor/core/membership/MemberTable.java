package dev.candor.core.membership;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest record of each address, and the view, digest and neighbors that follow from them. */
final class MemberTable {
  /** The limit on members and tombstones together. Further addresses are ignored. */
  static final int MAX_RECORD_COUNT = 16_384;

  private static final int RING_COUNT = 3;
  private static final long FIRST_RING_SUBJECT = 0x52494E47_00000000L;

  private final Address selfAddress;
  private final Map<Address, Member> records = new TreeMap<>(MemberTable::compareAddresses);
  private final Map<Address, Member> tombstones = new LinkedHashMap<>();

  private @Nullable List<Peer> cachedMembers;
  private @Nullable List<Peer> cachedEligibleMembers;
  private @Nullable List<Address> cachedNeighbors;
  private long revision;
  private long digest;

  MemberTable(Address selfAddress) {
    this.selfAddress = selfAddress;
  }

  @Nullable Member findRecord(Address address) {
    return records.get(address);
  }

  List<Member> copyRecords() {
    return List.copyOf(records.values());
  }

  int getRecordCount() {
    return records.size();
  }

  int getLiveCount() {
    return records.size() - tombstones.size();
  }

  /** Returns the XOR of the live records' hashes. */
  long getDigest() {
    return digest;
  }

  void putRecord(Member member) {
    Member previous = records.put(member.address(), member);
    updateView(previous, member);

    if (member.isLive()) {
      tombstones.remove(member.address());
    } else {
      tombstones.put(member.address(), member);
    }
  }

  void removeRecord(Address address) {
    updateView(records.remove(address), null);
    tombstones.remove(address);
  }

  List<Member> listTombstones() {
    return List.copyOf(tombstones.values());
  }

  void removeExpiredTombstones(RegionClock clock) {
    for (Member tombstone : listTombstones()) {
      if (clock.isExpired(tombstone.updatedMillis())) {
        removeRecord(tombstone.address());
      }
    }
  }

  List<Peer> getMembers() {
    if (cachedMembers == null) {
      cachedMembers = records.values().stream().filter(Member::isLive).map(Member::peer).toList();
    }
    return cachedMembers;
  }

  List<Peer> getEligibleMembers() {
    if (cachedEligibleMembers == null) {
      cachedEligibleMembers =
          records.values().stream().filter(MemberTable::isEligible).map(Member::peer).toList();
    }
    return cachedEligibleMembers;
  }

  long getRevision() {
    return revision;
  }

  /**
   * Returns this edge's successor and predecessor on each of {@link #RING_COUNT} hash rings. The
   * relation is symmetric, its graph is connected with a logarithmic diameter, and one join or
   * leave changes the neighbors of at most six edges.
   */
  List<Address> getNeighbors() {
    if (cachedNeighbors == null) {
      Set<Address> neighbors = new LinkedHashSet<>();
      for (int ring = 0; ring < RING_COUNT; ring++) {
        addRingNeighbors(FIRST_RING_SUBJECT + ring, neighbors);
      }
      neighbors.remove(selfAddress);
      cachedNeighbors = List.copyOf(neighbors);
    }
    return cachedNeighbors;
  }

  private void addRingNeighbors(long subject, Set<Address> neighbors) {
    long selfPosition = Rendezvous.computeWeight(selfAddress, subject);
    Address successor = selfAddress;
    Address predecessor = selfAddress;
    long lowestDistance = Long.MAX_VALUE;
    long highestDistance = 0;
    for (Peer member : getMembers()) {
      long distance = (Rendezvous.computeWeight(member.address(), subject) - selfPosition) >>> 1;
      if (distance > 0 && distance < lowestDistance) {
        lowestDistance = distance;
        successor = member.address();
      }
      if (distance > highestDistance) {
        highestDistance = distance;
        predecessor = member.address();
      }
    }
    neighbors.add(successor);
    neighbors.add(predecessor);
  }

  private void updateView(@Nullable Member previous, @Nullable Member current) {
    digest ^= computeHash(previous) ^ computeHash(current);
    if (!Objects.equals(findLivePeer(previous), findLivePeer(current))
        || isEligible(previous) != isEligible(current)) {
      revision++;
      cachedMembers = null;
      cachedEligibleMembers = null;
      cachedNeighbors = null;
    }
  }

  private static @Nullable Peer findLivePeer(@Nullable Member member) {
    return member != null && member.isLive() ? member.peer() : null;
  }

  private static boolean isEligible(@Nullable Member member) {
    return member != null && member.isLive() && member.isEligible();
  }

  private static long computeHash(@Nullable Member member) {
    return member != null && member.isLive()
        ? Rendezvous.computeWeight(member.address(), member.peer().bootId() + member.incarnation())
        : 0;
  }

  private static int compareAddresses(Address left, Address right) {
    int order = Integer.compare(left.port(), right.port());
    return order != 0 ? order : left.host().compareTo(right.host());
  }
}
