package dev.candor.core.loop;

import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.read.ShardBudget;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.FillStatus;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Answers other edges' queries on one loop. A query for a version that is still current here waits
 * briefly for a stream that is behind the asker's. A version that is not held is fetched by the
 * control thread, so that the region asks the leader once.
 */
final class QueryResponder {
  /**
   * About three deltas. After a longer lag the asker's control thread takes the read, because it
   * can confirm a version with its own stream.
   */
  static final long MAX_LAG_TICKS = 30;

  static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(MAX_LAG_TICKS);

  /**
   * A holder whose stream is further behind may have lost it, and fetches nothing for the query.
   */
  static final long MAX_FETCHED_LAG_TICKS = TimeUnit.NANOSECONDS.toMillis(Stamps.LEASE_NANOS);

  static final int SHARED_WAITING_COUNT = 16_384;

  private record EarlyQuery(Address asker, LoopMessage.Query query, long expiryNanos) {}

  private final LoopContext context;
  private final Network network;
  private final ControlClient control;
  private final ShardBudget budget;
  private final ArrayDeque<EarlyQuery> earlyQueries = new ArrayDeque<>(0);

  QueryResponder(LoopContext context, Network network, ControlClient control) {
    this.context = context;
    this.network = network;
    this.control = control;
    budget = new ShardBudget(context.topology().shardCount(), SHARED_WAITING_COUNT);
  }

  boolean hasEarlyQueries() {
    return !earlyQueries.isEmpty();
  }

  /** Returns the time by which {@link #retryEarlyQueries} must run. */
  long getExpiryNanos() {
    return earlyQueries.isEmpty() ? Long.MAX_VALUE : earlyQueries.getFirst().expiryNanos;
  }

  void onQuery(Address asker, LoopMessage.Query query, long nowNanos) {
    int shard = query.shard();
    // An asker with other placement rules or an outdated route learns so on the control path.
    if (shard >= context.topology().shardCount()
        || query.routeStamp() < context.routes().get().getRouteStamp(shard)
        || context.topology().getShard(query.key()) != shard) {
      sendRefusal(asker, query, false);
      return;
    }
    // The lookup can use a later tick, never an earlier one.
    long lagTicks = query.tick() - context.state().getStream(shard).getReceivedTick();
    if (tryAnswer(asker, query)) {
      return;
    }
    boolean awaitsStream = lagTicks > 0 && mayStreamAnswer(query);
    if (awaitsStream && lagTicks > MAX_LAG_TICKS) {
      leaveToAsker(asker, query);
    } else if (!budget.tryAcquire(shard, 1)) {
      sendRefusal(asker, query, true);
    } else if (awaitsStream) {
      earlyQueries.add(new EarlyQuery(asker, query, nowNanos + MAX_LAG_NANOS));
    } else {
      fetchOnControl(asker, query);
    }
  }

  void retryEarlyQueries(long nowNanos) {
    for (int remaining = earlyQueries.size(); remaining > 0; remaining--) {
      EarlyQuery early = earlyQueries.removeFirst();
      LoopMessage.Query query = early.query;
      if (context.state().getStream(query.shard()).getReceivedTick() >= query.tick()) {
        if (tryAnswer(early.asker, query)) {
          budget.release(query.shard(), 1);
        } else {
          fetchOnControl(early.asker, query);
        }
      } else if (nowNanos >= early.expiryNanos) {
        budget.release(query.shard(), 1);
        leaveToAsker(early.asker, query);
      } else {
        earlyQueries.add(early);
      }
    }
  }

  private boolean tryAnswer(Address asker, LoopMessage.Query query) {
    LoopMessage.Answer answer = findAnswer(query, query.tick());
    if (answer != null) {
      sendAnswer(asker, query, answer);
    }
    return answer != null;
  }

  /**
   * Returns a version that is current through {@code minTick}, or null.
   *
   * <p>A new history is published while the received tick is 0, which it stays until the old
   * versions are dropped. A version between two loads of one chain therefore belongs to that chain.
   */
  @SuppressWarnings("ReferenceEquality")
  private LoopMessage.@Nullable Answer findAnswer(LoopMessage.Query query, long minTick) {
    ShardStream stream = context.state().getStream(query.shard());
    EpochChain chain = stream.getChain();
    if (chain == null || stream.getReceivedTick() == 0) {
      return null;
    }
    StoredVersion held = context.heldValues().findVersion(query.shard(), query.key(), minTick);
    return held == null || held.currentThrough() < minTick || stream.getChain() != chain
        ? null
        : createAnswer(query, chain, held);
  }

  /** Returns false if no later delta can make a held version answer {@code query}. */
  private boolean mayStreamAnswer(LoopMessage.Query query) {
    long receivedTick = context.state().getStream(query.shard()).getReceivedTick();
    StoredVersion held = context.heldValues().findVersion(query.shard(), query.key(), query.tick());
    return query.tick() - receivedTick > MAX_FETCHED_LAG_TICKS
        || (held != null && held.currentThrough() >= receivedTick);
  }

  /**
   * The packet of the refusal also carries the version that is current as far as this stream has
   * come. The asker's stream usually confirms it, which saves a second query.
   */
  private void leaveToAsker(Address asker, LoopMessage.Query query) {
    long receivedTick = context.state().getStream(query.shard()).getReceivedTick();
    LoopMessage.Answer answer = findAnswer(query, receivedTick);
    if (answer != null && fitsDatagram(answer)) {
      network.send(asker, answer);
    }
    sendRefusal(asker, query, false);
  }

  /** Releases the query's budget at its end. Without a version, the asker's own timeout applies. */
  private void fetchOnControl(Address asker, LoopMessage.Query query) {
    if (!control.hasCapacity()) {
      budget.release(query.shard(), 1);
      sendRefusal(asker, query, true);
      return;
    }
    control.fetch(
        new FetchRequest(query.key(), query.shard(), query.tick(), query.isExact(), Long.MAX_VALUE),
        (status, chain, stored, _) -> {
          budget.release(query.shard(), 1);
          if (stored != null && chain != null) {
            sendAnswer(asker, query, createAnswer(query, chain, stored));
          } else if (status == FillStatus.OVERLOADED) {
            sendRefusal(asker, query, true);
          }
        });
  }

  private void sendAnswer(Address asker, LoopMessage.Query query, LoopMessage.Answer answer) {
    if (fitsDatagram(answer)) {
      network.send(asker, answer);
    } else {
      sendRefusal(asker, query, false);
    }
  }

  private static boolean fitsDatagram(LoopMessage.Answer answer) {
    return LoopMessage.Answer.canCarry(answer.fill().key(), answer.fill().stored().value());
  }

  private static LoopMessage.Answer createAnswer(
      LoopMessage.Query query, EpochChain chain, StoredVersion stored) {
    return new LoopMessage.Answer(
        query.loopIndex(),
        query.shard(),
        chain.incarnation(),
        chain.getCurrentEpoch(),
        new Fill(query.key(), stored, false));
  }

  private void sendRefusal(Address asker, LoopMessage.Query query, boolean isOverloaded) {
    network.send(
        asker,
        new LoopMessage.Refusal(
            query.loopIndex(), query.shard(), query.key(), query.tick(), isOverloaded));
  }
}
