package dev.candor.server.edge.http;

import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.cache.Entry;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.CompressedValues;
import dev.candor.server.http.DeferredResponse;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Answers plain GETs of stored keys and snapshots without Netty's message objects, with the same
 * status, fields and body as {@link EdgeHandler#handle}.
 */
record DirectReads(
    EdgeReader reader,
    CompressedValues compressedValues,
    int shardCount,
    long clusterId,
    AccessControl access,
    RequestMetrics metrics,
    ResultSender sender) {

  /** Sends a result that has no direct encoding: a large body, or most refusals. */
  interface ResultSender {
    void sendResult(
        HttpExchange exchange, ReadRequest request, boolean isSnapshot, ReadResult result);
  }

  /**
   * Answers or defers a GET of the normalized {@code path}, or leaves it to an exchange.
   *
   * @throws ProblemException if the request is malformed or not authorized
   */
  void respond(String path, DirectRequest request, DirectResponse response) {
    if (!Keys.isReserved(path)) {
      readKey(path, request, response);
    } else if (path.equals(EdgeHandler.SNAPSHOT_PATH)) {
      List<String> keys =
          EdgeHandler.parseKeys(
              HttpExchange.parseParameters(request.getTarget()),
              "snapshot",
              ReadRequest.MAX_KEY_COUNT);
      keys.forEach(key -> access.checkRead(key, request));
      ReadRequest read = new ReadRequest(keys, parseAfter(request));
      if (response.canDefer()) {
        deferRead(read, true, response);
      } else {
        encodeSnapshotHit(read, request, response);
      }
    }
  }

  /**
   * Finishes {@code response} if the read rule answers at once. The keys are tested first, because
   * a read that has to wait is discarded, and repeated by an exchange.
   */
  private void encodeSnapshotHit(ReadRequest read, DirectRequest request, DirectResponse response) {
    long bodyBytes = 0;
    for (String key : read.keys()) {
      Entry hit = reader.findHit(key, read.after());
      bodyBytes += hit == null ? 0 : hit.getValue().getBodyLength();
      if (hit == null || bodyBytes > DirectResponse.MAX_BODY_BYTES) {
        return;
      }
    }
    AtomicReference<ReadResult> result = new AtomicReference<>();
    reader.read(read, Runnable::run, result::set);
    if (result.get() instanceof ReadResult.Served served) {
      SnapshotFields fields = SnapshotFields.create(read, served, clusterId);
      byte[] body = encodeSmallBody(read, served, fields);
      if (body != null) {
        metrics.recordServed(served.source());
        ValueEncoder.encodeSnapshot(fields, body, served.source(), request, response);
      }
    }
  }

  private void readKey(String key, DirectRequest request, DirectResponse response) {
    if (request.hasField(HttpHeaderNames.IF_MATCH)) {
      return;
    }
    access.checkRead(key, request);
    List<Version> after = parseAfter(request);
    String tags = request.getField(HttpHeaderNames.IF_NONE_MATCH);
    Entry hit = reader.findHit(key, after);
    if (hit == null) {
      // The answer will be current at every tick that is received now.
      if (response.canDefer()
          && (tags == null || !holdsNewerVersion(tags, reader.getReceivedVersion(key)))) {
        deferRead(new ReadRequest(List.of(key), after), false, response);
      }
      return;
    }
    Value value = hit.getValue();
    if (ValueEncoder.canEncode(value)
        && (tags == null || !holdsNewerVersion(tags, value.version()))) {
      metrics.recordServed(ReadResult.Source.HIT);
      ValueEncoder.encodeValue(
          key, value, compressedValues, ReadResult.Source.HIT, request, response);
    } else if (tags == null && response.followsQueued()) {
      // An exchange would take the rest of the pipeline with it, where a flood is not shed.
      deferRead(new ReadRequest(List.of(key), after), false, response);
    }
  }

  private List<Version> parseAfter(DirectRequest request) {
    return Requests.parseAfter(request.getField(CandorHeaders.AFTER), shardCount);
  }

  private static boolean holdsNewerVersion(String tags, Version served) {
    return !tags.equals(EntityTags.format(served))
        && EntityTags.findNewerVersion(List.of(tags), served) != null;
  }

  private void deferRead(ReadRequest read, boolean isSnapshot, DirectResponse response) {
    DeferredResponse deferred = response.tryDefer();
    if (deferred == null) {
      metrics.recordRefused(ReadResult.Cause.OVERLOADED);
      ValueEncoder.encodeOverloaded(response);
      return;
    }
    reader.read(
        read,
        deferred,
        result -> {
          if (!tryEncodeResult(read, isSnapshot, result, deferred)) {
            deferred.completeInExchange(
                exchange -> sender.sendResult(exchange, read, isSnapshot, result));
          }
        });
  }

  private boolean tryEncodeResult(
      ReadRequest read, boolean isSnapshot, ReadResult result, DeferredResponse deferred) {
    if (result instanceof ReadResult.Served served) {
      boolean isEncoded =
          isSnapshot
              ? tryEncodeSnapshot(read, served, deferred)
              : tryEncodeValue(read.keys().getFirst(), served, deferred);
      if (isEncoded) {
        metrics.recordServed(served.source());
      }
      return isEncoded;
    }
    if (((ReadResult.Refused) result).cause() != ReadResult.Cause.OVERLOADED) {
      return false;
    }
    metrics.recordRefused(ReadResult.Cause.OVERLOADED);
    return deferred.tryComplete(0, (_, response) -> ValueEncoder.encodeOverloaded(response));
  }

  private boolean tryEncodeValue(String key, ReadResult.Served served, DeferredResponse deferred) {
    Value value = served.values().getFirst();
    return ValueEncoder.canEncode(value)
        && deferred.tryComplete(
            value.getBodyLength(),
            (request, response) ->
                ValueEncoder.encodeValue(
                    key, value, compressedValues, served.source(), request, response));
  }

  private boolean tryEncodeSnapshot(
      ReadRequest read, ReadResult.Served served, DeferredResponse deferred) {
    SnapshotFields fields = SnapshotFields.create(read, served, clusterId);
    byte[] body = encodeSmallBody(read, served, fields);
    return body != null
        && deferred.tryComplete(
            body.length,
            (request, response) ->
                ValueEncoder.encodeSnapshot(fields, body, served.source(), request, response));
  }

  /** Returns null if the snapshot does not fit a direct response. */
  private byte @Nullable [] encodeSmallBody(
      ReadRequest read, ReadResult.Served served, SnapshotFields fields) {
    return fields.versions().length() + fields.inputs().length()
            > ValueEncoder.MAX_VARIABLE_HEAD_BYTES
        ? null
        : new SnapshotBody(read.keys(), served.values(), compressedValues.getForms())
            .encodeIfSmall();
  }
}
