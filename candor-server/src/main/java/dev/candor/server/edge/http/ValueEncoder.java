package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadResult;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.CompressedValues;
import dev.candor.server.http.Compression;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.ValueResponses;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes a value with the same status, fields and body as {@link ValueResponses#renderCached}. All
 * entries share the encoded fragments, so an entry stores no response head of its own.
 */
final class ValueEncoder {
  /** The room for a content type, or for the fields of a snapshot. */
  static final int MAX_VARIABLE_HEAD_BYTES = DirectResponse.MAX_HEAD_BYTES / 2;

  private static final Map<ReadResult.Source, byte[]> OK = encodeStarts(HttpResponseStatus.OK);
  private static final Map<ReadResult.Source, byte[]> NOT_MODIFIED =
      encodeStarts(HttpResponseStatus.NOT_MODIFIED);
  private static final Map<ReadResult.Source, byte[]> NOT_FOUND =
      encodeStarts(HttpResponseStatus.NOT_FOUND);
  private static final byte[] OVERLOADED_BODY =
      ByteBufUtil.getBytes(EdgeHandler.OVERLOADED.content());
  private static final byte[] OVERLOADED_START = DirectResponse.encodeHead(EdgeHandler.OVERLOADED);
  private static final byte[] INPUTS =
      DirectResponse.encodeFragment("\r\n" + CandorHeaders.INPUTS + ": ");
  private static final byte[] JSON_TYPE =
      DirectResponse.encodeFragment("\r\ncontent-type: application/json\r\n");
  private static final byte[] PRIVATE = DirectResponse.encodeFragment(", private");
  private static final byte[] VERSION =
      DirectResponse.encodeFragment("\r\n" + CandorHeaders.VERSION + ": ");
  private static final byte[] TAG_START = DirectResponse.encodeFragment("\r\netag: \"");
  private static final byte[] TAG_END = DirectResponse.encodeFragment("\"\r\n");
  private static final byte[] CONTENT_TYPE = DirectResponse.encodeFragment("content-type: ");
  private static final byte[] VARY = DirectResponse.encodeFragment("vary: accept-encoding\r\n");
  private static final byte[] GZIP = DirectResponse.encodeFragment("content-encoding: gzip\r\n");
  private static final byte[] LINE_END = DirectResponse.encodeFragment("\r\n");

  private ValueEncoder() {}

  static boolean canEncode(Value value) {
    return value.getBodyLength() <= DirectResponse.MAX_BODY_BYTES
        && value.contentType().length() <= MAX_VARIABLE_HEAD_BYTES;
  }

  static void encodeValue(
      String key,
      Value value,
      CompressedValues compressedValues,
      ReadResult.Source source,
      DirectRequest request,
      DirectResponse response) {
    byte[] body = value.body();
    String condition = request.getField(HttpHeaderNames.IF_NONE_MATCH);
    boolean notModified =
        body != null
            && condition != null
            && EntityTags.isNotModified(List.of(condition), EntityTags.format(value.version()));
    appendStart(
        body == null ? NOT_FOUND : notModified ? NOT_MODIFIED : OK, source, request, response);
    appendVersion(response.append(VERSION), value.version());
    appendVersion(response.append(TAG_START), value.version());
    response.append(TAG_END);
    byte[] content = ValueResponses.getBody(value);
    if (Compression.isCompressible(value.contentType(), content.length)) {
      response.append(VARY);
      if (!notModified
          && Compression.acceptsGzip(request.getField(HttpHeaderNames.ACCEPT_ENCODING))) {
        response.append(GZIP);
        content = compressedValues.getCompressedBody(key, value);
      }
    }
    if (notModified) {
      response.finishWithoutBody();
    } else {
      response
          .append(CONTENT_TYPE)
          .appendText(ValueResponses.getContentType(value))
          .append(LINE_END);
      response.finish(content);
    }
  }

  static void encodeSnapshot(
      SnapshotFields fields,
      byte[] body,
      ReadResult.Source source,
      DirectRequest request,
      DirectResponse response) {
    appendStart(OK, source, request, response);
    response.append(VERSION).appendText(fields.versions());
    response.append(INPUTS).appendText(fields.inputs()).append(JSON_TYPE).finish(body);
  }

  static void encodeOverloaded(DirectResponse response) {
    response.setCacheStatus(null);
    response.append(OVERLOADED_START).finish(OVERLOADED_BODY);
  }

  private static void appendStart(
      Map<ReadResult.Source, byte[]> starts,
      ReadResult.Source source,
      DirectRequest request,
      DirectResponse response) {
    response.setCacheStatus(EdgeHandler.getCacheStatus(source));
    response.append(Objects.requireNonNull(starts.get(source)));
    if (request.hasField(HttpHeaderNames.AUTHORIZATION)
        || request.hasField(HttpHeaderNames.COOKIE)) {
      response.append(PRIVATE);
    }
  }

  private static void appendVersion(DirectResponse response, Version version) {
    response.appendDecimal(version.shard()).appendText(":");
    response.appendDecimal(version.tick()).appendText(":").appendDecimal(version.index());
  }

  private static Map<ReadResult.Source, byte[]> encodeStarts(HttpResponseStatus status) {
    Map<ReadResult.Source, byte[]> starts = new EnumMap<>(ReadResult.Source.class);
    for (ReadResult.Source source : ReadResult.Source.values()) {
      starts.put(
          source,
          DirectResponse.encodeFragment(
              "HTTP/1.1 %s\r\n%s: %s\r\ncache-control: no-cache"
                  .formatted(
                      status, CandorHeaders.CACHE_STATUS, EdgeHandler.getCacheStatus(source))));
    }
    return starts;
  }
}
