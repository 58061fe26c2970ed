package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The members of an edge's region that were declared dead and have not returned. Membership forgets
 * them within a minute, which is before an operator looks.
 */
public final class CrashLog {
  static final int MAX_LISTED_COUNT = 16;
  private static final int MAX_CRASH_COUNT = 4_096;
  private static final long RETENTION_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final long UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Crash(Peer peer, long sinceNanos) {}

  private final Membership membership;
  private final Map<Address, Crash> crashes = new LinkedHashMap<>();
  private Map<Address, Long> suspicionStarts = Map.of();
  private long nextUpdateNanos = Stamps.NONE;

  public CrashLog(Membership membership) {
    this.membership = membership;
  }

  /** Needs no deadline, because membership polls the edge several times a second. */
  public void poll(long nowNanos) {
    if (nowNanos >= nextUpdateNanos) {
      updateCrashes(nowNanos);
    }
  }

  /** Lists the latest crashes, then some suspected members, and then {@code gateways}. */
  public List<Contact> listContacts(List<Address> gateways, long nowNanos) {
    updateCrashes(nowNanos);
    Stream<Contact> crashed =
        List.copyOf(crashes.values()).reversed().stream()
            .limit(MAX_LISTED_COUNT)
            .map(
                crash ->
                    Contact.create(
                        crash.peer, TimeUnit.NANOSECONDS.toMillis(nowNanos - crash.sinceNanos)));
    List<Peer> members = membership.getLiveMembers();
    Stream<Contact> suspected =
        members.stream()
            .filter(peer -> membership.getSuspicionNanos(peer.address()) > 0)
            .limit(MAX_LISTED_COUNT)
            .map(
                peer ->
                    Contact.create(
                        peer,
                        TimeUnit.NANOSECONDS.toMillis(
                            membership.getSuspicionNanos(peer.address()))));
    Stream<Contact> healthy =
        members.stream()
            .filter(peer -> gateways.contains(peer.address()))
            .map(peer -> Contact.create(peer, null));
    return Stream.of(crashed, suspected, healthy).flatMap(Function.identity()).toList();
  }

  public NodeSummary.MemberCounts countMembers() {
    return new NodeSummary.MemberCounts(
        membership.getLiveMembers().size(), membership.listSuspected().size(), crashes.size());
  }

  private void updateCrashes(long nowNanos) {
    nextUpdateNanos = nowNanos + UPDATE_INTERVAL_NANOS;
    for (Peer peer : membership.listRemoved(RETENTION_NANOS)) {
      if (crashes.size() < MAX_CRASH_COUNT) {
        crashes.computeIfAbsent(
            peer.address(),
            address ->
                new Crash(
                    peer,
                    suspicionStarts.getOrDefault(
                        address, nowNanos - membership.getSuspicionNanos(address))));
      }
    }
    // A tombstone no longer says when the suspicion began.
    suspicionStarts = new HashMap<>();
    for (Address address : membership.listSuspected()) {
      suspicionStarts.put(address, nowNanos - membership.getSuspicionNanos(address));
    }
    if (!crashes.isEmpty()) {
      membership.listLeavers(RETENTION_NANOS).forEach(peer -> crashes.remove(peer.address()));
      List<Peer> members = membership.getLiveMembers();
      members.forEach(peer -> crashes.remove(peer.address()));
      // A replacement may have the same name at another address.
      Set<String> liveNames = members.stream().map(Peer::name).collect(Collectors.toSet());
      crashes
          .values()
          .removeIf(
              crash ->
                  nowNanos - crash.sinceNanos > RETENTION_NANOS
                      || liveNames.contains(crash.peer.name()));
    }
  }
}
