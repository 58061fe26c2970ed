package dev.candor.server.edge.http;

import dev.candor.core.read.ReadRequest;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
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
  private final Map<ReadRequest, WatchGroup> groups = new HashMap<>();
  private final List<WatchGroup> polledGroups = new ArrayList<>();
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
    groups.computeIfAbsent(request, this::createGroup).addWatcher(watcher);
  }

  private WatchGroup createGroup(ReadRequest request) {
    polledGroups.add(new WatchGroup(source, request));
    return polledGroups.getLast();
  }

  private void schedulePoll() {
    var _ = loop.schedule(this::pollGroups, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pollGroups() {
    long nowNanos = source.clock().readNanos();
    long[] servingStampsNanos = new long[source.topology().shardCount()];
    Arrays.setAll(
        servingStampsNanos, shard -> source.hitPath().getServingStampNanos(shard, nowNanos));
    for (int index = polledGroups.size() - 1; index >= 0; index--) {
      WatchGroup group = polledGroups.get(index);
      if (group.renewIfUnchanged(servingStampsNanos, nowNanos)) {
        continue;
      }
      if (group.isUnused()) {
        groups.remove(group.getRequest());
        Collections.swap(polledGroups, index, polledGroups.size() - 1);
        polledGroups.removeLast();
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
