package dev.candor.core.page;

import dev.candor.core.node.Address;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the page queries of other edges. Each is a read whose renderer is the asking edge. */
final class PeerQueries {
  /** Beyond it, a query's sender turns to another owner. */
  private static final long MAX_REQUEST_BYTES = 16 << 20;

  /** Exceeds the difference between the rates of two nodes' clocks. */
  private static final double MAX_DRIFT_RATIO = 0.2;

  private record QueryKey(Address sender, long id) {}

  private final class PeerQuery implements Renderer {
    final QueryKey key;
    final int weight;
    final long startNanos;
    @Nullable PageRead read;

    /** What the sender's next heartbeat gets. */
    PageMessage reply;

    Renderer.@Nullable Callback renderCallback;
    long activityNanos;

    /** A lower bound of the sender's clock minus this edge's. */
    long offsetNanos = Long.MIN_VALUE;

    boolean hasFollowers;
    boolean isClosed;

    PeerQuery(QueryKey key, int weight, long startNanos) {
      this.startNanos = startNanos;
      this.key = key;
      this.weight = weight;
      this.reply = new PageMessage.Pending(key.id);
    }

    @Override
    public void render(SealedTicks ticks, @Nullable Page expired, Renderer.Callback callback) {
      renderCallback = callback;
      reply = new PageMessage.Grant(key.id, ticks, pollNanos, hasFollowers);
      context.send(key.sender, reply);
    }

    @Override
    public void setHasFollowers(boolean hasFollowers) {
      this.hasFollowers = hasFollowers;
      if (reply instanceof PageMessage.Grant grant) {
        reply = new PageMessage.Grant(key.id, grant.ticks(), grant.sentNanos(), hasFollowers);
      }
    }
  }

  private record Answer(PeerQuery query, PageResult result) {}

  private final PageContext context;
  private final PageScheduler scheduler;
  private final Map<QueryKey, PeerQuery> queries = new LinkedHashMap<>();
  private final ArrayDeque<Answer> unsentAnswers = new ArrayDeque<>();

  private long requestBytes;
  private long pollNanos;

  PeerQueries(PageContext context, PageScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  boolean isIdle() {
    return queries.isEmpty();
  }

  /** Notes the time for the grants of the present poll. */
  void startPoll(long nowNanos) {
    pollNanos = nowNanos;
  }

  void onQuery(Address sender, PageMessage.Query message, long nowNanos) {
    QueryKey key = new QueryKey(sender, message.id());
    boolean isHeartbeat = queries.containsKey(key);
    if (!isHeartbeat && requestBytes >= MAX_REQUEST_BYTES) {
      context.send(sender, new PageMessage.Outcome(key.id, true, new RenderOutcome.Abandoned(), 0));
      return;
    }
    PeerQuery query =
        queries.computeIfAbsent(
            key, _ -> new PeerQuery(key, message.request().getWeight(), nowNanos));
    query.offsetNanos = Math.max(query.offsetNanos, message.sentNanos() - nowNanos);
    query.activityNanos = nowNanos;
    if (isHeartbeat) {
      context.send(sender, query.reply);
      return;
    }
    requestBytes += query.weight;
    Consumer<PageResult> callback = result -> unsentAnswers.add(new Answer(query, result));
    query.read =
        scheduler.start(
            new PageRead.Client(
                PageRead.Kind.PEER,
                message.request(),
                List.of(),
                message.ticks(),
                sender,
                query,
                callback),
            nowNanos);
  }

  void onRendered(Address sender, PageMessage.Outcome message, long nowNanos) {
    PeerQuery query = queries.get(new QueryKey(sender, message.id()));
    if (query != null) {
      // A time in the future is on the clock of this edge's previous run, so the page's age is
      // unknown.
      boolean hasAge =
          message.sentNanos() - nowNanos <= MAX_DRIFT_RATIO * (nowNanos - query.startNanos);
      close(
          query,
          hasAge ? message.getAgedOutcome(nowNanos) : new RenderOutcome.Abandoned(),
          nowNanos);
    }
  }

  void checkTimeouts(long nowNanos) {
    queries.values().stream()
        .filter(query -> nowNanos - query.activityNanos > PageContext.SILENCE_TIMEOUT_NANOS)
        .toList()
        .forEach(query -> close(query, new RenderOutcome.Abandoned(), nowNanos));
  }

  /** Sends the answers that the links take, and returns whether any is left. */
  boolean sendAnswers(long nowNanos) {
    for (int remaining = unsentAnswers.size(); remaining > 0; remaining--) {
      Answer answer = unsentAnswers.removeFirst();
      QueryKey key = answer.query.key;
      if (answer.query.isClosed) {
        continue;
      }
      if (context.environment().network().isWritable(key.sender, Lane.FILL)) {
        remove(answer.query);
        context.send(
            key.sender,
            new PageMessage.Outcome(
                key.id, true, toOutcome(answer, nowNanos), nowNanos + answer.query.offsetNanos));
      } else {
        unsentAnswers.add(answer);
      }
    }
    return !unsentAnswers.isEmpty();
  }

  private void close(PeerQuery query, RenderOutcome outcome, long nowNanos) {
    remove(query);
    query.isClosed = true;
    if (query.read != null) {
      scheduler.cancel(query.read);
    }
    if (query.renderCallback != null) {
      query.renderCallback.onRendered(outcome, nowNanos);
    }
  }

  private void remove(PeerQuery query) {
    queries.remove(query.key);
    requestBytes -= query.weight;
  }

  private static RenderOutcome toOutcome(Answer answer, long nowNanos) {
    PageRead read = answer.query.read;
    return switch (answer.result) {
      case PageResult.Served served
          when served.page() == null
              ? read != null && read.isOversized()
              : served.page().getPage().isOversized() ->
          new RenderOutcome.Oversized();
      case PageResult.Served served -> {
        CachedPage page = served.page();
        yield page == null
            ? new RenderOutcome.Unshared(List.of(), read != null && read.isUnsharedByError())
            : new RenderOutcome.Storable(page.getPage(), page.getAgeMillis(nowNanos));
      }
      case PageResult.Failed(PageFailure failure) -> new RenderOutcome.Failed(failure);
      case PageResult.Refused _ -> new RenderOutcome.Abandoned();
    };
  }
}
