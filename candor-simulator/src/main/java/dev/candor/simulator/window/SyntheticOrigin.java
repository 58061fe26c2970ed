package dev.candor.simulator.window;

import dev.candor.client.Version;
import dev.candor.core.broadcast.DeltaSource;
import dev.candor.core.broadcast.Publisher;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.ShardReader.Lookup;
import dev.candor.core.fill.ShardReader.Seal;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.origin.values.FillService;
import dev.candor.core.origin.values.MemoryGrantStore;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An origin without a store: the real publisher and fill service over generated deltas. That allows
 * 80 million keys in little memory. Every key has an empty body. A probe key is written once, and
 * any other key is hashed into the written IDs.
 */
public final class SyntheticOrigin implements StateMachine, DeltaSource, ShardReader {
  private static final double DEPENDENT_SHARE = 0.3;
  private static final int MAX_DEPENDENCY_LAG_TICKS = 20;
  private static final int MAX_RETAINED_DELTA_COUNT = 3_000;

  /** Fewer deltas before the load begins make startup and churn cheaper to simulate. */
  private static final int IDLE_INTERVAL_TICKS = 30;

  private final int shard;
  private final WindowOptions options;
  private final RandomGenerator random;
  private final PeerClocks clocks;
  private final Publisher publisher;
  private final FillService fills;
  private final EpochChain chain;
  private final int storedKeyCount;
  private final ArrayDeque<Delta> deltas = new ArrayDeque<>();
  private final Map<String, Integer> probeIds = new HashMap<>();
  private final Map<Integer, Runnable> pendingProbes = new LinkedHashMap<>();
  private Seal seal;
  private long tick;
  private double writesPerTick;

  public SyntheticOrigin(
      Peer self,
      int shard,
      Topology topology,
      Network network,
      WindowOptions options,
      RandomGenerator random,
      long startTick) {
    this.shard = shard;
    this.options = options;
    this.random = random;
    tick = startTick;
    storedKeyCount = Math.ceilDiv(options.keyCount, options.shardCount);
    long epoch = Lineage.createEpoch(random, 0);
    chain = new EpochChain(1, List.of(new EpochChain.Link(epoch, startTick, storedKeyCount)));
    seal = new Seal(new Lineage(1, epoch, storedKeyCount), startTick, Stamps.NONE);
    clocks = new PeerClocks(self, network);
    publisher =
        new Publisher(
            self, shard, topology, network, clocks, this, options.parseBroadcastSettings());
    fills =
        new FillService(
            shard, network, this, new MemoryGrantStore(), (_, _, _, _, _) -> {}, HeapSize.DEFAULT);
  }

  /** Sets the write rate of all shards together. */
  public void setWriteRate(double writesPerSecond) {
    writesPerTick = writesPerSecond / options.shardCount * options.tickMillis / 1_000;
  }

  void writeProbe(String key, Runnable onAcknowledged) {
    pendingProbes.put(getProbeId(key), onAcknowledged);
  }

  public void sealTick(long nowNanos) {
    tick += options.tickMillis;
    if (writesPerTick == 0 && pendingProbes.isEmpty() && tick - seal.tick() < IDLE_INTERVAL_TICKS) {
      return;
    }
    int writeCount = (int) (writesPerTick + random.nextDouble());
    long[] dependencyTicks = new long[options.shardCount];
    for (int index = 0; index < writeCount * DEPENDENT_SHARE; index++) {
      long lag = (long) options.tickMillis * random.nextInt(1, MAX_DEPENDENCY_LAG_TICKS);
      int other = random.nextInt(options.shardCount);
      dependencyTicks[other] = other == shard ? 0 : Math.max(dependencyTicks[other], tick - lag);
    }
    int[] keyIds =
        IntStream.concat(
                random.ints(
                    writeCount, StoreKeys.FIRST_KEY_ID, StoreKeys.FIRST_KEY_ID + storedKeyCount),
                pendingProbes.keySet().stream().mapToInt(Integer::intValue))
            .toArray();
    Lineage lineage =
        new Lineage(1, seal.lineage().epoch(), seal.lineage().writeCount() + keyIds.length);
    Delta delta =
        new Delta(
            shard,
            lineage,
            seal.tick(),
            tick,
            KeySet.of(keyIds),
            Dependencies.of(dependencyTicks),
            nowNanos);
    seal = new Seal(lineage, tick, nowNanos);
    if (deltas.size() == MAX_RETAINED_DELTA_COUNT) {
      deltas.removeFirst();
    }
    deltas.add(delta);
    publisher.publish(delta, nowNanos);
    fills.onSealed(delta, SealedChanges.NONE);
    pendingProbes.values().forEach(Runnable::run);
    pendingProbes.clear();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    switch (message.protocol()) {
      case CLOCK -> clocks.onMessage(sender, message, nowNanos);
      case FILL -> fills.onMessage(sender, message, nowNanos);
      default -> publisher.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    return Math.min(publisher.poll(nowNanos), fills.poll(nowNanos));
  }

  @Override
  public EpochChain getChain() {
    return chain;
  }

  @Override
  public long getSeenTick(int otherShard) {
    return Long.MAX_VALUE;
  }

  @Override
  public void loadChangesSince(long fromTick, Consumer<@Nullable Delta> callback) {
    List<Delta> later = deltas.stream().filter(delta -> delta.toTick() > fromTick).toList();
    callback.accept(later.isEmpty() ? null : Delta.merge(later));
  }

  @Override
  public void onSeenPosition(Peer peer, Position seenPosition, long highestTick, long nowNanos) {
    // Synthetic shards tick together and never roll back, so a seen position changes nothing.
  }

  @Override
  public Seal getSeal() {
    return seal;
  }

  @Override
  public void read(List<Lookup> lookups, Consumer<@Nullable Result> callback) {
    Value value = new Value(new Version(shard, 1, 0), "", new byte[0]);
    callback.accept(
        new Result(
            seal,
            lookups.stream()
                .map(
                    lookup ->
                        List.of(new StoredVersion(getKeyId(lookup.key()), value, seal.tick())))
                .toList()));
  }

  private int getKeyId(String key) {
    return key.startsWith("/probe/")
        ? getProbeId(key)
        : StoreKeys.FIRST_KEY_ID + new SplittableRandom(key.hashCode()).nextInt(storedKeyCount);
  }

  private int getProbeId(String key) {
    return probeIds.computeIfAbsent(
        key, _ -> StoreKeys.FIRST_KEY_ID + storedKeyCount + probeIds.size());
  }
}
