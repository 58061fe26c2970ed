package dev.candor.core.fill;

import dev.candor.core.cache.Entry;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.node.Address;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the queries of other edges. */
final class OwnerService {
  static final int MAX_PENDING_COUNT = 131_072;

  /** An owner whose lease has this age, and that gets no fills either, gives its keys up. */
  private static final long BROKEN_STREAM_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long STREAM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** An owner that resumes from a pause usually has its stream back within this time. */
  private static final long LAPSED_STREAM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Other waiting snapshots may need versions this much older than the tick of a query. */
  private static final long SHARED_HISTORY_TICKS = 2_000;

  private record PeerQuery(
      AnswerOutbox.Client client, FillMessage.Target target, FillQuery query, long arrivalNanos) {}

  private final FillContext context;
  private final FillRouter router;
  private final AnswerOutbox outbox;
  private final ArrayDeque<PeerQuery> earlyQueries = new ArrayDeque<>();
  private long scannedRevision;
  private int pendingCount;

  OwnerService(FillContext context, FillRouter router, AnswerOutbox outbox) {
    this.context = context;
    this.router = router;
    this.outbox = outbox;
  }

  void onRequest(Address sender, FillMessage.Request request, long nowNanos) {
    var client = new AnswerOutbox.Client(sender, request.shard(), null);
    for (FillQuery query : request.queries()) {
      if (query.mode() == FillQuery.Mode.PING) {
        outbox.addEmpty(client, query.id(), FillStatus.OK, nowNanos);
      } else if (pendingCount >= MAX_PENDING_COUNT) {
        outbox.addEmpty(client, query.id(), FillStatus.OVERLOADED, nowNanos);
      } else {
        pendingCount++;
        processQuery(new PeerQuery(client, request.target(), query, nowNanos), nowNanos);
      }
    }
  }

  boolean isIdle() {
    return earlyQueries.isEmpty();
  }

  /**
   * Retries the queries that are ahead of this edge's streams, if one advanced or {@code isDue}.
   */
  void processEarlyQueries(boolean isDue, long nowNanos) {
    if (isDue || scannedRevision != context.state().getRevision()) {
      scannedRevision = context.state().getRevision();
      for (int remaining = earlyQueries.size(); remaining > 0; remaining--) {
        processQuery(earlyQueries.removeFirst(), nowNanos);
      }
    }
  }

  private void processQuery(PeerQuery peerQuery, long nowNanos) {
    FillQuery query = peerQuery.query;
    int shard = peerQuery.client.shard();
    ShardStream stream = context.state().getStream(shard);
    boolean isExact = query.mode() == FillQuery.Mode.EXACT;
    Entry held = context.store().find(query.key(), query.tick(), isExact);
    long waitNanos = nowNanos - peerQuery.arrivalNanos;
    boolean isLapsed = !stream.isLeaseLive(nowNanos) && waitNanos > LAPSED_STREAM_TIMEOUT_NANOS;
    boolean isJoined = stream.getReceivedTick() > 0;
    if (held != null) {
      answerQuery(peerQuery, FillStatus.OK, held, nowNanos);
    } else if (isLapsed
        && stream.getLeaseAgeNanos(nowNanos) > BROKEN_STREAM_NANOS
        && (!isJoined || router.isOriginFailing(shard, nowNanos))) {
      answerQuery(peerQuery, FillStatus.UNAVAILABLE, null, nowNanos);
    } else if (stream.getReceivedTick() >= query.tick()
        || (isLapsed && isJoined)
        || (context.store().getNewest(query.key()) == null
            && (isJoined
                ? stream.isLeaseLive(nowNanos)
                : peerQuery.target == FillMessage.Target.FORMER_OWNER))) {
      fetchEntry(peerQuery, nowNanos);
    } else if (waitNanos > STREAM_TIMEOUT_NANOS) {
      answerQuery(peerQuery, FillStatus.TIMED_OUT, null, nowNanos);
    } else {
      // The stream may yet show that the held version is current, which saves a fill.
      earlyQueries.add(peerQuery);
    }
  }

  private void fetchEntry(PeerQuery peerQuery, long nowNanos) {
    FillQuery query = peerQuery.query;
    Demand demand =
        new Demand(
            query.key(),
            peerQuery.client.shard(),
            query.tick(),
            query.mode() == FillQuery.Mode.EXACT,
            peerQuery.arrivalNanos + QUERY_TIMEOUT_NANOS);
    Fetcher.Callback callback =
        (status, entry, fetchedNanos) -> answerQuery(peerQuery, status, entry, fetchedNanos);
    switch (peerQuery.target) {
      case OWNER -> router.forward(demand, callback, nowNanos);
      case FORMER_OWNER ->
          router.fetchAsFormerOwner(peerQuery.client.address(), demand, callback, nowNanos);
      default -> router.fetchAsOwner(demand, callback, nowNanos);
    }
  }

  private void answerQuery(
      PeerQuery peerQuery, FillStatus status, @Nullable Entry entry, long nowNanos) {
    pendingCount--;
    FillQuery query = peerQuery.query;
    List<Entry> entries = entry == null ? List.of() : List.of(entry);
    FillStatus outcome = entry != null && entry.isHot() ? FillStatus.SUBSCRIBED : status;
    if (peerQuery.target == FillMessage.Target.FORMER_OWNER) {
      // The new owner needs every version, valid or not, to keep the origin from resending one.
      entries =
          context.store().listVersions(query.key(), query.tick() - SHARED_HISTORY_TICKS).reversed();
      boolean isBusy =
          status != FillStatus.UNAVAILABLE
              && router.contendFor(
                  peerQuery.client.address(), query.key(), peerQuery.client.shard());
      outcome = isBusy ? FillStatus.BUSY : FillStatus.OK;
    }
    if (entries.isEmpty()) {
      outbox.addEmpty(peerQuery.client, query.id(), outcome, nowNanos);
      return;
    }
    List<Fill> fills =
        Fill.createFills(
            entries.stream().map(held -> Fill.toStoredVersion(held, context.store())).toList(),
            query.heldVersions());
    outbox.add(
        peerQuery.client,
        new FillAnswer(query.id(), outcome, fills),
        context.state().getStream(peerQuery.client.shard()).getWitness(),
        nowNanos);
  }
}
