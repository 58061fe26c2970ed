package dev.candor.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checks that every request passes before a handler sees it. */
final class RequestValidator {
  static final int FIELD_OVERHEAD_BYTES = 128;
  private static final List<String> SINGLETON_NAMES =
      List.of("Authorization", "Content-Length", "Host");
  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?i)https?://([^/?#@]+)/?(.*)");

  private static final Problem TARGET_TOO_LONG =
      new Problem(
          HttpResponseStatus.REQUEST_URI_TOO_LONG,
          "target_too_long",
          "the request line exceeds " + HttpOptions.MAX_REQUEST_LINE_BYTES + " bytes");
  private static final Problem HEADERS_TOO_LARGE =
      new Problem(
          HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE,
          "headers_too_large",
          "the header fields exceed "
              + HttpOptions.MAX_HEADER_BYTES
              + " bytes, counting "
              + FIELD_OVERHEAD_BYTES
              + " more for each");

  private RequestValidator() {}

  /** Returns the path and query. An absolute target's authority replaces Host (RFC 9112, 3.2.2). */
  static String convertToOriginForm(HttpRequest request) {
    if (request.uri().startsWith("/")) {
      return request.uri();
    }
    Matcher matcher = ABSOLUTE_FORM.matcher(request.uri());
    if (!matcher.matches() || matcher.group(1).chars().anyMatch(c -> c <= ' ' || c > '~')) {
      return request.uri();
    }
    request.headers().set(HttpHeaderNames.HOST, matcher.group(1));
    return "/" + matcher.group(2);
  }

  static void checkHead(HttpRequest request, String target) {
    checkDecoded(request);
    if (request.protocolVersion().majorVersion() != 1) {
      throw new Problem(
              HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED,
              "unsupported_http_version",
              "use HTTP/1.1, or HTTP/2 over TLS with ALPN")
          .toException();
    }
    // HTTP/2 limits only the sum of these two sizes.
    if (target.length() > HttpOptions.MAX_REQUEST_LINE_BYTES) {
      throw TARGET_TOO_LONG.toException();
    }
    if (countFieldBytes(request) > HttpOptions.MAX_HEADER_BYTES) {
      throw HEADERS_TOO_LARGE.toException();
    }
    if (target.indexOf('\uFFFD') >= 0) {
      throw Problem.createBadRequest("malformed_request", "the request target is not UTF-8")
          .toException();
    }
    if (request.protocolVersion().isKeepAliveDefault()
        && request.headers().getAll(HttpHeaderNames.HOST).size() != 1) {
      throw Problem.createBadRequest("malformed_request", "a request needs exactly one Host field")
          .toException();
    }
    for (String name : SINGLETON_NAMES) {
      if (request.headers().getAll(name).size() > 1) {
        throw Problem.createBadRequest("malformed_request", "the " + name + " field is repeated")
            .toException();
      }
    }
    // Netty takes the 8 bytes after these fields for a body, which no other server does.
    if (request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY1)
        && request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_KEY2)) {
      throw Problem.createBadRequest(
              "malformed_request",
              "Sec-WebSocket-Key1 and Sec-WebSocket-Key2 make the body's length ambiguous")
          .toException();
    }
    String coding = String.join(",", request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING));
    if (!coding.isEmpty() && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(coding)) {
      throw Problem.createBadRequest(
              "malformed_request", "Transfer-Encoding must be chunked, not " + coding)
          .toException();
    }
    String expectation = request.headers().get(HttpHeaderNames.EXPECT);
    if (expectation != null && !HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(expectation)) {
      throw new Problem(
              HttpResponseStatus.EXPECTATION_FAILED,
              "unsupported_expectation",
              "Expect must be 100-continue, not " + expectation)
          .toException();
    }
  }

  /** Returns the approximate heap size of the request's target and fields. */
  static int countHeadBytes(HttpRequest request) {
    return 2 * request.uri().length() + countFieldBytes(request);
  }

  private static int countFieldBytes(HttpRequest request) {
    int byteCount = 0;
    for (var fields = request.headers().iteratorCharSequence(); fields.hasNext(); ) {
      var field = fields.next();
      byteCount += field.getKey().length() + field.getValue().length() + FIELD_OVERHEAD_BYTES;
    }
    return byteCount;
  }

  static void checkDecoded(HttpObject message) {
    Throwable failure = message.decoderResult().cause();
    if (failure == null) {
      return;
    }
    Problem problem =
        switch (failure) {
          case TooLongHttpLineException _ when message instanceof HttpRequest -> TARGET_TOO_LONG;
          case TooLongHttpHeaderException _ -> HEADERS_TOO_LARGE;
          default ->
              Problem.createBadRequest(
                  "malformed_request", "the request is not valid HTTP: " + failure.getMessage());
        };
    throw problem.toException();
  }
}
