package dev.candor.core.origin.values;

import dev.candor.core.causal.Position;
import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillQuery;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.log.LogRecord;
import dev.candor.core.fill.log.LogSender;
import dev.candor.core.lease.Stamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Executes one region's requests. The region has at most one read of the store in progress, which
 * shares the store evenly among regions and leaves it to writes between reads.
 */
final class RequestQueue {
  private static final int MAX_QUEUED_COUNT = 16_384;
  private static final int MAX_READ_SIZE = 128;

  /** A queued request's objects, without its key's text. */
  private static final int OVERHEAD_BYTES = 256;

  private record Subject(Reporter reporter, String key) {}

  private record Queued(
      Subject subject, LogMessage.Request request, FillQuery query, long arrivalNanos) {}

  private final LeaderContext context;
  private final String region;
  private final BiPredicate<Reporter, LogMessage.Request> isValid;
  private final ObjLongConsumer<Reporter> beforeAnswer;

  /** A retransmission replaces its original, and keeps that one's position. */
  private final LinkedHashMap<Subject, Queued> queue = new LinkedHashMap<>();

  private long queuedBytes;
  private boolean isReading;
  private long queueingNanos;

  /** How many of the first requests are from a failed batch, and are read one at a time. */
  private int isolatedCount;

  /** Creates a queue that appends the answer to a request only while it {@code isValid}. */
  RequestQueue(
      LeaderContext context,
      String region,
      BiPredicate<Reporter, LogMessage.Request> isValid,
      ObjLongConsumer<Reporter> beforeAnswer) {
    this.context = context;
    this.region = region;
    this.isValid = isValid;
    this.beforeAnswer = beforeAnswer;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  boolean isReading() {
    return isReading;
  }

  /** Returns how long the last executed request was queued, or 0 if the queue is empty. */
  long getQueueingNanos() {
    return queue.isEmpty() ? 0 : queueingNanos;
  }

  void add(Reporter reporter, LogMessage.Request request, long nowNanos) {
    for (FillQuery query : request.queries()) {
      if (queue.size() < MAX_QUEUED_COUNT) {
        Subject subject = new Subject(reporter, query.key());
        int formerCount = queue.size();
        queue.compute(
            subject,
            (_, original) ->
                new Queued(
                    subject, request, query, original == null ? nowNanos : original.arrivalNanos));
        queuedBytes += (long) (queue.size() - formerCount) * estimateBytes(subject);
      }
    }
  }

  /** Starts the next read of the store, unless one is in progress. */
  void startRead(long nowNanos) {
    if (isReading || queue.isEmpty()) {
      return;
    }
    // An owner that asks for an older version after a pause may have had it, and dropped it.
    long oldestTick = context.getPosition().tick() - Copy.MAX_HISTORY_TICKS;
    List<Queued> batch = new ArrayList<>();
    List<ShardReader.Lookup> lookups = new ArrayList<>();
    int maxSize = isolatedCount > 0 ? 1 : MAX_READ_SIZE;
    while (!queue.isEmpty() && batch.size() < maxSize) {
      isolatedCount = Math.max(0, isolatedCount - 1);
      Queued queued = queue.sequencedValues().removeFirst();
      queuedBytes -= estimateBytes(queued.subject);
      long fromTick = selectFromTick(queued.query, oldestTick);
      queueingNanos = nowNanos - queued.arrivalNanos;
      // An answer that waits in the log for longer than a lease is fresh for no read.
      if (queueingNanos < Stamps.LEASE_NANOS
          && queued.subject.reporter.sender.getSpareBytes(Stamps.LEASE_NANOS) > 0) {
        batch.add(queued);
        lookups.add(new ShardReader.Lookup(queued.query.key(), fromTick));
      }
    }
    if (!batch.isEmpty()) {
      isReading = true;
      context.reader().read(lookups, result -> onRead(batch, result, nowNanos));
    }
  }

  /**
   * A request for a key that the region has not followed also gets the versions since its tick. The
   * snapshots that arrive during this round trip need them, and would otherwise take a second one.
   * A request below {@code oldestTick} gets the latest version, which its next attempt needs.
   */
  private static long selectFromTick(FillQuery query, long oldestTick) {
    return query.tick() >= oldestTick
            && (query.isExact()
                || query.heldVersions().stream().allMatch(held -> held.tick() < oldestTick))
        ? query.tick()
        : ShardReader.Lookup.LATEST;
  }

  /** A replaced version that is larger than a segment is sent only to a snapshot of its tick. */
  private static List<ShardReader.StoredVersion> selectVersions(
      FillQuery query, List<ShardReader.StoredVersion> versions) {
    List<ShardReader.StoredVersion> selected = new ArrayList<>(versions);
    selected.removeIf(
        stored ->
            !(query.isExact() && stored.value().version().tick() <= query.tick())
                && stored.currentThrough() < versions.getLast().currentThrough()
                && stored.value().getBodyLength() > LogSender.MAX_FRAGMENT_BYTES);
    return selected;
  }

  private void onRead(List<Queued> batch, ShardReader.@Nullable Result result, long nowNanos) {
    isReading = false;
    if (result == null) {
      // One damaged record fails its whole batch, and the owner would repeat them together.
      if (batch.size() > 1) {
        requeueRequests(batch);
        isolatedCount = batch.size();
      }
      return;
    }
    Map<Reporter, Map<String, Reply>> replies = new LinkedHashMap<>();
    for (int index = 0; index < result.versions().size(); index++) {
      Queued queued = batch.get(index);
      if (isValid.test(queued.subject.reporter, queued.request)) {
        replies
            .computeIfAbsent(queued.subject.reporter, _ -> new LinkedHashMap<>())
            .put(
                queued.query.key(),
                new Reply(
                    queued.query,
                    queued.request.cursor(),
                    selectVersions(queued.query, result.versions().get(index))));
      } else {
        context.observer().onLogEvents(region, FillObserver.LogEvent.DISCARDED_REQUEST, 1);
      }
    }
    requeueRequests(batch.subList(result.versions().size(), batch.size()));
    replies.keySet().forEach(reporter -> beforeAnswer.accept(reporter, nowNanos));
    Position position = new Position(result.seal().lineage(), result.seal().tick());
    replies.forEach(
        (reporter, byKey) ->
            reporter.log.append(
                LogRecord.Kind.ANSWER, position, createFills(reporter.log, byKey), nowNanos));
  }

  private void requeueRequests(List<Queued> requests) {
    for (Queued unread : requests.reversed()) {
      if (queue.putFirst(unread.subject, unread) == null) {
        queuedBytes += estimateBytes(unread.subject);
      }
    }
  }

  private static int estimateBytes(Subject subject) {
    return OVERHEAD_BYTES + subject.key.length();
  }

  private record Reply(FillQuery query, long cursor, List<ShardReader.StoredVersion> versions) {}

  /** Leaves out the versions that are in transit, and the bodies that the edge holds. */
  private List<Fill> createFills(ValueLog log, Map<String, Reply> replies) {
    long lowestCursor = replies.values().stream().mapToLong(Reply::cursor).min().orElseThrow();
    IntHashSet keyHashes = new IntHashSet(4 * replies.size());
    replies.keySet().forEach(key -> keyHashes.add(key.hashCode()));
    log.forEachAfter(
        lowestCursor,
        keyHashes::contains,
        (logged, end) -> {
          Reply reply = replies.get(logged.key());
          if (reply != null && end > reply.cursor) {
            reply.versions.removeIf(stored -> stored.value().version().equals(logged.getVersion()));
          }
        });
    List<Fill> fills = new ArrayList<>();
    for (Reply reply : replies.values()) {
      for (ShardReader.StoredVersion stored : reply.versions) {
        Fill fill = new Fill(reply.query.key(), stored, false);
        boolean isHeld = reply.query.heldVersions().contains(fill.getVersion());
        if (!isHeld || fill.getVersion().tick() <= reply.query.tick()) {
          fills.add(isHeld ? fill.omitBody() : fill);
          context.recordFill(
              region, fills.getLast(), FillObserver.Result.VALUE, reply.query.reason());
        }
      }
    }
    // A large value takes many segments, for which no small one of its batch should wait.
    fills.sort(
        Comparator.comparingInt(fill -> fill.estimateBytes() / LogSender.MAX_FRAGMENT_BYTES));
    return fills;
  }
}
