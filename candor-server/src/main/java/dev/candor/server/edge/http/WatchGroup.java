package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.http.Problem;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The watchers of one event loop that follow the same keys, and share each read and its encoding.
 * Their snapshot stays current while the cache entry of each of its versions is a hit.
 */
final class WatchGroup {
  /** Paces the reads after a refusal, and those of keys that the cache does not keep. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long HEARTBEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A client trusts a stamp for this long, and counts its own round trip as age. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_RENEWAL_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final WatchSource source;
  private final ReadRequest request;
  private final HeartbeatQueue heartbeats;
  private final int[] shards;
  private final @Nullable Entry[] entries;
  private final List<Watcher> watchers = new ArrayList<>(1);

  /** A read that began before these arrived could show them less than they have seen. */
  private final List<Watcher> newWatchers = new ArrayList<>(1);

  private List<Version> versions = List.of();

  /** The freshness stamp of {@link #versions}. */
  private long stampNanos;

  /** The stamp of the last heartbeat that was offered to all watchers. */
  private long announcedStampNanos = Stamps.NONE;

  private long readStampNanos;
  private long retryNanos = Stamps.NONE;
  private long heartbeatNanos = Stamps.NONE;
  private boolean isReading;
  private boolean hasLaggingWatcher;
  private boolean isStale;

  /** Why the last read was refused, or the snapshot expired, while the edge had its leases. */
  private ReadResult.@Nullable Cause refusalCause;

  WatchGroup(WatchSource source, ReadRequest request, HeartbeatQueue heartbeats) {
    this.source = source;
    this.heartbeats = heartbeats;
    this.request = request;
    shards = request.keys().stream().mapToInt(source.topology()::getShard).toArray();
    entries = new Entry[shards.length];
    stampNanos = computeLeaseStamp(source.clock().readNanos());
  }

  void addWatcher(Watcher watcher) {
    newWatchers.add(watcher);
    hasLaggingWatcher = true;
    isStale = false;
    watcher.setLagListener(() -> hasLaggingWatcher = true);
  }

  ReadRequest getRequest() {
    return request;
  }

  /** Returns the shard of each key. The caller must not change the array. */
  int[] getShards() {
    return shards;
  }

  /** Returns whether a read would wait for a tick of its {@code Candor-After}. */
  boolean isAheadOfEdge() {
    long receivedTick = Long.MAX_VALUE;
    for (int shard : shards) {
      receivedTick = Math.min(receivedTick, source.state().getStream(shard).getReceivedTick());
    }
    for (Version version : request.after()) {
      if (version.tick() > receivedTick
          && version.tick() > source.state().getStream(version.shard()).getPublishedAppliedTick()) {
        return true;
      }
    }
    return false;
  }

  /** Ends every watch of the group. */
  void endWatches(Problem reason) {
    watchers.forEach(watcher -> watcher.endWatch(reason));
    newWatchers.forEach(watcher -> watcher.endWatch(reason));
    watchers.clear();
    newWatchers.clear();
    hasLaggingWatcher = true;
  }

  boolean isUnused() {
    return !isReading && watchers.isEmpty() && newWatchers.isEmpty();
  }

  /**
   * Returns true if {@link #pollNeedsRead} has nothing to do. It runs for every group in every
   * poll, so it loads little besides the entries.
   *
   * @param servingStampsNanos for each shard, the stamp of its lease, or {@link Stamps#NONE} if it
   *     cannot serve hits
   */
  boolean renewIfUnchanged(long[] servingStampsNanos, long nowNanos) {
    if (hasLaggingWatcher || nowNanos >= heartbeatNanos) {
      return false;
    }
    long oldestNanos = Long.MAX_VALUE;
    for (int index = 0; index < shards.length; index++) {
      Entry entry = entries[index];
      if (entry == null
          || !source.hitPath().isValid(entry, shards[index])
          || servingStampsNanos[shards[index]] == Stamps.NONE) {
        return false;
      }
      oldestNanos = Math.min(oldestNanos, servingStampsNanos[shards[index]]);
    }
    stampNanos = oldestNanos;
    return !isRenewalDue(nowNanos);
  }

  /** Sends or queues what is due. It returns true until the caller calls {@link #startRead}. */
  boolean pollNeedsRead(long nowNanos) {
    // The leases are loaded before the entries that they vouch for, as in HitPath.
    long leaseStampNanos = computeLeaseStamp(nowNanos);
    boolean hasLeases = Stamps.isFresh(leaseStampNanos, nowNanos);
    boolean isCurrent = checkEntries(nowNanos);
    // Before the first snapshot, nothing ages but the leases.
    stampNanos = isCurrent || versions.isEmpty() ? leaseStampNanos : stampNanos;
    if (!isStale && !Stamps.isFresh(stampNanos, nowNanos)) {
      reportStale(hasLeases ? ReadResult.Cause.TIMEOUT : ReadResult.Cause.SHARD_UNREACHABLE);
    }
    // A renewal in the second half of the interval starts the next one, which saves a send.
    if (nowNanos >= heartbeatNanos
        || (nowNanos + HEARTBEAT_NANOS / 2 >= heartbeatNanos && isRenewalDue(nowNanos))) {
      heartbeatNanos = nowNanos + HEARTBEAT_NANOS;
      announcedStampNanos = stampNanos;
      watchers.removeIf(watcher -> !watcher.checkContinuation());
      newWatchers.removeIf(watcher -> !watcher.checkContinuation());
      watchers.forEach(watcher -> queueHeartbeat(watcher, /* hasComment= */ true));
      newWatchers.forEach(watcher -> queueHeartbeat(watcher, /* hasComment= */ true));
      // A lapsed lease is reported as such, and must not count once it has been renewed.
      refusalCause = hasLeases ? refusalCause : null;
      source.metrics().recordHeartbeats(watchers.size() + newWatchers.size(), refusalCause);
      if (isUnused()) {
        heartbeatNanos = Stamps.NONE;
      }
    } else if (isRenewalDue(nowNanos)) {
      announcedStampNanos = stampNanos;
      watchers.forEach(watcher -> queueHeartbeat(watcher, /* hasComment= */ false));
    }
    return !isReading && hasLeases && nowNanos >= retryNanos && (!isCurrent || hasLaggingWatcher);
  }

  void startRead(Executor loop, Consumer<ReadResult> callback) {
    watchers.addAll(newWatchers);
    newWatchers.clear();
    hasLaggingWatcher = false;
    readStampNanos = computeLeaseStamp(source.clock().readNanos());
    isReading = true;
    source.reader().read(request, loop, callback);
  }

  void onResult(ReadResult result) {
    isReading = false;
    long nowNanos = source.clock().readNanos();
    switch (result) {
      case ReadResult.Served served -> onServed(served.values(), nowNanos);
      case ReadResult.Refused refused -> {
        retryNanos = nowNanos + RETRY_NANOS;
        if (refused.isVersionRefused()) {
          watchers.forEach(watcher -> watcher.rejectLastEventId(refused.cause()));
        }
        reportStale(refused.cause());
      }
    }
  }

  private void onServed(List<Value> values, long nowNanos) {
    List<Version> previousVersions = versions;
    long previousStampNanos = stampNanos;
    List<Version> readVersions = values.stream().map(Value::version).toList();
    // An unchanged list keeps its identity, which makes each watcher's comparison free.
    versions = readVersions.equals(versions) ? versions : readVersions;
    long leaseStampNanos = computeLeaseStamp(nowNanos);
    for (int index = 0; index < entries.length; index++) {
      Entry hit = source.reader().findHit(request.keys().get(index), List.of());
      entries[index] = hit != null && hit.getVersion().equals(versions.get(index)) ? hit : null;
    }
    boolean isCurrent = checkEntries(nowNanos);
    stampNanos = isCurrent ? leaseStampNanos : readStampNanos;
    retryNanos =
        !isCurrent && versions.equals(previousVersions) ? nowNanos + RETRY_NANOS : nowNanos;
    if (!Stamps.isFresh(stampNanos, nowNanos)) {
      reportStale(ReadResult.Cause.TIMEOUT);
      return;
    }
    isStale = false;
    refusalCause = null;
    // Watchers that took the same event hold the same instance.
    var receiversByBase = new IdentityHashMap<WatchEvent.Base, List<Watcher>>();
    for (Watcher watcher : watchers) {
      if (watcher.offerVersions(versions, previousStampNanos)) {
        receiversByBase.computeIfAbsent(watcher.getBase(), _ -> new ArrayList<>()).add(watcher);
      }
    }
    if (!receiversByBase.isEmpty()) {
      WatchEvent.Base current = WatchEvent.Base.of(versions, values);
      receiversByBase.forEach(
          (base, receivers) ->
              sendEvent(
                  WatchEvent.encodeParts(request.keys(), values, base, current),
                  current,
                  receivers));
    }
  }

  private void sendEvent(
      byte @Nullable [][] event, WatchEvent.Base current, List<Watcher> receivers) {
    if (event == null) {
      Problem problem =
          Problem.createBadRequest(
              "event_too_large",
              "the snapshot exceeds the limit of " + WatchEvent.MAX_BYTES + " bytes for a watch");
      receivers.forEach(watcher -> watcher.endWatch(problem));
    } else {
      receivers.forEach(watcher -> watcher.sendSnapshot(current, event, stampNanos));
    }
  }

  /** The heartbeat has the versions and the stamp of the time at which it is sent. */
  private void queueHeartbeat(Watcher watcher, boolean hasComment) {
    if (watcher.markHeartbeatDue(hasComment)) {
      heartbeats.addHeartbeat(() -> watcher.sendDueHeartbeat(versions, stampNanos));
    }
  }

  /** Of the time that the stamp has left, two thirds are for the client's round trip. */
  private boolean isRenewalDue(long nowNanos) {
    long gainNanos = Math.max(MIN_RENEWAL_GAIN_NANOS, (stampNanos + MAX_AGE_NANOS - nowNanos) / 3);
    return stampNanos >= announcedStampNanos + gainNanos;
  }

  private void reportStale(ReadResult.Cause cause) {
    isStale = true;
    refusalCause = cause == ReadResult.Cause.SHARD_UNREACHABLE ? null : cause;
    hasLaggingWatcher = true;
    watchers.forEach(watcher -> watcher.sendStale(cause));
    newWatchers.forEach(watcher -> watcher.sendStale(cause));
  }

  /** Returns whether every entry is a hit, and drops those that the cache no longer counts. */
  private boolean checkEntries(long nowNanos) {
    boolean areHits = true;
    for (int index = 0; index < entries.length; index++) {
      Entry entry = entries[index];
      if (entry == null
          || !source.hitPath().isStillHit(entry, shards[index], List.of(), nowNanos)) {
        entries[index] = null;
        areHits = false;
      }
    }
    return areHits;
  }

  /** Returns the oldest stamp among the leases of the keys' shards. */
  private long computeLeaseStamp(long nowNanos) {
    long maxAgeNanos = 0;
    for (int shard : shards) {
      maxAgeNanos =
          Math.max(maxAgeNanos, source.state().getStream(shard).getLeaseAgeNanos(nowNanos));
    }
    return nowNanos - maxAgeNanos;
  }
}
