package dev.candor.core.page;

import dev.candor.client.Version;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.page.PageMessage.Intent.Phase;
import dev.candor.core.read.ReadResult;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes the purges that follow unsafe requests, and the intents that precede them. */
final class PurgeClient {
  /** Any response may name a tag of the shard that is behind, so this limit is for all shards. */
  static final long MAX_UNSENT_BYTES = 16 << 20;

  static final int MAX_LOST_PATH_COUNT = 16_384;
  private static final long LOST_RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final PageContext context;
  private final Map<Integer, PurgeQueue> queues = new TreeMap<>();

  /** The shards whose last purge was confirmed through another edge. */
  private final BitSet detouredShards = new BitSet();

  private final Set<PurgeIntent> renewedIntents = new LinkedHashSet<>();

  /** Those that a queue's callback has ended. Their messages follow when the queue has returned. */
  private final ArrayDeque<PurgeIntent> endedIntents = new ArrayDeque<>();

  /** By key, the latest intent whose response was lost. A restarted origin has forgotten those. */
  private final Map<String, PurgeIntent> lostIntents = new LinkedHashMap<>();

  private final LatePurges latePurges = new LatePurges();
  private long nextRequestId;

  PurgeClient(PageContext context) {
    this.context = context;
    nextRequestId = context.environment().self().bootId();
  }

  void purge(String key, Consumer<@Nullable Version> callback, long nowNanos) {
    getQueue(key).add(key, callback, nowNanos);
  }

  void registerIntent(
      PurgeIntent intent, Consumer<ReadResult.@Nullable Cause> callback, long nowNanos) {
    if (queues.values().stream().mapToLong(PurgeQueue::getUnsentBytes).sum() >= MAX_UNSENT_BYTES
        || lostIntents.size() >= MAX_LOST_PATH_COUNT) {
      callback.accept(ReadResult.Cause.OVERLOADED);
      return;
    }
    intent.unconfirmedCount = 1 + intent.tagIntents.size();
    Consumer<@Nullable Version> listener =
        version -> {
          intent.isRefused |= version == null;
          if (--intent.unconfirmedCount == 0) {
            if (intent.isRefused) {
              endedIntents.add(intent);
            }
            callback.accept(intent.isRefused ? ReadResult.Cause.SHARD_UNREACHABLE : null);
          }
        };
    beginIntent(intent, listener, nowNanos);
    intent.tagIntents.forEach(tagIntent -> beginIntent(tagIntent, listener, nowNanos));
  }

  void completeIntent(
      PurgeIntent intent,
      List<String> responseKeys,
      Consumer<@Nullable Version> callback,
      long nowNanos) {
    intent.deadlineNanos = nowNanos + EdgePages.PURGE_TIMEOUT_NANOS;
    intent.tagIntents.forEach(tagIntent -> tagIntent.deadlineNanos = intent.deadlineNanos);
    intent.unconfirmedCount = 1 + responseKeys.size();
    if (!responseKeys.isEmpty()) {
      sendIntent(intent, Phase.ANSWER, responseKeys, _ -> {}, nowNanos);
    }
    Consumer<@Nullable Version> listener =
        version -> {
          if (version != null && --intent.unconfirmedCount == 0) {
            endedIntents.add(intent);
          }
          callback.accept(version);
        };
    purge(intent.key, listener, nowNanos);
    responseKeys.forEach(key -> purge(key, listener, nowNanos));
  }

  void cancelIntent(PurgeIntent intent, long nowNanos) {
    renewedIntents.remove(intent);
    if (intent.isResponseLost) {
      intent.deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(intent.timeoutMillis);
      renewLostIntent(intent, nowNanos);
      lostIntents.put(intent.key, intent);
    }
    sendIntent(intent, Phase.END, List.of(), _ -> {}, nowNanos);
    if (!intent.isResponseLost) {
      intent.tagIntents.forEach(tagIntent -> cancelIntent(tagIntent, nowNanos));
    }
  }

  void abandonIntent(PurgeIntent intent, long nowNanos) {
    intent.isResponseLost = true;
    completeIntent(intent, List.of(), _ -> {}, nowNanos);
    intent.tagIntents.forEach(tagIntent -> abandonIntent(tagIntent, nowNanos));
  }

  /** Makes one attempt for an edge that cannot reach the origin itself. */
  void relay(Address sender, PageMessage.Purge message, long nowNanos) {
    Consumer<@Nullable Version> callback =
        version -> {
          if (version != null) {
            context.send(sender, new PageMessage.Purged(message.id(), version));
          }
        };
    if (message.relayCount() < LogMessage.Detour.MAX_RELAY_COUNT) {
      getQueue(message.key()).relay(message, callback, nowNanos);
    }
  }

  void onPurged(Peer sender, PageMessage.Purged message, long nowNanos) {
    PurgeQueue queue = queues.get(message.version().shard());
    if (queue != null && (queue.onPurged(message, nowNanos) || sender.role() == Role.ORIGIN)) {
      detouredShards.set(message.version().shard(), sender.role() == Role.EDGE);
    }
    cancelEndedIntents(nowNanos);
  }

  boolean isIdle() {
    for (PurgeQueue queue : queues.values()) {
      if (!queue.isIdle()) {
        return false;
      }
    }
    return renewedIntents.isEmpty();
  }

  boolean hasLostIntents() {
    return !lostIntents.isEmpty() || !latePurges.isEmpty();
  }

  void checkTimeouts(long nowNanos) {
    queues.values().forEach(queue -> queue.checkTimeouts(nowNanos));
    cancelEndedIntents(nowNanos);
    checkLostIntents(nowNanos);
    latePurges.purgeDueKeys(key -> purge(key, _ -> {}, nowNanos), nowNanos);
    renewedIntents.removeIf(intent -> nowNanos >= intent.deadlineNanos);
    for (PurgeIntent intent : renewedIntents) {
      if (nowNanos >= intent.renewalNanos) {
        sendIntent(intent, Phase.RENEW, List.of(), _ -> {}, nowNanos);
      }
    }
  }

  private void beginIntent(
      PurgeIntent intent, Consumer<@Nullable Version> callback, long nowNanos) {
    intent.requestId = nextRequestId++;
    renewedIntents.add(intent);
    sendIntent(intent, Phase.BEGIN, List.of(), callback, nowNanos);
  }

  /** The last purge covers a time in which no origin ran. */
  private void checkLostIntents(long nowNanos) {
    for (var intents = lostIntents.values().iterator(); intents.hasNext(); ) {
      PurgeIntent intent = intents.next();
      if (nowNanos >= intent.deadlineNanos) {
        intents.remove();
        purge(intent.key, _ -> {}, nowNanos);
        latePurges.addKey(intent.key, nowNanos);
      } else if (nowNanos >= intent.renewalNanos) {
        renewLostIntent(intent, nowNanos);
      }
    }
  }

  private void renewLostIntent(PurgeIntent intent, long nowNanos) {
    intent.renewalNanos = nowNanos + LOST_RENEWAL_NANOS;
    int remainingMillis = (int) TimeUnit.NANOSECONDS.toMillis(intent.deadlineNanos - nowNanos);
    var message =
        new PageMessage.Intent(
            context.environment().self().address(),
            PageMessage.Intent.LOST_RESPONSES_ID,
            Phase.RENEW,
            remainingMillis);
    getQueue(intent.key).sendIntent(intent.key, message, _ -> {}, nowNanos);
  }

  private void cancelEndedIntents(long nowNanos) {
    while (!endedIntents.isEmpty()) {
      cancelIntent(endedIntents.remove(), nowNanos);
    }
  }

  private void sendIntent(
      PurgeIntent intent,
      Phase phase,
      List<String> responseKeys,
      Consumer<@Nullable Version> callback,
      long nowNanos) {
    intent.renewalNanos = nowNanos + PageContext.HEARTBEAT_NANOS;
    var message =
        new PageMessage.Intent(
            context.environment().self().address(),
            intent.requestId,
            phase,
            intent.timeoutMillis,
            responseKeys);
    getQueue(intent.key).sendIntent(intent.key, message, callback, nowNanos);
  }

  private PurgeQueue getQueue(String key) {
    return queues.computeIfAbsent(
        context.environment().topology().getShard(key),
        shard ->
            new PurgeQueue(
                context.environment().self().bootId(),
                (purge, attemptIndex) -> send(shard, purge, attemptIndex)));
  }

  /**
   * A relay follows the stream. Its own purges try the leader, and beside it each detour in turn.
   */
  private void send(int shard, PageMessage.Purge purge, int attemptIndex) {
    if (purge.relayCount() > 0) {
      context.send(context.fills().getNextHop(shard), purge);
      return;
    }
    context.send(context.fills().getLeader(shard), purge);
    List<Address> detours = context.fills().listDetours(shard);
    int detourIndex = detouredShards.get(shard) ? attemptIndex : attemptIndex - 1;
    if (detourIndex >= 0 && !detours.isEmpty()) {
      context.send(detours.get(detourIndex % detours.size()), purge);
    }
  }
}
