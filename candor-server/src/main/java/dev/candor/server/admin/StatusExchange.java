package dev.candor.server.admin;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.routes.RouteGossip;
import dev.candor.core.routes.RouteMessage;
import dev.candor.core.status.StatusMessage;
import dev.candor.core.wire.Message;
import dev.candor.server.status.ClusterReport;
import dev.candor.server.status.NodeSummary;
import dev.candor.server.status.RegionMemory;
import dev.candor.server.status.ReportBuilder;
import dev.candor.server.status.StatusRound;
import dev.candor.server.status.StatusSource;
import dev.candor.server.transport.MeshTransport;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles status messages and an origin's route messages, and passes every other message to the
 * node's own state machine. JSON is encoded and decoded on a worker thread, so that a status query
 * never delays a delta.
 */
final class StatusExchange implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusExchange.class);
  private static final int MAX_QUEUED_CONVERSIONS = 4_096;

  private final StateMachine delegate;
  private final MeshTransport transport;
  private final Topology topology;
  private final Address address;
  private final StatusSource source;

  /** Null at an edge, whose stream has its own. */
  private final @Nullable RouteGossip routeGossip;

  private int queuedConversionCount;
  private @Nullable StatusRound round;

  StatusExchange(NodeContext context, StateMachine delegate, StatusSource source) {
    this.delegate = delegate;
    this.source = source;
    transport = context.transport();
    topology = context.topology();
    address = context.self().address();
    routeGossip =
        context.self().role() == Role.ORIGIN
            ? new RouteGossip(
                Role.ORIGIN,
                transport,
                context.access()::getRuleSet,
                votes -> context.access().setRouteVotes(address, votes))
            : null;
  }

  /** Starts a round, or joins the one in progress. */
  CompletableFuture<ClusterReport> collectReports(long nowNanos) {
    if (round == null || round.getResult().isDone()) {
      round =
          new StatusRound(
              round,
              transport,
              topology,
              source.createSummary(true, nowNanos),
              nowNanos,
              System.currentTimeMillis());
    }
    return round
        .getResult()
        .thenApplyAsync(result -> ReportBuilder.buildReport(topology, result), NodeRuntime.WORKER);
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    source.observeMessage(sender, message, nowNanos);
    if (routeGossip != null) {
      routeGossip.onMessage(sender, message, nowNanos);
    }
    switch (message) {
      case RouteMessage _ -> {}
      case StatusMessage.Relayed relayed when !relayed.destination().equals(address) -> {
        if (relayed.source().equals(sender.address())) {
          transport.send(relayed.destination(), relayed);
        }
      }
      case StatusMessage.Relayed relayed ->
          handleMessage(
              relayed.content(),
              sender,
              response ->
                  transport.send(
                      sender.address(),
                      new StatusMessage.Relayed(address, relayed.source(), response)),
              nowNanos);
      case StatusMessage status ->
          handleMessage(
              status, null, response -> transport.send(sender.address(), response), nowNanos);
      default -> delegate.onMessage(sender, message, nowNanos);
    }
  }

  @Override
  public long poll(long nowNanos) {
    source.poll(nowNanos);
    return Math.min(round == null ? Long.MAX_VALUE : round.poll(nowNanos), delegate.poll(nowNanos));
  }

  private void handleMessage(
      StatusMessage message, @Nullable Peer relay, Consumer<StatusMessage> reply, long nowNanos) {
    if (message instanceof StatusMessage.Request request) {
      NodeSummary summary = source.createSummary(request.includesOrigins(), nowNanos);
      convertOnWorker(
          () -> Json.MAPPER.writeValueAsBytes(summary),
          json -> reply.accept(new StatusMessage.Response(request.requestId(), json)));
    } else if (message instanceof StatusMessage.Response response) {
      convertOnWorker(
          () -> Json.MAPPER.readValue(response.json(), NodeSummary.class),
          summary -> {
            if (response.requestId() == RegionMemory.REQUEST_ID) {
              source.addOriginAnswer(summary, nowNanos);
            } else if (round != null) {
              round.addAnswer(response.requestId(), summary, relay, nowNanos);
            }
          });
    }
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
