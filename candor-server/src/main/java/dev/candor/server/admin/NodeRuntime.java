package dev.candor.server.admin;

import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.status.Configuration;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.config.Units;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.HttpServer;
import dev.candor.server.http.PathCheck;
import dev.candor.server.log.AccessLog;
import dev.candor.server.log.JsonLinesFile;
import dev.candor.server.log.LatencyHistogram;
import dev.candor.server.log.RequestObserver;
import dev.candor.server.output.FatalErrors;
import dev.candor.server.output.StandardError;
import dev.candor.server.status.ClusterReport;
import dev.candor.server.status.MeshStatus;
import dev.candor.server.status.NodeReport;
import dev.candor.server.status.OriginStatusSource;
import dev.candor.server.status.StatusSource;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifecycle of one node: its three ports, its watchdog and its drain. */
public final class NodeRuntime implements AutoCloseable {
  /** Renders admin documents for all nodes of the process. */
  static final Executor WORKER =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().daemon().name("admin-", 0).factory());

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRuntime.class);

  /** Exceeds the 2 s within which an edge answers or refuses a read. */
  private static final Duration REQUEST_DRAIN_TIMEOUT = Duration.ofSeconds(5);

  private final ResourceStack resources = new ResourceStack();
  private final NodeContext context;
  private final ManagedNode node;
  private final StatusSource statusSource;
  private final StatusExchange statusExchange;
  private final List<Watchdog> watchdogs;
  private final @Nullable LatencyHistogram latencies;
  private @Nullable HttpServer clientPort;
  private volatile boolean draining;

  NodeRuntime(NodeContext context, ManagedNode node) {
    this.context = context;
    this.node = resources.push(node);
    resources.push(() -> context.access().setRouteVotes(context.self().address(), RouteVotes.NONE));
    resources.push(context.transport());
    statusSource =
        node.findStatusSource().orElseGet(() -> new OriginStatusSource(this::createReport));
    statusExchange = new StatusExchange(context, node.getStateMachine(), statusSource);
    latencies =
        context.self().role() == Role.EDGE
            ? new LatencyHistogram(context.metrics(), context.config().routes())
            : null;
    watchdogs =
        context.transport().listThreads().stream()
            .map(
                thread ->
                    new Watchdog(
                        thread.executor(),
                        thread.batchCounter(),
                        context.config().admin().watchdogTimeout(),
                        () -> StandardError.flushAndHalt(FatalErrors.EXIT_CODE)))
            .toList();
  }

  /** Reads the node's status on the mesh thread. */
  public CompletableFuture<NodeReport> requestReport() {
    return context.transport().submit(this::createReport);
  }

  @Override
  public void close() {
    resources.close();
  }

  void openPorts(NodeSecurity security, @Nullable JsonLinesFile accessLogFile) throws IOException {
    NodeConfig config = context.config();
    context.transport().registerMetrics(context.metrics());
    ProcessMetrics.register(context.metrics(), watchdogs);
    CertificateMetrics.register(context.metrics(), security.getExpiries());
    AccessLog accessLog = null;
    if (accessLogFile != null) {
      accessLog =
          new AccessLog(
              accessLogFile,
              context.self().name(),
              context.access(),
              node.createLeaseAges().orElse(null));
      CounterWithCallback.builder()
          .name("candor_access_log_dropped_lines_total")
          .help("Lines that the access log had no room for")
          .callback(callback -> callback.call((double) accessLogFile.getDroppedCount()))
          .register(context.metrics());
    }
    context
        .transport()
        .getAdmission()
        .setPlacementFingerprint(config.computePlacementFingerprint());
    context.transport().start(statusExchange);
    watchdogs.forEach(watchdog -> resources.push(watchdog.start()));
    clientPort =
        resources.push(
            HttpServer.start(
                context.httpLoops(),
                config.getHttpBindAddress(),
                security.getClientOptions().withShortReads(context.self().role() == Role.EDGE),
                security.createClientBudgets(context.memory()),
                new RequestObserver(new PathCheck(node.getHttpHandler()), latencies, accessLog)));
    resources.push(
        HttpServer.start(
            context.httpLoops(),
            config.getAdminBindAddress(),
            security.getAdminOptions(),
            security.createAdminBudgets(context.memory()),
            new AdminHandler(this, context.access(), context.metrics())));
    LOGGER.info(
        "{} in region {}: clients {}, admin {}, mesh {}",
        context.self().name(),
        config.region(),
        formatUrl(config.getHttpBindAddress(), security.getClientOptions()),
        formatUrl(config.getAdminBindAddress(), security.getAdminOptions()),
        context.self().address());
  }

  Runnable prepareSettings(NodeConfig reloaded) {
    return node.prepareSettings(reloaded);
  }

  Runnable prepareRoutes(List<RouteConfig> routes) {
    Runnable commit = node.prepareRoutes(routes);
    return () -> {
      commit.run();
      if (latencies != null) {
        latencies.setRoutes(routes);
      }
    };
  }

  void reopenLogs() {
    node.reopenLogs();
  }

  Map<String, HttpHandler> getAdminHandlers() {
    return node.getAdminHandlers();
  }

  boolean isHealthy() {
    return watchdogs.stream().allMatch(Watchdog::isResponsive);
  }

  boolean isDraining() {
    return draining;
  }

  int getShardCount() {
    return context.config().shards().size();
  }

  /** Returns whether this edge holds the lease of {@code shard}, or this origin is its leader. */
  CompletableFuture<Boolean> requestReadiness(int shard) {
    return requestReport()
        .thenApply(
            report ->
                report.ready()
                    && report.shards().stream()
                        .anyMatch(status -> status.shard() == shard && status.serving()));
  }

  CompletableFuture<Boolean> requestReadiness() {
    return context.transport().submit(nowNanos -> !draining && node.isReady(nowNanos));
  }

  CompletableFuture<Object> requestExplanation(String key) {
    return context.transport().submit(nowNanos -> node.explain(key, nowNanos));
  }

  CompletableFuture<ClusterReport> requestClusterReport() {
    return CompletableFuture.completedFuture(statusExchange)
        .thenComposeAsync(
            exchange -> exchange.collectReports(context.clock().readNanos()), context.transport());
  }

  /**
   * Fails the readiness check, serves on until load balancers have noticed, and finishes requests
   * in progress. An edge needs the mesh for those, so it leaves last; an origin hands over
   * leadership first, so that it can still redirect its clients.
   */
  void drain() {
    draining = true;
    statusSource.markDraining();
    Duration delay = context.config().admin().drainDelay();
    LOGGER.info(
        "{} drains; its client port closes in {}",
        context.self().name(),
        Units.formatDuration(delay));
    if (context.self().role() == Role.ORIGIN) {
      // Writers follow the redirects to the successor before this port closes.
      node.leave();
    }
    try {
      Thread.sleep(delay);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (context.self().role() == Role.ORIGIN) {
      // It may have won an election in the meantime.
      node.leave();
    }
    Objects.requireNonNull(clientPort).drain(REQUEST_DRAIN_TIMEOUT, node::waitForUnsafeRequests);
    if (context.self().role() == Role.EDGE) {
      context.transport().execute(statusSource::announceDeparture);
      node.leave();
      // Origins may have first heard from this edge during its handover, or lost the datagram.
      context.transport().execute(statusSource::announceDeparture);
    }
  }

  private NodeReport createReport(long nowNanos) {
    MeshStatus status = node.getStatus(nowNanos);
    String reloadProblem = context.reloadProblem().get();
    Map<String, Object> details = new LinkedHashMap<>(status.details());
    if (reloadProblem != null) {
      details.merge("problem", reloadProblem, (own, added) -> own + "; " + added);
    }
    details.put("routes_hash", Configuration.formatHash(context.access().getHashes().routesHash()));
    status = new MeshStatus(status.members(), status.remotePeers(), status.shards(), details);
    return NodeReport.create(context.self(), !draining && node.isReady(nowNanos), draining, status);
  }

  private static String formatUrl(InetSocketAddress address, HttpOptions options) {
    return (options.tls() == null ? "http://" : "https://")
        + new Address(address.getHostString(), address.getPort());
  }
}
