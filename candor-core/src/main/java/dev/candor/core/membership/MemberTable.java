package dev.candor.core.membership;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Rendezvous;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The latest record of each address, and the view, digest and rings that follow from them. */
final class MemberTable {
  /** The limit on members and tombstones together. Further addresses are ignored. */
  static final int MAX_RECORD_COUNT = 16_384;

  static final Comparator<Peer> PEER_ORDER =
      Comparator.comparing(Peer::address, MemberTable::compareAddresses);

  final Rings rings;

  private final Map<Address, Member> records = new ConcurrentHashMap<>();
  private final Map<Address, Member> tombstones = new LinkedHashMap<>();

  // These follow each change, since a mass start brings as many changes as there are members.
  private final List<Peer> members = new ArrayList<>();
  private final List<Peer> eligibleMembers = new ArrayList<>();

  private @Nullable List<Peer> cachedMembers;
  private @Nullable List<Peer> cachedEligibleMembers;
  private long revision;
  private long digest;

  MemberTable(Address selfAddress) {
    rings = new Rings(selfAddress);
  }

  /** Thread-safe. */
  @Nullable Member findRecord(Address address) {
    return records.get(address);
  }

  List<Member> copyRecords() {
    return records.values().stream()
        .sorted(Comparator.comparing(Member::peer, PEER_ORDER))
        .toList();
  }

  int getRecordCount() {
    return records.size();
  }

  int getLiveCount() {
    return records.size() - tombstones.size();
  }

  int getEligibleCount() {
    return eligibleMembers.size();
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
      cachedMembers = List.copyOf(members);
    }
    return cachedMembers;
  }

  List<Peer> getEligibleMembers() {
    if (cachedEligibleMembers == null) {
      cachedEligibleMembers = List.copyOf(eligibleMembers);
    }
    return cachedEligibleMembers;
  }

  long getRevision() {
    return revision;
  }

  private void updateView(@Nullable Member previous, @Nullable Member current) {
    digest ^= computeHash(previous) ^ computeHash(current);
    if (!Objects.equals(findLivePeer(previous), findLivePeer(current))
        || isEligible(previous) != isEligible(current)) {
      revision++;
      cachedMembers = null;
      cachedEligibleMembers = null;
      Peer previousPeer = findLivePeer(previous);
      Peer peer = findLivePeer(current);
      replacePeer(members, previousPeer, peer);
      replacePeer(
          eligibleMembers,
          isEligible(previous) ? previousPeer : null,
          isEligible(current) ? peer : null);
      if (previousPeer == null && peer != null) {
        rings.addMember(peer.address());
      } else if (previousPeer != null && peer == null) {
        rings.removeMember(previousPeer.address());
      }
    }
  }

  private static void replacePeer(List<Peer> sorted, @Nullable Peer removed, @Nullable Peer added) {
    if (removed != null) {
      sorted.remove(Collections.binarySearch(sorted, removed, PEER_ORDER));
    }
    if (added != null) {
      sorted.add(-1 - Collections.binarySearch(sorted, added, PEER_ORDER), added);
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
