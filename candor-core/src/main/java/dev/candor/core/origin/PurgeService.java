package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PageMessage.Intent;
import dev.candor.core.page.PurgeKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Writes the purges that edges ask for, and those of the unsafe requests whose edges have fallen
 * silent. The application may commit such a request at any time, so its path is purged repeatedly
 * until its timeout. The leader copies each intent to the other replicas, in memory.
 */
final class PurgeService {
  /** The silence before the first purge, and the time between purges. */
  private static final long PURGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_PURGES_PER_WRITE = 1_024;
  private static final long MAX_INTENT_BYTES = 16 << 20;
  private static final int INTENT_OVERHEAD_BYTES = 384;

  /** Stores a request, as {@link OriginNode#write} does. */
  interface Writer {
    void write(WriteRequest request, Consumer<WriteResult> callback, long nowNanos);
  }

  private record RequestKey(Address edge, long requestId, String purgeKey) {
    int getWeight() {
      return INTENT_OVERHEAD_BYTES + purgeKey.length();
    }
  }

  private record Schedule(long purgeNanos, long deadlineNanos) {}

  private final Address self;
  private final ShardContext context;
  private final Writer writer;
  private final BooleanSupplier isServing;
  private final LinkedHashMap<RequestKey, Schedule> intents = new LinkedHashMap<>();
  private long intentBytes;
  private long scanNanos = Stamps.NONE;
  private boolean isWriting;

  PurgeService(Address self, ShardContext context, Writer writer, BooleanSupplier isServing) {
    this.self = self;
    this.context = context;
    this.writer = writer;
    this.isServing = isServing;
  }

  /** An edge repeats its message until it is confirmed, so a failure needs no answer. */
  void onPurge(Peer sender, PageMessage.Purge message, long nowNanos) {
    if (context.topology().getShard(message.key()) != context.shard()) {
      return;
    }
    Consumer<Version> confirmation =
        version ->
            context.network().send(sender.address(), new PageMessage.Purged(message.id(), version));
    Intent intent = message.intent();
    if (intent == null) {
      writePurge(message.key(), confirmation, nowNanos);
    } else if (recordIntent(message.key(), intent, nowNanos)
        && sender.role() == Role.EDGE
        && isServing.getAsBoolean()) {
      sendToReplicas(message);
      switch (intent.phase()) {
        // Purging the path itself would let a rejected request empty the cache.
        case BEGIN ->
            writePurge(Topology.PROBE_KEY_PREFIX + context.shard(), confirmation, nowNanos);
        case RENEW -> {}
        case END -> confirmation.accept(new Version(context.shard(), 0, 0));
      }
    } else if (intent.requestId() == Intent.LOST_RESPONSES_ID && sender.role() == Role.EDGE) {
      // Without room for the intent, each of its renewals purges the path.
      writer.write(
          new WriteRequest(List.of(Change.createDelete(message.key())), List.of()),
          _ -> {},
          nowNanos);
    }
  }

  /** Purges the paths that are due, and returns the time by which it must run again. */
  long poll(long nowNanos) {
    if (intents.isEmpty() || !isServing.getAsBoolean()) {
      return Long.MAX_VALUE;
    }
    if (nowNanos >= scanNanos) {
      scanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      purgeSilentIntents(nowNanos);
    }
    return scanNanos;
  }

  /** Returns false if the limit refuses the intent. */
  private boolean recordIntent(String purgeKey, Intent intent, long nowNanos) {
    RequestKey request = new RequestKey(intent.edge(), intent.requestId(), purgeKey);
    if (intent.phase() == Intent.Phase.END) {
      removeIntent(request);
      return true;
    }
    Schedule previous = intents.get(request);
    if (previous == null) {
      // The lost responses of a failing application must leave room for new requests.
      if (intentBytes >= MAX_INTENT_BYTES / (intent.phase() == Intent.Phase.BEGIN ? 1 : 2)) {
        return false;
      }
      intentBytes += request.getWeight();
    }
    intents.put(
        request,
        new Schedule(
            previous != null && intent.requestId() == Intent.LOST_RESPONSES_ID
                ? previous.purgeNanos
                : nowNanos + PURGE_INTERVAL_NANOS,
            nowNanos + TimeUnit.MILLISECONDS.toNanos(intent.timeoutMillis())));
    return true;
  }

  private void removeIntent(RequestKey request) {
    if (intents.remove(request) != null) {
      intentBytes -= request.getWeight();
    }
  }

  private void purgeSilentIntents(long nowNanos) {
    List<RequestKey> dueRequests =
        intents.entrySet().stream()
            .filter(entry -> nowNanos >= entry.getValue().purgeNanos)
            .map(Map.Entry::getKey)
            .limit(isWriting ? 0 : MAX_PURGES_PER_WRITE)
            .toList();
    if (dueRequests.isEmpty()) {
      return;
    }
    for (RequestKey request : dueRequests) {
      long deadlineNanos = Objects.requireNonNull(intents.get(request)).deadlineNanos;
      intents.putLast(request, new Schedule(nowNanos + PURGE_INTERVAL_NANOS, deadlineNanos));
    }
    isWriting = true;
    List<Change> purges =
        dueRequests.stream()
            .map(RequestKey::purgeKey)
            .distinct()
            .map(Change::createDelete)
            .toList();
    writer.write(
        new WriteRequest(purges, List.of()),
        result -> {
          isWriting = false;
          if (result instanceof WriteResult.Written) {
            dueRequests.forEach(request -> endIfExpired(request, nowNanos));
          }
        },
        nowNanos);
  }

  /** Ends an intent whose deadline preceded a durable purge that began at {@code purgeNanos}. */
  private void endIfExpired(RequestKey request, long purgeNanos) {
    Schedule schedule = intents.get(request);
    if (schedule != null && purgeNanos >= schedule.deadlineNanos) {
      removeIntent(request);
      sendToReplicas(
          new PageMessage.Purge(
              0,
              request.purgeKey,
              0,
              new Intent(request.edge, request.requestId, Intent.Phase.END, 0)));
    }
  }

  private void writePurge(String key, Consumer<Version> confirmation, long nowNanos) {
    writer.write(
        new WriteRequest(
            PurgeKeys.listDeletedKeys(key).stream().map(Change::createDelete).toList(), List.of()),
        result -> {
          if (result instanceof WriteResult.Written(Version version)) {
            confirmation.accept(version);
          }
        },
        nowNanos);
  }

  private void sendToReplicas(PageMessage.Purge message) {
    for (Address replica : context.topology().origins().get(context.shard())) {
      if (!replica.equals(self)) {
        context.network().send(replica, message);
      }
    }
  }
}
