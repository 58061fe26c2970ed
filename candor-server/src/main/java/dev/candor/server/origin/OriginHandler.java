package dev.candor.server.origin;

import dev.candor.client.Keys;
import dev.candor.client.TickRange;
import dev.candor.client.Version;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.Change;
import dev.candor.core.read.ReadResult;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import dev.candor.server.http.ValueResponses;
import dev.candor.server.store.ShardStore;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The origin's client port: reads and writes of one key, and the dispatch to other endpoints. */
final class OriginHandler implements HttpHandler {
  private static final long AFTER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long AFTER_RETRY_MILLIS = 10;

  private final NodeContext context;
  private final Topology topology;
  private final LocalShard localShard;
  private final Supplier<@Nullable Problem> conflict;
  private final Map<String, HttpHandler> endpoints;

  /**
   * Creates a handler with {@code endpoints} for paths under {@code /_candor/}. It refuses every
   * request while {@code conflict} returns a problem.
   */
  OriginHandler(
      NodeContext context,
      LocalShard localShard,
      Supplier<@Nullable Problem> conflict,
      Map<String, HttpHandler> endpoints) {
    this.context = context;
    this.topology = context.config().toTopology();
    this.localShard = localShard;
    this.conflict = conflict;
    this.endpoints = endpoints;
  }

  @Override
  public void handle(HttpExchange exchange) {
    Problem problem = conflict.get();
    if (problem != null) {
      throw problem.toException();
    }
    exchange.setHeadDecorator(this::addShardCount);
    if (exchange.getMethod().equals(PurgeHandler.METHOD)) {
      getEndpoint(PurgeHandler.PATH).handle(exchange);
      return;
    }
    String path = Requests.parsePath(exchange.getPath());
    if (Keys.isReserved(path)) {
      getEndpoint(path).handle(exchange);
      return;
    }
    HttpMethod method = exchange.getMethod();
    boolean isRead = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (isRead) {
      context.access().checkRead(path, exchange.getHeaders());
    } else if (method.equals(HttpMethod.PUT) || method.equals(HttpMethod.DELETE)) {
      context.access().checkWrite(exchange.getHeaders());
      context.access().checkRouted(path);
      if (method.equals(HttpMethod.PUT)) {
        context.access().checkNewValue(path);
      }
      localShard.checkUnmapped(path);
    } else {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "GET, HEAD, PUT, DELETE"));
      return;
    }
    runOnLeader(exchange, path, () -> serveKey(exchange, path, isRead));
  }

  /** A client needs the count to make later writes depend on one of unknown outcome. */
  private void addShardCount(HttpHeaders response) {
    if (response.contains(TickRange.CURRENT_TICK_HEADER)) {
      response.setInt(TickRange.SHARD_COUNT_HEADER, topology.shardCount());
    }
  }

  private void serveKey(HttpExchange exchange, String key, boolean isRead) {
    if (isRead) {
      List<Version> after = Requests.parseAfter(exchange.getHeaders(), topology.shardCount());
      read(exchange, key, after, context.clock().readNanos());
    } else if (exchange.getMethod().equals(HttpMethod.DELETE)) {
      write(exchange, Change.createDelete(key));
    } else {
      String contentType = parseContentType(exchange.getHeaders());
      // The leader may change while the body arrives.
      exchange.readBody(
          Value.MAX_BODY_BYTES,
          body ->
              runOnLeader(
                  exchange, key, () -> write(exchange, new Change(key, contentType, body))));
    }
  }

  @Override
  public LongSupplier getArrivalClock() {
    return context.clock()::readNanos;
  }

  /** Runs {@code action} if this replica leads the shard of {@code key}; otherwise redirects. */
  private void runOnLeader(HttpExchange exchange, String key, Runnable action) {
    int shard = topology.getShard(key);
    if (shard != localShard.getShard()) {
      // That shard may still have the rules that redirect the key here.
      if (localShard.isLeaderOf(localShard.getShard()) && localShard.isMoving(key)) {
        throw ShardProblems.createPlacementChanging().toException();
      }
      redirect(exchange, context, localShard, shard, key);
      return;
    }
    IntConsumer dispatch =
        leaderIndex -> {
          if (leaderIndex == localShard.getOwnIndex()) {
            action.run();
          } else {
            redirect(exchange, context, localShard, shard, leaderIndex, key);
          }
        };
    localShard
        .getHandoverGate()
        .runWhenOpen(exchange.getArrivalNanos(), exchange::execute, dispatch);
  }

  private HttpHandler getEndpoint(String path) {
    HttpHandler endpoint = endpoints.get(path);
    if (endpoint == null) {
      String detail = "an origin has no endpoint " + path + ", only " + endpoints.keySet();
      throw new Problem(HttpResponseStatus.NOT_FOUND, "unknown_endpoint", detail).toException();
    }
    return endpoint;
  }

  static void redirect(
      HttpExchange exchange, NodeContext context, LocalShard localShard, int shard, String key) {
    redirect(exchange, context, localShard, shard, localShard.getLeaderIndex(shard), key);
  }

  private static void redirect(
      HttpExchange exchange,
      NodeContext context,
      LocalShard localShard,
      int shard,
      int leaderIndex,
      String key) {
    if (leaderIndex == ShardStore.NO_LEADER) {
      throw localShard.describeUnavailability().toException();
    }
    String baseUrl = context.getOriginUrl(shard, leaderIndex).toString();
    FullHttpResponse response = Responses.create(HttpResponseStatus.TEMPORARY_REDIRECT);
    response
        .headers()
        .set(HttpHeaderNames.LOCATION, baseUrl + (baseUrl.endsWith("/") ? key.substring(1) : key));
    exchange.respond(response);
  }

  /** Rejects the fields that would make the stored bytes differ from the intended value. */
  private static String parseContentType(HttpHeaders headers) {
    if (headers.contains(HttpHeaderNames.CONTENT_RANGE)) {
      throw Problem.createBadRequest(
              "partial_put", "PUT replaces a whole value; omit Content-Range")
          .toException();
    }
    if (!headers.get(HttpHeaderNames.CONTENT_ENCODING, "identity").equalsIgnoreCase("identity")) {
      throw new Problem(
              HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
              "unsupported_content_encoding",
              "Content-Encoding is not stored; send the value without it")
          .toException();
    }
    return BatchFormat.checkContentType(headers.get(HttpHeaderNames.CONTENT_TYPE, ""));
  }

  private void write(HttpExchange exchange, Change change) {
    WriteFields fields = WriteFields.parse(exchange, context);
    var line = ConditionalBatch.of(change, KeyCondition.parse(exchange.getHeaders()));
    localShard.write(
        fields.createRequest(line),
        exchange.getEventLoop(),
        outcome -> exchange.execute(() -> exchange.respond(createResponse(outcome))));
    // A later write of this connection could overtake one that waits for a dependency.
    if (localShard.keepsOrder(fields.after())) {
      exchange.allowPipelining();
    }
  }

  private static FullHttpResponse createResponse(ShardOutcome outcome) {
    return switch (outcome) {
      case ShardOutcome.Failed failed -> failed.addTick(failed.problem().toResponse());
      case ShardOutcome.Written written -> {
        Version version = written.version();
        FullHttpResponse response = Responses.create(HttpResponseStatus.NO_CONTENT);
        response
            .headers()
            .set(CandorHeaders.VERSION, version.toString())
            .set(HttpHeaderNames.ETAG, EntityTags.format(version));
        yield response;
      }
    };
  }

  private void read(HttpExchange exchange, String key, List<Version> after, long arrivalNanos) {
    Consumer<ShardReader.@Nullable Result> answer =
        result -> {
          long nowNanos = context.clock().readNanos();
          if (result == null || !Stamps.isFresh(result.seal().stampNanos(), arrivalNanos)) {
            exchange.respond(localShard.describeUnavailability());
          } else if (after.stream()
              .anyMatch(version -> localShard.isLost(version, result.seal().tick()))) {
            exchange.respond(
                Problem.createRefusal(
                    "lost_version", ReadResult.Cause.LOST_VERSION.getDescription()));
          } else if (covers(result.seal(), after, arrivalNanos)
              && coversEntityTags(result.seal(), exchange.getHeaders(), arrivalNanos)) {
            Value value = result.versions().getFirst().getLast().value();
            sendValue(exchange, key, value);
          } else if (nowNanos - arrivalNanos > AFTER_TIMEOUT_NANOS) {
            String detail = ReadResult.Cause.UNKNOWN_VERSION.getDescription();
            exchange.respond(Problem.createRefusal("unknown_version", detail));
          } else {
            Runnable retry = () -> read(exchange, key, after, arrivalNanos);
            var _ =
                exchange.getEventLoop().schedule(retry, AFTER_RETRY_MILLIS, TimeUnit.MILLISECONDS);
          }
        };
    localShard.read(key, exchange::execute, answer);
  }

  private void sendValue(HttpExchange exchange, String key, Value value) {
    // The body policy protects only the readers that its own routes admit.
    context.access().checkRead(key, exchange.getHeaders());
    ReadResult.Refused refusal =
        value.isWithheld()
            ? ReadResult.Refused.forWithheld(value)
            : context.access().getBodyPolicy().findRefusal(key, value);
    exchange.respond(
        refusal == null
            ? ValueResponses.render(value, exchange.getHeaders())
            : Problem.createRefusal("row_withheld", refusal.description()).toResponse());
  }

  /** A later entity tag may be a successor's, until this replica proves that it still leads. */
  private boolean coversEntityTags(ShardReader.Seal seal, HttpHeaders headers, long arrivalNanos) {
    var sealed = new Version(localShard.getShard(), seal.tick(), Version.WHOLE_TICK_INDEX);
    return seal.stampNanos() >= arrivalNanos
        || EntityTags.findNewerVersion(headers.getAll(HttpHeaderNames.IF_NONE_MATCH), sealed)
            == null;
  }

  /**
   * Returns whether {@code seal} includes the past of {@code after}. Another shard's version can
   * depend only on writes at or below its tick that were sealed before the request arrived.
   */
  private boolean covers(ShardReader.Seal seal, List<Version> after, long arrivalNanos) {
    for (Version version : after) {
      if (version.tick() > seal.tick()
          && (version.shard() == localShard.getShard() || seal.stampNanos() < arrivalNanos)) {
        return false;
      }
    }
    return true;
  }
}
