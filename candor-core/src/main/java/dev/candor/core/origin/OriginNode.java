package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.broadcast.DeltaSource;
import dev.candor.core.broadcast.Publisher;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.PushPolicy;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.ShardReader.Lookup;
import dev.candor.core.fill.ShardReader.Seal;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.PeerClocks;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.ForwardedMessage;
import dev.candor.core.node.HistoryIds;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.values.FillService;
import dev.candor.core.origin.values.GrantStore;
import dev.candor.core.page.PageMessage;
import dev.candor.core.wire.Message;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica of an origin shard. It sequences writes into ticks, publishes their deltas and
 * answers fills, from {@link #startLeading} until {@link #stopLeading}. Every method and every
 * callback runs on the mesh thread.
 */
public final class OriginNode implements StateMachine {
  private final OriginSettings settings;
  private final RandomGenerator random;
  private final ShardContext context;
  private final Publisher publisher;
  private final LeaderDirectory leaders;
  private final PeerClocks peerClocks;
  private final FillService fillService;
  private final PeerPositions peerPositions = new PeerPositions();
  private final PeerChains peerChains = new PeerChains();
  private final SealedShard sealedShard = new SealedShard();
  private final StartupWait startupWait;
  private final ServingLeaderProbe leaderProbe;
  private final CollectionAgreement routeCollections;
  private final ShardSurvey survey;
  private final HistoryConfirmation confirmation;
  private final ClockAligner clockAligner;
  private @Nullable Leadership leadership;
  private LongSupplier acceptedLossIds = () -> 0;
  private IntPredicate isWitness = _ -> true;
  private LongSupplier historyIds = () -> 0;
  private DirectoryEvidence evidence = DirectoryEvidence.REMEMBERED;
  private Consumer<Delta> sealListener = _ -> {};
  private @Nullable String confirmationObstacle;
  private IntSupplier replicaIndex;

  /** The last time passed in, for calls that have none. An earlier stamp is always safe. */
  private long lastNanos = Stamps.NONE;

  public OriginNode(
      Peer self,
      OriginSettings settings,
      Topology topology,
      Network network,
      FillObserver fillObserver,
      RandomGenerator random) {
    this.settings = settings;
    this.random = random;
    replicaIndex = settings::replicaIndex;
    peerClocks = new PeerClocks(self, network);
    publisher =
        new Publisher(
            self,
            settings.shard(),
            topology,
            network,
            peerClocks,
            sealedShard,
            settings.broadcast());
    routeCollections = new CollectionAgreement(self.address(), settings.shard(), topology, network);
    context =
        new ShardContext(
            settings.shard(),
            topology,
            network,
            shard -> topology.getOrigin(shard, getLeaderIndex(shard)),
            new TickClock(settings),
            () -> new WriteIndexes(settings.shard(), random.nextLong(), settings.heap()),
            routeCollections::findAgreedDefinitions,
            this::onSealed);
    leaders = new LeaderDirectory(self.address(), context);
    startupWait = new StartupWait(context, settings.minStartupWaitNanos());
    leaderProbe = new ServingLeaderProbe(self.address(), context);
    clockAligner = new ClockAligner(context);
    survey = new ShardSurvey(context);
    confirmation = new HistoryConfirmation(survey, startupWait, settings.minStartupWaitNanos());
    fillService =
        new FillService(
            settings.shard(), network, sealedShard, sealedShard, fillObserver, settings.heap());
  }

  /** Begins an epoch on {@code storage}, which must show every commit of earlier leaders. */
  public void startLeading(Storage storage, StampAuthority authority) {
    stopLeading();
    routeCollections.forgetConfirmations();
    clockAligner.clearMeasurements();
    leadership =
        new Leadership(
            context,
            storage,
            authority,
            peerPositions,
            random,
            replicaIndex.getAsInt(),
            leaderProbe::isColdStart);
    leadership.setAcceptedLossId(acceptedLossIds.getAsLong());
    leadership.setHistory(historyIds.getAsLong(), evidence);
  }

  /**
   * Sets the source of the ID of the last loss that was accepted while the shard had no leader; 0
   * means none. The next leader begins a new incarnation for it.
   */
  public void setAcceptedLossIds(LongSupplier source) {
    acceptedLossIds = source;
  }

  /**
   * Sets the test of whether this origin answers the {@link ShardSurvey} of a shard. One with an
   * empty directory must not, because the disk that knows the position may only be unmounted.
   */
  public void setWitnessCheck(IntPredicate check) {
    isWitness = check;
  }

  /** Describes the data directory, whose history ID an empty replica learns only later. */
  public void setHistory(LongSupplier historyIdSource, DirectoryEvidence directoryEvidence) {
    historyIds = historyIdSource;
    evidence = directoryEvidence;
    startupWait.setEvidence(directoryEvidence);
  }

  /** Sets what receives each sealed delta before an edge, a reader or a writer learns of it. */
  public void setSealListener(Consumer<Delta> listener) {
    sealListener = listener;
  }

  /** Takes a position and a sealed tick of this shard's earlier runs, before the first poll. */
  public void restoreOwnPosition(String witnessName, Position position, long tick, long nowNanos) {
    context.clock().advanceTo(tick, nowNanos);
    if (position.isKnown()) {
      peerPositions.add(witnessName, position);
    }
  }

  /** Makes the ticks count a whole suspend; see {@link LeaseClock#getUncountedNanos}. */
  public void setUncountedNanosSource(LongSupplier source) {
    context.clock().setUncountedNanosSource(source);
  }

  /**
   * Takes the tick that an earlier run's clock would show now, and the last one at which it had
   * every jump. Must precede the first poll.
   */
  public void resumeClock(long tick, long synchronizedTick, long nowNanos) {
    context.clock().resumeTicks(tick, synchronizedTick, nowNanos);
  }

  /**
   * Makes the first epoch skip every tick that a client can have extrapolated, unless a serving
   * replica reports its tick before. Must precede the first poll.
   */
  public void recordUnknownDowntime() {
    context.clock().setDowntimeUnknown(true);
  }

  /** Returns the tick for a later {@link #resumeClock}, or 0 while the downtime is unknown. */
  public long getClockTick(long nowNanos) {
    return context.clock().isDowntimeUnknown() ? 0 : context.clock().getTick(nowNanos);
  }

  /** Returns whether the origins that a restored or adopted directory replaces still serve. */
  public boolean hasServingSource() {
    return isColdStart() && confirmation.isSourceServing(lastNanos);
  }

  /** Returns what a restored, adopted or copied directory waits for, or null. */
  public @Nullable String findConfirmationObstacle() {
    return leadership != null && leadership.awaitsWitnesses() ? confirmationObstacle : null;
  }

  /** Sets the source of this replica's index, for a shard whose replicas can change. */
  public void setReplicaIndexSource(IntSupplier source) {
    replicaIndex = source;
  }

  /** Stops serving, and completes every pending write. */
  public void stopLeading() {
    Leadership ending = leadership;
    leadership = null;
    if (ending != null) {
      ending.close();
    }
  }

  /**
   * Stores {@code request}, and calls back exactly once. Requests with a source position whose
   * dependencies are {@linkplain #confirmDependencies confirmed} are stored in the order of the
   * calls. Other pending requests are concurrent.
   */
  public void write(WriteRequest request, Consumer<WriteResult> callback, long nowNanos) {
    Sequencer sequencer = getSequencer();
    if (sequencer == null) {
      callback.accept(new WriteResult.Refused(WriteResult.Cause.NOT_SERVING));
    } else if (request.sourcePosition() == null
        && !request.after().isEmpty()
        && request.after().stream().anyMatch(peerChains::isLost)) {
      callback.accept(new WriteResult.Refused(WriteResult.Cause.LOST_VERSION));
    } else {
      sequencer.write(request, callback, nowNanos);
    }
  }

  /** Calls back with null once a write that depends on {@code after} would not have to wait. */
  public void confirmDependencies(
      List<Version> after, Consumer<WriteResult.@Nullable Cause> callback, long nowNanos) {
    Sequencer sequencer = getSequencer();
    if (sequencer == null) {
      callback.accept(WriteResult.Cause.NOT_SERVING);
    } else {
      sequencer.getDependencies().confirm(after, callback, nowNanos);
    }
  }

  /** Returns whether another shard has reported that it lacks {@code version}. Thread-safe. */
  public boolean isLostByOtherShard(Version version) {
    return peerChains.isLost(version);
  }

  /** Returns the replica of another shard that last reported a seal. Thread-safe. */
  public int getLeaderIndex(int shard) {
    return leaders.getLeaderIndex(shard);
  }

  /** Returns the furthest position of each other shard that this replica has seen, by shard. */
  public List<Position> listSeenPositions() {
    return leaders.listSeenPositions();
  }

  /** Takes {@link #listSeenPositions} of an earlier run. Must precede the first message. */
  public void restoreSeenPositions(List<Position> positions) {
    leaders.restoreSeenPositions(positions);
  }

  /** Returns the highest tick on which a write can depend and keep its order. */
  public long getNextTick(long nowNanos) {
    return context.clock().getNextTick(nowNanos);
  }

  public int getSubscriberCount() {
    return publisher.getSubscriberCount();
  }

  public DeltaSource getDeltaSource() {
    return sealedShard;
  }

  /** Sets the function that returns a key's push policy. Without one, every key has the default. */
  public void setPushPolicies(Function<String, PushPolicy> pushPolicies) {
    fillService.setPushPolicies(pushPolicies);
  }

  /**
   * Sets the collections of stored keys. A leader commits its own within half a second, once a
   * majority of the voters has the same.
   */
  public void setRouteCollections(List<CollectionDefinition> definitions) {
    routeCollections.setDefinitions(definitions);
  }

  public FillService getFillService() {
    return fillService;
  }

  public ShardReader getReader() {
    return sealedShard;
  }

  public OriginStatus getStatus() {
    return leadership == null
        ? new OriginStatus(OriginStatus.State.FOLLOWING, Position.NONE, 0, 0, null)
        : leadership.getStatus();
  }

  /** Returns whether no replica of this shard is known to have served since this one started. */
  public boolean isColdStart() {
    return leaderProbe.isColdStart();
  }

  /**
   * Returns whether a replica of this shard has served since {@code sinceNanos}, and asks the
   * others again.
   */
  public boolean confirmServingLeader(long sinceNanos, long nowNanos) {
    leaderProbe.queryReplicas(nowNanos);
    return leaderProbe.hasServedSince(sinceNanos);
  }

  /** Queries the other shards, and lists those that prevent the acceptance of a loss by silence. */
  public List<Integer> querySilentShards(long nowNanos) {
    survey.queryShards(nowNanos);
    return findConfirmationObstacle() == null
        ? survey.listSilentShards(nowNanos)
        : confirmation.listUnreachableShards(nowNanos);
  }

  /**
   * Serves a rolled-back store as a new incarnation, or an unconfirmed one without the answers of
   * the seeds and of stopped shards.
   *
   * @return false if no rollback has been detected, or {@link #querySilentShards} lists a shard
   */
  public boolean acceptLoss() {
    if (leadership != null
        && leadership.awaitsWitnesses()
        && confirmation.allowsOverride(lastNanos)) {
      leadership.confirmHistory();
      return true;
    }
    return leadership != null
        && survey.listSilentShards(lastNanos).isEmpty()
        && leadership.acceptLoss();
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    lastNanos = nowNanos;
    switch (message.protocol()) {
      case CLOCK -> peerClocks.onMessage(sender, message, nowNanos);
      case BROADCAST, REPAIR -> onBroadcastMessage(sender, message, nowNanos);
      case FILL -> fillService.onMessage(sender, message, nowNanos);
      case PAGE -> onPageMessage(sender, message, nowNanos);
      case FORWARDED -> {
        ForwardedMessage forwarded = (ForwardedMessage) message;
        onMessage(forwarded.edge(), forwarded.message(), nowNanos);
      }
      default -> onOriginMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    lastNanos = nowNanos;
    if (leadership != null) {
      routeCollections.queryVoters(nowNanos);
    }
    long deadlineNanos = startupWait.poll(leadership != null, nowNanos);
    if (leadership != null
        && leadership.isAcceptanceDue()
        && !querySilentShards(nowNanos).isEmpty()) {
      deadlineNanos = Math.min(deadlineNanos, survey.queryShards(nowNanos));
    } else if (leadership != null && startupWait.isFinished()) {
      deadlineNanos = leadership.poll(nowNanos);
    }
    if (leadership != null && leadership.awaitsWitnesses()) {
      confirmationObstacle = confirmation.pollObstacle(nowNanos);
      if (confirmationObstacle == null) {
        leadership.confirmHistory();
      }
      deadlineNanos = Math.min(deadlineNanos, nowNanos + StartupWait.POLL_INTERVAL_NANOS);
    }
    if (getSequencer() != null) {
      leaderProbe.recordServing(nowNanos);
    } else if (leadership == null || leaderProbe.isColdStart()) {
      // A follower's clock needs every jump of the leader's ticks, to count a failover's downtime.
      deadlineNanos = Math.min(deadlineNanos, leaderProbe.queryReplicas(nowNanos));
    }
    OriginStatus.Rollback rollback = getSequencer() == null ? getStatus().rollback() : null;
    if (rollback != null) {
      deadlineNanos =
          Math.min(deadlineNanos, leaderProbe.reportRollback(rollback.seenPosition(), nowNanos));
      deadlineNanos = Math.min(deadlineNanos, survey.queryShards(nowNanos));
      if (mayHaveServingSource()) {
        // In a cluster of one shard, only the seeds' answers show that the source still serves.
        startupWait.querySeeds(nowNanos);
      }
    }
    deadlineNanos = Math.min(deadlineNanos, publisher.poll(nowNanos));
    return Math.min(deadlineNanos, fillService.poll(nowNanos));
  }

  private boolean mayHaveServingSource() {
    return isColdStart() && HistoryIds.isAdoptedOrRestored(historyIds.getAsLong());
  }

  private void onSealed(Delta delta, long nowNanos) {
    sealListener.accept(delta);
    publisher.publish(delta, nowNanos);
    fillService.onSealed(delta, Objects.requireNonNull(getSequencer()).getSealedChanges());
    leaders.onSealed(delta, nowNanos);
  }

  private void onBroadcastMessage(Peer sender, Message message, long nowNanos) {
    switch (message) {
      case BroadcastMessage.PositionQuery(int shard, int queryId)
          when shard < context.topology().shardCount() -> {
        sendChain(sender, nowNanos);
        context
            .network()
            .send(
                sender.address(),
                new BroadcastMessage.PositionAnswer(
                    shard, queryId, leaders.getSeenPosition(shard)));
      }
      case BroadcastMessage.PositionAnswer(int shard, int queryId, Position position)
          when shard == settings.shard() -> {
        sealedShard.onSeenPosition(sender, position, 0, nowNanos);
        startupWait.recordAnswer(queryId);
      }
      default -> publisher.onMessage(sender, message, nowNanos);
    }
  }

  private void onPageMessage(Peer sender, Message message, long nowNanos) {
    Sequencer sequencer = getSequencer();
    if (sequencer != null) {
      sequencer.getPurges().onMessage(sender, (PageMessage) message, nowNanos);
    }
  }

  private void onOriginMessage(Peer sender, Message message, long nowNanos) {
    Sequencer sequencer = getSequencer();
    if (sender.role() != Role.ORIGIN) {
      return;
    }
    if (message instanceof OriginMessage.TickQuery query && sequencer != null) {
      ShardReader.Seal seal = sequencer.getLeadershipSeal(nowNanos);
      Message report =
          new OriginMessage.TickReport(
              query.queryNanos(), settings.shard(), seal.tick(), seal.stampNanos() - nowNanos);
      context.network().send(sender.address(), report);
    } else if (message instanceof OriginMessage.TickReport report
        && report.shard() < context.topology().shardCount()) {
      context.clock().advanceTo(report.sealedTick(), nowNanos);
      if (report.shard() == settings.shard() && report.queryNanos() <= nowNanos) {
        leaderProbe.recordServing(report.queryNanos());
        startupWait.skipQueries();
        context.clock().setDowntimeUnknown(false);
      }
      if (sequencer != null) {
        sequencer.getDependencies().onReport(report, nowNanos);
        clockAligner.onTickReport(report, nowNanos);
      }
    } else if (message instanceof OriginMessage.PositionReport report
        && report.shard() < context.topology().shardCount()) {
      context.clock().advanceTo(report.position().tick(), nowNanos);
      if (report.shard() == settings.shard()) {
        sealedShard.onSeenPosition(sender, report.position(), 0, nowNanos);
      } else {
        leaders.onReport(sender, report, peerChains.findChain(report));
        boolean isFromLeader =
            context.topology().origins().get(report.shard()).contains(sender.address());
        if (!peerChains.tryAdvance(report) && isFromLeader) {
          context.network().send(sender.address(), new OriginMessage.ChainQuery());
        }
        if (sequencer != null && isFromLeader) {
          clockAligner.onPositionReport(sender.address(), report, nowNanos);
        }
      }
    } else if (message instanceof OriginMessage.SurveyQuery query
        && query.shard() < context.topology().shardCount()
        && isWitness.test(query.shard())) {
      long tick =
          Math.max(
              context.clock().getTick(nowNanos),
              leadership == null ? 0 : leadership.getCeilingTick());
      context
          .network()
          .send(
              sender.address(),
              new OriginMessage.SurveyAnswer(
                  query.queryNanos(), leaders.getSeenPosition(query.shard()), tick));
    } else if (message instanceof OriginMessage.SurveyAnswer answer
        && answer.queryNanos() <= nowNanos) {
      // That tick need not be sealed, so the clock follows only its jumps.
      long jumpedTick = EpochChain.addLossJumps(context.clock().getTick(nowNanos), answer.tick());
      sealedShard.onSeenPosition(sender, answer.seenPosition(), jumpedTick, nowNanos);
      survey.recordAnswer(sender.address(), answer.queryNanos());
    } else if (message instanceof OriginMessage.CollectionCheck check) {
      routeCollections.onCheck(sender.address(), check, nowNanos);
    } else if (message instanceof OriginMessage.ChainQuery) {
      sendChain(sender, nowNanos);
    } else if (message instanceof OriginMessage.ChainReport report
        && report.shard() != settings.shard()) {
      peerChains.setChain(report);
    }
  }

  private void sendChain(Peer receiver, long nowNanos) {
    Sequencer sequencer = getSequencer();
    if (sequencer != null) {
      context
          .network()
          .send(
              receiver.address(),
              new OriginMessage.ChainReport(
                  settings.shard(),
                  sequencer.getChain(),
                  sequencer.getLeadershipSeal(nowNanos).tick()));
    }
  }

  private @Nullable Sequencer getSequencer() {
    return leadership == null ? null : leadership.getSequencer();
  }

  /** The shard as the publisher and the fill service see it, across epochs. */
  private final class SealedShard implements ShardReader, GrantStore, DeltaSource {
    @Override
    public void loadGrant(String region, Consumer<byte @Nullable []> callback) {
      Objects.requireNonNull(getSequencer()).loadGrant(region, callback, lastNanos);
    }

    @Override
    public void storeGrant(String region, byte[] grant, Runnable onDurable) {
      Objects.requireNonNull(getSequencer()).storeGrant(region, grant, onDurable);
    }

    @Override
    public @Nullable Seal getSeal() {
      Sequencer sequencer = getSequencer();
      return sequencer == null ? null : sequencer.getSeal(lastNanos);
    }

    @Override
    public void read(List<Lookup> lookups, Consumer<@Nullable Result> callback) {
      Sequencer sequencer = getSequencer();
      if (sequencer == null) {
        callback.accept(null);
      } else {
        sequencer.read(lookups, callback, lastNanos);
      }
    }

    @Override
    public @Nullable EpochChain getChain() {
      Sequencer sequencer = getSequencer();
      return sequencer == null ? null : sequencer.getChain();
    }

    @Override
    public long getSeenTick(int otherShard) {
      return leaders.getSeenPosition(otherShard).tick();
    }

    @Override
    public void loadChangesSince(long fromTick, Consumer<@Nullable Delta> callback) {
      Sequencer sequencer = getSequencer();
      if (sequencer == null) {
        callback.accept(null);
      } else {
        sequencer.loadChangesSince(fromTick, callback, lastNanos);
      }
    }

    @Override
    public void onSeenPosition(Peer peer, Position seenPosition, long highestTick, long nowNanos) {
      context.clock().advanceTo(Math.max(highestTick, seenPosition.tick()), nowNanos);

      if (seenPosition.isKnown() && mayHaveServingSource()) {
        confirmation.recordSeenTick(peer.address(), seenPosition.tick(), nowNanos);
      }
      EpochChain chain = getChain();
      if (seenPosition.isKnown() && (chain == null || chain.contradicts(seenPosition))) {
        peerPositions.add(peer.name(), seenPosition);
        if (leadership != null) {
          leadership.checkPeerPositions(nowNanos);
        }
      }
    }
  }
}
