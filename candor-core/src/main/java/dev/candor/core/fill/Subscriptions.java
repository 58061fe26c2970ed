package dev.candor.core.fill;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.OriginResponder.ClientQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The hot keys that an origin pushes to their owners. A subscription is a query that keeps being
 * answered: with each new version, and with a confirmation while the key does not change. Its last
 * answer has a status other than {@link FillStatus#SUBSCRIBED}.
 */
final class Subscriptions {
  static final long TERM_NANOS = TimeUnit.MILLISECONDS.toNanos(2_500);

  private static final int MAX_COUNT_PER_REGION = 512;
  private static final long MAX_BYTES_PER_REGION_AND_SECOND = 8 << 20;

  /** A merged delta can invalidate a pushed version that is still current. */
  private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Subscription {
    final ClientQuery clientQuery;
    final long epoch;
    AnswerOutbox.Client client;
    long routeNumber;
    ShardReader.StoredVersion lastSent;
    long expiryNanos;

    Subscription(ClientQuery clientQuery, ShardReader.StoredVersion lastSent, long epoch) {
      this.clientQuery = clientQuery;
      this.client = clientQuery.client();
      this.lastSent = lastSent;
      this.epoch = epoch;
    }
  }

  /** One key, read once for all its subscribers. */
  private static final class HotKey {
    final List<Subscription> subscribers = new ArrayList<>();
    int keyId;
    boolean isChanged;
    long readNanos;
  }

  private static final class Budget {
    int subscriptionCount;
    long byteCount;
    long second;
  }

  private final ShardReader reader;
  private final OriginResponder responder;
  private final AnswerOutbox outbox;
  private final LinkedHashMap<String, HotKey> hotKeys = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Subscription> byQueryId = new Long2ObjectHashMap<>();
  private final Map<String, Budget> budgets = new HashMap<>();
  private boolean isScanDue;
  private boolean isReading;

  Subscriptions(ShardReader reader, OriginResponder responder, AnswerOutbox outbox) {
    this.reader = reader;
    this.responder = responder;
    this.outbox = outbox;
  }

  /** Subscribes the sender of {@code clientQuery}, unless its region's budget is spent. */
  boolean add(
      ClientQuery clientQuery, ShardReader.StoredVersion lastSent, long epoch, long nowNanos) {
    Budget budget = getBudget(clientQuery.region(), nowNanos);
    if (budget.subscriptionCount >= MAX_COUNT_PER_REGION
        || budget.byteCount > MAX_BYTES_PER_REGION_AND_SECOND
        || byQueryId.containsKey(clientQuery.query().id())) {
      return false;
    }
    budget.subscriptionCount++;
    Subscription subscription = new Subscription(clientQuery, lastSent, epoch);
    subscription.expiryNanos = nowNanos + TERM_NANOS;
    byQueryId.put(clientQuery.query().id(), subscription);
    HotKey hotKey = hotKeys.computeIfAbsent(clientQuery.query().key(), key -> new HotKey());
    hotKey.subscribers.add(subscription);
    // A tick may have been sealed since lastSent was read.
    hotKey.isChanged = true;
    return true;
  }

  void setExpiry(long queryId, long expiryNanos) {
    Subscription subscription = byQueryId.get(queryId);
    if (subscription != null) {
      subscription.expiryNanos = expiryNanos;
    }
  }

  /** Sends later pushes to {@code client}, unless a newer redirect overtook {@code redirect}. */
  void redirectPushes(FillQuery redirect, AnswerOutbox.Client client) {
    Subscription subscription = byQueryId.get(redirect.id());
    if (subscription != null && redirect.tick() > subscription.routeNumber) {
      subscription.routeNumber = redirect.tick();
      subscription.client = client;
    }
  }

  void onSealed(Delta delta) {
    for (HotKey hotKey : hotKeys.values()) {
      hotKey.isChanged = hotKey.isChanged || delta.keyIds().contains(hotKey.keyId);
    }
    isScanDue = !hotKeys.isEmpty();
  }

  void pushChanges(long nowNanos) {
    if (!isScanDue || isReading) {
      return;
    }
    isScanDue = false;
    List<ShardReader.Lookup> lookups = new ArrayList<>();
    hotKeys.forEach(
        (key, hotKey) -> {
          if (hotKey.isChanged || nowNanos - hotKey.readNanos >= CONFIRMATION_INTERVAL_NANOS) {
            hotKey.isChanged = false;
            hotKey.readNanos = nowNanos;
            long fromTick = ShardReader.Lookup.LATEST;
            for (Subscription subscription : hotKey.subscribers) {
              fromTick = Math.min(fromTick, subscription.lastSent.currentThrough());
            }
            lookups.add(new ShardReader.Lookup(key, fromTick));
          }
        });
    if (!lookups.isEmpty()) {
      isReading = true;
      reader.read(lookups, result -> onRead(lookups, result, nowNanos));
    }
  }

  private void onRead(
      List<ShardReader.Lookup> lookups, ShardReader.@Nullable Result result, long nowNanos) {
    isReading = false;
    for (int index = 0; index < lookups.size(); index++) {
      String key = lookups.get(index).key();
      HotKey hotKey = Objects.requireNonNull(hotKeys.get(key));
      if (result != null && index >= result.versions().size()) {
        hotKey.isChanged = true;
        isScanDue = true;
        continue;
      }
      // The keys that a partial read left out come first in the next one.
      hotKeys.putLast(key, hotKey);
      for (Iterator<Subscription> iterator = hotKey.subscribers.iterator(); iterator.hasNext(); ) {
        Subscription subscription = iterator.next();
        if (pushVersions(subscription, result, index, nowNanos)) {
          // A create or delete changes the ID, and the new one was not being watched.
          hotKey.isChanged |= hotKey.keyId != subscription.lastSent.keyId();
          hotKey.keyId = subscription.lastSent.keyId();
        } else {
          iterator.remove();
          byQueryId.remove(subscription.clientQuery.query().id());
          getBudget(subscription.clientQuery.region(), nowNanos).subscriptionCount--;
        }
      }
      if (hotKey.subscribers.isEmpty()) {
        hotKeys.remove(key);
      }
    }
  }

  /** Sends what the subscriber lacks, and returns whether the subscription continues. */
  private boolean pushVersions(
      Subscription subscription, ShardReader.@Nullable Result result, int index, long nowNanos) {
    ClientQuery clientQuery = subscription.clientQuery;
    if (result == null || result.seal().lineage().epoch() != subscription.epoch) {
      outbox.addEmpty(
          subscription.client, clientQuery.query().id(), FillStatus.UNAVAILABLE, nowNanos);
      return false;
    }
    List<ShardReader.StoredVersion> versions = new ArrayList<>(result.versions().get(index));
    versions.removeIf(stored -> stored.currentThrough() <= subscription.lastSent.currentThrough());
    if (versions.isEmpty()) {
      return true;
    }
    List<Fill> fills =
        responder.createPush(clientQuery, versions, subscription.lastSent.value().version());
    subscription.lastSent = versions.getLast();
    Budget budget = getBudget(clientQuery.region(), nowNanos);
    boolean isContinued =
        nowNanos < subscription.expiryNanos && budget.byteCount <= MAX_BYTES_PER_REGION_AND_SECOND;
    FillAnswer answer =
        new FillAnswer(
            clientQuery.query().id(), isContinued ? FillStatus.SUBSCRIBED : FillStatus.OK, fills);
    budget.byteCount += answer.estimateBytes();
    outbox.add(
        subscription.client,
        answer,
        new Position(result.seal().lineage(), result.seal().tick()),
        nowNanos);
    return isContinued;
  }

  private Budget getBudget(String region, long nowNanos) {
    Budget budget = budgets.computeIfAbsent(region, key -> new Budget());
    long second = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
    if (budget.second < second) {
      budget.second = second;
      budget.byteCount = 0;
    }
    return budget;
  }
}
