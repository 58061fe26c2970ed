package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.PurgeQueue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The purges of other shards that this one has taken over from silent edges. Each is repeated until
 * its shard confirms it. A key has one record however many responses named it, so that a popular
 * tag of a stopped shard leaves room for this shard's intents.
 */
final class PurgeOutbox {
  private final ShardContext context;
  private final long firstMessageId;
  private final Consumer<Mutations> recordWriter;
  private final Map<Integer, PurgeQueue> queues = new TreeMap<>();

  /** By key, the number of its last {@link #add}. An earlier purge does not cover that one. */
  private final Map<String, Long> generations = new HashMap<>();

  private long nextGeneration;
  private long byteCount;

  /**
   * Creates an outbox whose message IDs, from {@code firstMessageId}, differ from those of earlier
   * leaders. {@code recordWriter} stores the deletions of confirmed keys.
   */
  PurgeOutbox(ShardContext context, long firstMessageId, Consumer<Mutations> recordWriter) {
    this.context = context;
    this.firstMessageId = firstMessageId;
    this.recordWriter = recordWriter;
  }

  static List<String> loadKeys(StoreView view) {
    List<String> keys = new ArrayList<>();
    view.scan(
        StoreKeys.forOutbox(""),
        StoreKeys.forEndOfOutbox(),
        (key, _) -> keys.add(new String(key, 1, key.length - 1, StandardCharsets.UTF_8)));
    return keys;
  }

  /** Starts the purge of {@code key}. Only {@link #putRecord} makes it durable. */
  void add(String key, long nowNanos) {
    long generation = nextGeneration++;
    if (generations.put(key, generation) == null) {
      byteCount += IntentKey.computeWeight(key);
    }
    queues
        .computeIfAbsent(context.topology().getShard(key), this::createQueue)
        .add(key, version -> onResult(key, generation, version), nowNanos);
  }

  /** Adds the record of {@code key} to {@code mutations}, if its purge is unconfirmed. */
  void putRecord(String key, Mutations mutations) {
    if (generations.containsKey(key)) {
      mutations.put(StoreKeys.forOutbox(key), new byte[0]);
    }
  }

  void onPurged(PageMessage.Purged message, long nowNanos) {
    PurgeQueue queue = queues.get(message.version().shard());
    if (queue != null) {
      queue.onPurged(message, nowNanos);
    }
  }

  void checkTimeouts(long nowNanos) {
    queues.values().forEach(queue -> queue.checkTimeouts(nowNanos));
  }

  long getByteCount() {
    return byteCount;
  }

  private PurgeQueue createQueue(int shard) {
    return new PurgeQueue(
        firstMessageId,
        (purge, _) -> context.network().send(context.leaderAddresses().apply(shard), purge));
  }

  private void onResult(String key, long generation, @Nullable Version version) {
    if (version != null && generations.remove(key, generation)) {
      byteCount -= IntentKey.computeWeight(key);
      Mutations mutations = new Mutations();
      mutations.delete(StoreKeys.forOutbox(key));
      recordWriter.accept(mutations);
    }
  }
}
