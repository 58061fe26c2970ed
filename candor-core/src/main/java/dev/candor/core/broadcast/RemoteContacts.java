package dev.candor.core.broadcast;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A bounded sample of the edges of other regions, and when each last answered a probe. */
final class RemoteContacts {
  private static final int MAX_CONTACTS = 8;
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each new contact costs a handshake, and all are impaired while an origin is down. */
  private static final long ROTATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class Contact {
    final Address address;
    final long addedNanos;
    long answeredNanos = Stamps.NONE;
    String region = "";
    List<Integer> impairedShards = List.of();

    Contact(Address address, long addedNanos) {
      this.address = address;
      this.addedNanos = addedNanos;
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - Math.max(addedNanos, answeredNanos) > TIMEOUT_NANOS;
    }
  }

  private final Map<Address, Contact> contacts = new LinkedHashMap<>();
  private long nextRotationNanos = Stamps.NONE;

  /** Adds {@code address} if there is room, or a contact to replace. */
  void add(Address address, long nowNanos) {
    if (contacts.containsKey(address)) {
      return;
    }
    if (contacts.size() == MAX_CONTACTS && nowNanos >= nextRotationNanos) {
      contacts.values().stream()
          .filter(contact -> contact.isExpired(nowNanos))
          .findFirst()
          .ifPresentOrElse(
              contact -> contacts.remove(contact.address), () -> rotateImpairedContacts(nowNanos));
    }
    if (contacts.size() < MAX_CONTACTS) {
      contacts.put(address, new Contact(address, nowNanos));
    }
  }

  /** The only regions that still reach an origin may be outside the sample. */
  private void rotateImpairedContacts(long nowNanos) {
    nextRotationNanos = nowNanos + ROTATION_INTERVAL_NANOS;
    if (contacts.values().stream().noneMatch(contact -> contact.impairedShards.isEmpty())) {
      // Of equal elements, this is the first, and so the oldest.
      Contact worst =
          Collections.max(
              contacts.values(), Comparator.comparingInt(contact -> contact.impairedShards.size()));
      contacts.remove(worst.address);
    }
  }

  void recordAnswer(Peer peer, List<Integer> impairedShards, long nowNanos) {
    add(peer.address(), nowNanos);
    Contact contact = contacts.get(peer.address());
    if (contact != null) {
      contact.answeredNanos = nowNanos;
      contact.region = peer.region();
      contact.impairedShards = impairedShards;
    }
  }

  /** An edge that gets a shard over a detour itself is a longer path to it. */
  Comparator<Address> compareByImpairment(int shard) {
    return Comparator.comparing(
            (Address address) ->
                !contacts.containsKey(address) || getImpairedShards(address).contains(shard))
        .thenComparingInt(address -> getImpairedShards(address).size());
  }

  private List<Integer> getImpairedShards(Address address) {
    Contact contact = contacts.get(address);
    return contact == null ? List.of() : contact.impairedShards;
  }

  List<Address> listAll() {
    return List.copyOf(contacts.keySet());
  }

  /** Returns one responsive contact per region, ordered by the latest answer. */
  List<Address> listResponsive(long nowNanos) {
    Map<String, Address> addressesByRegion = new LinkedHashMap<>();
    contacts.values().stream()
        .filter(contact -> nowNanos - contact.answeredNanos <= TIMEOUT_NANOS)
        .sorted(Comparator.comparingLong(contact -> -contact.answeredNanos))
        .forEachOrdered(contact -> addressesByRegion.putIfAbsent(contact.region, contact.address));
    return List.copyOf(addressesByRegion.values());
  }
}
