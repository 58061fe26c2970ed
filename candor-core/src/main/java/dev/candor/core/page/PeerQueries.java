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
  private record QueryKey(Address sender, long id) {}

  private final class PeerQuery implements Renderer {
    final QueryKey key;
    @Nullable PageRead read;

    /** What the sender's next heartbeat gets. */
    PageMessage reply;

    Renderer.@Nullable Callback renderCallback;
    long activityNanos;
    boolean isClosed;

    PeerQuery(QueryKey key) {
      this.key = key;
      this.reply = new PageMessage.Pending(key.id);
    }

    @Override
    public void render(SealedTicks ticks, @Nullable Page expired, Renderer.Callback callback) {
      renderCallback = callback;
      reply = new PageMessage.Grant(key.id, ticks);
      context.send(key.sender, reply);
    }
  }

  private record Answer(PeerQuery query, PageResult result) {}

  private final PageContext context;
  private final PageScheduler scheduler;
  private final Map<QueryKey, PeerQuery> queries = new LinkedHashMap<>();
  private final ArrayDeque<Answer> unsentAnswers = new ArrayDeque<>();

  PeerQueries(PageContext context, PageScheduler scheduler) {
    this.context = context;
    this.scheduler = scheduler;
  }

  boolean isIdle() {
    return queries.isEmpty();
  }

  void onQuery(Address sender, PageMessage.Query message, long nowNanos) {
    QueryKey key = new QueryKey(sender, message.id());
    boolean isHeartbeat = queries.containsKey(key);
    PeerQuery query = queries.computeIfAbsent(key, PeerQuery::new);
    query.activityNanos = nowNanos;
    if (isHeartbeat) {
      context.send(sender, query.reply);
      return;
    }
    Consumer<PageResult> callback = result -> unsentAnswers.add(new Answer(query, result));
    query.read =
        scheduler.start(
            new PageRead.Client(
                PageRead.Kind.PEER, message.request(), List.of(), message.ticks(), query, callback),
            nowNanos);
  }

  void onRendered(Address sender, PageMessage.Outcome message, long nowNanos) {
    PeerQuery query = queries.get(new QueryKey(sender, message.id()));
    if (query != null) {
      close(query, message.outcome().addAge(nowNanos - query.activityNanos), nowNanos);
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
        queries.remove(key);
        context.send(
            key.sender, new PageMessage.Outcome(key.id, true, toOutcome(answer.result, nowNanos)));
      } else {
        unsentAnswers.add(answer);
      }
    }
    return !unsentAnswers.isEmpty();
  }

  private void close(PeerQuery query, RenderOutcome outcome, long nowNanos) {
    queries.remove(query.key);
    query.isClosed = true;
    if (query.read != null) {
      scheduler.cancel(query.read);
    }
    if (query.renderCallback != null) {
      query.renderCallback.onRendered(outcome, nowNanos);
    }
  }

  private static RenderOutcome toOutcome(PageResult result, long nowNanos) {
    return switch (result) {
      case PageResult.Served served -> {
        CachedPage page = served.page();
        yield page == null
            ? RenderOutcome.Unshared.WITHOUT_INPUTS
            : new RenderOutcome.Storable(page.getPage(), page.getAgeMillis(nowNanos));
      }
      case PageResult.Failed(PageFailure failure) -> new RenderOutcome.Failed(failure);
      case PageResult.Refused _ -> new RenderOutcome.Abandoned();
    };
  }
}
