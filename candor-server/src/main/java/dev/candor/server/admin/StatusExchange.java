package dev.candor.server.admin;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.Message;
import dev.candor.server.status.ClusterReport;
import dev.candor.server.status.CrashLog;
import dev.candor.server.status.NodeReport;
import dev.candor.server.status.NodeSummary;
import dev.candor.server.status.RegionDirectory;
import dev.candor.server.status.RegionMemory;
import dev.candor.server.status.ReportBuilder;
import dev.candor.server.status.StatusRound;
import dev.candor.server.transport.MeshTransport;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles status messages, and passes every other message to the node's own state machine. JSON is
 * encoded and decoded on a worker thread, so that a status query never delays a delta.
 */
final class StatusExchange implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusExchange.class);
  private static final int MAX_QUEUED_CONVERSIONS = 4_096;

  /** An edge that has run for less is not expected to have its leases. */
  private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first members of a region keep a {@link RegionMemory}. Every round asks them. */
  private static final int REMEMBERING_EDGE_COUNT = 2;

  private final StateMachine delegate;
  private final MeshTransport transport;
  private final Topology topology;
  private final LongFunction<NodeReport> ownReport;
  private final long startNanos;
  private final @Nullable CrashLog crashLog;
  private final RegionDirectory regionDirectory = new RegionDirectory();
  private final RegionMemory regionMemory;
  private final BooleanSupplier isRemembering;

  /** At an edge, the origins whose {@link RegionDirectory} may list it. */
  private final Set<Address> contactedOrigins = new HashSet<>();

  private int queuedConversionCount;
  private boolean isDeparting;
  private @Nullable StatusRound round;

  StatusExchange(NodeContext context, ManagedNode node, LongFunction<NodeReport> ownReport) {
    delegate = node.getStateMachine();
    transport = context.transport();
    topology = context.config().toTopology();
    this.ownReport = ownReport;
    startNanos = context.clock().readNanos();
    crashLog = node.findMembership().map(CrashLog::new).orElse(null);
    Peer self = context.self();
    regionMemory = new RegionMemory(transport, topology, self.region(), startNanos);
    isRemembering =
        () ->
            !isDeparting
                && node.findMembership().stream()
                    .flatMap(membership -> membership.getLiveMembers().stream())
                    .limit(REMEMBERING_EDGE_COUNT)
                    .anyMatch(member -> member.address().equals(self.address()));
  }

  /** Starts a round, or joins the one in progress. */
  CompletableFuture<ClusterReport> collectReports(long nowNanos) {
    if (round == null || round.getResult().isDone()) {
      round =
          new StatusRound(
              round,
              transport,
              topology,
              createSummary(true, nowNanos),
              nowNanos,
              System.currentTimeMillis());
    }
    return round
        .getResult()
        .thenApplyAsync(result -> ReportBuilder.buildReport(topology, result), NodeRuntime.WORKER);
  }

  /** Tells the origins that this edge stops on purpose. */
  void announceDeparture() {
    isDeparting = true;
    contactedOrigins.forEach(origin -> transport.send(origin, new StatusMessage.Departure()));
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    if (crashLog == null && sender.role() == Role.EDGE) {
      regionDirectory.recordMessage(sender, nowNanos);
    } else if (crashLog != null && sender.role() == Role.ORIGIN) {
      contactedOrigins.add(sender.address());
    }
    switch (message) {
      case StatusMessage.Request request -> {
        NodeSummary summary = createSummary(request.includesMembers(), nowNanos);
        convertOnWorker(
            () -> Json.MAPPER.writeValueAsBytes(summary),
            json ->
                transport.send(
                    sender.address(), new StatusMessage.Response(request.requestId(), json)));
      }
      case StatusMessage.Response response ->
          convertOnWorker(
              () -> Json.MAPPER.readValue(response.json(), NodeSummary.class),
              summary -> {
                if (response.requestId() == RegionMemory.REQUEST_ID) {
                  regionMemory.addAnswer(summary, nowNanos);
                } else if (round != null) {
                  round.addAnswer(response.requestId(), summary, nowNanos);
                }
              });
      case StatusMessage.Departure _ -> regionDirectory.recordDeparture(sender);
      default -> delegate.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    if (crashLog != null) {
      crashLog.poll(nowNanos);
      regionMemory.poll(isRemembering, nowNanos);
    }
    return Math.min(round == null ? Long.MAX_VALUE : round.poll(nowNanos), delegate.poll(nowNanos));
  }

  private NodeSummary createSummary(boolean includesMembers, long nowNanos) {
    NodeReport report = ownReport.apply(nowNanos);
    boolean isStarting = nowNanos - startNanos < STARTUP_NANOS;
    return crashLog == null
        ? NodeSummary.create(
            report,
            isStarting,
            regionDirectory.listContacts(nowNanos),
            0,
            regionDirectory.listDepartedRegions())
        : NodeSummary.create(
            report,
            isStarting,
            Stream.concat(
                    crashLog.listContacts(includesMembers, nowNanos).stream(),
                    regionMemory.listContacts(nowNanos).stream())
                .toList(),
            crashLog.getCrashCount(),
            List.of());
  }

  private <T> void convertOnWorker(Callable<T> conversion, Consumer<T> continuation) {
    if (queuedConversionCount == MAX_QUEUED_CONVERSIONS) {
      return;
    }
    queuedConversionCount++;
    NodeRuntime.WORKER.execute(
        () -> {
          try {
            T result = conversion.call();
            transport.execute(() -> continuation.accept(result));
          } catch (Exception e) {
            LOGGER.warn("Cannot convert a status report", e);
          }
          transport.execute(() -> queuedConversionCount--);
        });
  }
}
