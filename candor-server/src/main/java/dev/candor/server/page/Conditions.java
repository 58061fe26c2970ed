package dev.candor.server.page;

import dev.candor.server.http.EntityTags;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.Problem;
import dev.candor.server.http.Responses;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates a client's conditions and range against a response (RFC 9110, 13.2.2 and 14). */
final class Conditions {
  private static final Pattern SINGLE_RANGE =
      Pattern.compile("(?i)bytes=(?:([0-9]{1,18})-([0-9]{1,18})?|-([0-9]{1,18}))");
  private static final List<AsciiString> REPRESENTATION_NAMES =
      List.of(
          HttpHeaderNames.CONTENT_TYPE,
          HttpHeaderNames.CONTENT_LENGTH,
          HttpHeaderNames.CONTENT_ENCODING,
          HttpHeaderNames.CONTENT_LANGUAGE);

  private static final Pattern CONTENT_RANGE =
      Pattern.compile("(?i)bytes [0-9]+-[0-9]+/([0-9]{1,18})");

  private Conditions() {}

  /** Returns whether {@link #apply} can answer the range of a GET from a stored page. */
  static boolean hasSingleRange(HttpExchange exchange) {
    List<String> ranges = exchange.getHeaders().getAll(HttpHeaderNames.RANGE);
    return exchange.getMethod().equals(HttpMethod.GET)
        && ranges.size() == 1
        && SINGLE_RANGE.matcher(ranges.getFirst()).matches();
  }

  /** Returns the head of the 200 of which a 206 is a part, or null for any other response. */
  static @Nullable HttpResponse findWholeHead(HttpResponse part) {
    Matcher range = CONTENT_RANGE.matcher(part.headers().get(HttpHeaderNames.CONTENT_RANGE, ""));
    return part.status().equals(HttpResponseStatus.PARTIAL_CONTENT) && range.matches()
        ? new DefaultHttpResponse(
            part.protocolVersion(),
            HttpResponseStatus.OK,
            part.headers().copy().set(HttpHeaderNames.CONTENT_LENGTH, range.group(1)))
        : null;
  }

  /** Returns the 304 that replaces {@code response}, or null if the client needs its body. */
  static @Nullable FullHttpResponse findNotModified(HttpHeaders request, HttpResponse response) {
    if (response.status().codeClass() != HttpStatusClass.SUCCESS
        || !isNotModified(request, response.headers())) {
      return null;
    }
    FullHttpResponse notModified = Responses.create(HttpResponseStatus.NOT_MODIFIED);
    notModified.headers().set(response.headers());
    REPRESENTATION_NAMES.forEach(notModified.headers()::remove);
    PageFields.CONTENT_DIGEST_NAMES.forEach(notModified.headers()::remove);
    return notModified;
  }

  /** Returns a 304, a 206 or a 416 if the request calls for one, and otherwise {@code whole}. */
  static FullHttpResponse apply(HttpHeaders request, FullHttpResponse whole) {
    FullHttpResponse notModified = findNotModified(request, whole);
    if (notModified != null) {
      return notModified;
    }
    if (!request.contains(HttpHeaderNames.RANGE)) {
      return whole;
    }
    Matcher range = SINGLE_RANGE.matcher(request.get(HttpHeaderNames.RANGE, ""));
    if (!range.matches()
        || !whole.status().equals(HttpResponseStatus.OK)
        || !satisfiesIfRange(request, whole.headers())) {
      return whole;
    }
    int length = whole.content().readableBytes();
    long first =
        range.group(1) != null
            ? Long.parseLong(range.group(1))
            : Math.max(0, length - Long.parseLong(range.group(3)));
    long last = range.group(2) != null ? Long.parseLong(range.group(2)) : Long.MAX_VALUE;
    // A suffix of an empty body is satisfiable (RFC 9110, 14.1.2), but no Content-Range describes
    // it.
    boolean isEmptySuffix =
        length == 0 && range.group(3) != null && Long.parseLong(range.group(3)) > 0;
    return last < first || isEmptySuffix
        ? whole
        : selectRange(whole, first, Math.min(last, length - 1L));
  }

  private static FullHttpResponse selectRange(FullHttpResponse whole, long first, long last) {
    int length = whole.content().readableBytes();
    if (first > last) {
      String detail = "the range starts beyond the page's " + length + " bytes";
      FullHttpResponse response =
          new Problem(
                  HttpResponseStatus.REQUESTED_RANGE_NOT_SATISFIABLE, "unsatisfiable_range", detail)
              .toResponse();
      response.headers().set(HttpHeaderNames.CONTENT_RANGE, "bytes */" + length);
      return response;
    }
    whole.content().setIndex((int) first, (int) last + 1);
    PageFields.CONTENT_DIGEST_NAMES.forEach(whole.headers()::remove);
    whole
        .headers()
        .set(HttpHeaderNames.CONTENT_RANGE, "bytes " + first + "-" + last + "/" + length);
    return whole.setStatus(HttpResponseStatus.PARTIAL_CONTENT);
  }

  private static boolean isNotModified(HttpHeaders request, HttpHeaders response) {
    if (request.contains(HttpHeaderNames.IF_NONE_MATCH)) {
      return EntityTags.isNotModified(
          request.getAll(HttpHeaderNames.IF_NONE_MATCH), response.get(HttpHeaderNames.ETAG, ""));
    }
    OptionalLong sinceMillis =
        HttpTimes.parseDateMillis(request, HttpHeaderNames.IF_MODIFIED_SINCE);
    return sinceMillis.isPresent()
        && HttpTimes.parseDateMillis(response, HttpHeaderNames.LAST_MODIFIED).orElse(Long.MAX_VALUE)
            <= sinceMillis.getAsLong();
  }

  /** A date never matches, because a page can change many times within its second. */
  static boolean satisfiesIfRange(HttpHeaders request, HttpHeaders response) {
    String condition = request.get(HttpHeaderNames.IF_RANGE);
    return condition == null
        || (condition.startsWith("\"") && condition.equals(response.get(HttpHeaderNames.ETAG)));
  }
}
