package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Builds HTTP/1.1 responses as bytes, from fragments that the handler encoded in advance. A handler
 * appends the status line and fields, each ending in CRLF, and then calls a {@code finish} method.
 */
public final class DirectResponse {
  /** The largest body that a handler may send this way. */
  public static final int MAX_BODY_BYTES = HttpExchange.SLICE_BYTES;

  /** The most that a handler may append to one head. */
  public static final int MAX_HEAD_BYTES = 8 << 10;

  private static final int FINAL_FIELDS_BYTES = 128;
  private static final byte[] CONTENT_LENGTH = encodeFragment("content-length: ");
  private static final byte[] DATE = encodeFragment("date: ");
  private static final byte[] LINE_END = encodeFragment("\r\n");

  private final byte[] head = new byte[MAX_HEAD_BYTES + FINAL_FIELDS_BYTES];

  /**
   * Stays in the processor's cache. It is free again as soon as the socket has taken a response.
   */
  private final ByteBuf sharedBuffer =
      Unpooled.directBuffer(head.length + MAX_BODY_BYTES, head.length + MAX_BODY_BYTES);

  private int headLength;
  private ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
  private @Nullable ByteBuf encoded;

  DirectResponse() {}

  public static byte[] encodeFragment(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  public DirectResponse append(byte[] fragment) {
    System.arraycopy(fragment, 0, head, headLength, fragment.length);
    headLength += fragment.length;
    return this;
  }

  /** Appends part of a field value. Characters that a field cannot hold become {@code ?}. */
  public DirectResponse appendText(String text) {
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      head[headLength + i] =
          (byte) ((character < ' ' && character != '\t') || character > 0xFF ? '?' : character);
    }
    headLength += text.length();
    return this;
  }

  /** Appends a number that is not negative. */
  public DirectResponse appendDecimal(long number) {
    int digitCount = 1;
    for (long bound = 10; digitCount < 19 && number >= bound; bound *= 10) {
      digitCount++;
    }
    long remaining = number;
    for (int i = digitCount - 1; i >= 0; i--) {
      head[headLength + i] = (byte) ('0' + remaining % 10);
      remaining /= 10;
    }
    headLength += digitCount;
    return this;
  }

  /** Adds Content-Length, Date and the body. */
  public void finish(byte[] body) {
    append(CONTENT_LENGTH).appendDecimal(body.length).append(LINE_END);
    encoded = encodeHead(body.length).writeBytes(body);
  }

  /** Adds the body to a head that has its own Content-Length and Date. */
  public void finishVerbatim(byte[] body) {
    encoded = copyHead(body.length).writeBytes(body);
  }

  /** Adds Date, for a status that has no body. */
  public void finishWithoutBody() {
    encoded = encodeHead(0);
  }

  public boolean isFinished() {
    return encoded != null;
  }

  public String getHeadText() {
    return new String(head, 0, headLength, StandardCharsets.ISO_8859_1);
  }

  void release() {
    sharedBuffer.release();
  }

  void reset(ByteBufAllocator allocator) {
    this.allocator = allocator;
    headLength = 0;
    encoded = null;
  }

  /** Returns the finished response, which the caller must release, or null if there is none. */
  @Nullable ByteBuf getEncoded() {
    return encoded;
  }

  private ByteBuf encodeHead(int bodyLength) {
    append(DATE).append(HttpDate.getCurrent().array()).append(LINE_END);
    return copyHead(bodyLength);
  }

  private ByteBuf copyHead(int bodyLength) {
    append(LINE_END);
    ByteBuf buffer =
        sharedBuffer.refCnt() == 1
            ? sharedBuffer.retain().clear()
            : allocator.directBuffer(headLength + bodyLength);
    return buffer.writeBytes(head, 0, headLength);
  }
}
