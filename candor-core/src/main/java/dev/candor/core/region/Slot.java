package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.HeldVersion;
import dev.candor.core.cache.SlotLog;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillMessage;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One edge's part in one shard's fills, as a reader, a candidate, a follower or the owner. */
final class Slot {
  /** An edge drops the slot's values after this long without a duty. A former owner has one. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final RegionContext context;
  private final SlotState state;
  private final ReadInterest interest = new ReadInterest();
  private final LeaderLink link;
  private final RequestSender requests;
  private final FlightRouter router;
  private final Flights flights;
  private final Replication replication;
  private long dueNanos = Stamps.NONE;
  private long dutyDueNanos = Stamps.NONE;
  private long dutyRevision;
  private long routeRevision;
  private boolean wasActive;
  private boolean hasLog;

  /** The running time at which this edge last had a duty, or no live lease. */
  private long neededNanos;

  Slot(RegionContext context, int shard) {
    this.context = context;
    state = new SlotState(context, shard);
    LeaderRoute route = new LeaderRoute(context, state);
    link = new LeaderLink(context, state, route, interest);
    requests = new RequestSender(state, link, route);
    router = new FlightRouter(context, state, link, requests);
    flights = new Flights(context, state, router);
    replication = new Replication(context, state, link, interest);
  }

  @Nullable Peer getOwner() {
    return state.getOwnership().owner();
  }

  /** Returns the edge that the HTTP loops ask, or null if {@link #fetch} must route each miss. */
  @Nullable Address selectHolder(long nowNanos) {
    routeRevision = state.getRouteRevision();
    return router.selectHolder(nowNanos);
  }

  /** Returns whether the owner or the followers have changed since {@link #selectHolder}. */
  boolean isRouteOutdated() {
    return routeRevision != state.getRouteRevision();
  }

  /** Returns 0 at a holder, which answers a query whatever generation its sender knows. */
  long getRouteStamp() {
    return state.isOwner() || state.getFollowers().contains(context.self())
        ? 0
        : state.getGeneration();
  }

  void pingHolder(Address address) {
    Stream.of(
            Stream.ofNullable(getOwner()),
            state.getCandidates().stream(),
            state.getFollowers().stream())
        .flatMap(Function.identity())
        .filter(peer -> peer.address().equals(address))
        .findFirst()
        .ifPresent(context.peers()::probeHolder);
  }

  boolean isOwner() {
    return state.isOwner();
  }

  void leave() {
    state.isLeaving = true;
    scheduleDuties();
  }

  /** Without the shard's leader, the slot cannot be handed over. */
  boolean isHandoverComplete(long nowNanos) {
    return flights.isIdle()
        && !(replication.isHandoverPending() && state.stream.isLeaseLive(nowNanos));
  }

  /** Returns whether this slot needs no poll until its next message or fetch. */
  boolean isIdle() {
    return dueNanos == Long.MAX_VALUE
        && !link.hasEarlyGrant()
        && context.logs().findLog(state.shard) == null;
  }

  boolean hasDuties() {
    return dutyDueNanos != Long.MAX_VALUE;
  }

  long getCopiedCount() {
    return replication.getCopiedCount();
  }

  /** Collects the reads that any thread has recorded, and drops a log that nobody needs. */
  void checkLog(long nowNanos) {
    SlotLog log = context.logs().findLog(state.shard);
    long runningNanos = context.peers().getRunningNanos();
    boolean hadLog = hasLog;
    hasLog = log != null;
    if (log == null || !hadLog || hasDuties() || !state.stream.isLeaseLive(nowNanos)) {
      neededNanos = runningNanos;
    } else if (runningNanos - neededNanos > RETENTION_NANOS) {
      context.logs().dropLog(state.shard);
      return;
    }
    if (log == null) {
      return;
    }
    SlotLog.Reads reads = log.takeReads(key -> interest.addRenewal(key.hashCode()));
    replication.recordReads(reads, nowNanos);
    if (reads.count() > 0 && state.isOwner()) {
      link.markActive(nowNanos);
      dueNanos = Stamps.NONE;
    }
  }

  void scheduleDuties() {
    dutyDueNanos = Stamps.NONE;
    dueNanos = Stamps.NONE;
  }

  void fetch(FetchRequest fetchRequest, VersionCallback callback, long nowNanos) {
    recordRead(fetchRequest.key(), nowNanos);
    flights.fetch(fetchRequest, callback, nowNanos);
  }

  void onMessage(Peer sender, FillMessage message, long nowNanos) {
    dueNanos = Stamps.NONE;
    switch (message) {
      case RegionMessage.Query query -> {
        recordRead(query.query().key(), nowNanos);
        flights.onQuery(sender.address(), query, nowNanos);
        if (query.generation() < state.getGeneration()) {
          context.send(
              sender.address(), new RegionMessage.Notice(state.shard, state.getOwnership(), false));
        }
      }
      case RegionMessage.Answer answer when state.stream.acceptPosition(answer.position()) -> {
        context.peers().recordAnswer(sender);
        installAnswer(sender, answer.fill(), nowNanos);
      }
      case RegionMessage.KeyRequest request when sender.equals(getOwner()) -> {
        replication.onKeyRequest(sender, request.key());
        scheduleDuties();
      }
      case RegionMessage.Followers announcement -> state.learnFollowers(announcement, nowNanos);
      case RegionMessage.Refusal refusal -> flights.onRefusal(sender, refusal.key(), nowNanos);
      case LogMessage.Segment segment ->
          link.onSegment(segment, records -> installRecords(records, nowNanos), nowNanos);
      default -> onControlMessage(sender, message, nowNanos);
    }
  }

  boolean hasStreamAdvanced() {
    return flights.hasStreamAdvanced();
  }

  /** Returns the time by which it must be called again. */
  long poll(boolean hasPeer, long nowNanos) {
    if (link.tryApplyEarlyGrant(nowNanos)) {
      scheduleDuties();
    }
    if (nowNanos < dueNanos && !flights.hasStreamAdvanced()) {
      return dueNanos;
    }
    if (nowNanos >= dutyDueNanos
        || dutyRevision != state.getRevision()
        || link.isActive(nowNanos) != wasActive) {
      dutyDueNanos = runDuties(hasPeer, nowNanos);
      dutyRevision = state.getRevision();
      wasActive = link.isActive(nowNanos);
    }
    dueNanos = Math.min(flights.poll(nowNanos), dutyDueNanos);
    dueNanos = Math.min(dueNanos, requests.flush(nowNanos));
    return dueNanos;
  }

  private void onControlMessage(Peer sender, FillMessage message, long nowNanos) {
    scheduleDuties();
    switch (message) {
      case Grant grant -> {
        link.onGrant(sender, grant, nowNanos);
        replication.onGrant(nowNanos);
      }
      case RegionMessage.Notice notice -> {
        state.learnOwnership(notice.ownership());
        if (notice.isHandoverRequest()) {
          replication.onHandoverRequest(notice.ownership().generation());
        }
      }
      case Copy copy -> {
        state.learnOwnership(copy.progress().ownership());
        if (replication.onCopy(sender, copy, fill -> installCopy(sender, fill, nowNanos), nowNanos)
            && copy.progress().ownership().generation() == state.getGeneration()) {
          copy.completedKeys().forEach(key -> flights.onKeyCopied(sender, key, nowNanos));
        }
      }
      case Copy.Ack ack -> replication.onAck(sender, ack, nowNanos);
      default -> {}
    }
  }

  private long runDuties(boolean hasPeer, long nowNanos) {
    state.requestHandovers(nowNanos);
    long copyNanos = replication.poll(nowNanos);
    int rank = state.getCandidates().indexOf(context.self());
    boolean isCandidate = rank >= 0 || replication.isFollowing();
    Peer owner = getOwner();
    if (!isCandidate
        && !context.self().equals(owner)
        && !replication.isSending()
        && !link.isActive(nowNanos)) {
      link.stopReporting();
      return Long.MAX_VALUE;
    }
    if (state.stream.getReceivedTick() > 0 && nowNanos >= link.getReportNanos(nowNanos)) {
      Report.Standing standing = rank == 0 ? Report.Standing.PREFERRED : Report.Standing.CANDIDATE;
      link.sendReport(
          isCandidate && !state.isLeaving ? standing : Report.Standing.INELIGIBLE,
          hasPeer,
          replication.getSuccessor(),
          nowNanos);
      if (owner != null && !state.isOwner() && context.peers().isSuspected(owner)) {
        // In a split region, the first read must not have to wait until the owner has failed.
        context.peers().probePeer(owner);
      }
      if (owner != null && rank >= 0 && replication.haveCopiesStopped()) {
        // Nor if only TCP is blocked. Readers that get no answer ask the candidates.
        context.peers().probeFillLane(owner);
      }
    }
    return Math.min(copyNanos, RegionContext.alignNanos(nowNanos, Report.INTERVAL_NANOS));
  }

  private void recordRead(String key, long nowNanos) {
    dueNanos = Stamps.NONE;
    context.logs().recordRead(state.shard, key);
    if (state.isOwner()) {
      link.markActive(nowNanos);
    }
  }

  private void installRecords(List<LogRecord> records, long nowNanos) {
    List<Fill> installed = new ArrayList<>();
    records.forEach(record -> installRecord(record, installed, nowNanos));
    if (replication.hasServingFollower()) {
      scheduleDuties();
    }
    // The cursor includes the whole segment, so no request may list only a part of it as held.
    installed.forEach(fill -> flights.onVersion(fill.key(), fill.stored(), nowNanos));
  }

  private void installRecord(LogRecord record, List<Fill> installed, long nowNanos) {
    int source =
        record.kind() == LogRecord.Kind.PUSH ? SlotLogs.PUSH_SOURCE : SlotLogs.LEADER_SOURCE;
    if (source == SlotLogs.PUSH_SOURCE) {
      router.onPush(record.position().tick());
    }
    boolean isNews = record.kind() != LogRecord.Kind.SUFFIX;
    context
        .logs()
        .forEachPrefetched(
            state.shard,
            record.fills(),
            fill -> {
              ShardReader.StoredVersion stored = context.restoreVersion(fill);
              if (stored != null) {
                stored = appendVersion(fill.key(), stored, source, isNews, nowNanos);
                installed.add(new Fill(fill.key(), stored, false));
                if (isNews) {
                  replication.onLogEntry();
                }
              } else if (!isNews || !state.getPlaceholders(fill.key()).isEmpty()) {
                state.addPlaceholder(fill);
              }
            });
  }

  private void installCopy(Peer sender, Fill fill, long nowNanos) {
    ShardReader.StoredVersion stored = context.restoreVersion(fill);
    if (stored != null) {
      stored = appendVersion(fill.key(), stored, CopySender.getSource(sender), false, nowNanos);
      flights.onVersion(fill.key(), stored, nowNanos);
    }
  }

  private void installAnswer(Peer sender, Fill fill, long nowNanos) {
    ShardReader.StoredVersion stored = context.restoreVersion(fill);
    if (stored != null) {
      HeldVersion held = context.store().findNewest(state.shard, fill.key());
      boolean isNew = held == null || held.version().compareTo(fill.getVersion()) < 0;
      Entry entry = context.store().install(fill.key(), stored);
      flights.onAnswer(sender, fill.key(), context.store().toStoredVersion(entry), isNew, nowNanos);
    }
  }

  /** Returns {@code stored} with the tick through which this edge knows it to be current. */
  private ShardReader.StoredVersion appendVersion(
      String key, ShardReader.StoredVersion stored, int source, boolean isNews, long nowNanos) {
    long currentThrough = context.logs().appendVersion(key, stored, source, isNews, nowNanos);
    return new ShardReader.StoredVersion(stored.keyId(), stored.value(), currentThrough);
  }
}
