package dev.candor.server.origin;

import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.StateMachine;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.OriginStatus;
import dev.candor.server.admin.ManagedNode;
import dev.candor.server.admin.MeshStatus;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.admin.ResourceStack;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.OriginConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.metrics.Meters;
import dev.candor.server.postgres.PostgresSource;
import dev.candor.server.replication.ReplicaGroup;
import dev.candor.server.replication.ReplicatedStore;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.ShardStore;
import dev.candor.server.store.SingleCopyStore;
import dev.candor.server.store.StorageThreads;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An origin process's own parts: the store, the {@link OriginNode} and the HTTP handlers. */
public final class OriginServer implements ManagedNode {

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final ResourceStack resources;
  private final OriginNode node;
  private final ShardStore store;
  private final LocalShard localShard;
  private final HttpHandler httpHandler;
  private final StoreAdmin storeAdmin;

  private OriginServer(NodeContext context, ResourceStack resources) throws IOException {
    this.resources = resources;
    NodeConfig config = context.config();
    DataDirectory directory = resources.push(DataDirectory.lock(config.origin().dataDir()));
    directory.checkIdentity(config.origin().shard(), config.shards().size());
    OriginMetrics metrics = new OriginMetrics(context.metrics(), config.region());
    node =
        new OriginNode(
            context.self(),
            createSettings(context),
            config.toTopology(),
            context.transport(),
            createFillObserver(config.origin().fillLog(), metrics),
            new SecureRandom());
    node.setPushPolicies(RouteConfig.createPushPolicies(config.routes()));
    store = resources.push(openStore(context, directory));
    // Leases depend on a PostgreSQL source's commits, and Raft's threads could inherit a priority.
    int commitPriority =
        config.postgres() == null && store instanceof SingleCopyStore
            ? Thread.MIN_PRIORITY
            : Thread.NORM_PRIORITY;
    StorageThreads threads =
        resources.push(new StorageThreads(context.transport(), commitPriority));
    PostgresSource source =
        config.postgres() == null
            ? null
            : resources.push(new PostgresSource(config, context.clock(), context.metrics()));
    localShard = new LocalShard(context, node, store, threads, metrics, source);
    BatchHandler batchHandler = resources.push(new BatchHandler(context, localShard));
    httpHandler =
        new PurgeHandler(
            context,
            batchHandler,
            new OriginHandler(
                context,
                localShard,
                Map.of(
                    BatchHandler.PATH,
                    batchHandler,
                    PostgresVersionHandler.PATH,
                    new PostgresVersionHandler(context, localShard))));
    storeAdmin = resources.push(new StoreAdmin(localShard, store, directory));
    metrics.registerStatus(localShard::getStatus);
    metrics.registerGauge(
        "store_failed",
        "1 while the disk takes no writes",
        () -> store.getFailure() == null ? 0 : 1);
    store.start(localShard);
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
    return localShard;
  }

  @Override
  public HttpHandler getHttpHandler() {
    return httpHandler;
  }

  @Override
  public Map<String, HttpHandler> getAdminHandlers() {
    return storeAdmin.getHandlers();
  }

  @Override
  public boolean isReady(long nowNanos) {
    ShardReader.Seal seal = node.getReader().getSeal();
    if (seal != null) {
      return Stamps.isFresh(seal.stampNanos(), nowNanos);
    }
    return store.isCurrent()
        && store.getLeaderIndex() != ShardStore.NO_LEADER
        && !localShard.isLeaderOf(localShard.getShard());
  }

  @Override
  public MeshStatus getStatus(long nowNanos) {
    OriginStatus status = node.getStatus();
    ShardReader.Seal seal = node.getReader().getSeal();
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("state", Meters.formatLabel(status.state()));
    details.put("leader", localShard.isLeaderOf(localShard.getShard()));
    if (seal != null) {
      details.put("key_count", status.keyCount());
      details.put("write_count", seal.lineage().writeCount());
      details.put("incarnation", seal.lineage().incarnation());
      details.put("subscriber_count", node.getSubscriberCount());
      details.put("queued_bytes", status.queuedBytes());
    }
    details.putAll(store.getDetails());
    String problem =
        status.rollback() == null
            ? store.getFailure()
            : localShard.getProblems().describeRollback(status.rollback());
    PostgresSource source = localShard.getSource();
    if (source != null) {
      details.put("postgres", source.getDetails());
      problem = problem == null ? source.findProblem() : problem;
    }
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
    localShard.drainWrites(DRAIN_TIMEOUT);
    store.transferLeadership();
  }

  @Override
  public void close() {
    resources.close();
  }

  private static OriginSettings createSettings(NodeContext context) {
    OriginConfig origin = context.config().origin();
    return new OriginSettings(
        origin.shard(),
        origin.replica(),
        (int) origin.tickInterval().toMillis(),
        Instant.now().minusNanos(context.clock().readNanos()).toEpochMilli(),
        origin.witnessWait().toNanos(),
        Runtime.getRuntime().maxMemory() / 4,
        context.config().mesh().toBroadcastSettings());
  }

  private static ShardStore openStore(NodeContext context, DataDirectory directory)
      throws IOException {
    OriginConfig origin = context.config().origin();
    if (context.config().shards().get(origin.shard()).size() > 1) {
      Thread.ofPlatform().name("leader-warm-up").daemon().start(new LeaderWarmUp()::runWorkload);
      return new ReplicatedStore(ReplicaGroup.create(context), directory, context.clock());
    }
    return SingleCopyStore.open(directory, origin.blockCache().bytes());
  }

  private FillObserver createFillObserver(@Nullable Path file, OriginMetrics metrics)
      throws IOException {
    if (file == null) {
      return metrics;
    }
    FillLog log = resources.push(new FillLog(file));
    metrics.registerGauge(
        "fill_log_dropped_lines", "Fills missing from the log", log::getDroppedCount);
    return metrics.andThen(log);
  }
}
