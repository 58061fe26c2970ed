package dev.candor.bench.scenario;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.bench.workload.Batch;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.KeySampler;
import dev.candor.bench.workload.KeySpace;
import dev.candor.bench.workload.RunPlan;
import dev.candor.bench.workload.Values;
import dev.candor.bench.workload.Workload;
import dev.candor.checker.Item;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Rewrites the {@code keyCount} most-read keys, whose IDs are scattered, in batches that are
 * scheduled evenly over {@code spread}.
 */
public record StormScenario(int keyCount, Duration spread, int batchKeyCount, Rounds rounds)
    implements Scenario {
  /** An origin takes one batch at a time from a connection, so fewer would close the loop. */
  private static final int CONNECTIONS_PER_SHARD = 32;

  private static final Duration CONNECT_TIME = Duration.ofSeconds(2);

  private static final Duration PROBE_TAIL = Duration.ofMillis(300);

  /** A pipelined batch waits for those before it, which an origin slows while its gateways lag. */
  private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(2);

  /** The value of {@code Retry-After} in a refusal. */
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** About a third of a core-second of sending (journal/heal.md). */
  private static final double KEYS_PER_THREAD = 750_000;

  private record Sender(ClientThread thread, Endpoint endpoint) {}

  private record Round(
      int index,
      long startNanos,
      CountDownLatch unanswered,
      Map<Integer, Acknowledgement> lastBatchesByShard) {
    void recordAcknowledgement(Version version, long nowNanos) {
      lastBatchesByShard.merge(
          version.shard(),
          new Acknowledgement(
              Acknowledgement.Kind.STORM,
              index,
              version.shard(),
              version.tick(),
              startNanos,
              nowNanos),
          (earlier, later) -> later.tick() >= earlier.tick() ? later : earlier);
    }
  }

  private record ScheduledBatch(int shard, int keyCount, byte[] body, List<Item> sampledItems) {}

  @Override
  public String getName() {
    return "storm";
  }

  @Override
  public Duration getDuration() {
    return rounds.getDuration();
  }

  @Override
  public void validate(Cluster cluster, Workload workload) {
    if (keyCount < 1 || keyCount > workload.keyCount() || batchKeyCount < 1) {
      throw new IllegalArgumentException(
          "the storm must have 1 to "
              + workload.keyCount()
              + " keys in batches of at least 1, but has "
              + keyCount
              + " in batches of "
              + batchKeyCount);
    }
  }

  @Override
  public List<Interval> getProbeIntervals(Interval measured) {
    return rounds.getIntervals(measured, Duration.ZERO, spread.plus(PROBE_TAIL));
  }

  @Override
  public void execute(ScenarioContext context) throws IOException, InterruptedException {
    RunPlan plan = context.plan();
    Map<Integer, Sender> senders = createSenders(context);
    for (int round = 0; round < rounds.count() && !senders.isEmpty(); round++) {
      long startNanos = rounds.getStartNanos(plan.measured(), round);
      List<ScheduledBatch> batches = encodeBatches(context, startNanos);
      context.clock().sleepUntil(startNanos - CONNECT_TIME.toNanos());
      connectToLeaders(senders, plan.cluster().getShardCount());
      Round progress =
          new Round(
              round, startNanos, new CountDownLatch(batches.size()), new ConcurrentHashMap<>());
      for (int i = 0; i < batches.size(); i++) {
        ScheduledBatch batch = batches.get(i);
        long scheduledNanos = startNanos + spread.toNanos() * i / batches.size();
        Sender sender = Objects.requireNonNull(senders.get(batch.shard()));
        context.thread().summary().addCount(Count.STORM_KEYS_SCHEDULED, batch.keyCount());
        sender
            .thread()
            .loop()
            .scheduleAt(scheduledNanos, () -> sendBatch(sender, batch, scheduledNanos, progress));
      }
      progress.unanswered().await();
      progress.lastBatchesByShard().values().forEach(context.acknowledgements()::add);
      context
          .thread()
          .summary()
          .recordFinish(
              Latency.STORM, plan.getOrigins().getFirst(), context.clock().getNanos() - startNanos);
    }
  }

  /** Returns the sender of each of this worker's shards. */
  private Map<Integer, Sender> createSenders(ScenarioContext context) throws IOException {
    Cluster cluster = context.plan().cluster();
    List<Integer> shards = context.plan().assignment().shards();
    double ownKeyCount = (double) keyCount * shards.size() / cluster.getShardCount();
    List<ClientThread> threads =
        context
            .threadFactory()
            .createThreads(Math.min(shards.size(), (int) Math.ceil(ownKeyCount / KEYS_PER_THREAD)));
    Map<Integer, Sender> senders = new HashMap<>();
    for (int shard : shards) {
      ClientThread thread = threads.get(senders.size() % threads.size());
      Endpoint endpoint =
          thread.loop().createShardEndpoint(cluster.getReplicaUrls(shard), CONNECTIONS_PER_SHARD);
      senders.put(shard, new Sender(thread, endpoint));
    }
    return senders;
  }

  /**
   * Completes the TLS handshakes with each shard's present leader. Only reads are redirected to it:
   * a follower would forward every batch.
   */
  private static void connectToLeaders(Map<Integer, Sender> senders, int shardCount) {
    senders.forEach(
        (shard, sender) -> {
          String key = KeySpace.findKey("/bench/unread/", shard, shardCount);
          for (int i = 0; i < CONNECTIONS_PER_SHARD; i++) {
            var _ = sender.thread().loop().sendRequest(sender.endpoint(), "GET", key, null);
          }
        });
  }

  /** Encodes this worker's share before the storm starts, so that the client is not its limit. */
  private List<ScheduledBatch> encodeBatches(ScenarioContext context, long startNanos) {
    KeySpace keySpace = context.plan().getKeySpace();
    int shardCount = context.plan().cluster().getShardCount();
    Map<Integer, BatchBuilder> builders = new HashMap<>();
    context
        .plan()
        .assignment()
        .shards()
        .forEach(
            shard -> builders.put(shard, new BatchBuilder(shard, new Batch(), new ArrayList<>())));
    List<ScheduledBatch> batches = new ArrayList<>();
    for (int rank = 1; rank <= keyCount; rank++) {
      int keyIndex = KeySampler.getIndex(rank, keySpace.keyCount(), startNanos);
      String key = keySpace.getKey(keyIndex);
      BatchBuilder builder = builders.get(Keys.getShard(key, shardCount));
      if (builder == null) {
        continue;
      }
      byte[] value = Values.generateValue(context.thread().random());
      builder.batch().addEntry(key, value);
      if (context.thread().history().isSampled(keyIndex)) {
        builder.sampledItems().add(Item.of(key, null, value));
      }
      if (builder.batch().getKeyCount() == batchKeyCount) {
        batches.add(builder.takeBatch());
      }
    }
    builders.values().stream()
        .filter(builder -> builder.batch().getKeyCount() > 0)
        .map(BatchBuilder::takeBatch)
        .forEach(batches::add);
    return batches;
  }

  private record BatchBuilder(int shard, Batch batch, List<Item> sampledItems) {
    ScheduledBatch takeBatch() {
      ScheduledBatch result =
          new ScheduledBatch(
              shard, batch.getKeyCount(), batch.takeBody(), List.copyOf(sampledItems));
      sampledItems.clear();
      return result;
    }
  }

  private static void sendBatch(
      Sender sender, ScheduledBatch batch, long scheduledNanos, Round progress) {
    ClientThread thread = sender.thread();
    long invokedNanos = thread.loop().getNanos();
    sender
        .endpoint()
        .submit(
            new Exchange("POST", Batch.TARGET, null, batch.body(), BATCH_TIMEOUT.toNanos()) {
              @Override
              protected void onResponse(Response response, long nowNanos) {
                if (!batch.sampledItems().isEmpty()) {
                  thread
                      .history()
                      .recordWrite(
                          batch.sampledItems(),
                          null,
                          new Interval(invokedNanos, nowNanos),
                          response);
                }
                // Status 503 proves that nothing was written. The latency includes every attempt.
                if (response.status() == 503 && nowNanos - scheduledNanos < getTimeoutNanos()) {
                  thread.summary().incrementCount(Count.STORM_BATCHES_REFUSED);
                  thread.loop().reportFailure("shard " + batch.shard(), response);
                  thread
                      .loop()
                      .scheduleAt(
                          nowNanos + RETRY_DELAY.toNanos(),
                          () -> sendBatch(sender, batch, scheduledNanos, progress));
                  return;
                }
                if (response.isAcknowledged()) {
                  thread.summary().addCount(Count.STORM_KEYS_ACKNOWLEDGED, batch.keyCount());
                  progress.recordAcknowledgement(response.getVersion(), nowNanos);
                } else {
                  thread.loop().reportFailure("shard " + batch.shard(), response);
                }
                thread
                    .summary()
                    .recordLatency(
                        Latency.STORM_BATCH,
                        response.isAcknowledged() ? nowNanos - scheduledNanos : getTimeoutNanos());

                progress.unanswered().countDown();
              }
            });
  }
}
