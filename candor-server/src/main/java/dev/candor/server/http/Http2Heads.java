package dev.candor.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Converts between HTTP/2 fields and the HTTP/1.1 heads of {@link DirectRequest} and {@link
 * DirectResponse}, so that both versions share one parser and one encoder.
 */
final class Http2Heads {
  private static final AsciiString METHOD = AsciiString.cached("GET ");
  private static final AsciiString PROTOCOL_AND_HOST = AsciiString.cached(" HTTP/1.1\r\nhost:");
  private static final AsciiString COLON = AsciiString.cached(":");
  private static final AsciiString COOKIE_START = AsciiString.cached("\r\ncookie:");
  private static final AsciiString COOKIE_SEPARATOR = AsciiString.cached("; ");
  private static final AsciiString LINE_END = AsciiString.cached("\r\n");
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();
  private static final int STATUS_LENGTH = 3;

  /** An offset above every limit, which all later appends keep. */
  private static final int REJECTED = DirectBuffers.MAX_INPUT_BYTES + 1;

  private Http2Heads() {}

  /** Parses {@code headers} into {@code buffers.request}, and returns whether it accepts them. */
  static boolean tryParseRequest(Http2Headers headers, DirectBuffers buffers) {
    CharSequence path = headers.path();
    CharSequence authority = headers.authority();
    if (!HttpMethod.GET.asciiName().contentEquals(headers.method())
        || headers.scheme() == null
        || path == null
        || authority == null) {
      return false;
    }
    byte[] input = buffers.input;
    int offset = appendValue(input, appendText(input, 0, METHOD), path);
    offset = appendValue(input, appendText(input, offset, PROTOCOL_AND_HOST), authority);
    int pseudoFieldCount = 0;
    boolean followsCookie = false;
    for (Map.Entry<CharSequence, CharSequence> field : headers) {
      CharSequence name = field.getKey();
      if (PseudoHeaderName.hasPseudoHeaderFormat(name)) {
        pseudoFieldCount++;
        continue;
      }
      // Browsers send each cookie as a field (RFC 9113, 8.2.3).
      boolean isCookie = HttpHeaderNames.COOKIE.contentEquals(name);
      if (isCookie) {
        offset = appendText(input, offset, followsCookie ? COOKIE_SEPARATOR : COOKIE_START);
      } else {
        offset =
            AsciiString.indexOf(name, ':', 0) >= 0
                ? REJECTED
                : appendValue(input, appendText(input, offset, LINE_END), name);
        offset = appendText(input, offset, COLON);
      }
      offset = appendValue(input, offset, field.getValue());
      followsCookie = isCookie;
    }
    offset = appendText(input, appendText(input, offset, LINE_END), LINE_END);
    // Any pseudo-field other than :method, :scheme, :path and :authority changes the meaning.
    if (offset == REJECTED || pseudoFieldCount != 4) {
      return false;
    }
    input[offset] = 0;
    return buffers.request.parse(0) == offset;
  }

  /** Converts the status line and the fields in the first {@code length} bytes of {@code head}. */
  static Http2Headers convertResponse(byte[] head, int length) {
    List<AsciiString> namesAndValues = new ArrayList<>(24);
    for (int start = findByte(head, 0, '\n') + 1; start < length; ) {
      int colon = findByte(head, start, ':');
      int end = findByte(head, colon, '\r');
      int valueStart = colon + ": ".length();
      // The HPACK table keeps these strings, so each has its own array.
      namesAndValues.add(new AsciiString(head, start, colon - start, true).toLowerCase());
      namesAndValues.add(new AsciiString(head, valueStart, end - valueStart, true));
      start = end + LINE_END.length();
    }
    return ReadOnlyHttp2Headers.serverHeaders(
        /* validateHeaders= */ false,
        new AsciiString(head, STATUS_OFFSET, STATUS_LENGTH, true),
        namesAndValues.toArray(AsciiString[]::new));
  }

  /** Rejects a client's text that is empty, or that the parser would trim or take for two lines. */
  private static int appendValue(byte[] input, int offset, CharSequence value) {
    AsciiString text = AsciiString.of(value);
    return text.isEmpty() || text.byteAt(0) == ' ' || text.indexOf('\r', 0) >= 0
        ? REJECTED
        : appendText(input, offset, text);
  }

  private static int appendText(byte[] input, int offset, AsciiString text) {
    if (offset + text.length() >= REJECTED) {
      return REJECTED;
    }
    text.copy(0, input, offset, text.length());
    return offset + text.length();
  }

  private static int findByte(byte[] head, int start, char code) {
    int offset = start;
    while (head[offset] != code) {
      offset++;
    }
    return offset;
  }
}
