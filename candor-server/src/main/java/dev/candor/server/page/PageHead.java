package dev.candor.server.page;

import dev.candor.client.VersionVector;
import dev.candor.core.page.CachedPage;
import dev.candor.core.page.EdgePages;
import dev.candor.core.page.Page;
import dev.candor.core.read.ReadResult;
import dev.candor.server.edge.http.EdgeHandler;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.Compression;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that every answer from one cached page shares, in each content coding. Thread-safe.
 */
final class PageHead {
  private static final byte[] LINE_END = DirectResponse.encodeFragment("\r\n");
  private static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  /** One content coding of the page. */
  private static final class Representation {
    final HttpHeaders headers;

    /** The head of a hit up to the value of Age. */
    volatile byte @Nullable [] encodedHit;

    Representation(HttpHeaders headers) {
      this.headers = headers;
    }
  }

  private final CachedPage cached;
  private final boolean isAuthorized;
  private final Representation identity;
  private final @Nullable Representation gzip;

  private PageHead(CachedPage cached, boolean isAuthorized) {
    this.cached = cached;
    this.isAuthorized = isAuthorized;
    Page page = cached.getPage();
    // Every page depends on its path.
    boolean hasInputsOrTags = page.dependencies().size() > 1;
    HttpHeaders headers = PageFields.toHeaders(page);
    PageFields.prepareForClient(headers, hasInputsOrTags, isAuthorized);
    if (hasInputsOrTags) {
      PageTags.addBodyHash(headers, page.body());
    }
    identity = new Representation(headers);
    boolean isCompressible =
        page.status() == HttpResponseStatus.OK.code()
            && !page.isOversized()
            && Compression.isCompressible(
                headers.get(HttpHeaderNames.CONTENT_TYPE, ""), page.body().length)
            && !headers.contains(HttpHeaderNames.CONTENT_ENCODING)
            && !CacheDirectives.parseCacheControl(headers).contains("no-transform");
    if (isCompressible && !page.varyNames().contains(PageFields.ACCEPT_ENCODING)) {
      headers.add(HttpHeaderNames.VARY, PageFields.ACCEPT_ENCODING);
    }
    gzip = isCompressible ? new Representation(convertToGzip(headers)) : null;
  }

  /** Returns the page's head. {@code isAuthorized} follows from its key, and so never changes. */
  static PageHead of(CachedPage cached, boolean isAuthorized) {
    PageHead head = createDetached(cached, isAuthorized);
    if (!head.equals(cached.getAttachment())) {
      cached.setAttachment(head);
    }
    return head;
  }

  /** As {@link #of}, for a miss. A page that is never read again then retains no head. */
  static PageHead createDetached(CachedPage cached, boolean isAuthorized) {
    return cached.getAttachment() instanceof PageHead head
        ? head
        : new PageHead(cached, isAuthorized);
  }

  /** Returns the whole page, without Cache-Status and Candor-Version. */
  FullHttpResponse createResponse(EdgePages pages, HttpHeaders request, long nowNanos) {
    Representation selected =
        request.contains(HttpHeaderNames.RANGE)
            ? identity
            : selectRepresentation(
                request.get(HttpHeaderNames.ACCEPT_ENCODING), request.get(FETCH_SITE));
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(cached.getPage().status()),
            Unpooled.wrappedBuffer(getBody(pages, selected)));
    response
        .headers()
        .set(selected.headers)
        .set(HttpHeaderNames.AGE, cached.getAgeMillis(nowNanos) / 1_000);
    return response;
  }

  /** Encodes an unconditional hit, or returns false if the page does not fit a direct response. */
  boolean encodeHit(
      EdgePages pages, DirectRequest request, DirectResponse response, long nowNanos) {
    Representation selected =
        gzip == null
            ? identity
            : selectRepresentation(
                request.getField(HttpHeaderNames.ACCEPT_ENCODING), request.getField(FETCH_SITE));
    byte[] body = getBody(pages, selected);
    byte[] encoded = selected.encodedHit;
    if (encoded == null) {
      encoded =
          encodeHead(selected.headers.copy().setInt(HttpHeaderNames.CONTENT_LENGTH, body.length));
      selected.encodedHit = encoded;
    }
    if (cached.getPage().status() != HttpResponseStatus.OK.code()
        || body.length > DirectResponse.MAX_BODY_BYTES
        || encoded.length > DirectResponse.MAX_HEAD_BYTES / 2) {
      return false;
    }
    response.append(encoded).appendDecimal(cached.getAgeMillis(nowNanos) / 1_000).append(LINE_END);
    response.finishVerbatim(body);
    return true;
  }

  /** Adds the fields that say how the read was answered, and the versions to the entity tag. */
  static void addResult(HttpHeaders headers, VersionVector versions, String cacheStatus) {
    headers.add(CandorHeaders.CACHE_STATUS, cacheStatus);
    if (!versions.isEmpty()) {
      headers.set(CandorHeaders.VERSION, versions.toString());
      PageTags.addVersions(headers, versions);
    }
  }

  /** Another site could learn a private page's secrets from its compressed sizes (BREACH). */
  private Representation selectRepresentation(
      @Nullable String acceptEncoding, @Nullable String fetchSite) {
    return gzip != null
            && Compression.acceptsGzip(acceptEncoding)
            && !(isAuthorized && "cross-site".equals(fetchSite))
        ? gzip
        : identity;
  }

  private byte[] getBody(EdgePages pages, Representation selected) {
    byte[] body = selected.equals(identity) ? cached.getPage().body() : cached.getCompressedBody();
    if (body == null) {
      body = Compression.compressBody(cached.getPage().body());
      pages.setCompressedBody(cached, body);
    }
    return body;
  }

  private static HttpHeaders convertToGzip(HttpHeaders identity) {
    HttpHeaders headers =
        identity.copy().set(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP);
    List.of("accept-ranges", "digest", "repr-digest").forEach(headers::remove);
    PageFields.CONTENT_DIGEST_NAMES.forEach(headers::remove);
    PageTags.addGzip(headers);
    return headers;
  }

  private byte[] encodeHead(HttpHeaders fields) {
    addResult(fields, cached.getVersions(), EdgeHandler.getCacheStatus(ReadResult.Source.HIT));
    StringBuilder text = new StringBuilder("HTTP/1.1 200 OK\r\n");
    fields.forEach(
        field -> text.append(field.getKey()).append(": ").append(field.getValue()).append("\r\n"));
    return DirectResponse.encodeFragment(text.append("age: ").toString());
  }
}
