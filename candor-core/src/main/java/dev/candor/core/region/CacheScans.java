package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Feeds new copy sessions with what the edge already holds, in steps of bounded size. The sessions
 * to one receiver share a pass over the cache, and a slow receiver delays no other.
 */
final class CacheScans {
  private static final int STEP_SIZE = 2_048;

  private static final class Scan {
    final Int2ObjectHashMap<CopySender> senders = new Int2ObjectHashMap<>();
    final List<CopySender> waiting = new ArrayList<>();
    Iterator<Entry> entries = Collections.emptyIterator();
    boolean hasPinsLeft;
  }

  private final EntryStore store;
  private final Map<Peer, Scan> scans = new LinkedHashMap<>();
  private long scannedCount;

  CacheScans(EntryStore store) {
    this.store = store;
  }

  void add(CopySender sender) {
    scans.computeIfAbsent(sender.getReceiver(), _ -> new Scan()).waiting.add(sender);
  }

  long getScannedCount() {
    return scannedCount;
  }

  boolean isIdle() {
    return scans.isEmpty();
  }

  void runSteps(long nowNanos) {
    scans.values().removeIf(scan -> runStep(scan, nowNanos));
  }

  /** Returns whether the scan has ended. */
  private boolean runStep(Scan scan, long nowNanos) {
    if (scan.senders.values().stream().allMatch(CopySender::isClosed)) {
      scan.senders.clear();
      if (scan.waiting.isEmpty()) {
        return true;
      }
      scan.waiting.forEach(sender -> scan.senders.put(sender.getShard(), sender));
      scan.waiting.clear();
      scan.entries = store.iterateCached();
      scan.hasPinsLeft = true;
    }
    if (!scan.senders.values().stream().allMatch(sender -> sender.isReadyForScan(nowNanos))) {
      return false;
    }
    for (int count = 0; count < STEP_SIZE && !scan.senders.isEmpty(); count++) {
      if (scan.entries.hasNext()) {
        Entry entry = scan.entries.next();
        scannedCount++;
        CopySender sender = scan.senders.get(entry.getShard());
        if (sender != null && !sender.add(entry)) {
          break;
        }
      } else if (scan.hasPinsLeft) {
        // Pins come last, because a version that is replaced during the pass moves to them.
        scan.entries = store.iteratePinned();
        scan.hasPinsLeft = false;
      } else {
        scan.senders.values().forEach(CopySender::onScanEnd);
        scan.senders.clear();
      }
    }
    return false;
  }
}
