package dev.candor.server.origin;

import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.StateMachine;
import dev.candor.core.origin.DirectoryEvidence;
import dev.candor.core.origin.KeyOwnership;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.OriginStatus;
import dev.candor.core.origin.StoreSnapshot;
import dev.candor.server.admin.ManagedNode;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.ClusterId;
import dev.candor.server.config.CollectionRules;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.OriginConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.log.JsonLinesFile;
import dev.candor.server.metrics.Meters;
import dev.candor.server.postgres.PostgresSource;
import dev.candor.server.replication.OriginStore;
import dev.candor.server.replication.ReplicaGroup;
import dev.candor.server.replication.ShardMembers;
import dev.candor.server.replication.SingleCopyMemory;
import dev.candor.server.status.MeshStatus;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.StorageThreads;
import dev.candor.server.store.StoreBootstrap;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** An origin process's own parts: the store, the {@link OriginNode} and the HTTP handlers. */
public final class OriginServer implements ManagedNode {
  private final ResourceStack resources;
  private final OriginNode node;
  private final OriginStore store;
  private final ReplicaAdmin replicaAdmin;
  private final LocalShard localShard;
  private final CollectionKeys collectionKeys;
  private final HttpHandler httpHandler;
  private final StoreAdmin storeAdmin;
  private final ClusterId clusterId;
  private final StoreBootstrap bootstrap;
  private final AnnouncementFile announcements;
  private final SeenPositionFile seenPositions;
  private final ClockOffsetFile clockOffsets;
  private final AdmissionGate admissionGate;
  private final PlacementGate placementGate;
  private final FollowerSettingsCheck settingsCheck;

  private final Executor meshExecutor;
  private @Nullable JsonLinesFile fillLogFile;
  private boolean isCopyUnconfirmed;

  private OriginServer(NodeContext context, ResourceStack resources) throws IOException {
    this.resources = resources;
    meshExecutor = context.transport();
    NodeConfig config = context.config();
    DataDirectory directory = resources.push(DataDirectory.lock(config.origin().dataDir()));
    clusterId = config.requireClusterId();
    bootstrap = StoreBootstrap.open(directory, config);
    announcements =
        resources.push(new AnnouncementFile(directory, clusterId, context.topology().replicas()));
    ShardMembers members =
        new ShardMembers(config, bootstrap.getIdentity(), context.topology().replicas());
    OriginMetrics metrics = new OriginMetrics(context.metrics(), config.region());
    node =
        new OriginNode(
            context.self(),
            createSettings(context),
            context.topology(),
            context.transport(),
            createFillObserver(config.origin(), metrics),
            new SecureRandom());
    collectionKeys = new CollectionKeys(config.postgres());
    applyRoutes(config.routes());
    store =
        resources.push(
            new OriginStore(
                config,
                directory,
                members,
                context.clock(),
                () ->
                    ReplicaGroup.create(
                        config, bootstrap, members, context.credentials(), context.shaper())));
    replicaAdmin = new ReplicaAdmin(config, store, members);
    node.setReplicaIndexSource(() -> Math.max(0, members.getOwnIndex()));
    node.setAcceptedLossIds(store::getAcceptedLossId);
    node.setHistory(bootstrap.getIdentity()::getHistoryId, loadHostMemory(context));
    seenPositions = resources.push(new SeenPositionFile(directory, context, node));
    clockOffsets = resources.push(new ClockOffsetFile(directory, context, node));
    node.setWitnessCheck(
        shard -> bootstrap.getIdentity().hasHistory() && !seenPositions.hasForgotten(shard));

    StorageThreads threads = resources.push(new StorageThreads(context.transport()));
    PostgresSource source =
        config.postgres() == null
            ? null
            : resources.push(new PostgresSource(config, context.clock(), context.metrics()));

    localShard = new LocalShard(context, node, store, members, threads, metrics, source);
    BatchHandler batchHandler =
        resources.push(new BatchHandler(context, localShard, collectionKeys));
    httpHandler =
        new OriginHandler(
            context,
            localShard,
            this::findConflict,
            Map.of(
                BatchHandler.PATH,
                batchHandler,
                PurgeHandler.PATH,
                new PurgeHandler(context, batchHandler),
                PostgresVersionHandler.PATH,
                new PostgresVersionHandler(context, localShard)));
    storeAdmin = resources.push(new StoreAdmin(localShard, store, directory));
    metrics.registerStatus(() -> getReportedState(localShard.getStatus()), localShard::getStatus);
    metrics.registerGauge(
        "store_failed",
        "1 while the disk takes no writes",
        () -> store.getFailure() == null ? 0 : 1);
    if (!store.isReplicated()) {
      try (StoreSnapshot view = store.openSnapshot()) {
        String conflict = new StoredSettings(config, context.topology()).findConflict(view);
        ConfigException.require(conflict == null, "", String.valueOf(conflict));
      }
    }
    placementGate = new PlacementGate(context, threads, localShard, node);
    admissionGate = new AdmissionGate(context, bootstrap, members, placementGate);
    isCopyUnconfirmed = bootstrap.isCopied();
    localShard.setPollAction(this::checkDirectory);
    store.setHandoverAction(localShard::handOverLeadership);
    settingsCheck =
        resources.push(
            new FollowerSettingsCheck(new StoredSettings(config, context.topology()), store));
    AtomicReference<AutoCloseable> warmUp = new AtomicReference<>(() -> {});
    resources.push(() -> warmUp.get().close());
    store.setReplicationListener(
        () -> {
          warmUp.set(LeaderWarmUp.schedule(store, members::getOwnIndex));
          settingsCheck.startThread();
          if (source != null) {
            source.enableFollowerPolls();
          }
        });
    store.start(admissionGate);
  }

  public static OriginServer start(NodeContext context) throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      return new OriginServer(context, resources);
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  @Override
  public StateMachine getStateMachine() {
    return placementGate;
  }

  @Override
  public Runnable prepareRoutes(List<RouteConfig> routes) {
    return () -> meshExecutor.execute(() -> applyRoutes(routes));
  }

  @Override
  public Runnable prepareSettings(NodeConfig reloaded) {
    PostgresSource source = localShard.getSource();
    return source == null ? () -> {} : source.prepareReload(reloaded);
  }

  @Override
  public void reopenLogs() {
    if (fillLogFile != null) {
      fillLogFile.reopen();
    }
  }

  @Override
  public HttpHandler getHttpHandler() {
    return httpHandler;
  }

  @Override
  public Map<String, HttpHandler> getAdminHandlers() {
    Map<String, HttpHandler> handlers = new HashMap<>(storeAdmin.getHandlers());
    handlers.put(ReplicaAdmin.PATH, replicaAdmin);
    return handlers;
  }

  @Override
  public boolean isReady(long nowNanos) {
    if (findConflict() != null) {
      return false;
    }
    ShardReader.Seal seal = node.getReader().getSeal();
    if (seal != null) {
      return Stamps.isFresh(seal.stampNanos(), nowNanos);
    }
    return store.isCurrent()
        && settingsCheck.hasPassed()
        && store.getLeaderIndex() != ShardStore.NO_LEADER
        && !localShard.isLeaderOf(localShard.getShard());
  }

  @Override
  public MeshStatus getStatus(long nowNanos) {
    OriginStatus status = node.getStatus();
    ShardReader.Seal seal = node.getReader().getSeal();
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("state", Meters.formatLabel(getReportedState(status)));
    details.put("leader", localShard.isLeaderOf(localShard.getShard()));
    if (seal != null) {
      details.put("key_count", status.keyCount());
      details.put("write_count", seal.lineage().writeCount());
      details.put("incarnation", seal.lineage().incarnation());
      details.put("subscriber_count", node.getSubscriberCount());
      details.put("queued_bytes", status.queuedBytes());
    }
    details.putAll(store.getDetails());
    details.put("refuses_writes", store.getFailure() != null);
    String problem =
        status.rollback() == null
            ? store.getFailure()
            : localShard.getProblems().describeRollback(status.rollback());
    PostgresSource source = localShard.getSource();
    if (source != null) {
      details.put("postgres", source.getDetails());
      problem = problem == null ? source.findProblem() : problem;
    }
    problem = problem == null ? settingsCheck.getConflict() : problem;
    problem = problem == null ? localShard.findMissingWitnesses() : problem;
    Problem conflict = findConflict();
    problem = conflict == null ? problem : conflict.detail();
    problem =
        problem == null && placementGate.isChangingRules() ? KeyOwnership.REFUSAL_REASON : problem;
    problem =
        Optional.ofNullable(localShard.findOutdatedReplicas())
            .or(store::findHistoryConflict)
            .orElse(problem);
    problem = problem == null ? seenPositions.findProblem() : problem;
    problem = problem == null ? clockOffsets.findProblem() : problem;
    problem = problem == null ? announcements.findProblem() : problem;
    details.put("cluster_id", clusterId.text());
    details.put("history_id", "%016x".formatted(bootstrap.getIdentity().getHistoryId()));
    if (problem != null) {
      details.put("problem", problem);
    }
    long tick = status.position().tick();
    Double ageMillis =
        seal == null || seal.stampNanos() == Stamps.NONE
            ? null
            : (nowNanos - seal.stampNanos()) / 1e6;
    MeshStatus.Shard shard =
        new MeshStatus.Shard(localShard.getShard(), tick, tick, ageMillis, seal != null);
    return new MeshStatus(List.of(), List.of(), List.of(shard), details);
  }

  @Override
  public void leave() {
    store.announceLeaving();
    if (store.isReplicated() && localShard.isLeaderOf(localShard.getShard())) {
      localShard.handOverLeadership();
    }
  }

  @Override
  public void close() {
    resources.close();
  }

  /** A loss that prevents an election is a rollback too, and so is one of the database. */
  private OriginStatus.State getReportedState(OriginStatus status) {
    PostgresSource source = localShard.getSource();
    return store.findLoss() != null || (source != null && source.hasLoss())
        ? OriginStatus.State.ROLLED_BACK
        : status.state();
  }

  /** Makes a single copy's host a witness of its writes. A replica's log has its own record. */
  private DirectoryEvidence loadHostMemory(NodeContext context) {
    boolean isRemembered;
    if (store.isReplicated()) {
      isRemembered = store.hasRememberedLog();
    } else {
      var memory = new SingleCopyMemory(context.config(), bootstrap.getIdentity().getHistoryId());
      isRemembered = memory.getPosition().isKnown();
      node.restoreOwnPosition(
          "this host's replication.memory_dir",
          memory.getPosition(),
          memory.getTick(),
          context.clock().readNanos());
      node.setSealListener(memory::recordDelta);
    }
    if (isRemembered) {
      return DirectoryEvidence.REMEMBERED;
    }
    return bootstrap.isCopied() ? DirectoryEvidence.COPIED : DirectoryEvidence.UNKNOWN;
  }

  private void checkDirectory() {
    admissionGate.checkMembers();
    if (isCopyUnconfirmed && !node.isColdStart()) {
      isCopyUnconfirmed = false;
      bootstrap.saveLockCreation();
    }
  }

  private @Nullable Problem findConflict() {
    Problem problem = admissionGate.findProblem();
    return problem != null ? problem : placementGate.findProblem();
  }

  private void applyRoutes(List<RouteConfig> routes) {
    node.setPushPolicies(RouteConfig.createPushPolicies(routes));
    collectionKeys.setRoutes(routes);
    node.setRouteCollections(CollectionRules.listDefinitions(routes));
  }

  private static OriginSettings createSettings(NodeContext context) {
    OriginConfig origin = context.config().origin();
    return new OriginSettings(
        origin.shard(),
        origin.replica(),
        (int) origin.tickInterval().toMillis(),
        Instant.now().minusNanos(context.clock().readNanos()).toEpochMilli(),
        origin.witnessWait().toNanos(),
        context.heap(),
        context.config().mesh().toBroadcastSettings());
  }

  private FillObserver createFillObserver(OriginConfig origin, OriginMetrics metrics)
      throws IOException {
    Path file = origin.fillLog();
    if (file == null) {
      return metrics;
    }
    fillLogFile = resources.push(FillLog.openFile(file));
    FillLog log = new FillLog(fillLogFile, origin.fillLogSampling());
    metrics.registerGauge(
        "fill_log_dropped_lines", "Fills missing from the log", fillLogFile::getDroppedCount);
    return metrics.andThen(log);
  }
}
