package dev.candor.server.status;

import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The edges of each region that an origin has heard from most recently. Every serving region talks
 * to every leader, so this finds regions without seeds, and still names one that is cut off.
 */
public final class RegionDirectory {
  static final int MAX_REGION_COUNT = 256;
  private static final int CONTACTS_PER_REGION = 3;
  static final long RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final long REPLACEMENT_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class Sender {
    final Peer peer;
    long lastMessageNanos;
    boolean hasLeft;

    Sender(Peer peer, long lastMessageNanos) {
      this.peer = peer;
      this.lastMessageNanos = lastMessageNanos;
    }
  }

  private final Map<String, List<Sender>> sendersByRegion = new HashMap<>();
  private final Map<String, Integer> edgeCountsByRegion = new HashMap<>();

  public void recordMessage(Peer edge, long nowNanos) {
    List<Sender> senders = sendersByRegion.get(edge.region());
    if (senders == null) {
      removeExpired(nowNanos);
      if (sendersByRegion.size() == MAX_REGION_COUNT) {
        return;
      }
      senders = new ArrayList<>();
      sendersByRegion.put(edge.region(), senders);
    }
    for (Sender sender : senders) {
      if (sender.peer.bootId() == edge.bootId()) {
        sender.lastMessageNanos = nowNanos;
        return;
      }
    }
    senders.removeIf(
        sender ->
            nowNanos - sender.lastMessageNanos > REPLACEMENT_AGE_NANOS
                || sender.peer.address().equals(edge.address()));
    if (senders.size() < CONTACTS_PER_REGION) {
      senders.add(new Sender(edge, nowNanos));
    }
  }

  public void recordSize(String region, int edgeCount) {
    if (sendersByRegion.containsKey(region)) {
      edgeCountsByRegion.put(region, edgeCount);
    }
  }

  /**
   * Hides an edge that was stopped on purpose, although it still sends during its handover. It also
   * forgets the edges that stopped sending before, which may never announce their departure.
   */
  public void recordDeparture(Peer edge, long nowNanos) {
    List<Sender> senders = sendersByRegion.get(edge.region());
    if (senders != null) {
      senders.forEach(sender -> sender.hasLeft |= sender.peer.bootId() == edge.bootId());
      senders.removeIf(
          sender -> !sender.hasLeft && nowNanos - sender.lastMessageNanos > REPLACEMENT_AGE_NANOS);
    }
  }

  public List<Contact> listContacts(long nowNanos) {
    removeExpired(nowNanos);
    return sendersByRegion.values().stream()
        .flatMap(List::stream)
        .filter(sender -> !sender.hasLeft)
        .map(sender -> createContact(sender, nowNanos))
        .toList();
  }

  /** Lists the last edge of each region whose known edges were all stopped on purpose. */
  public List<Contact> listDepartures(long nowNanos) {
    return sendersByRegion.values().stream()
        .filter(senders -> senders.stream().allMatch(sender -> sender.hasLeft))
        .flatMap(
            senders ->
                senders.stream()
                    .max(Comparator.comparingLong(sender -> sender.lastMessageNanos))
                    .stream())
        .map(sender -> createContact(sender, nowNanos))
        .toList();
  }

  private Contact createContact(Sender sender, long nowNanos) {
    Peer edge = sender.peer;
    return new Contact(
        edge.name(),
        edge.region(),
        edge.address(),
        TimeUnit.NANOSECONDS.toMillis(nowNanos - sender.lastMessageNanos),
        edgeCountsByRegion.getOrDefault(edge.region(), 0));
  }

  private void removeExpired(long nowNanos) {
    for (List<Sender> senders : sendersByRegion.values()) {
      senders.removeIf(sender -> nowNanos - sender.lastMessageNanos > RETENTION_NANOS);
    }
    sendersByRegion.values().removeIf(List::isEmpty);
    edgeCountsByRegion.keySet().retainAll(sendersByRegion.keySet());
  }
}
