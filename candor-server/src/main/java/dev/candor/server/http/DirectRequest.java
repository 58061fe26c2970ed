package dev.candor.server.http;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A view of a plain GET request in its input buffer, valid until the next {@link #parse}.
 *
 * <p>The parser allocates nothing and accepts only a strict subset of HTTP/1.1: GET without a body,
 * CRLF line ends, ASCII, no repeated field, and no field that affects framing or the connection. It
 * never rejects a request. Whatever it does not accept goes to Netty's decoder, and a differential
 * fuzz test checks that both agree on the rest.
 */
public final class DirectRequest {
  static final int NOT_ACCEPTED = -1;

  private static final int MAX_FIELD_COUNT = 32;
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = EACH_BYTE << 7;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final byte[] METHOD = "GET /".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] PROTOCOL = " HTTP/1.1\r\n".getBytes(StandardCharsets.US_ASCII);
  private static final AsciiString[] FRAMING_FIELDS = {
    HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderNames.EXPECT, HttpHeaderNames.SEC_WEBSOCKET_KEY1
  };

  /** Maps each byte of a field name to lower case, and every other byte to 0. */
  private static final byte[] LOWER_CASE = new byte[256];

  static {
    for (byte code : "abcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(StandardCharsets.US_ASCII)) {
      LOWER_CASE[code] = code;
      LOWER_CASE[Character.toUpperCase(code)] = code;
    }
  }

  private final byte[] input;
  private final int[] nameStarts = new int[MAX_FIELD_COUNT];
  private final int[] nameLengths = new int[MAX_FIELD_COUNT];
  private final int[] valueStarts = new int[MAX_FIELD_COUNT];
  private final int[] valueEnds = new int[MAX_FIELD_COUNT];
  private int fieldCount;

  /** Has bit {@code length % 64} set for each field name, which decides most lookups. */
  private long nameLengthMask;

  private int requestEnd;
  private int targetStart;
  private int pathEnd;
  private int targetEnd;
  private @Nullable InetSocketAddress remoteAddress;

  DirectRequest(byte[] input) {
    this.input = input;
  }

  /** Returns the path as received, without the query. */
  public String getPath() {
    return decodeRange(targetStart, pathEnd);
  }

  /** Returns the path and query as received. */
  public String getTarget() {
    return decodeRange(targetStart, targetEnd);
  }

  public @Nullable InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  void setRemoteAddress(InetSocketAddress remoteAddress) {
    this.remoteAddress = remoteAddress;
  }

  public boolean hasField(AsciiString name) {
    return findField(name) >= 0;
  }

  public @Nullable String getField(AsciiString name) {
    int index = findField(name);
    return index < 0 ? null : decodeRange(valueStarts[index], valueEnds[index]);
  }

  /**
   * Parses the request at {@code start}, and returns the offset after it or {@link #NOT_ACCEPTED}.
   * The input must end with a zero byte, which stops every scan.
   */
  int parse(int start) {
    if (!containsAt(start, METHOD)) {
      return NOT_ACCEPTED;
    }
    int offset = start + METHOD.length - 1;
    targetStart = offset;
    while (isVisible(input[offset]) && input[offset] != '?') {
      offset++;
    }
    pathEnd = offset;
    while (isVisible(input[offset])) {
      offset++;
    }
    targetEnd = offset;
    if (!containsAt(offset, PROTOCOL)) {
      return NOT_ACCEPTED;
    }
    offset += PROTOCOL.length;
    fieldCount = 0;
    nameLengthMask = 0;
    while (offset != NOT_ACCEPTED && !isLineEnd(offset)) {
      offset = parseField(offset);
    }
    requestEnd = offset + 2;
    return offset != NOT_ACCEPTED && hasPlainFraming() ? requestEnd : NOT_ACCEPTED;
  }

  /** Returns whether the first {@code length} bytes may begin a GET request, and end no head. */
  boolean isPrefix(int length) {
    int methodLength = Math.min(length, METHOD.length);
    for (int offset = 0; offset < length; offset++) {
      if (input[offset] == '\n' && (input[offset + 1] == '\n' || isLineEnd(offset + 1))) {
        return false;
      }
    }
    return Arrays.equals(input, 0, methodLength, METHOD, 0, methodLength);
  }

  /** Returns the bytes of the request that was last accepted. */
  byte[] copyBytes() {
    return Arrays.copyOfRange(input, targetStart - METHOD.length + 1, requestEnd);
  }

  /** Parses a result of {@link #copyBytes}. */
  void parseCopy(byte[] requestBytes) {
    System.arraycopy(requestBytes, 0, input, 0, requestBytes.length);
    input[requestBytes.length] = 0;
    var _ = parse(0);
  }

  HttpRequest toHttpRequest() {
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, getTarget());
    for (int index = 0; index < fieldCount; index++) {
      request
          .headers()
          .add(
              decodeRange(nameStarts[index], nameStarts[index] + nameLengths[index]),
              decodeRange(valueStarts[index], valueEnds[index]));
    }
    return request;
  }

  private int parseField(int start) {
    int offset = start;
    while (LOWER_CASE[input[offset] & 0xFF] != 0) {
      offset++;
    }
    int nameLength = offset - start;
    if (nameLength == 0
        || input[offset] != ':'
        || fieldCount == MAX_FIELD_COUNT
        || findField(input, start, nameLength) >= 0) {
      return NOT_ACCEPTED;
    }
    do {
      offset++;
    } while (input[offset] == ' ');
    int valueStart = offset;
    offset = skipPrintable(offset);
    if (!isLineEnd(offset) || (offset > valueStart && input[offset - 1] == ' ')) {
      return NOT_ACCEPTED;
    }
    nameStarts[fieldCount] = start;
    nameLengths[fieldCount] = nameLength;
    valueStarts[fieldCount] = valueStart;
    valueEnds[fieldCount] = offset;
    nameLengthMask |= 1L << nameLength;
    fieldCount++;
    return offset + 2;
  }

  /** Returns the first offset from {@code start} whose byte is not in 0x20 to 0x7E. */
  private int skipPrintable(int start) {
    int offset = start;
    while (offset + Long.BYTES <= input.length) {
      long word = (long) WORDS.get(input, offset);
      // The lowest byte out of range sets its high bit in the sum or in the difference.
      if ((((word + EACH_BYTE) | (word - ' ' * EACH_BYTE)) & HIGH_BITS) != 0) {
        break;
      }
      offset += Long.BYTES;
    }
    while (input[offset] >= ' ' && input[offset] <= '~') {
      offset++;
    }
    return offset;
  }

  private boolean hasPlainFraming() {
    for (AsciiString name : FRAMING_FIELDS) {
      if (hasField(name)) {
        return false;
      }
    }
    String connection = getField(HttpHeaderNames.CONNECTION);
    String contentLength = getField(HttpHeaderNames.CONTENT_LENGTH);
    return hasField(HttpHeaderNames.HOST)
        && (connection == null || connection.equalsIgnoreCase("keep-alive"))
        && (contentLength == null || contentLength.equals("0"));
  }

  private int findField(AsciiString name) {
    return findField(name.array(), name.arrayOffset(), name.length());
  }

  private int findField(byte[] name, int start, int length) {
    if ((nameLengthMask & (1L << length)) != 0) {
      for (int index = 0; index < fieldCount; index++) {
        if (nameLengths[index] == length && equalsName(index, name, start)) {
          return index;
        }
      }
    }
    return -1;
  }

  private boolean equalsName(int index, byte[] name, int start) {
    for (int i = 0; i < nameLengths[index]; i++) {
      if (LOWER_CASE[input[nameStarts[index] + i]] != LOWER_CASE[name[start + i] & 0xFF]) {
        return false;
      }
    }
    return true;
  }

  private boolean containsAt(int offset, byte[] expected) {
    int end = offset + expected.length;
    return end < input.length && Arrays.equals(input, offset, end, expected, 0, expected.length);
  }

  private boolean isLineEnd(int offset) {
    return input[offset] == '\r' && input[offset + 1] == '\n';
  }

  private static boolean isVisible(byte code) {
    return code > ' ' && code <= '~';
  }

  private String decodeRange(int start, int end) {
    return new String(input, start, end - start, StandardCharsets.ISO_8859_1);
  }
}
