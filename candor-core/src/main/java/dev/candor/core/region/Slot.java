package dev.candor.core.region;

import dev.candor.core.cache.Entry;
import dev.candor.core.cache.EntryStore;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One edge's part in one shard's fills, as a reader, a candidate, the standby or the owner. */
final class Slot {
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
  private boolean wasActive;

  Slot(RegionContext context, int shard) {
    this.context = context;
    state = new SlotState(context, shard);
    LeaderRoute route = new LeaderRoute(context, state);
    link = new LeaderLink(context, state, route, interest);
    requests = new RequestSender(state, link, route);
    router = new FlightRouter(context, state, link, requests);
    flights = new Flights(context, state, router);
    replication = new Replication(context, state, link);
  }

  @Nullable Peer getOwner() {
    return state.getOwnership().owner();
  }

  /** Returns the edge that the HTTP loops ask, or null if {@link #fetch} must route each miss. */
  @Nullable Address selectHolder(long nowNanos) {
    return router.selectHolder(nowNanos);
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

  boolean hasDuties() {
    return dutyDueNanos != Long.MAX_VALUE;
  }

  /**
   * Pings the suspected edges that a read may ask, and learns the owner from the leader if no
   * candidate is left to tell it. A read that had to find them failed in turn would time out.
   */
  void checkRoutes(long nowNanos) {
    FailureDetector peers = context.peers();
    Peer owner = getOwner();
    Stream.of(
            Stream.ofNullable(owner),
            state.getCandidates().stream(),
            context.assignment().getRelays(state.shard).stream())
        .flatMap(route -> route)
        .filter(peers::isSuspected)
        .forEach(peers::probePeer);
    if ((owner == null || peers.isFailed(owner))
        && state.getCandidates().stream().allMatch(peers::isSuspected)) {
      link.markActive(nowNanos);
      scheduleDuties();
    }
  }

  void scheduleDuties() {
    dutyDueNanos = Stamps.NONE;
    dueNanos = Stamps.NONE;
  }

  void fetch(FetchRequest fetchRequest, Fetcher.Callback callback, long nowNanos) {
    recordRead(fetchRequest.key(), nowNanos);
    flights.fetch(fetchRequest, callback, nowNanos);
  }

  /**
   * Tells the leader, through the owner, that the region reads a key that it had only been sent.
   */
  void onFirstRead(Entry entry) {
    Peer owner = getOwner();
    if (state.isOwner()) {
      interest.recordRead(entry.getKey());
    } else if (owner != null && !owner.equals(context.self())) {
      context.send(owner.address(), new RegionMessage.Interest(state.shard, entry.getKey()));
    }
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
        installFill(sender, answer.fill(), false, nowNanos);
      }
      case RegionMessage.Interest request when sender.equals(getOwner()) -> {
        replication.onKeyRequest(sender, request.key());
        scheduleDuties();
      }
      case RegionMessage.Interest read -> recordRead(read.key(), nowNanos);
      case RegionMessage.Refusal refusal -> flights.onRefusal(sender, refusal.key(), nowNanos);
      case LogMessage.Segment segment ->
          link.onSegment(segment, records -> installRecords(records, nowNanos), nowNanos);
      default -> onControlMessage(sender, message, nowNanos);
    }
  }

  /** Returns the time by which it must be called again. */
  long poll(boolean hasPeer, boolean hasScanned, long nowNanos) {
    if (link.tryApplyEarlyGrant(nowNanos)) {
      scheduleDuties();
    }
    if (nowNanos < dueNanos && !hasScanned && !flights.hasStreamAdvanced()) {
      return dueNanos;
    }
    if (nowNanos >= dutyDueNanos
        || hasScanned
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
        if (replication.onCopy(sender, copy, fill -> installFill(sender, fill, true, nowNanos))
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
    replication.poll(nowNanos);
    int rank = state.getCandidates().indexOf(context.self());
    boolean isCandidate = rank >= 0 || replication.isStandby();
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
    return RegionContext.alignNanos(nowNanos, Report.INTERVAL_NANOS);
  }

  private void recordRead(String key, long nowNanos) {
    dueNanos = Stamps.NONE;
    if (state.isOwner()) {
      interest.recordRead(key);
      link.markActive(nowNanos);
    }
  }

  private void installRecords(List<LogRecord> records, long nowNanos) {
    List<Entry> entries = new ArrayList<>();
    records.forEach(record -> installRecord(record, entries, nowNanos));
    // The cursor includes the whole segment, so no request may list only a part of it as held.

    entries.forEach(entry -> flights.onEntry(entry, nowNanos));
  }

  private void installRecord(LogRecord record, List<Entry> entries, long nowNanos) {
    boolean isPush = record.kind() == LogRecord.Kind.PUSH;
    if (isPush) {
      router.onPush(record.position().tick());
    }

    for (Fill fill : record.fills()) {
      ShardReader.StoredVersion stored = context.restoreVersion(fill);
      if (stored != null) {
        entries.add(
            context
                .store()
                .install(
                    fill.key(),
                    stored,
                    isPush ? EntryStore.Source.PUSH : EntryStore.Source.REQUEST,
                    nowNanos));
        if (record.kind() != LogRecord.Kind.SUFFIX) {
          replication.addEntry(entries.getLast(), nowNanos);
        }
      } else if (record.kind() == LogRecord.Kind.SUFFIX
          || !state.getPlaceholders(fill.key()).isEmpty()) {
        state.addPlaceholder(fill);
      }
    }
  }

  private void installFill(Peer sender, Fill fill, boolean isCopy, long nowNanos) {
    ShardReader.StoredVersion stored = context.restoreVersion(fill);
    if (stored != null) {
      Entry entry =
          context
              .store()
              .install(
                  fill.key(),
                  stored,
                  isCopy ? EntryStore.Source.COPY : EntryStore.Source.QUERY,
                  nowNanos);
      if (isCopy) {
        replication.addCopiedEntry(sender, entry);
      }
      flights.onEntry(entry, nowNanos);
    }
  }
}
