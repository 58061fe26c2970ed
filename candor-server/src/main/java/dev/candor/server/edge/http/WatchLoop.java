package dev.candor.server.edge.http;

import dev.candor.core.read.ReadRequest;
import dev.candor.server.http.Problem;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The watches of one event loop. The loop polls them, so that watchers add no work to the thread
 * that applies invalidations.
 */
final class WatchLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatchLoop.class);
  private static final long POLL_INTERVAL_MILLIS = 5;

  /** A change that many watches share must leave room for other reads. */
  private static final int MAX_READ_COUNT = 256;

  /** The keys that each {@link ReadQueue} may read at a time. */
  private static final int MAX_KEY_COUNT = 8_192;

  /** Larger groups have their own queues, so that a few slow ones delay no small group. */
  private static final int MAX_SMALL_KEY_COUNT = MAX_KEY_COUNT / MAX_READ_COUNT;

  /** Groups that need a read. Their reads in progress have at most {@link #MAX_KEY_COUNT} keys. */
  private final class ReadQueue {
    private final SequencedSet<WatchGroup> queuedGroups = new LinkedHashSet<>();
    private int keyCount;

    private void startReads() {
      while (!queuedGroups.isEmpty()
          && keyCount + countKeys(queuedGroups.getFirst()) <= MAX_KEY_COUNT) {
        WatchGroup group = queuedGroups.removeFirst();
        keyCount += countKeys(group);
        startRead(
            group,
            () -> {
              keyCount -= countKeys(group);
              startReads();
            });
      }
    }
  }

  /** The memory of one group, which counts once for all of its watchers. */
  private static final class Reservation {
    private final ReadRequest request;

    /** The joining watchers, plus one while the group exists. */
    private int referenceCount;

    private Reservation(ReadRequest request) {
      this.request = request;
    }
  }

  private final WatchSource source;
  private final WatchBudget budget;
  private final LargeReadBudget largeReadBudget;
  private final EventLoop loop;
  private final HeartbeatQueue heartbeats;
  private final Map<ReadRequest, WatchGroup> groups = new HashMap<>();
  private final List<WatchGroup> polledGroups = new ArrayList<>();

  /** Holds each request that has a group or joining watchers. */
  private final Map<ReadRequest, Reservation> reservations = new HashMap<>();

  private final ReadQueue readQueue = new ReadQueue();

  /** The large groups that wait for {@link #largeReadBudget}. */
  private final SequencedSet<WatchGroup> largeQueuedGroups = new LinkedHashSet<>();

  /** Any client can name a future tick, whose reads hold their slots until they time out. */
  private final ReadQueue futureReadQueue = new ReadQueue();

  private final ReadQueue largeFutureReadQueue = new ReadQueue();

  WatchLoop(
      WatchSource source, WatchBudget budget, LargeReadBudget largeReadBudget, EventLoop loop) {
    this.budget = budget;
    this.largeReadBudget = largeReadBudget;
    this.source = source;
    this.loop = loop;
    heartbeats = new HeartbeatQueue(loop);
  }

  /** Returns the instance of {@code request} whose keys are in memory already, if there is one. */
  ReadRequest internRequest(ReadRequest request) {
    Reservation reservation = reservations.get(request);
    return reservation == null ? request : reservation.request;
  }

  /**
   * Throws a 503 before it calls {@code watcherFactory}, if a new group would exceed the budget.
   */
  void addWatcher(ReadRequest request, Supplier<Watcher> watcherFactory) {
    retainRequest(request);
    Watcher watcher;
    try {
      watcher = watcherFactory.get();
    } catch (RuntimeException e) {
      releaseRequest(request);
      throw e;
    }
    // Ending a watch starts its connection's next request, so this can run inside a poll.
    loop.execute(() -> joinGroup(request, watcher));
  }

  private void joinGroup(ReadRequest request, Watcher watcher) {
    if (groups.isEmpty()) {
      schedulePoll();
    }
    groups.computeIfAbsent(request, this::createGroup).addWatcher(watcher);
    releaseRequest(request);
  }

  private void retainRequest(ReadRequest request) {
    Reservation reservation = reservations.get(request);
    if (reservation == null) {
      budget.reserveBytes(WatchBudget.estimateGroupBytes(request));
      reservation = new Reservation(request);
      reservations.put(request, reservation);
    }
    reservation.referenceCount++;
  }

  private void releaseRequest(ReadRequest request) {
    if (--Objects.requireNonNull(reservations.get(request)).referenceCount == 0) {
      reservations.remove(request);
      budget.releaseBytes(WatchBudget.estimateGroupBytes(request));
    }
  }

  private WatchGroup createGroup(ReadRequest request) {
    retainRequest(request);
    polledGroups.add(new WatchGroup(source, request, heartbeats));
    return polledGroups.getLast();
  }

  private void schedulePoll() {
    var _ = loop.schedule(this::runPoll, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void runPoll() {
    try {
      pollGroups();
      readQueue.startReads();
      startLargeReads();
      futureReadQueue.startReads();
      largeFutureReadQueue.startReads();
    } catch (RuntimeException e) {
      LOGGER.error("A poll of {} watch groups failed", groups.size(), e);
    } finally {
      if (!groups.isEmpty()) {
        schedulePoll();
      }
    }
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
        releaseRequest(group.getRequest());
        Collections.swap(polledGroups, index, polledGroups.size() - 1);
        polledGroups.removeLast();
      }
      boolean needsRead = false;
      try {
        needsRead = group.pollNeedsRead(nowNanos) && !group.isUnused();
      } catch (RuntimeException e) {
        endFailedGroup(group, e);
      }
      boolean isAhead = needsRead && group.isAheadOfEdge();
      boolean isLarge = countKeys(group) > MAX_SMALL_KEY_COUNT;
      setQueued(isLarge ? largeQueuedGroups : readQueue.queuedGroups, group, needsRead && !isAhead);
      setQueued((isLarge ? largeFutureReadQueue : futureReadQueue).queuedGroups, group, isAhead);
    }
  }

  private static void setQueued(
      SequencedSet<WatchGroup> queue, WatchGroup group, boolean isQueued) {
    if (isQueued) {
      queue.add(group);
    } else {
      queue.remove(group);
    }
  }

  /** Runs in polls only, so that a loop does not take back at once what its reads release. */
  private void startLargeReads() {
    BitSet blockedShards = new BitSet(0);
    for (Iterator<WatchGroup> queued = largeQueuedGroups.iterator(); queued.hasNext(); ) {
      WatchGroup group = queued.next();
      Runnable release =
          largeReadBudget.tryAcquire(group.getShards(), countKeys(group), blockedShards);
      if (release != null) {
        queued.remove();
        startRead(group, release);
      }
    }
  }

  private void startRead(WatchGroup group, Runnable onEnd) {
    group.startRead(
        loop,
        result -> {
          try {
            group.onResult(result);
          } catch (RuntimeException e) {
            endFailedGroup(group, e);
          } finally {
            onEnd.run();
          }
        });
  }

  /**
   * Rounds a small group up, so that at most {@link #MAX_READ_COUNT} of a queue are read at once.
   */
  private static int countKeys(WatchGroup group) {
    return Math.max(MAX_SMALL_KEY_COUNT, group.getRequest().keys().size());
  }

  private static void endFailedGroup(WatchGroup group, RuntimeException failure) {
    LOGGER.error("The watches of {} keys failed", group.getRequest().keys().size(), failure);
    group.endWatches(
        new Problem(
            HttpResponseStatus.INTERNAL_SERVER_ERROR,
            "internal_error",
            "the watch failed unexpectedly; the node's log has the stack trace"));
  }
}
