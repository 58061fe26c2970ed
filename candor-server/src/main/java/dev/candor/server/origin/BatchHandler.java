package dev.candor.server.origin;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.WriteRequest;
import dev.candor.server.access.AccessControl;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Responses;
import dev.candor.server.store.StorageThreads;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code POST /_candor/batch}: validates every line, then writes each shard's part atomically. */
final class BatchHandler implements HttpHandler, AutoCloseable {
  static final String PATH = "/_candor/batch";
  static final int MAX_BODY_BYTES = 32 << 20;

  /** Normalized keys take up to three times, and base64 values 4/3 of, their original size. */
  private static final int MAX_FORWARDED_BODY_BYTES = 3 * MAX_BODY_BYTES;

  private final NodeContext context;
  private final Topology topology;
  private final AccessControl access;
  private final LocalShard localShard;
  private final CollectionKeys collectionKeys;
  private final OriginForwarder forwarder;
  private final long maxForwardedBytes;
  private final ExecutorService parserThreads = StorageThreads.createPool("batch-parser", 2);

  private final BatchBudget budget;

  BatchHandler(NodeContext context, LocalShard localShard, CollectionKeys collectionKeys) {
    budget = new BatchBudget(context.memory().createBudget(HeapShare.BATCHES));
    this.collectionKeys = collectionKeys;
    this.context = context;
    this.topology = context.config().toTopology();
    this.access = context.access();
    this.localShard = localShard;
    this.forwarder = new OriginForwarder(context, localShard);
    long maxBufferedBytes = context.heap().getShareBytes(HeapShare.HTTP_BODIES);
    this.maxForwardedBytes = Math.min(MAX_FORWARDED_BODY_BYTES, maxBufferedBytes);
  }

  @Override
  public void handle(HttpExchange exchange) {
    if (!exchange.getMethod().equals(HttpMethod.POST)) {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "POST"));
      return;
    }
    HttpHeaders headers = exchange.getHeaders();
    access.checkWrite(headers);
    if (!KeyCondition.parse(headers).equals(KeyCondition.NONE)) {
      String detail =
          "a batch takes no If-Match or If-None-Match; put if_match or if_none_match in its lines";
      throw Problem.createBadRequest("conditional_batch", detail).toException();
    }
    exchange.readBody(
        headers.contains(OriginForwarder.SHARD_HEADER) ? MAX_FORWARDED_BODY_BYTES : MAX_BODY_BYTES,
        body -> {
          WriteFields fields = WriteFields.parse(exchange, context);
          BatchBudget.Reservation reservation = budget.reserveBody(body.length);
          exchange.respond(
              CompletableFuture.completedFuture(body)
                  .thenComposeAsync(bytes -> writeBatch(bytes, fields, reservation), parserThreads)
                  .whenComplete((outcomes, _) -> releaseAfterCommit(reservation, outcomes))
                  .thenApplyAsync(
                      outcomes -> createResponse(outcomes, headers), exchange.getEventLoop()));
        });
  }

  @Override
  public void close() {
    parserThreads.shutdownNow();
    forwarder.close();
  }

  private CompletableFuture<Map<Integer, ShardOutcome>> writeBatch(
      byte[] body, WriteFields fields, BatchBudget.Reservation reservation) {
    ConditionalBatch batch = BatchFormat.parse(body, reservation::setLineCount);
    for (int index = 0; index < batch.size(); index++) {
      String key = batch.changes().getKey(index);
      access.checkRouted(key);
      if (batch.changes().getBodyArray(index) != null) {
        access.checkNewValue(key);
      }
      localShard.checkUnmapped(key);
    }
    collectionKeys.checkBatch(batch.getKeys());
    long indexBytes = collectionKeys.estimateIndexBytes(batch.getKeys());
    reservation.setIndexBytes(batch.size(), indexBytes);
    String fingerprint = fields.headers().get(OriginForwarder.COMPLETION_HEADER);
    if (fields.isForwarded() && fields.idempotencyKey() != null && fingerprint != null) {
      if (!fingerprint.equals(Long.toString(context.config().computePlacementFingerprint()))) {
        throw ShardProblems.createPlacementChanging().toException();
      }
      return CompletableFuture.supplyAsync(
          () -> Map.of(localShard.getShard(), completeLocalPart(batch, fields)),
          Thread::startVirtualThread);
    }
    Map<Integer, ConditionalBatch> changesByShard = batch.splitByShard(topology::getShard);
    if (!fields.isForwarded()) {
      changesByShard.forEach(this::checkForwardedSize);
      if (context.config().postgres() != null
          && !BatchBudget.canFitBesideDatabase(batch.size(), indexBytes)) {
        changesByShard.forEach(
            (shard, part) ->
                BatchBudget.checkPartBesideDatabase(
                    shard, part.size(), collectionKeys.estimateIndexBytes(part.getKeys())));
      }
    }
    return writeParts(changesByShard, fields, PATH, BatchFormat::format)
        .thenCompose(
            outcomes ->
                !fields.isForwarded()
                        && fields.idempotencyKey() != null
                        && outcomes.values().stream().anyMatch(ShardOutcome::isKeyReused)
                    ? CompletableFuture.supplyAsync(
                        () -> completeParts(batch, fields, outcomes), Thread::startVirtualThread)
                    : CompletableFuture.completedFuture(outcomes));
  }

  /** A part that differs from the recorded one may be a repeat after a placement change. Blocks. */
  private Map<Integer, ShardOutcome> completeParts(
      ConditionalBatch batch, WriteFields fields, Map<Integer, ShardOutcome> outcomes) {
    boolean canForward = canForward(BatchFormat.countBytes(batch), batch);
    outcomes.replaceAll(
        (shard, outcome) -> {
          if (!outcome.isKeyReused()) {
            return outcome;
          }
          if (localShard.isLeaderOf(shard)) {
            return completeLocalPart(batch, fields);
          }
          return canForward
              ? forwarder.forwardCompletion(shard, fields, BatchFormat.format(batch))
              : outcome;
        });
    return outcomes;
  }

  private ShardOutcome completeLocalPart(ConditionalBatch batch, WriteFields fields) {
    return new BatchCompletion(
            localShard,
            topology::getShard,
            batch,
            fields,
            request -> writeLocally(request, false).join())
        .completePart();
  }

  private boolean canForward(int byteCount, ConditionalBatch lines) {
    return byteCount <= maxForwardedBytes
        && budget.canFit(
            byteCount, lines.size(), collectionKeys.estimateIndexBytes(lines.getKeys()));
  }

  /** The receiver's 413 would come after other parts were written, and at each repeat. */
  private void checkForwardedSize(int shard, ConditionalBatch part) {
    if (localShard.isLeaderOf(shard)) {
      return;
    }
    int byteCount = BatchFormat.countBytes(part);
    if (!canForward(byteCount, part)) {
      String detail =
          "the %d lines of shard %d take %d bytes when they are forwarded, with their values in base64, which is too large for this origin; send smaller batches"
              .formatted(part.size(), shard, byteCount);
      throw new Problem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "body_too_large", detail)
          .toException();
    }
  }

  /** A commit that has timed out still holds its batch. */
  private void releaseAfterCommit(
      BatchBudget.Reservation reservation, @Nullable Map<Integer, ShardOutcome> outcomes) {
    if (outcomes != null
        && outcomes.get(localShard.getShard()) instanceof ShardOutcome.Failed failed
        && failed.problem().status().equals(HttpResponseStatus.GATEWAY_TIMEOUT)) {
      localShard.runAfterCommits(reservation::release);
    } else {
      reservation.release();
    }
  }

  /** Writes each shard's part here, or posts it to {@code path} at that shard's leader. */
  CompletableFuture<Map<Integer, ShardOutcome>> writeChanges(
      ConditionalBatch batch,
      WriteFields fields,
      String path,
      Function<ConditionalBatch, byte[]> formatter) {
    return writeParts(batch.splitByShard(topology::getShard), fields, path, formatter);
  }

  private CompletableFuture<Map<Integer, ShardOutcome>> writeParts(
      Map<Integer, ConditionalBatch> changesByShard,
      WriteFields fields,
      String path,
      Function<ConditionalBatch, byte[]> formatter) {
    if (fields.isForwarded() && !changesByShard.keySet().equals(Set.of(localShard.getShard()))) {
      throw ShardProblems.createPlacementChanging().toException();
    }
    Map<Integer, ShardOutcome> outcomes = new ConcurrentHashMap<>();
    List<CompletableFuture<?>> parts = new ArrayList<>();
    changesByShard.forEach(
        (shard, changes) -> {
          Supplier<CompletableFuture<ShardOutcome>> forwarding =
              () -> forwarder.forward(shard, path, fields, () -> formatter.apply(changes));
          CompletableFuture<ShardOutcome> part =
              shard == localShard.getShard()
                  ? writeLocally(fields.createRequest(changes), true)
                      .thenCompose(
                          outcome ->
                              !fields.isForwarded() && hasLostLeadership(outcome)
                                  ? forwarding.get()
                                  : CompletableFuture.completedFuture(outcome))
                  : forwarding.get();
          parts.add(part.thenAccept(outcome -> outcomes.put(shard, outcome)));
        });
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new TreeMap<>(outcomes));
  }

  private CompletableFuture<ShardOutcome> writeLocally(
      WriteRequest request, boolean checksFormerOwners) {
    CompletableFuture<ShardOutcome> outcome = new CompletableFuture<>();
    Runnable write =
        () -> {
          if (localShard.isLeaderOf(localShard.getShard())) {
            localShard.write(request, checksFormerOwners, Runnable::run, outcome::complete);
          } else {
            outcome.complete(new ShardOutcome.Failed(localShard.getProblems().describeNoLeader()));
          }
        };
    localShard
        .getHandoverGate()
        .runWhenOpen(request.delivery().arrivalNanos(), parserThreads, _ -> write.run());
    return outcome;
  }

  private static boolean hasLostLeadership(ShardOutcome outcome) {
    return outcome instanceof ShardOutcome.Failed failed
        && Set.of("no_leader", "starting").contains(failed.problem().cause());
  }

  static FullHttpResponse createResponse(
      Map<Integer, ShardOutcome> outcomes, HttpHeaders requestHeaders) {
    List<Version> versions = new ArrayList<>();
    NavigableMap<Integer, Problem> problems = new TreeMap<>();
    outcomes.forEach(
        (shard, outcome) -> {
          switch (outcome) {
            case ShardOutcome.Written(Version version) -> versions.add(version);
            case ShardOutcome.Failed(Problem problem, _) -> problems.put(shard, problem);
          }
        });
    FullHttpResponse response;
    if (problems.isEmpty()) {
      // A version needs no escaping, and a JSON mapper costs a batch as much as parsing 500 lines.
      StringJoiner body = new StringJoiner(",", "{\"versions\":[", "]}");
      versions.forEach(version -> body.add("\"" + version + "\""));
      response =
          Responses.create(
              HttpResponseStatus.OK,
              HttpHeaderValues.APPLICATION_JSON,
              body.toString().getBytes(StandardCharsets.US_ASCII));
    } else if (requestHeaders.contains(OriginForwarder.SHARD_HEADER)) {
      response = problems.firstEntry().getValue().toResponse();
    } else {
      response = combineProblems(problems, !versions.isEmpty()).toResponse();
    }
    for (ShardOutcome outcome : outcomes.values()) {
      if (outcome instanceof ShardOutcome.Failed failed) {
        failed.addTick(response);
      }
    }
    // A repeat can get the version of a key's former shard, whose own part may have failed.
    versions.removeIf(version -> problems.containsKey(version.shard()));
    if (!versions.isEmpty()) {
      response.headers().set(CandorHeaders.VERSION, new VersionVector(versions).toString());
    }
    return response;
  }

  /** Returns 412 if only conditions failed; otherwise 504 unless nothing was written. */
  private static Problem combineProblems(
      NavigableMap<Integer, Problem> problems, boolean isPartial) {
    String detail =
        problems.entrySet().stream()
            .map(entry -> "shard " + entry.getKey() + ": " + entry.getValue().detail())
            .collect(Collectors.joining("; "));
    Problem worst =
        Collections.max(problems.values(), Comparator.comparingInt(BatchHandler::getSeverity));
    if (isPartial && !worst.status().equals(HttpResponseStatus.PRECONDITION_FAILED)) {
      return new Problem(
          HttpResponseStatus.GATEWAY_TIMEOUT,
          "partial_batch",
          "only the shards in Candor-Version confirmed their keys; " + detail);
    }
    return new Problem(worst.status(), worst.cause(), detail);
  }

  private static int getSeverity(Problem problem) {
    return switch (problem.status().code()) {
      case 412 -> 0;
      case 503 -> 1;
      case 504 -> 3;
      default -> 2;
    };
  }
}
