package dev.candor.server.status;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Topology;
import dev.candor.core.status.StatusMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/**
 * A gateway's copy of an origin's {@link RegionDirectory}. It names the other regions while the
 * origins are cut off, and after their restart.
 */
public final class RegionMemory {
  /** No {@link StatusRound} reaches this ID. */
  public static final long REQUEST_ID = 1L << 60;

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Region(List<Contact> contacts, long lastMessageNanos) {}

  private final Network network;
  private final Topology topology;
  private final String ownRegion;
  private final Map<String, Region> regions = new HashMap<>();
  private int originIndex;
  private long nextRequestNanos = Stamps.NONE;
  private long nextCheckNanos = Stamps.NONE;
  private int sentEdgeCount;

  public RegionMemory(Network network, Topology topology, String ownRegion) {
    this.network = network;
    this.ownRegion = ownRegion;
    this.topology = topology;
  }

  /**
   * Asks the first origin that answers, which thereby hears from every region even as a follower,
   * and tells it the size of this region. A new size is sent sooner.
   *
   * @param edgeCount returns 0 unless this edge keeps a copy
   */
  public void poll(IntSupplier edgeCount, long nowNanos) {
    if (nowNanos < nextCheckNanos) {
      return;
    }
    nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    int count = edgeCount.getAsInt();
    if (count > 0 && (count != sentEdgeCount || nowNanos >= nextRequestNanos)) {
      nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
      sentEdgeCount = count;
      List<Address> origins = topology.origins().stream().flatMap(List::stream).toList();
      originIndex %= origins.size();
      network.send(origins.get(originIndex), new StatusMessage.RegionSize(count));
      network.send(origins.get(originIndex), new StatusMessage.Request(REQUEST_ID, false));
      originIndex = (originIndex + 1) % origins.size();
    }
  }

  public void addAnswer(NodeSummary origin, long nowNanos) {
    originIndex = 0;
    long previousCount = countEdges();
    origin.departures().forEach(departure -> regions.remove(departure.region()));
    origin.contacts().stream()
        .filter(contact -> !contact.region().equals(ownRegion))
        .collect(Collectors.groupingBy(Contact::region))
        .forEach((name, contacts) -> addRegion(name, contacts, nowNanos));
    if (countEdges() != previousCount) {
      // A fleet that is starting may still be growing.
      nextRequestNanos = nowNanos;
    }
  }

  /** Lists the contacts without a time, because the copy may be older than their last message. */
  public List<Contact> listContacts(long nowNanos) {
    regions
        .values()
        .removeIf(region -> nowNanos - region.lastMessageNanos > RegionDirectory.RETENTION_NANOS);
    return regions.values().stream()
        .flatMap(region -> region.contacts.stream())
        .map(
            contact ->
                new Contact(
                    contact.name(),
                    contact.region(),
                    contact.address(),
                    null,
                    contact.regionEdgeCount()))
        .toList();
  }

  private long countEdges() {
    return regions.values().stream()
        .mapToLong(region -> 1L + region.contacts.getFirst().regionEdgeCount())
        .sum();
  }

  private void addRegion(String name, List<Contact> contacts, long nowNanos) {
    long silentMillis =
        contacts.stream()
            .mapToLong(contact -> Objects.requireNonNullElse(contact.silentMillis(), 0L))
            .min()
            .orElseThrow();
    if (regions.size() < RegionDirectory.MAX_REGION_COUNT || regions.containsKey(name)) {
      regions.put(
          name, new Region(contacts, nowNanos - TimeUnit.MILLISECONDS.toNanos(silentMillis)));
    }
  }
}
