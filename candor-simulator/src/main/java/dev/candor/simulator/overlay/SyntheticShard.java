package dev.candor.simulator.overlay;

import static dev.candor.simulator.engine.Scheduler.MILLISECOND;

import dev.candor.core.broadcast.DeltaSource;
import dev.candor.core.broadcast.Publisher;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.Protocol;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import dev.candor.simulator.engine.SimulatedNetwork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A shard without values: it seals random key IDs, and records when each edge received them. */
final class SyntheticShard {
  private static final int FIRST_KEY_ID = 1 << 18;

  /** One sealed delta. */
  static final class Seal {
    final int index;
    final long timeNanos;
    final int keyCount;
    final int sampleKeyId;
    long maxExcessNanos;

    Seal(int index, long timeNanos, int[] keyIds) {
      this.index = index;
      this.timeNanos = timeNanos;
      this.keyCount = keyIds.length;
      this.sampleKeyId = keyIds[0];
    }
  }

  final int shard;
  final Host host;
  final TreeMap<Long, Seal> sealsByTick = new TreeMap<>();
  final List<Position> peerPositions = new ArrayList<>();
  private final OverlaySpec spec;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int[] lastTicks;
  private final List<EpochChain.Link> links = new ArrayList<>();
  private int sealedTick = 1;
  private long writeCount;
  private int stormKeysPerTick;
  private int stormTickCount;
  private int loadCount;

  private long loadNanos = 20 * MILLISECOND;
  private IntSupplier subscriberCounter = () -> 0;

  SyntheticShard(
      int shard, Host host, OverlaySpec spec, Scheduler scheduler, RandomGenerator random) {
    this.shard = shard;
    this.host = host;
    this.spec = spec;
    this.scheduler = scheduler;
    this.random = random;
    this.lastTicks = new int[spec.keysPerShard()];
  }

  /** Starts the origin in a new epoch. */
  void start(SimulatedNetwork network, Topology topology) {
    links.add(new EpochChain.Link(Lineage.createEpoch(random, 0), sealedTick, writeCount));
    subscriberCounter =
        network.startNode(host, output -> new Run(output, topology)).publisher::getSubscriberCount;
  }

  /** Forgets every epoch, as an origin with an empty disk would. */
  void eraseChain() {
    links.clear();
  }

  void startStorm(int keyCount, int tickCount) {
    stormKeysPerTick = keyCount / tickCount;
    stormTickCount = tickCount;
  }

  /** Marks random keys as changed in the store alone: a stand-in for a long partition's writes. */
  void addUnpublishedWrites(long count) {
    for (long index = 0; index < count; index++) {
      lastTicks[random.nextInt(lastTicks.length)] = sealedTick;
    }
  }

  int getSubscriberCount() {
    return subscriberCounter.getAsInt();
  }

  /** Sets how long the store takes to find the changes of a gap. */
  void setLoadNanos(long loadNanos) {
    this.loadNanos = loadNanos;
  }

  int getLoadCount() {
    return loadCount;
  }

  private Lineage getLineage() {
    return new Lineage(1, links.getLast().epoch(), writeCount);
  }

  private Delta seal(long nowNanos) {
    int fromTick = sealedTick;
    sealedTick = Math.max(fromTick + 1, (int) (scheduler.getNowNanos() / MILLISECOND) + 1_000);
    int steadyCount =
        Math.max(1, spec.writesPerSecond() / spec.shardCount() * spec.tickMillis() / 1_000);
    int[] keyIds = new int[steadyCount + (stormTickCount-- > 0 ? stormKeysPerTick : 0)];
    for (int index = 0; index < keyIds.length; index++) {
      int key = random.nextInt(lastTicks.length);
      lastTicks[key] = sealedTick;
      keyIds[index] = FIRST_KEY_ID + key;
    }
    long[] dependencies = new long[spec.shardCount()];
    for (int index = 0; index < steadyCount * 3 / 10; index++) {
      dependencies[random.nextInt(dependencies.length)] = sealedTick - random.nextLong(100, 500);
    }
    writeCount += keyIds.length;
    sealsByTick.put(
        (long) sealedTick, new Seal(sealsByTick.size(), scheduler.getNowNanos(), keyIds));
    return new Delta(
        shard,
        getLineage(),
        fromTick,
        sealedTick,
        KeySet.of(keyIds),
        Dependencies.of(dependencies),
        nowNanos);
  }

  /** One run of the origin process. */
  private final class Run implements StateMachine, DeltaSource {
    private final EpochChain chain = new EpochChain(1, links);
    private final PeerClocks clocks;
    private final Publisher publisher;
    private long nextSealNanos = random.nextLong(spec.tickMillis() * MILLISECOND);

    Run(Network network, Topology topology) {
      clocks = new PeerClocks(host.getPeer(), network);
      publisher =
          new Publisher(host.getPeer(), shard, topology, network, clocks, this, spec.settings());
    }

    @Override
    public void onMessage(Peer sender, Message message, long nowNanos) {

      (message.protocol() == Protocol.CLOCK ? clocks : publisher)
          .onMessage(sender, message, nowNanos);
    }

    @Override
    public long poll(long nowNanos) {
      if (nowNanos >= nextSealNanos) {
        nextSealNanos = nowNanos + spec.tickMillis() * MILLISECOND;
        publisher.publish(seal(nowNanos), nowNanos);
      }
      return Math.min(nextSealNanos, publisher.poll(nowNanos));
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
      loadCount++;
      BitSet keyIds = new BitSet();
      for (int key = 0; key < lastTicks.length; key++) {
        if (lastTicks[key] > fromTick) {
          keyIds.set(FIRST_KEY_ID + key);
        }
      }
      Delta delta =
          new Delta(
              shard,
              getLineage(),
              fromTick,
              sealedTick,
              KeySet.of(keyIds),
              Dependencies.NONE,
              host.getLeaseClock().readNanos());
      host.scheduleTask(loadNanos, _ -> callback.accept(delta));
    }

    @Override
    public void onSeenPosition(Peer peer, Position seenPosition, long highestTick, long nowNanos) {
      if (!chain.covers(seenPosition)) {
        peerPositions.add(seenPosition);
      }
    }
  }
}
