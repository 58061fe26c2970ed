package dev.candor.server.origin;

import dev.candor.core.origin.Change;
import dev.candor.core.page.PurgeKeys;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Requests;
import dev.candor.server.http.Responses;
import dev.candor.server.page.Tags;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code POST /_candor/purge} and {@code PURGE /path}. */
final class PurgeHandler implements HttpHandler {
  static final String PATH = "/_candor/purge";
  static final HttpMethod METHOD = HttpMethod.valueOf("PURGE");
  private static final int MAX_PREFIX_COUNT = 64;
  private static final int MAX_FORWARDED_BODY_BYTES = 2 * Tags.MAX_COUNT * Tags.MAX_LENGTH;

  private final NodeContext context;
  private final BatchHandler batches;

  PurgeHandler(NodeContext context, BatchHandler batches) {
    this.context = context;
    this.batches = batches;
  }

  @Override
  public void handle(HttpExchange exchange) {
    context.access().checkWrite(exchange.getHeaders());
    if (exchange.getMethod().equals(METHOD)) {
      purge(exchange, PurgeKeys.listDeletedKeys(PurgeKeys.forPath(parsePath(exchange.getPath()))));
    } else if (!exchange.getMethod().equals(HttpMethod.POST)) {
      exchange.respond(Responses.createMethodNotAllowed(exchange, "POST"));
    } else if (exchange.getHeaders().contains(OriginForwarder.SHARD_HEADER)) {
      exchange.readBody(MAX_FORWARDED_BODY_BYTES, body -> purge(exchange, parseForwarded(body)));
    } else {
      purge(exchange, listSubtreeKeys(exchange));
    }
  }

  /**
   * The paths below a prefix are on every shard. {@code /a%40b} may be a path as it is requested,
   * or the escaped parameter for the other path {@code /a@b}, so both are purged.
   */
  private List<String> listSubtreeKeys(HttpExchange exchange) {
    List<String> prefixes = listPrefixes(exchange.getTarget());
    Stream<String> undecodedPrefixes =
        listPrefixes(exchange.getTarget().replace("%", "%25")).stream()
            .filter(prefix -> prefix.startsWith("/"));
    if (prefixes.size() > MAX_PREFIX_COUNT) {
      throw Problem.createBadRequest(
              "too_many_prefixes",
              "a purge has " + prefixes.size() + " prefixes; the limit is " + MAX_PREFIX_COUNT)
          .toException();
    }
    return Stream.concat(prefixes.stream(), undecodedPrefixes)
        // No path has a raw space, so a decoded one can only stand for its escape.
        .map(prefix -> parsePath(prefix.replace(" ", "%20")))
        .distinct()
        .flatMap(
            path ->
                IntStream.range(0, context.config().shards().size())
                    .mapToObj(shard -> PurgeKeys.forSubtree(shard, path)))
        .toList();
  }

  private static List<String> listPrefixes(String target) {
    return HttpExchange.parseParameters(target).getOrDefault("prefix", List.of());
  }

  /** Purges {@code keys} and the tags in the request's fields. */
  private void purge(HttpExchange exchange, List<String> keys) {
    HttpHeaders headers = exchange.getHeaders();
    List<Change> changes =
        Stream.concat(keys.stream(), parseTags(headers).stream().map(PurgeKeys::forTag))
            .map(Change::createDelete)
            .toList();
    if (changes.isEmpty()) {
      throw Problem.createBadRequest(
              "missing_tags",
              "a purge needs tags, as in Surrogate-Key: a b, or a prefix, as in ?prefix=/a")
          .toException();
    }
    exchange.respond(
        batches
            .writeChanges(
                new ConditionalBatch(changes),
                WriteFields.parse(exchange, context),
                PATH,
                PurgeHandler::formatForwarded)
            .thenApplyAsync(
                outcomes -> createResponse(outcomes, headers), exchange.getEventLoop()));
  }

  private static FullHttpResponse createResponse(
      Map<Integer, ShardOutcome> outcomes, HttpHeaders headers) {
    FullHttpResponse batchResponse = BatchHandler.createResponse(outcomes, headers);
    if (!batchResponse.status().equals(HttpResponseStatus.OK)) {
      return batchResponse;
    }
    FullHttpResponse response = Responses.create(HttpResponseStatus.NO_CONTENT);
    response
        .headers()
        .set(CandorHeaders.VERSION, batchResponse.headers().get(CandorHeaders.VERSION));
    return response;
  }

  private static String parsePath(String text) {
    String path = Requests.parseUrlPath(text);
    if (path.contains("*")) {
      throw Problem.createBadRequest(
              "wildcard_purge",
              "the path "
                  + path
                  + " has a *, but a purge takes no wildcard; purge a prefix or a tag of the pages, or write a literal * as %2A, or in ?prefix= as %252A")
          .toException();
    }
    return path;
  }

  private static List<String> parseTags(HttpHeaders headers) {
    try {
      return Tags.parse(headers);
    } catch (IllegalArgumentException e) {
      throw Problem.createBadRequest("malformed_tags", String.valueOf(e.getMessage()))
          .toException();
    }
  }

  private static byte[] formatForwarded(ConditionalBatch purges) {
    return String.join("\n", purges.getKeys()).getBytes(StandardCharsets.ISO_8859_1);
  }

  private static List<String> parseForwarded(byte[] body) {
    List<String> keys = new String(body, StandardCharsets.ISO_8859_1).lines().toList();
    if (!keys.stream()
        .allMatch(key -> PurgeKeys.isPurgeKey(key) || PurgeKeys.findSubtreeRoot(key) != null)) {
      throw Problem.createBadRequest(
              "malformed_tags", "a forwarded purge names a key that is no tag or path")
          .toException();
    }
    return keys;
  }
}
