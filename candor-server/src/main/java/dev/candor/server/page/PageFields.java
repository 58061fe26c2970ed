package dev.candor.server.page;

import dev.candor.core.page.Field;
import dev.candor.core.page.Page;
import dev.candor.server.http.CandorHeaders;
import dev.candor.server.http.Compression;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts a response's header fields between their received, stored and sent forms. */
final class PageFields {
  static final String ACCEPT_ENCODING = "accept-encoding";

  /** Stored pages share equal strings, which leaves the collector fewer objects to mark. */
  private static final FieldCache<String> SHARED_TEXTS = new FieldCache<>(text -> text);

  /**
   * These describe the bytes of one message, and so no 206 or 304 that derives from it (RFC 9530,
   * 2).
   */
  static final List<String> CONTENT_DIGEST_NAMES = List.of("content-digest", "content-md5");

  private PageFields() {}

  /** Returns the value of a request field that selects a variant and reaches a shared render. */
  static @Nullable String normalizeValue(String name, @Nullable String value) {
    if (!name.equals(ACCEPT_ENCODING)) {
      return value;
    }
    return Compression.acceptsGzip(value) ? "gzip" : null;
  }

  /**
   * Omits what each answer sets for itself, and the inputs, which the page holds in parsed form.
   */
  static List<Field> toStored(HttpHeaders headers) {
    List<Field> fields = new ArrayList<>(headers.size());
    for (var lines = headers.iteratorCharSequence(); lines.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> line = lines.next();
      CharSequence name = line.getKey();
      if (!HttpHeaderNames.AGE.contentEqualsIgnoreCase(name)
          && !HttpHeaderNames.CONTENT_LENGTH.contentEqualsIgnoreCase(name)
          && !AsciiString.contentEqualsIgnoreCase(CandorHeaders.INPUTS, name)) {
        fields.add(
            new Field(
                SHARED_TEXTS.getResult(name.toString()),
                SHARED_TEXTS.getResult(line.getValue().toString())));
      }
    }
    return List.copyOf(fields);
  }

  static HttpHeaders toHeaders(Page page) {
    HttpHeaders headers = new DefaultHttpHeaders();
    page.fields().forEach(field -> headers.add(field.name(), field.value()));
    return headers;
  }

  /** Returns a request's fields with lower-case names, and the lines of each combined. */
  static List<Field> combine(HttpHeaders headers) {
    Map<String, String> combined = new LinkedHashMap<>();
    for (Map.Entry<String, String> line : headers) {
      combined.merge(
          line.getKey().toLowerCase(Locale.ROOT),
          line.getValue(),
          (first, second) -> first + ", " + second);
    }
    // An application may compress a whole body but not its ranges, which are cut from the whole.
    combined.computeIfPresent(
        ACCEPT_ENCODING,
        (name, value) ->
            headers.contains(HttpHeaderNames.RANGE) ? null : normalizeValue(name, value));
    List<Field> fields = new ArrayList<>(combined.size());
    combined.forEach((name, value) -> fields.add(new Field(name, value)));
    return fields;
  }

  /** Returns the head of {@code expired} as a 304 updates it (RFC 9111, 3.2). */
  static HttpResponse renew(Page expired, HttpHeaders notModified) {
    HttpHeaders headers = toHeaders(expired);
    // These describe the stored body.
    HttpHeaders updates =
        notModified
            .copy()
            .remove(HttpHeaderNames.CONTENT_LENGTH)
            .remove(HttpHeaderNames.CONTENT_ENCODING)
            .remove(HttpHeaderNames.ETAG);
    CONTENT_DIGEST_NAMES.forEach(updates::remove);
    updates.names().forEach(headers::remove);
    headers.add(updates);
    // The stored body still depends on the fields that selected it.
    List<String> varyNames = StoragePolicy.parseVaryNames(headers);
    headers.add(
        HttpHeaderNames.VARY,
        expired.varyNames().stream().filter(name -> !varyNames.contains(name)).toList());
    return new DefaultHttpResponse(
        HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(expired.status()), headers);
  }

  /** Returns whether writes or purges, and not time alone, decide when a response is outdated. */
  static boolean hasInputsOrTags(HttpHeaders headers) {
    return headers.contains(CandorHeaders.INPUTS) || Tags.hasTagField(headers);
  }

  /**
   * Removes the fields that address this cache. No invalidation reaches an outer cache, so it must
   * validate a response with inputs or tags; any other keeps its lifetime
   * (journal/outer-caches.md).
   */
  static void prepareForClient(HttpHeaders headers, boolean hasInputsOrTags, boolean isPrivate) {
    if (hasInputsOrTags) {
      // Such a page can change many times within the second of a date, so only its ETag validates
      // it.
      headers.remove(HttpHeaderNames.LAST_MODIFIED);
    }
    if (hasInputsOrTags || isPrivate) {
      CacheDirectives directives = CacheDirectives.parseCacheControl(headers);
      List<String> kept = new ArrayList<>(List.of("no-cache"));
      if (isPrivate || directives.contains("private")) {
        kept.add("private");
      }
      Stream.of("no-store", "no-transform").filter(directives::contains).forEach(kept::add);
      headers
          .set(HttpHeaderNames.CACHE_CONTROL, String.join(", ", kept))
          .remove(HttpHeaderNames.EXPIRES)
          .remove(CacheDirectives.CDN_CACHE_CONTROL);
    }
    headers.remove(CandorHeaders.INPUTS).remove(CacheDirectives.SURROGATE_CONTROL);
    Tags.FIELD_NAMES.forEach(headers::remove);
  }
}
