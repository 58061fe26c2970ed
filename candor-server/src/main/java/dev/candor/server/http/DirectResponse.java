package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.ReferenceCountUtil;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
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

  /** Bounds a whole response, also if gzip has made its body slightly longer. */
  static final int MAX_BYTES = MAX_HEAD_BYTES + FINAL_FIELDS_BYTES + MAX_BODY_BYTES;

  private static final byte[] CONTENT_LENGTH = encodeFragment("content-length: ");
  private static final byte[] DATE = encodeFragment("date: ");
  private static final byte[] NO_BODY = {};
  private static final byte[] LINE_END = encodeFragment("\r\n");

  private final byte[] head = new byte[MAX_HEAD_BYTES + FINAL_FIELDS_BYTES];

  /** Stays in the processor's cache. It is free again once the socket has taken a response. */
  private @Nullable ByteBuf sharedBuffer;

  private int headLength;
  private ByteBufAllocator allocator = ByteBufAllocator.DEFAULT;
  private @Nullable ByteBuf encoded;
  private byte @Nullable [] queuedBytes;
  private byte @Nullable [] streamBody;
  private @Nullable DirectRequest request;
  private @Nullable DirectQueue queue;
  private boolean mustWait;
  private boolean isForStream;
  private boolean isDeferred;
  private @Nullable String cacheStatus;

  DirectResponse() {}

  public static byte[] encodeFragment(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  /** Encodes the status line and the fields. */
  public static byte[] encodeHead(HttpResponse head) {
    StringBuilder text = new StringBuilder("HTTP/1.1 " + head.status() + "\r\n");
    head.headers().forEach(field -> text.append(field.getKey() + ": " + field.getValue() + "\r\n"));
    return encodeFragment(text.toString());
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
    appendDate().finishVerbatim(body);
  }

  /** Adds the body to a head that has its own Content-Length and Date. */
  public void finishVerbatim(byte[] body) {
    if (isForStream) {
      streamBody = body;
      return;
    }
    append(LINE_END);
    if (mustWait) {
      byte[] bytes = new byte[headLength + body.length];
      System.arraycopy(head, 0, bytes, 0, headLength);
      System.arraycopy(body, 0, bytes, headLength, body.length);
      queuedBytes = bytes;
    } else {
      encoded =
          allocateBuffer(headLength + body.length).writeBytes(head, 0, headLength).writeBytes(body);
    }
  }

  /** Adds Date, for a status that has no body. */
  public void finishWithoutBody() {
    appendDate().finishVerbatim(NO_BODY);
  }

  public boolean isFinished() {
    return encoded != null || queuedBytes != null || streamBody != null;
  }

  /** Returns whether earlier responses of this HTTP/1.1 connection are still queued. */
  public boolean followsQueued() {
    return mustWait && canDefer();
  }

  /** Returns false for HTTP/2, where a response that is not finished at once needs an exchange. */
  public boolean canDefer() {
    return !isForStream;
  }

  /**
   * Leaves the response to a later call, in place of a {@code finish} method. Returns null if the
   * event loop is overloaded; the handler then refuses the request. Requires {@link #canDefer}.
   */
  public @Nullable DeferredResponse tryDefer() {
    DeferredResponse deferred =
        Objects.requireNonNull(queue).tryDefer(Objects.requireNonNull(request));
    isDeferred = deferred != null;
    return deferred;
  }

  /** Tells observers the {@code Cache-Status} that the handler appends; null for a refusal. */
  public void setCacheStatus(@Nullable String cacheStatus) {
    this.cacheStatus = cacheStatus;
  }

  /** Returns that of a hit, unless the handler has set another. */
  public @Nullable String getCacheStatus() {
    return cacheStatus;
  }

  public String getHeadText() {
    return new String(head, 0, headLength, StandardCharsets.ISO_8859_1);
  }

  void release() {
    ReferenceCountUtil.release(sharedBuffer);
  }

  void reset(ByteBufAllocator allocator, DirectRequest request, DirectQueue queue) {
    resetForQueue();
    this.allocator = allocator;
    this.request = request;
    this.queue = queue;
    mustWait = !queue.isEmpty();
  }

  /** Prepares a response for {@link #takeQueuedBytes}. */
  void resetForQueue() {
    headLength = 0;
    encoded = null;
    queuedBytes = null;
    streamBody = null;
    mustWait = true;
    isForStream = false;
    isDeferred = false;
    cacheStatus = CandorHeaders.HIT_STATUS;
  }

  /** Prepares a response for {@link #toHttp2Headers} and {@link #takeStreamBody}. */
  void resetForStream() {
    resetForQueue();
    isForStream = true;
  }

  Http2Headers toHttp2Headers() {
    return Http2Heads.convertResponse(head, headLength);
  }

  byte[] takeStreamBody() {
    byte[] body = Objects.requireNonNull(streamBody, "the response is not finished");
    streamBody = null;
    return body;
  }

  boolean isDeferred() {
    return isDeferred;
  }

  /**
   * Returns a finished response that may be written now, which the caller must release, or null.
   */
  @Nullable ByteBuf getEncoded() {
    return encoded;
  }

  /** Returns a finished response that must wait for earlier ones. */
  byte[] takeQueuedBytes() {
    byte[] bytes = Objects.requireNonNull(queuedBytes, "the response is not finished");
    queuedBytes = null;
    return bytes;
  }

  private DirectResponse appendDate() {
    return append(DATE).append(HttpDate.getCurrent().array()).append(LINE_END);
  }

  private ByteBuf allocateBuffer(int byteCount) {
    if (sharedBuffer == null) {
      sharedBuffer = Unpooled.directBuffer(MAX_BYTES, MAX_BYTES);
    }
    return sharedBuffer.refCnt() == 1
        ? sharedBuffer.retain().clear()
        : allocator.directBuffer(byteCount);
  }
}
