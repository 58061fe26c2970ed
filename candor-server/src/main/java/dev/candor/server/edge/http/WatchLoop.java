package dev.candor.server.edge.http;

import dev.candor.core.edge.ReadRequest;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The watches of one event loop. The loop polls them, so that watchers add no work to the thread
 * that applies invalidations.
 */
final class WatchLoop {
  private static final long POLL_INTERVAL_MILLIS = 5;

  /** A change that many watches share must leave room for other reads. */
  private static final int MAX_READ_COUNT = 256;

  private final WatchSource source;
  private final EventLoop loop;
  private final Map<ReadRequest, WatchGroup> groups = new LinkedHashMap<>();
  private final Queue<WatchGroup> readQueue = new ArrayDeque<>();
  private int readCount;

  WatchLoop(WatchSource source, EventLoop loop) {
    this.source = source;
    this.loop = loop;
  }

  void addWatcher(ReadRequest request, Watcher watcher) {
    if (groups.isEmpty()) {
      schedulePoll();
    }
    groups.computeIfAbsent(request, _ -> new WatchGroup(source, request)).addWatcher(watcher);
  }

  private void schedulePoll() {
    var _ = loop.schedule(this::pollGroups, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pollGroups() {
    long nowNanos = source.clock().readNanos();
    for (Iterator<WatchGroup> iterator = groups.values().iterator(); iterator.hasNext(); ) {
      WatchGroup group = iterator.next();
      if (group.isUnused()) {
        iterator.remove();
      } else if (group.pollNeedsRead(nowNanos)) {
        readQueue.add(group);
      }
    }
    startReads();
    if (!groups.isEmpty()) {
      schedulePoll();
    }
  }

  private void startReads() {
    while (readCount < MAX_READ_COUNT && !readQueue.isEmpty()) {
      WatchGroup group = readQueue.remove();
      readCount++;
      group.startRead(
          loop,
          result -> {
            readCount--;
            startReads();
            group.onResult(result);
          });
    }
  }
}
