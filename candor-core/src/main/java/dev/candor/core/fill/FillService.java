package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.OriginResponder.ClientQuery;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The origin's side of fills.
 *
 * <p>Each owner has a queue and at most one read of the store in progress. That shares the store
 * evenly among owners, leaves it to writes between reads, and answers each owner's queries in
 * order. A region's queues have one limit, in length and in time, past which queries are refused.
 */
public final class FillService implements StateMachine {
  static final int MAX_QUEUED_PER_REGION = 16_384;

  private static final int MAX_READ_SIZE = 128;
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A version that was replaced longer ago is fresh for no read. An owner that asks for one after a
   * pause may have had it, because it pins replaced versions only briefly.
   */
  private static final long MAX_HISTORY_TICKS = 1_000;

  private static final class OwnerQueue {
    final ArrayDeque<ClientQuery> queries = new ArrayDeque<>();
    long epoch;
    boolean isReading;
  }

  private final ShardReader reader;
  private final AnswerOutbox outbox;
  private final OriginResponder responder;
  private final Subscriptions subscriptions;
  private final Map<AnswerOutbox.Client, OwnerQueue> queues = new LinkedHashMap<>();
  private final DuplicateFilter duplicates = new DuplicateFilter();
  private final Map<String, Integer> queuedByRegion = new HashMap<>();

  public FillService(Network network, ShardReader reader, FillObserver observer) {
    this.reader = reader;
    outbox = new AnswerOutbox(network);
    responder = new OriginResponder(observer);
    subscriptions = new Subscriptions(reader, responder, outbox);
  }

  /** Notes which keys a sealed delta changed. The next poll pushes the subscribed ones. */
  public void onSealed(Delta delta) {
    responder.onSealed(delta);
    subscriptions.onSealed(delta);
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!(message instanceof FillMessage.Request request)) {
      return;
    }
    var client = new AnswerOutbox.Client(sender.address(), request.shard(), request.relayedFor());
    OwnerQueue queue = queues.computeIfAbsent(client, key -> new OwnerQueue());
    queue.epoch = request.epoch();
    Address owner = Objects.requireNonNullElse(request.relayedFor(), sender.address());
    for (FillQuery query : request.queries()) {
      if (query.mode() == FillQuery.Mode.RENEW) {
        subscriptions.setExpiry(query.id(), nowNanos + Subscriptions.TERM_NANOS);
      } else if (query.mode() == FillQuery.Mode.REDIRECT) {
        subscriptions.redirectPushes(query, client);
      } else if (query.mode() == FillQuery.Mode.CANCEL) {
        subscriptions.setExpiry(query.id(), nowNanos);
      } else if (query.mode() == FillQuery.Mode.BARRIER || duplicates.addQuery(owner, query.id())) {
        enqueueQuery(queue, new ClientQuery(client, request.region(), query, nowNanos));
      }
    }
  }

  private void enqueueQuery(OwnerQueue queue, ClientQuery clientQuery) {
    if (queuedByRegion.getOrDefault(clientQuery.region(), 0) >= MAX_QUEUED_PER_REGION) {
      answerEmpty(clientQuery, FillStatus.OVERLOADED, clientQuery.arrivalNanos());
    } else {
      queuedByRegion.merge(clientQuery.region(), 1, Integer::sum);
      queue.queries.add(clientQuery);
    }
  }

  @Override
  public long poll(long nowNanos) {
    queues.entrySet().removeIf(entry -> drainQueue(entry.getKey(), entry.getValue(), nowNanos));
    subscriptions.pushChanges(nowNanos);
    long deadlineNanos = outbox.flush(nowNanos);
    for (Map.Entry<AnswerOutbox.Client, OwnerQueue> entry : queues.entrySet()) {
      if (!entry.getValue().isReading && !outbox.isCongested(entry.getKey())) {
        return nowNanos;
      }
    }
    return deadlineNanos;
  }

  /** Starts the queue's next read if it can, and returns whether the queue is idle. */
  private boolean drainQueue(AnswerOutbox.Client client, OwnerQueue queue, long nowNanos) {
    while (!queue.isReading && !queue.queries.isEmpty() && !outbox.isCongested(client)) {
      List<ClientQuery> batch = takeBatch(queue, nowNanos);
      if (!batch.isEmpty()) {
        queue.isReading = true;
        reader.read(
            batch.stream().map(clientQuery -> createLookup(clientQuery.query())).toList(),
            result -> {
              queue.isReading = false;
              int answeredCount = result == null ? batch.size() : result.versions().size();
              answerBatch(batch.subList(0, answeredCount), result, nowNanos);
              for (ClientQuery clientQuery :
                  batch.subList(answeredCount, batch.size()).reversed()) {
                queuedByRegion.merge(clientQuery.region(), 1, Integer::sum);
                queue.queries.addFirst(clientQuery);
              }
            });
      }
    }
    return !queue.isReading && queue.queries.isEmpty();
  }

  private List<ClientQuery> takeBatch(OwnerQueue queue, long nowNanos) {
    ShardReader.Seal seal = reader.getSeal();
    List<ClientQuery> batch = new ArrayList<>();
    while (!queue.queries.isEmpty() && batch.size() < MAX_READ_SIZE) {
      ClientQuery clientQuery = queue.queries.getFirst();
      boolean isBarrier = clientQuery.query().mode() == FillQuery.Mode.BARRIER;
      if (isBarrier && !batch.isEmpty()) {
        break;
      }
      queue.queries.removeFirst();
      queuedByRegion.computeIfPresent(
          clientQuery.region(), (region, count) -> count == 1 ? null : count - 1);
      if (isBarrier) {
        answerEmpty(clientQuery, FillStatus.OK, nowNanos);
      } else if (seal == null || seal.lineage().epoch() != queue.epoch) {
        answerEmpty(clientQuery, FillStatus.UNAVAILABLE, nowNanos);
      } else if (nowNanos - clientQuery.arrivalNanos() > QUEUE_TIMEOUT_NANOS) {
        answerEmpty(clientQuery, FillStatus.OVERLOADED, nowNanos);
      } else {
        batch.add(clientQuery);
      }
    }
    return batch;
  }

  private void answerBatch(
      List<ClientQuery> batch, ShardReader.@Nullable Result result, long nowNanos) {
    if (result == null) {
      batch.forEach(clientQuery -> answerEmpty(clientQuery, FillStatus.UNAVAILABLE, nowNanos));
      return;
    }
    Position position = new Position(result.seal().lineage(), result.seal().tick());
    List<Map.Entry<AnswerOutbox.Client, FillAnswer>> answers = new ArrayList<>();
    for (int index = 0; index < batch.size(); index++) {
      ClientQuery clientQuery = batch.get(index);
      List<ShardReader.StoredVersion> versions = result.versions().get(index);
      boolean isSubscribed =
          clientQuery.query().mode() == FillQuery.Mode.SUBSCRIBE
              && subscriptions.add(
                  clientQuery, versions.getLast(), position.lineage().epoch(), nowNanos);
      FillAnswer answer =
          new FillAnswer(
              clientQuery.query().id(),
              isSubscribed ? FillStatus.SUBSCRIBED : FillStatus.OK,
              responder.createReply(clientQuery, versions));
      answers.add(Map.entry(clientQuery.client(), answer));
    }
    // A batch has no barrier, so its small answers may overtake the large ones.
    answers.sort(Map.Entry.comparingByValue(Comparator.comparing(FillAnswer::isLarge)));
    answers.forEach(entry -> outbox.add(entry.getKey(), entry.getValue(), position, nowNanos));
  }

  private void answerEmpty(ClientQuery clientQuery, FillStatus status, long nowNanos) {
    outbox.addEmpty(clientQuery.client(), clientQuery.query().id(), status, nowNanos);
  }

  private ShardReader.Lookup createLookup(FillQuery query) {
    long oldestTick = Objects.requireNonNull(reader.getSeal()).tick() - MAX_HISTORY_TICKS;
    return new ShardReader.Lookup(
        query.key(),
        query.mode() == FillQuery.Mode.LATEST
            ? ShardReader.Lookup.LATEST
            : Math.max(query.tick(), oldestTick));
  }
}
