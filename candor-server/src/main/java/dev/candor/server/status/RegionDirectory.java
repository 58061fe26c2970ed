package dev.candor.server.status;

import dev.candor.core.node.Peer;
import java.util.ArrayList;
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

  /** Hides an edge that was stopped on purpose, although it still sends during its handover. */
  public void recordDeparture(Peer edge) {
    List<Sender> senders = sendersByRegion.get(edge.region());
    if (senders != null) {
      senders.forEach(sender -> sender.hasLeft |= sender.peer.bootId() == edge.bootId());
    }
  }

  public List<Contact> listContacts(long nowNanos) {
    removeExpired(nowNanos);
    return sendersByRegion.values().stream()
        .flatMap(List::stream)
        .filter(sender -> !sender.hasLeft)
        .map(
            sender ->
                Contact.create(
                    sender.peer, TimeUnit.NANOSECONDS.toMillis(nowNanos - sender.lastMessageNanos)))
        .toList();
  }

  /** Lists the regions whose known edges were all stopped on purpose. */
  public List<String> listDepartedRegions() {
    return sendersByRegion.entrySet().stream()
        .filter(region -> region.getValue().stream().allMatch(sender -> sender.hasLeft))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void removeExpired(long nowNanos) {
    for (List<Sender> senders : sendersByRegion.values()) {
      senders.removeIf(sender -> nowNanos - sender.lastMessageNanos > RETENTION_NANOS);
    }
    sendersByRegion.values().removeIf(List::isEmpty);
  }
}
