package dev.candor.server.http;

import dev.candor.core.collection.CollectionType;
import dev.candor.core.collection.RowSource;
import dev.candor.core.fill.Value;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;

/** Renders a stored version, alike at origins and edges. */
public final class ValueResponses {
  private static final byte[] ABSENT_BODY =
      ByteBufUtil.getBytes(
          new Problem(
                  HttpResponseStatus.NOT_FOUND,
                  "key_absent",
                  "the key has no value at the version in Candor-Version")
              .toResponse()
              .content());

  private ValueResponses() {}

  /** Returns 200, 404, or what the request's conditions select: 304 or 412. */
  public static FullHttpResponse render(Value value, HttpHeaders requestHeaders) {
    String tag = EntityTags.format(value.version());
    FullHttpResponse response = selectResponse(value, tag, requestHeaders);
    response
        .headers()
        .set(HttpHeaderNames.CACHE_CONTROL, getCacheControl(requestHeaders))
        .set(CandorHeaders.VERSION, value.version().toString())
        .set(HttpHeaderNames.ETAG, tag);
    return response;
  }

  /**
   * As {@link #render}, with text compressed if the request accepts that. The entity tag names the
   * version in either coding, so that it works in the If-Match of a write.
   */
  public static FullHttpResponse renderCached(
      String key, Value value, CompressedValues compressedValues, HttpHeaders requestHeaders) {
    FullHttpResponse response = render(value, requestHeaders);
    if (!Compression.isCompressible(value.contentType(), value.getBodyLength())) {
      return response;
    }
    response.headers().set(HttpHeaderNames.VARY, HttpHeaderNames.ACCEPT_ENCODING);
    if (!response.status().equals(HttpResponseStatus.OK)
        || !Compression.acceptsGzip(requestHeaders.get(HttpHeaderNames.ACCEPT_ENCODING))) {
      return response;
    }
    response.headers().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    return response.replace(Unpooled.wrappedBuffer(compressedValues.getCompressedBody(key, value)));
  }

  /** Returns directives that forbid reuse without validation, and sharing an authorized answer. */
  public static String getCacheControl(HttpHeaders requestHeaders) {
    return requestHeaders.contains(HttpHeaderNames.AUTHORIZATION)
            || requestHeaders.contains(HttpHeaderNames.COOKIE)
        ? "no-cache, private"
        : "no-cache";
  }

  /** Returns the body of the value's 200 or 404. */
  public static byte[] getBody(Value value) {
    return value.body() == null ? ABSENT_BODY : value.body();
  }

  /** Returns the type of {@link #getBody}. It is never empty, so that browsers do not guess one. */
  public static String getContentType(Value value) {
    if (value.body() == null) {
      return Problem.CONTENT_TYPE;
    }
    if (CollectionType.isCollection(value.contentType())) {
      return CollectionType.PUBLIC_TYPE;
    }
    if (RowSource.isRowType(value.contentType())) {
      return RowSource.PUBLIC_TYPE;
    }
    return value.contentType().isEmpty() ? "application/octet-stream" : value.contentType();
  }

  private static FullHttpResponse selectResponse(
      Value value, String tag, HttpHeaders requestHeaders) {
    byte[] body = value.body();
    if (body == null) {
      return Responses.create(HttpResponseStatus.NOT_FOUND, Problem.CONTENT_TYPE, ABSENT_BODY);
    }
    if (!EntityTags.satisfiesIfMatch(requestHeaders, tag)) {
      return new Problem(
              HttpResponseStatus.PRECONDITION_FAILED,
              "precondition_failed",
              "If-Match does not list the current entity tag " + tag)
          .toResponse();
    }
    if (EntityTags.isNotModified(requestHeaders.getAll(HttpHeaderNames.IF_NONE_MATCH), tag)) {
      return Responses.create(HttpResponseStatus.NOT_MODIFIED);
    }
    return Responses.create(HttpResponseStatus.OK, getContentType(value), body);
  }
}
