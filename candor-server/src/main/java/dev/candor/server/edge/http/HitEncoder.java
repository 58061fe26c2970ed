package dev.candor.server.edge.http;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadResult;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.Compression;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.EntityTags;
import dev.candor.server.http.ValueResponses;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;

/**
 * Encodes a hit with the same status, fields and body as {@link ValueResponses#renderCached}. All
 * entries share the encoded fragments, so an entry stores no response head of its own.
 */
final class HitEncoder {
  private static final int MAX_CONTENT_TYPE_LENGTH = DirectResponse.MAX_HEAD_BYTES / 2;
  private static final byte[] OK = encodeStart(HttpResponseStatus.OK);
  private static final byte[] NOT_MODIFIED = encodeStart(HttpResponseStatus.NOT_MODIFIED);
  private static final byte[] NOT_FOUND = encodeStart(HttpResponseStatus.NOT_FOUND);
  private static final byte[] PRIVATE = DirectResponse.encodeFragment(", private");
  private static final byte[] VERSION =
      DirectResponse.encodeFragment("\r\n" + CandorHeaders.VERSION + ": ");
  private static final byte[] TAG_START = DirectResponse.encodeFragment("\r\netag: \"");
  private static final byte[] TAG_END = DirectResponse.encodeFragment("\"\r\n");
  private static final byte[] CONTENT_TYPE = DirectResponse.encodeFragment("content-type: ");
  private static final byte[] VARY = DirectResponse.encodeFragment("vary: accept-encoding\r\n");
  private static final byte[] GZIP = DirectResponse.encodeFragment("content-encoding: gzip\r\n");
  private static final byte[] LINE_END = DirectResponse.encodeFragment("\r\n");

  private HitEncoder() {}

  static boolean canEncode(Value value) {
    return value.getBodyLength() <= DirectResponse.MAX_BODY_BYTES
        && value.contentType().length() <= MAX_CONTENT_TYPE_LENGTH;
  }

  static void encode(Value value, DirectRequest request, DirectResponse response) {
    byte[] body = value.body();
    String condition = request.getField(HttpHeaderNames.IF_NONE_MATCH);
    boolean notModified =
        body != null
            && condition != null
            && EntityTags.isNotModified(List.of(condition), EntityTags.format(value.version()));
    response.append(body == null ? NOT_FOUND : notModified ? NOT_MODIFIED : OK);
    if (request.hasField(HttpHeaderNames.AUTHORIZATION)
        || request.hasField(HttpHeaderNames.COOKIE)) {
      response.append(PRIVATE);
    }
    appendVersion(response.append(VERSION), value.version());
    appendVersion(response.append(TAG_START), value.version());
    response.append(TAG_END);
    byte[] content = ValueResponses.getBody(value);
    if (Compression.isCompressible(value.contentType(), content.length)) {
      response.append(VARY);
      if (!notModified
          && Compression.acceptsGzip(request.getField(HttpHeaderNames.ACCEPT_ENCODING))) {
        response.append(GZIP);
        content = Compression.getCompressed(content);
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

  private static void appendVersion(DirectResponse response, Version version) {
    response.appendDecimal(version.shard()).appendText(":");
    response.appendDecimal(version.tick()).appendText(":").appendDecimal(version.index());
  }

  private static byte[] encodeStart(HttpResponseStatus status) {
    return DirectResponse.encodeFragment(
        "HTTP/1.1 %s\r\n%s: %s\r\ncache-control: no-cache"
            .formatted(
                status,
                CandorHeaders.CACHE_STATUS,
                EdgeHandler.getCacheStatus(ReadResult.Source.HIT)));
  }
}
