package dev.candor.core.status;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The origins that an edge has heard from, which a status report names and dates once they are
 * silent. A gateway hears from every replica. Thread-safe.
 */
public final class OriginLog {
  /** An origin, and the time of its last message. */
  public record Entry(Peer origin, long lastMessageNanos) {}

  private final Map<Address, Entry> entries = new ConcurrentHashMap<>();

  public void recordMessage(Peer origin, long nowNanos) {
    entries.put(origin.address(), new Entry(origin, nowNanos));
  }

  public List<Entry> listEntries() {
    return List.copyOf(entries.values());
  }
}
