package dev.candor.server.admin;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.PostgresConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.log.AccessLog;
import dev.candor.server.log.JsonLinesFile;
import dev.candor.server.metrics.Meters;
import dev.candor.server.transport.EventLoops;
import dev.candor.server.transport.LinkShaper;
import dev.candor.server.transport.MeshSettings;
import dev.candor.server.transport.MeshTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the nodes of one process, which share threads and credentials, and divide its heap. */
public final class NodeHost implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeHost.class);
  private static final int RESOLUTION_TIMEOUT_SECONDS = 60;

  private final ResourceStack resources;
  private final Map<String, HostedNode> nodesByName = new LinkedHashMap<>();

  private final NodeSecurity security;
  private final EventLoopGroup httpLoops;
  private final @Nullable JsonLinesFile accessLogFile;
  private final NodeConfig firstConfig;
  private final HeapSize heap;
  private final SettingsReloader reloader;

  /** {@link #firstConfig} with what the last reload has applied. */
  private volatile NodeConfig currentConfig;

  private NodeHost(NodeConfig first, HeapSize heap, ResourceStack resources) throws IOException {
    this.heap = heap;
    this.resources = resources;
    firstConfig = first;
    currentConfig = first;
    waitUntilResolved(first);
    security = resources.push(new NodeSecurity(first, heap));
    Path accessLog = first.http().accessLog();
    accessLogFile = accessLog == null ? null : resources.push(AccessLog.openFile(accessLog));
    int threadCount =
        first.http().selectThreadCount(Runtime.getRuntime().availableProcessors(), heap.bytes());
    httpLoops = registerLoops(EventLoops.createGroup("http", threadCount));
    reloader = resources.push(new SettingsReloader(new ReloadTarget()));
  }

  /** Creates and starts one node for each of {@code configs}. */
  public static NodeHost start(List<NodeConfig> configs, ManagedNode.Factory factory)
      throws IOException {
    NodeHost host = create(configs, factory, _ -> null);
    host.startNodes();
    return host;
  }

  /**
   * Creates one stopped node for each of {@code configs}, which may differ only in names and ports.
   *
   * @param shapers gives a node its injected link faults, or null for none
   */
  public static NodeHost create(
      List<NodeConfig> configs,
      ManagedNode.Factory factory,
      Function<NodeConfig, @Nullable LinkShaper> shapers)
      throws IOException {
    ResourceStack resources = new ResourceStack();
    try {
      NodeHost host =
          new NodeHost(configs.getFirst(), ProcessHeap.getSize(configs.size()), resources);
      host.createNodes(configs, factory, shapers);
      return host;
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Starts every node. If one cannot start, it closes this host. */
  public void startNodes() throws IOException {
    try {
      for (HostedNode node : nodesByName.values()) {
        node.start();
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the nodes that are running. */
  public List<NodeRuntime> getNodes() {
    return nodesByName.values().stream().flatMap(node -> node.findRuntime().stream()).toList();
  }

  public HostedNode getNode(String name) {
    HostedNode node = nodesByName.get(name);
    if (node == null) {
      throw new IllegalArgumentException("this process hosts no node named '" + name + "'");
    }
    return node;
  }

  /**
   * Puts the routes of {@code settings} in force at every node, at one moment, and then its
   * PostgreSQL hosts. Other settings keep their values. If either cannot be used, the reload stays
   * {@linkplain SettingsReloader pending}.
   */
  public void reloadSettings(Callable<ConfigLoader> settings) {
    reloader.reloadSettings(settings);
  }

  private @Nullable String findReloadProblem() {
    return Stream.concat(Stream.ofNullable(reloader.getProblem()), security.listProblems())
        .reduce((first, second) -> first + "; " + second)
        .orElse(null);
  }

  private final class ReloadTarget implements SettingsReloader.Target {
    @Override
    public void applySettings(NodeConfig reloaded, long timeoutMillis) {
      List<Runnable> commits =
          getNodes().stream().map(node -> node.prepareSettings(reloaded)).toList();
      replaceRoutes(reloaded, timeoutMillis);
      commits.forEach(Runnable::run);
      LOGGER.info(
          "Reloaded {} routes and any PostgreSQL hosts; a change of any other setting needs a restart",
          reloaded.routes().size());
    }

    @Override
    public void restrictRequests(List<RouteConfig> routes, @Nullable PostgresConfig postgres) {
      security
          .getAccess()
          .setPendingRoutes(routes, postgres == null ? currentConfig.postgres() : postgres);
    }
  }

  /**
   * An edge only checks bodies against its tables. An origin goes on copying those of its start.
   */
  private NodeConfig mergeSettings(NodeConfig reloaded) {
    try {
      return firstConfig.withRoutes(
          reloaded.routes(), (firstConfig.role() == Role.EDGE ? reloaded : firstConfig).postgres());
    } catch (ConfigException e) {
      throw new ConfigException(
          "routes",
          "need a restart, because they do not fit the running shards or tables: "
              + e.getMessage());
    }
  }

  private void replaceRoutes(NodeConfig config, long timeoutMillis) {
    NodeConfig updated = mergeSettings(config);
    ConfigException.require(
        updated.computePlacementFingerprint() == firstConfig.computePlacementFingerprint()
            && updated.computePurgePlacementFingerprint()
                == firstConfig.computePurgePlacementFingerprint(),
        "routes",
        "placement can change only with a restart, and so can the paths up to the last route with a placement");
    List<Runnable> commits =
        getNodes().stream().map(node -> node.prepareRoutes(updated.routes())).toList();
    security
        .getAccess()
        .replaceRoutes(
            updated.routes(),
            config.postgres(),
            commitAccess ->
                LoopBarrier.runExclusively(
                    StreamSupport.stream(httpLoops.spliterator(), false)
                        .collect(Collectors.<Executor>toSet()),
                    timeoutMillis,
                    () -> {
                      commitAccess.run();
                      commits.forEach(Runnable::run);
                    }));
    currentConfig = updated;
  }

  public void reopenLogs() {
    if (accessLogFile != null) {
      accessLogFile.reopen();
    }
    getNodes().forEach(NodeRuntime::reopenLogs);
  }

  /** Drains all nodes concurrently, and closes them. */
  public void drain() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      getNodes().forEach(node -> threads.execute(node::drain));
    }
    close();
    LOGGER.info("Stopped");
  }

  /** Closes the nodes at once, abandoning requests in progress. */
  @Override
  public void close() {
    resources.close();
  }

  private void createNodes(
      List<NodeConfig> configs,
      ManagedNode.Factory factory,
      Function<NodeConfig, @Nullable LinkShaper> shapers) {
    // A frame then passes between the edges of a thread without a wake-up (journal/tick-cost.md).
    int threadCount = Math.min(configs.size(), Runtime.getRuntime().availableProcessors());
    EventLoopGroup meshLoops = registerLoops(EventLoops.createGroup("mesh", threadCount));
    EventLoopGroup controlLoops = registerLoops(EventLoops.createGroup("reads", threadCount));

    SecureRandom random = new SecureRandom();
    for (NodeConfig config : configs) {
      EventLoop meshLoop = meshLoops.next();
      EventLoop controlLoop = controlLoops.next();
      LinkShaper shaper = shapers.apply(config);
      Supplier<NodeContext> contexts =
          () -> {
            Peer self = config.toPeer(random.nextLong());
            LeaseClock clock = new LeaseClock(System::nanoTime, System::currentTimeMillis);
            MeshSettings settings =
                new MeshSettings(
                    self,
                    config.requireClusterId(),
                    config.getMeshBindAddress(),
                    config.toTopology(),
                    config.computePurgePlacementFingerprint(),
                    security.getCredentials(),
                    shaper);
            PrometheusRegistry metrics = new PrometheusRegistry();
            Meters.registerGauge(
                metrics,
                "candor_reload_failed",
                "1 while a SIGHUP or a changed credential file is not applied",
                () -> findReloadProblem() == null ? 0 : 1);
            NodeConfig current = currentConfig;
            return new NodeContext(
                config.withRoutes(current.routes(), current.postgres()),
                self,
                clock,
                new MeshTransport(settings, meshLoop, clock),
                metrics,
                security.getAccess(),
                security.getCredentials(),
                controlLoop,
                httpLoops,
                shaper,
                this::findReloadProblem,
                new HeapPool(heap, config.role()));
          };
      HostedNode node = resources.push(new HostedNode(contexts, factory, security, accessLogFile));
      nodesByName.put(config.toPeer(0).name(), node);
    }
  }

  /** At boot, DNS may lack this host's own name. That is no error of the settings. */
  private static void waitUntilResolved(NodeConfig config) throws UnknownHostException {
    for (int attempt = 0; ; attempt++) {
      Optional<String> host =
          Stream.of(config.getMeshBindAddress(), config.getAdminBindAddress())
              .filter(InetSocketAddress::isUnresolved)
              .map(InetSocketAddress::getHostString)
              .findFirst();
      if (host.isEmpty()) {
        return;
      }
      if (attempt == RESOLUTION_TIMEOUT_SECONDS) {
        throw new UnknownHostException("cannot resolve the listen host " + host.get());
      }
      if (attempt == 0) {
        LOGGER.warn(
            "Cannot resolve the listen host {}; retrying for {} s",
            host.get(),
            RESOLUTION_TIMEOUT_SECONDS);
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
  }

  private EventLoopGroup registerLoops(EventLoopGroup loops) {
    resources.push(() -> EventLoops.shutDown(loops));
    return loops;
  }
}
