package dev.candor.core.edge;

import dev.candor.core.broadcast.Disseminator;
import dev.candor.core.broadcast.Gateways;
import dev.candor.core.cache.EntryCache;
import dev.candor.core.cache.SlotLogs;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.DeltaReceiver;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.loop.LoopContext;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.loop.ReadLoops;
import dev.candor.core.membership.EligibilityTimer;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.ForwardedMessage;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.StoreKeys;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.PageCache;
import dev.candor.core.page.PageMessage;
import dev.candor.core.page.RenderOutcome;
import dev.candor.core.read.HitPath;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.core.region.EdgeFills;
import dev.candor.core.status.SummaryTree;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One edge's whole protocol state: membership, dissemination, the read rule and fills. */
public final class EdgeNode implements StateMachine {
  /** A starting edge waits this long for every shard before it is ready with only some. */
  private static final long STARTUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Topology topology;
  private final Network network;
  private final long startNanos;
  private final DeltaQueue deltas;
  private final MemberView treeView;
  private final Membership membership;
  private final EligibilityTimer eligibilityTimer;
  private final CausalState state;
  private final EdgeFills fills;
  private final DeltaReceiver receiver;
  private final EdgeStream stream;
  private final HitPath hitPath;
  private final ReadScheduler reads;
  private final ReadLoops loops;
  private final EdgeFills.Environment environment;
  private EdgePages pages;
  private boolean hasPageCache;
  private boolean hasBeenReady;
  private boolean isLeaving;
  private boolean isStreamDetached;
  private long lastStepNanos;

  /** Creates an edge that trusts only stamps later than {@code startNanos}. */
  public EdgeNode(
      Peer self,
      Topology topology,
      Network network,
      EntryCache cache,
      RandomGenerator random,
      EdgeSettings settings,
      long startNanos) {
    this.topology = topology;
    this.network = network;
    this.startNanos = startNanos;
    lastStepNanos = startNanos;
    membership = new Membership(self, topology.seeds(), network, random);
    membership.setEligible(false);
    eligibilityTimer = new EligibilityTimer(startNanos);
    state = new CausalState(topology.shardCount(), startNanos);

    var forwarding = new ForwardingNetwork(self, network);
    environment =
        new EdgeFills.Environment(
            self,
            topology,
            forwarding,
            membership,
            this::getDetours,
            members ->
                Gateways.selectGateways(members, topology.shardCount(), settings.broadcast()));
    fills = new EdgeFills(environment, state, cache);

    deltas = new DeltaQueue();
    receiver =
        new DeltaReceiver(state, fills.getStore(), deltas, settings.maxGapMillis(), startNanos);
    treeView = membership.createTreeView();

    stream =
        new EdgeStream(
            self,
            topology,
            forwarding,
            receiver,
            deltas,
            this::applyForStream,
            settings.broadcast(),
            view -> new SummaryTree(self, network, view, state, startNanos));
    hitPath = new HitPath(state, cache);
    reads =
        new ReadScheduler(
            topology,
            state,
            fills.getStore(),
            hitPath,
            fills.getFetcher(),
            settings.snapshotBudgets().get());
    loops =
        new ReadLoops(
            new LoopContext(
                self,
                topology,
                state,
                cache,
                fills.getStore(),
                hitPath,
                fills.getHeldValues(),
                fills::getRoutes),
            new EdgeControlPath(reads, fills));
    // An edge without pages of its own still relays the purges of others.
    pages = createPages(PageCache.NONE);
  }

  /** Returns the part of the read rule that any thread may call. Try it before {@link #read}. */
  public HitPath getHitPath() {
    return hitPath;
  }

  /** Returns the factory of the loops that finish this edge's reads. */
  public ReadLoops getLoops() {
    return loops;
  }

  /** Makes this edge serve rendered pages. Call it once. */
  public EdgePages enablePages(PageCache cache) {
    hasPageCache = true;
    pages = createPages(cache);
    return pages;
  }

  public CausalState getCausalState() {
    return state;
  }

  public SlotLogs getSlotLogs() {
    return fills.getStore().getLogs();
  }

  public Membership getMembership() {
    return membership;
  }

  public SummaryTree getSummaries() {
    return stream.getSummaries();
  }

  /** Returns the disseminator, which only the stream's thread may use. */
  public Disseminator getDisseminator() {
    return stream.getDisseminator();
  }

  /**
   * Returns the stream, which the caller then drives on another thread. Call it before the first
   * poll.
   */
  public EdgeStream detachStream() {
    isStreamDetached = true;
    return stream;
  }

  /** Lets {@code clock} notice from its peers' stamps that it has stood still. */
  public void checkClock(LeaseClock clock) {
    stream.checkClock(clock);
  }

  /** Returns the key IDs in all deltas that advanced a stream. Thread-safe. */
  public long getInvalidationCount() {
    return receiver.getInvalidationCount();
  }

  /** Lists the shards whose slots are granted to this edge. */
  public List<Integer> listOwnedShards() {
    return fills.listOwnedShards();
  }

  public int getWaitingReadCount() {
    return Math.max(reads.getWaitingCount(), loops.countWaitingReads());
  }

  /** Starts a read. The callback runs once, within 2 s, and must not call back into this edge. */
  public void read(ReadRequest request, Consumer<ReadResult> callback, long nowNanos) {
    applyDeltas(nowNanos);
    reads.read(request, callback, nowNanos);
  }

  public Explanation explain(String key, long nowNanos) {
    return Explanation.create(key, topology.getShard(key), state, fills, nowNanos);
  }

  /** Returns whether clients should be sent here. One dead shard does not make an edge unready. */
  public boolean isReady(long nowNanos) {
    long liveCount = countLiveLeases(nowNanos);
    hasBeenReady |=
        membership.isJoined()
            && (liveCount == topology.shardCount()
                || nowNanos - startNanos > STARTUP_TIMEOUT_NANOS);
    return hasBeenReady && !isLeaving && liveCount > 0;
  }

  /** Announces this edge's departure, and hands its keys over until {@link #isHandoverComplete}. */
  public void leave(long nowNanos) {
    isLeaving = true;
    fills.leave();
    pages.leave();
    membership.leave(nowNanos);
  }

  public boolean isHandoverComplete() {
    return fills.isHandoverComplete() && pages.isIdle();
  }

  /** Returns a number that rises while a handover progresses. */
  public long getHandoverProgress() {
    return fills.getCopiedCount() + pages.getOfferCount();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (!isStreamDetached && EdgeStream.isStreamMessage(message)) {
      stream.onMessage(sender, message, nowNanos);
    }
    applyDeltas(nowNanos);
    switch (message.protocol()) {
      case MEMBERSHIP -> membership.onMessage(sender, message, nowNanos);

      case FILL -> fills.onMessage(sender, message, nowNanos);
      case LOOP -> loops.forwardMessage(sender, (LoopMessage) message);
      case FORWARDED -> {
        if (message instanceof ForwardedMessage forwarded
            && forwarded.edge().equals(sender)
            && topology.origins().stream()
                .anyMatch(replicas -> replicas.contains(forwarded.origin()))) {
          network.send(forwarded.origin(), forwarded);
        }
      }
      case PAGE -> {
        if (message instanceof PageMessage.Query query && !hasPageCache) {
          // Without a cache, an owner would never learn which variants differ.
          network.send(
              sender.address(),
              new PageMessage.Outcome(query.id(), true, new RenderOutcome.Abandoned(), 0));
        } else {
          pages.onMessage(sender, message, nowNanos);
        }
      }
      default -> {}
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (!membership.isEligible()
        && eligibilityTimer.recordPoll(
            countLiveLeases(nowNanos) == topology.shardCount(), nowNanos)) {
      membership.setEligible(true);
    }
    long deadlineNanos = membership.poll(nowNanos);
    stream.publishMembers(treeView);
    if (!isStreamDetached) {
      deadlineNanos = Math.min(deadlineNanos, stream.poll(nowNanos));
    }
    applyDeltas(nowNanos);
    deadlineNanos = loops.runTasks(nowNanos) ? nowNanos : deadlineNanos;
    state.raiseFloorToLiveShards(nowNanos);
    reads.advanceReads(nowNanos);
    state.publishApplied();
    deadlineNanos = Math.min(deadlineNanos, pages.poll(nowNanos));
    fills.setOverloaded(loops.isOverloaded());
    deadlineNanos = Math.min(deadlineNanos, fills.poll(nowNanos));
    return Math.min(deadlineNanos, reads.getDeadlineNanos(nowNanos));
  }

  /** Applies deltas for the stream's thread, and returns whether nothing here waits for them. */
  private boolean applyForStream(long nowNanos) {
    if (loops.hasManyInstalls()) {
      return false;
    }
    applyDeltas(nowNanos);
    fills.getStore().releaseEvicted();
    state.raiseFloorToLiveShards(nowNanos);
    state.publishApplied();
    return reads.getWaitingCount() == 0
        && pages.isIdle()
        && !fills.hasStreamAdvanced()
        && membership.isEligible();
  }

  /** Precedes every other step. After a pause, reads wait for the deltas that are still unread. */
  private void applyDeltas(long nowNanos) {
    if (nowNanos - lastStepNanos > Stamps.LEASE_NANOS) {
      for (int shard = 0; shard < topology.shardCount(); shard++) {
        state.getStream(shard).recordResumption(nowNanos);
      }
    }
    lastStepNanos = nowNanos;
    loops.installVersions();
    deltas.applyUpdates(nowNanos);
    state.publishApplied();
  }

  private EdgePages createPages(PageCache cache) {
    return new EdgePages(environment, state, fills, hitPath, cache, StoreKeys::computeAbsentId);
  }

  private long countLiveLeases(long nowNanos) {
    return IntStream.range(0, topology.shardCount())
        .filter(shard -> state.getStream(shard).isLeaseLive(nowNanos))
        .count();
  }

  private List<Address> getDetours(int shard) {
    return stream.getDetours(shard);
  }
}
