package dev.candor.server.edge;

import dev.candor.core.cache.HeapShare;
import dev.candor.core.causal.CausalState;
import dev.candor.core.causal.ShardStream;
import dev.candor.core.edge.EdgeNode;
import dev.candor.core.edge.EdgeSettings;
import dev.candor.core.edge.EdgeStream;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.status.Configuration;
import dev.candor.server.access.SettingsHashes;
import dev.candor.server.admin.ManagedNode;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.edge.http.CorsHandler;
import dev.candor.server.edge.http.EdgeHandler;
import dev.candor.server.edge.http.PermittedReader;
import dev.candor.server.edge.http.WatchHandler;
import dev.candor.server.edge.http.WatchSource;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.ReplaceableHandler;
import dev.candor.server.log.LeaseAges;
import dev.candor.server.page.PageHandler;
import dev.candor.server.status.EdgeStatusSource;
import dev.candor.server.status.MeshStatus;
import dev.candor.server.status.Release;
import dev.candor.server.status.StatusSource;
import dev.candor.server.transport.MeshTransport;
import dev.candor.server.transport.SeedResolver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Connects an {@link EdgeNode} to its cache, its transport and its HTTP handler. */
public final class EdgeServer implements ManagedNode {
  /** Counts from the last progress, so that a large cache is copied in full. */
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long MAX_HANDOVER_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long RELOAD_TIMEOUT_SECONDS = 5;

  /** Covers the fills in flight, which the next owners ask this edge for. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final MeshTransport transport;
  private final CaffeineEntryCache cache;
  private final EdgeNode node;
  private final EdgeStream edgeStream;
  private final NodeContext context;
  private final EdgeHandler keyHandler;
  private final ReplaceableHandler contentHandler;
  private final WatchHandler watchHandler;
  private final ReplaceableHandler handler;
  private volatile @Nullable PageHandler pageHandler;
  private final SeedResolver seedResolver;
  private final TickRecorder tickRecorder;
  private final StatusSource statusSource;

  private EdgeServer(NodeContext context) {
    this.context = context;
    NodeConfig config = context.config();
    Topology topology = context.topology();
    transport = context.transport();
    cache = new CaffeineEntryCache(config.edge().cacheSize().bytes(), context.memory());
    node =
        new EdgeNode(
            context.self(),
            topology,
            transport,
            cache,
            new SplittableRandom(context.self().bootId()),
            new EdgeSettings(
                config.mesh().toBroadcastSettings(),
                () ->
                    context
                        .memory()
                        .createBudget(
                            HeapShare.WAITING_SNAPSHOTS, EdgeSettings.LARGEST_SNAPSHOT_BYTES)),
            context.clock().readNanos());
    transport.deriveSessions(node.getMembership());
    tickRecorder = new TickRecorder(topology.shardCount(), System::nanoTime);
    node.getCausalState().setTickListener(tickRecorder);
    node.getCausalState().setRevocationListener(transport::requestStreamPoll);
    edgeStream = node.detachStream();
    transport.splitThreads(edgeStream, context.controlLoop(), context.memory());
    MeshReader reader =
        MeshReader.create(node, topology, context.clock(), transport, context.httpLoops());
    keyHandler =
        new EdgeHandler(
            new PermittedReader(reader, context.access()),
            cache.getCompressedValues(),
            topology.shardCount(),
            config.requireClusterId().toLong(),
            context.access(),
            context.metrics());
    var watchSource =
        new WatchSource(
            new PermittedReader(reader.createCachingReader(), context.access()),
            node.getHitPath(),
            node.getCausalState(),
            topology,
            context.clock(),
            keyHandler.getMetrics());
    contentHandler = new ReplaceableHandler(keyHandler);
    watchHandler =
        new WatchHandler(
            watchSource,
            context.access(),
            context.memory().createBudget(HeapShare.WATCHES),
            contentHandler);
    handler = new ReplaceableHandler(watchHandler, keyHandler.getMetrics()::recordShed);
    prepareHandlers(config.routes()).run();
    EdgeMetrics.register(context.metrics(), node, cache, context.clock());
    EdgeMetrics.registerSettings(context.metrics(), config.region(), this::getConfiguration);
    node.checkClock(context.clock());
    edgeStream.shareRoutes(
        context.access()::getRuleSet,
        votes -> context.access().setRouteVotes(context.self().address(), votes));
    edgeStream.getSummaries().setReadCountSource(keyHandler.getMetrics()::countReads);
    edgeStream.getSummaries().startReporting(this::getConfiguration);
    statusSource =
        new EdgeStatusSource(
            config.region(), topology, transport, node.getMembership(), edgeStream);
    seedResolver =
        new SeedResolver(
            topology.seeds(),
            addresses -> transport.execute(() -> node.getMembership().setResolvedSeeds(addresses)));
  }

  public static EdgeServer start(NodeContext context) {
    return new EdgeServer(context);
  }

  /**
   * Starts an edge that takes duties at once, for a cluster that starts as a whole without load.
   */
  public static EdgeServer startEligible(NodeContext context) {
    EdgeServer server = new EdgeServer(context);
    server.node.getMembership().setEligible(true);
    return server;
  }

  @Override
  public StateMachine getStateMachine() {
    return node;
  }

  @Override
  public HttpHandler getHttpHandler() {
    return handler;
  }

  @Override
  public Map<String, HttpHandler> getAdminHandlers() {
    return Map.of(TickRecorder.PATH, tickRecorder);
  }

  @Override
  public Runnable prepareRoutes(List<RouteConfig> routes) {
    return transport
        .submit(_ -> prepareHandlers(routes))
        .orTimeout(RELOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public Optional<StatusSource> findStatusSource() {
    return Optional.of(statusSource);
  }

  @Override
  public Optional<LeaseAges> createLeaseAges() {
    CausalState state = node.getCausalState();
    return Optional.of(
        new LeaseAges(
            state.getShardCount(),
            shard -> state.getStream(shard).getStampNanos(),
            context.clock()::readNanos,
            System::nanoTime));
  }

  @Override
  public boolean isReady(long nowNanos) {
    return node.isReady(nowNanos);
  }

  @Override
  public MeshStatus getStatus(long nowNanos) {
    CausalState state = node.getCausalState();
    List<MeshStatus.Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < state.getShardCount(); shard++) {
      ShardStream stream = state.getStream(shard);
      shards.add(
          new MeshStatus.Shard(
              shard,
              stream.getReceivedTick(),
              state.getAppliedTick(shard),
              stream.getReceivedTick() == 0 ? null : stream.getLeaseAgeNanos(nowNanos) / 1e6,
              stream.isLeaseLive(nowNanos)));
    }
    Map<String, Object> details = new LinkedHashMap<>();
    details.put("cache_bytes", cache.getByteCount() + node.getSlotLogs().getUsedBytes());
    details.put("cache_entries", cache.getEntryCount());
    details.put("slot_keys", node.getSlotLogs().getKeyCount());
    details.put("eligible", node.getMembership().isEligible());
    details.put("floor", state.getFloor());
    details.put("owned_shards", node.listOwnedShards());
    details.put("waiting_reads", node.getWaitingReadCount());
    details.put("broadcast", edgeStream.getStatus());
    return new MeshStatus(node.getMembership().getLiveMembers(), List.of(), shards, details);
  }

  @Override
  public Object explain(String key, long nowNanos) {
    return node.explain(key, nowNanos);
  }

  @Override
  public void waitForUnsafeRequests() {
    PageHandler pages = pageHandler;
    if (pages != null) {
      pages.waitForUnsafeRequests();
    }
  }

  @Override
  public void leave() {
    long startNanos = System.nanoTime();
    CompletableFuture<Boolean> isComplete =
        transport.submit(
            nowNanos -> {
              node.leave(nowNanos);
              return false;
            });
    AtomicLong progress = new AtomicLong();
    AtomicLong progressNanos = new AtomicLong(startNanos);
    while (isComplete.getNow(false)
        ? System.nanoTime() - startNanos < LINGER_NANOS
        : System.nanoTime() - progressNanos.get() < HANDOVER_TIMEOUT_NANOS) {
      if (isComplete.isDone() && !isComplete.join()) {
        isComplete =
            transport.submit(
                _ -> {
                  if (progress.getAndSet(node.getHandoverProgress()) != progress.get()
                      && System.nanoTime() - startNanos < MAX_HANDOVER_NANOS) {
                    progressNanos.set(System.nanoTime());
                  }
                  return node.isHandoverComplete();
                });
      }
      LockSupport.parkNanos(HANDOVER_POLL_NANOS);
    }
  }

  @Override
  public void close() {
    seedResolver.close();
    cache.freeLogPages();
  }

  private Configuration getConfiguration() {
    SettingsHashes hashes = context.access().getHashes();
    return new Configuration(
        Release.NAME,
        hashes.routesHash(),
        hashes.upstreamsHash(),
        context.reloadProblem().get() == null ? hashes.accessHash() : Configuration.UNAPPLIED_HASH);
  }

  /** An edge without upstreams or CORS has no handlers for them in the way of its hits. */
  private Runnable prepareHandlers(List<RouteConfig> routes) {
    if (pageHandler == null && routes.stream().anyMatch(route -> route.upstream() != null)) {
      pageHandler = new PageHandler(context, node, keyHandler);
    }
    PageHandler pages = pageHandler;
    Runnable setUpstreams = pages == null ? () -> {} : pages.prepareUpstreams(routes);
    return () -> {
      setUpstreams.run();
      contentHandler.setHandler(pages == null ? keyHandler : pages);
      handler.setHandler(CorsHandler.create(routes, context.access(), watchHandler));
    };
  }
}
