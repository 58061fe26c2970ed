package dev.candor.core.origin.values;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** A leader's side of one region's slot: the grant, the logs, and what is appended to them. */
final class RegionSlot {
  /** Exceeds the 8 s after which a paused edge counts as crashed, and so loses its log. */
  private static final long REPORTER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(12);

  private static final int MAX_REPORTER_COUNT = 2_048;

  /** Pushes may delay a requested value by this time. */
  private static final long MAX_PUSH_QUEUEING_NANOS = Report.INTERVAL_NANOS / 2;

  /** A longer queue makes the owner refuse new misses. */
  private static final long MAX_QUEUEING_NANOS = Stamps.LEASE_NANOS / 2;

  /** Log IDs start at the tick shifted by this, so those of a later leader are higher. */
  private static final int LOG_ID_SHIFT = 12;

  private record PushBatch(
      Position position,
      List<Fill> fills,
      List<Fill> withoutBodies,
      long byteCount,
      long expiryNanos) {}

  private final LeaderContext context;
  private final String region;
  private final Map<Peer, Reporter> reporters = new LinkedHashMap<>();
  private final PushFilter pushes;
  private final RequestQueue requests;
  private final long startNanos;

  /** The pushes that wait for a late owner. Reads would wait for what a paused one was sent. */
  private final ArrayDeque<PushBatch> delayedPushes = new ArrayDeque<>();

  private long delayedBytes;
  private StoredGrant grant;

  /**
   * The reporter of the owner in {@link #grant}, which is never removed from {@link #reporters}.
   */
  private @Nullable Reporter owner;

  private Election election = new Election();
  private long suffixEnd = Report.NO_CURSOR;
  private long lastLogId;
  private boolean isStoring;

  /** Completes a takeover whose grant has become durable. */
  private @Nullable LongConsumer durableTakeover;

  private long nextCheckNanos = Stamps.NONE;

  RegionSlot(LeaderContext context, String region, StoredGrant stored, long nowNanos) {
    this.context = context;
    this.region = region;
    startNanos = nowNanos;
    grant = stored.renew(context.getPosition().tick());
    pushes = new PushFilter(nowNanos);
    requests = new RequestQueue(context, region, this::isValid, this::appendPushes);
  }

  /** Handles a report that came through {@code relays}, or directly if there are none. */
  void onReport(Peer edge, Report report, List<Address> relays, long nowNanos) {
    if (!reporters.containsKey(edge) && reporters.size() < MAX_REPORTER_COUNT) {
      lastLogId = Math.max(lastLogId + 1, context.getPosition().tick() << LOG_ID_SHIFT);
      reporters.put(edge, new Reporter(edge, report, lastLogId, context.network(), nowNanos));
      owner = reporters.get(grant.ownership().owner());
    }
    Reporter reporter = reporters.get(edge);
    if (reporter == null) {
      return;
    }
    boolean hasLatestPath = reporter.acceptPath(report, relays);
    if (reporter.acceptReport(report, nowNanos) || hasLatestPath) {
      report.interest().forEach(pushes::addInterest);
      if (election.isContested() || owner == null) {
        runElection(nowNanos);
      }
      boolean isCurrent = report.epoch() == context.getPosition().lineage().epoch();
      sendGrant(reporter, isCurrent ? report.sentNanos() : Stamps.NONE, relays, nowNanos);
    }
  }

  void onRequest(Peer edge, LogMessage.Request request, long nowNanos) {
    Reporter reporter = reporters.get(edge);
    if (reporter == null || !reporter.addRequest(request.sequence(), nowNanos)) {
      return;
    }
    if (!isValid(reporter, request)) {
      context
          .observer()
          .onLogEvents(region, FillObserver.LogEvent.DISCARDED_REQUEST, request.queries().size());
      return;
    }
    if (request.isSplit()) {
      context
          .observer()
          .onLogEvents(region, FillObserver.LogEvent.SPLIT_REQUEST, request.queries().size());
    }
    request.queries().forEach(query -> pushes.addInterest(query.key().hashCode()));
    requests.add(reporter, request, nowNanos);
  }

  void pushValues(Position position, PushOffers offers, long nowNanos) {
    IntArrayList candidates = pushes.selectByInterest(offers, nowNanos);
    IntArrayList selected =
        owner == null
            ? new IntArrayList()
            : pushes.selectByBudget(
                offers,
                candidates,
                owner.report.receipt().pushBytesPerSecond(),
                owner.sender.getSpareBytes(MAX_PUSH_QUEUEING_NANOS) - delayedBytes,
                nowNanos);
    if (!selected.isEmpty()) {
      List<Fill> fills = offers.listFills(selected);
      long byteCount = 0;
      for (Fill fill : fills) {
        byteCount += fill.estimateBytes();
      }
      delayedBytes += byteCount;
      delayedPushes.add(
          new PushBatch(
              position,
              fills,
              offers.listFillsWithoutBodies(selected),
              byteCount,
              nowNanos + Stamps.LEASE_NANOS));
    }
    countSkippedPushes(candidates.size() - selected.size());
  }

  /** Precedes every answer to the owner, which would otherwise repeat a delayed body. */
  private void appendPushes(Reporter reporter, long nowNanos) {
    while (isOwner(reporter) && !delayedPushes.isEmpty()) {
      PushBatch batch = takePushBatch();
      batch.fills.forEach(
          fill ->
              context.recordFill(region, fill, FillObserver.Result.PUSHED, FillReason.INVALIDATED));
      reporter.log.append(
          LogRecord.Kind.PUSH, batch.position, batch.fills, batch.withoutBodies, nowNanos);
    }
  }

  private PushBatch takePushBatch() {
    delayedBytes -= delayedPushes.getFirst().byteCount;
    return delayedPushes.removeFirst();
  }

  private void countSkippedPushes(int count) {
    if (count > 0) {
      context.observer().onLogEvents(region, FillObserver.LogEvent.SKIPPED_PUSH, count);
    }
  }

  /** Returns the time of the next send. Checks need no deadline, because every tick is a poll. */
  long poll(boolean isPaused, long nowNanos) {
    if (durableTakeover != null) {
      durableTakeover.accept(nowNanos);
      durableTakeover = null;
    }
    if (nowNanos >= nextCheckNanos) {
      nextCheckNanos = nowNanos + Report.INTERVAL_NANOS / 4;
      checkReporters(nowNanos);
    }
    while (!delayedPushes.isEmpty() && nowNanos >= delayedPushes.getFirst().expiryNanos) {
      countSkippedPushes(takePushBatch().fills.size());
    }
    if (!isPaused) {
      if (owner != null && owner.isResponsive(nowNanos)) {
        appendPushes(owner, nowNanos);
      }
      requests.startRead(nowNanos);
    } else if (owner != null) {
      owner.sender.repeatUnacknowledged();
    }
    return sendSegments(nowNanos);
  }

  long getRequestBytes() {
    return requests.getQueuedBytes();
  }

  boolean isReading() {
    return requests.isReading();
  }

  /** Sends what the logs' rates allow, and returns the time of the next send. */
  long sendSegments(long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (Reporter reporter : reporters.values()) {
      deadlineNanos = Math.min(deadlineNanos, reporter.sender.poll(nowNanos));
    }
    return deadlineNanos;
  }

  boolean isDelivered() {
    return !isReading() && (owner == null || owner.sender.isDelivered());
  }

  private void checkReporters(long nowNanos) {
    reporters
        .values()
        .removeIf(
            reporter ->
                nowNanos - reporter.reportNanos > REPORTER_TIMEOUT_NANOS && !isOwner(reporter));
    runElection(nowNanos);
    for (Reporter reporter : reporters.values()) {
      if (election.isContested()
          && reporter.report.candidacy().isIdle()
          && nowNanos - reporter.grantNanos >= Report.INTERVAL_NANOS
          && reporter.getOverdueNanos(nowNanos) < 2 * Report.IDLE_INTERVAL_NANOS) {
        sendGrant(reporter, Stamps.NONE, reporter.relays, nowNanos);
      }
    }
  }

  private void runElection(long nowNanos) {
    Reporter successor =
        election.selectSuccessor(grant.ownership(), owner, reporters.values(), nowNanos);
    if (successor != null && !isStoring) {
      isStoring = true;
      long cursor = successor.report.candidacy().standbyCursor();
      StoredGrant next =
          grant.transferTo(
              successor.peer,
              Election.hasValidCursor(successor, owner),
              context.getPosition().tick());
      context
          .grants()
          .storeGrant(
              region,
              next.encode(),
              () ->
                  durableTakeover =
                      durableNanos -> completeTakeover(next, successor, cursor, durableNanos));
    }
  }

  private void completeTakeover(StoredGrant next, Reporter successor, long cursor, long nowNanos) {
    Reporter deposed = owner;
    if (deposed != null) {
      deposed.deposedEnd = deposed.sender.getState().end();
    }
    suffixEnd = Report.NO_CURSOR;
    if (deposed != null
        && deposed.log.containsCursor(cursor)
        && successor.equals(reporters.get(successor.peer))) {
      List<Fill> suffix = new ArrayList<>();
      deposed.log.forEachAfter(cursor, _ -> true, (fill, _) -> suffix.add(fill));
      successor.log.append(LogRecord.Kind.SUFFIX, context.getPosition(), suffix, nowNanos);
      suffixEnd = successor.sender.getState().end();
    }
    grant = next;
    owner = reporters.get(grant.ownership().owner());
    context.observer().onLogEvents(region, FillObserver.LogEvent.GRANT, 1);
    isStoring = false;
    election = new Election();
    reporters
        .values()
        .forEach(reporter -> sendGrant(reporter, Stamps.NONE, reporter.relays, nowNanos));
  }

  private void sendGrant(Reporter reporter, long echoNanos, List<Address> relays, long nowNanos) {
    reporter.grantNanos = nowNanos;
    reporter.sender.sendSmallParity();
    boolean isOverloaded =
        reporter.sender.getSpareBytes(MAX_QUEUEING_NANOS) < 0
            || requests.getQueueingNanos() > MAX_QUEUEING_NANOS;
    long ownerRoundTripNanos =
        owner != null && owner.getOverdueNanos(nowNanos) < Report.SILENCE_NANOS
            ? Math.min(owner.report.candidacy().roundTripNanos(), Stamps.LEASE_NANOS)
            : Stamps.LEASE_NANOS;
    reporter.send(
        new Grant(
            context.shard(),
            context.getPosition().lineage().epoch(),
            reporter.peer.bootId(),
            nowNanos,
            echoNanos,
            reporter.sender.getState(),
            grant.ownership(),
            isOwner(reporter) ? grant.formerOwners() : List.of(),
            suffixEnd,
            election.isContested(),
            isOverloaded,
            ownerRoundTripNanos,
            isOwner(reporter) ? computeSilentOwnerMask(nowNanos) : 0),
        relays);
  }

  /** Lets each successor count a former owner's pause from its start, and not from the takeover. */
  private int computeSilentOwnerMask(long nowNanos) {
    int mask = 0;
    for (int index = 0; index < grant.formerOwners().size(); index++) {
      Reporter former = reporters.get(grant.formerOwners().get(index));
      long silenceNanos = former == null ? nowNanos - startNanos : former.getOverdueNanos(nowNanos);
      mask |= silenceNanos >= Grant.PAUSE_TIMEOUT_NANOS ? 1 << index : 0;
    }
    return mask;
  }

  private boolean isValid(Reporter reporter, LogMessage.Request request) {
    return request.generation() == grant.ownership().generation()
        && (request.isSplit() || isOwner(reporter))
        && request.logId() == reporter.logId
        && reporter.log.containsCursor(request.cursor());
  }

  private boolean isOwner(Reporter reporter) {
    return reporter.peer.equals(grant.ownership().owner());
  }
}
