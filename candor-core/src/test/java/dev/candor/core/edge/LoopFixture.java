package dev.candor.core.edge;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader.StoredVersion;
import dev.candor.core.fill.Value;
import dev.candor.core.loop.ControlPath;
import dev.candor.core.loop.LoopContext;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.loop.ReadLoop;
import dev.candor.core.loop.ReadLoops;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.read.HolderRoutes;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.FetchRequest;
import dev.candor.core.region.VersionCallback;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** One real loop over an {@link EdgeFixture}. It records what the loop sends and hands over. */
final class LoopFixture implements Network, ControlPath {
  static final Peer SELF = new Peer("self", Role.EDGE, "a", new Address("self", 1), 1);
  static final Peer HOLDER = new Peer("holder", Role.EDGE, "a", new Address("holder", 1), 2);

  final EdgeFixture edge;
  final ReadLoops loops;
  final ReadLoop loop;
  final List<LoopMessage> sent = new ArrayList<>();
  final List<ReadRequest> controlReads = new ArrayList<>();
  final List<Consumer<ReadResult>> readCallbacks = new ArrayList<>();
  final List<FetchRequest> controlFetches = new ArrayList<>();
  final List<VersionCallback> fetchCallbacks = new ArrayList<>();
  HolderRoutes routes = new HolderRoutes(3);
  volatile int wakeUpCount;
  final List<Peer> answeringHolders = new ArrayList<>();
  int probeCount;

  LoopFixture(EdgeFixture edge) {
    this.edge = edge;
    for (int shard = 0; shard < 3; shard++) {
      routes = routes.withHolder(shard, HOLDER.address(), 1);
    }
    loops =
        new ReadLoops(
            new LoopContext(
                SELF,
                new Topology(
                    Collections.nCopies(3, List.of(new Address("origin", 1))),
                    List.of(),
                    EdgeFixture::getShard),
                edge.state,
                edge.cache,
                edge.store,
                edge.hitPath,
                edge.store,
                () -> routes),
            this);
    loop = loops.createLoop(this, this::recordWakeUp);
    edge.state.publishApplied();
  }

  /**
   * Starts a read. The list receives the ticks of the served versions and the source, or the cause.
   */
  List<Object> startRead(List<Version> after, String... keys) {
    List<Object> outcome = new ArrayList<>();
    loop.read(
        new ReadRequest(List.of(keys), after),
        result -> {
          if (result instanceof ReadResult.Served served) {
            served.values().forEach(value -> outcome.add(value.version().tick()));
            outcome.add(served.source());
          } else {
            outcome.add(((ReadResult.Refused) result).cause());
          }
        },
        edge.nowNanos);
    return outcome;
  }

  List<Object> startRead(String... keys) {
    return startRead(List.of(), keys);
  }

  static LoopMessage.Answer createAnswer(
      String key, long epoch, int keyId, long versionTick, long currentThrough) {
    int shard = EdgeFixture.getShard(key);
    Value value = new Value(new Version(shard, versionTick, 0), "", new byte[0]);
    return new LoopMessage.Answer(
        0, shard, 0, epoch, new Fill(key, new StoredVersion(keyId, value, currentThrough), false));
  }

  void receiveAnswer(String key, int keyId, long versionTick, long currentThrough) {
    receiveMessage(
        createAnswer(key, EdgeFixture.LINEAGE.epoch(), keyId, versionTick, currentThrough));
  }

  void receiveMessage(LoopMessage message) {
    loop.onMessage(HOLDER, message, edge.nowNanos);
  }

  /** Runs the loop, then a step of the control thread, then the loop again. */
  void runThreads() {
    var _ = loop.poll(edge.nowNanos);
    while (loops.runTasks(edge.nowNanos)) {}
    edge.state.publishApplied();
    var _ = loop.poll(edge.nowNanos);
  }

  /** Advances the clock in steps, with empty deltas that keep every lease live. */
  void runMillis(int millis) {
    for (int step = 0; step < millis / 10; step++) {
      edge.nowNanos += 10 * EdgeFixture.MILLISECOND;
      for (int shard = 0; shard < 3; shard++) {
        long tick = edge.state.getStream(shard).getReceivedTick();
        edge.receiver.acceptDelta(
            edge.createDelta(shard, tick, tick + 10, new long[0]), edge.nowNanos);
      }
      runThreads();
    }
  }

  List<Long> listQueriedTicks() {
    return sent.stream().map(message -> ((LoopMessage.Query) message).tick()).toList();
  }

  @Override
  public void send(Address destination, Message message) {
    sent.add((LoopMessage) message);
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return true;
  }

  @Override
  public void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    controlReads.add(request);
    readCallbacks.add(callback);
  }

  @Override
  public void fetch(FetchRequest request, VersionCallback callback, long nowNanos) {
    controlFetches.add(request);
    fetchCallbacks.add(callback);
  }

  @Override
  public void probeHolder(int shard, Address holder) {
    probeCount++;
  }

  @Override
  public void recordAnswer(Peer holder) {
    answeringHolders.add(holder);
  }

  /** Only one thread of a test wakes the loop. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  private void recordWakeUp() {
    wakeUpCount++;
  }
}
