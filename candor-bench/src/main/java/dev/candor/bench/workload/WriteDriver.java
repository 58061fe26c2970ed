package dev.candor.bench.workload;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.ClientLoop;
import dev.candor.bench.http.Endpoint;
import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import dev.candor.bench.summary.Count;
import dev.candor.bench.summary.Latency;
import dev.candor.checker.Item;
import dev.candor.client.Keys;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Issues the workload's PUT and DELETE requests to the shards of one thread. */
public final class WriteDriver {
  /** Writes are pipelined on few connections, so that many share a system call. */
  private static final int WRITES_PER_SECOND_PER_CONNECTION = 10_000;

  /**
   * The fraction of a shard's writes that other workers send. They give those workers recent
   * versions of distant shards to depend on; their latency includes the distance, so it is not
   * recorded.
   */
  private static final double REMOTE_WRITE_FRACTION = 0.01;

  private static final Duration READ_BACK_DELAY = Duration.ofSeconds(1);

  private final RunPlan plan;
  private final ClientThread thread;
  private final RandomGenerator random;
  private final KeySpace keySpace;
  private final KeySampler keys;
  private final List<Endpoint> shards;

  /** A server may drain its pipeline when the method changes, so deletes have their own. */
  private final List<Endpoint> deleteShards;

  private final List<Endpoint> readBackShards;
  private final BitSet ownShards = new BitSet();
  private final RecentVersions recentVersions;

  public WriteDriver(
      RunPlan plan,
      ClientThread thread,
      List<Integer> threadShards,
      RecentVersions recentVersions) {
    this.recentVersions = recentVersions;
    this.plan = plan;
    this.thread = thread;
    random = thread.random();
    keySpace = plan.getKeySpace();
    Workload workload = plan.workload();
    keys =
        new KeySampler(
            workload.keyCount(), workload.hasUniformWrites() ? 0 : workload.zipfExponent(), random);
    double shardRate = workload.sumWriteRates() / plan.cluster().getShardCount();
    shards =
        thread
            .loop()
            .createShardEndpoints(
                plan.cluster(), 1 + (int) (shardRate / WRITES_PER_SECOND_PER_CONNECTION));
    deleteShards = thread.loop().createShardEndpoints(plan.cluster(), 1);
    readBackShards = thread.loop().createShardEndpoints(plan.cluster(), 1);
    threadShards.forEach(ownShards::set);
  }

  /**
   * Draws the whole cluster's writes and sends those of this thread's shards, which keeps the skew
   * between shards.
   */
  public void start(Duration sendInterval) {
    double rate = plan.workload().writesPerSecond();
    new ArrivalProcess(thread.loop(), rate, plan.load(), random, this::issueWrite)
        .start(sendInterval);
    Orders orders = plan.getOrders();
    if (orders.ratePerSecond() > 0) {
      startOrderWrites(orders::getCreateNanos, () -> Values.generateValue(random), sendInterval);
      startOrderWrites(orders::getDeleteNanos, () -> null, sendInterval);
    }
  }

  private void startOrderWrites(
      LongUnaryOperator getTimeNanos, Supplier<byte @Nullable []> values, Duration sendInterval) {
    Orders orders = plan.getOrders();
    MutableLong number = new MutableLong(-1);
    LongConsumer writeOrder =
        scheduledNanos -> {
          String key = orders.getKey(number.get());
          int shard = Keys.getShard(key, shards.size());
          if (ownShards.get(shard)) {
            sendWrite(key, (int) number.get(), shard, values.get(), scheduledNanos);
          }
        };
    new ArrivalProcess(
            thread.loop(),
            () -> getTimeNanos.applyAsLong(number.incrementAndGet()),
            plan.load().endNanos(),
            writeOrder)
        .start(sendInterval);
  }

  /** Selects with probabilities that sum to 1 over all threads of all workers. */
  private boolean isSelected(int shard) {
    if (plan.assignment().workerCount() == 1) {
      return ownShards.get(shard);
    }
    double remoteShare = REMOTE_WRITE_FRACTION * ownShards.cardinality() / shards.size();
    return random.nextDouble()
        < remoteShare + (ownShards.get(shard) ? 1 - REMOTE_WRITE_FRACTION : 0);
  }

  private void issueWrite(long scheduledNanos) {
    int keyIndex = keys.sampleIndex(scheduledNanos);
    String key = keySpace.getKey(keyIndex);
    int shard = Keys.getShard(key, shards.size());
    if (isSelected(shard)) {
      byte[] value =
          random.nextDouble() < Workload.DELETE_FRACTION ? null : Values.generateValue(random);
      sendWrite(key, keyIndex, shard, value, scheduledNanos);
    }
  }

  /** Sends a PUT, or a DELETE if {@code value} is null. */
  private void sendWrite(
      String key, int keyIndex, int shard, byte @Nullable [] value, long scheduledNanos) {
    boolean isSampled = thread.history().isSampled(keyIndex);
    boolean isMeasured = plan.measured().contains(scheduledNanos);
    String after = recentVersions.chooseDependency(shard, random);
    if (isMeasured) {
      thread.summary().incrementCount(Count.WRITES_SCHEDULED);
    }
    (value == null ? deleteShards : shards)
        .get(shard)
        .submit(
            new Exchange(value == null ? "DELETE" : "PUT", key, after, value) {
              @Override
              protected void onResponse(Response response, long nowNanos) {
                if (response.isAcknowledged()) {
                  recentVersions.recordVersion(shard, response.versions());
                }
                if (isSampled) {
                  thread
                      .history()
                      .recordWrite(
                          List.of(Item.of(key, null, value)),
                          after,
                          new Interval(scheduledNanos, nowNanos),
                          response);
                }
                if (isSampled && response.isRejected()) {
                  scheduleReadBack(key, shard);
                }
                if (isMeasured && plan.overlapsFailover(shard, scheduledNanos, nowNanos)) {
                  thread.summary().incrementCount(Count.FAILOVER_WRITES);
                } else if (isMeasured) {
                  recordResult(shard, response, nowNanos - scheduledNanos);
                }
              }
            });
  }

  /** Reads the key of a rejected write at its origin, so that the history shows any effect. */
  private void scheduleReadBack(String key, int shard) {
    long invokedNanos = thread.loop().getNanos() + READ_BACK_DELAY.toNanos();
    Exchange read =
        new Exchange(key) {
          @Override
          protected void onResponse(Response response, long nowNanos) {
            if (response.isServed()) {
              thread.summary().incrementCount(Count.REJECTED_WRITES_READ_BACK);
              Node origin = plan.cluster().getReplicas(shard).getFirst();
              thread
                  .history()
                  .recordRead(
                      origin,
                      key,
                      new Interval(Math.min(invokedNanos, nowNanos), nowNanos),
                      response);
            } else {
              scheduleReadBack(key, shard);
            }
          }
        };
    if (plan.load().contains(invokedNanos)) {
      thread.loop().scheduleAt(invokedNanos, () -> readBackShards.get(shard).submit(read));
    }
  }

  private void recordResult(int shard, Response response, long latencyNanos) {
    if (response.isAcknowledged()) {
      thread.summary().incrementCount(Count.WRITES_ACKNOWLEDGED);
    } else {
      thread.loop().reportFailure("shard " + shard, response);
    }
    if (ownShards.get(shard)) {
      // A fast failure must not lower the percentiles.
      thread
          .summary()
          .recordLatency(
              Latency.WRITE, response.isAcknowledged() ? latencyNanos : ClientLoop.TIMEOUT_NANOS);
    }
  }
}
