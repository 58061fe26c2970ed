package dev.candor.bench.http;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One request and the handler of its response. It is confined to one event loop. */
public abstract class Exchange {
  private static final byte[] NO_BODY = new byte[0];

  private final String method;
  private final String target;
  private final @Nullable String after;
  private final byte[] body;
  private final long timeoutNanos;
  private long sendStartNanos;
  private long sentNanos;
  private boolean followsPrevious;

  /** Creates a GET request. */
  protected Exchange(String target) {
    this("GET", target, null, null);
  }

  /** Creates a request whose {@code Candor-After} header, if any, is {@code after}. */
  protected Exchange(String method, String target, @Nullable String after, byte @Nullable [] body) {
    this(method, target, after, body, ClientLoop.TIMEOUT_NANOS);
  }

  protected Exchange(
      String method,
      String target,
      @Nullable String after,
      byte @Nullable [] body,
      long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
    this.method = method;
    this.target = target;
    this.after = after;
    this.body = body == null ? NO_BODY : body;
  }

  /** Runs exactly once for each submission, with status 0 if nothing arrived. */
  protected abstract void onResponse(Response response, long nowNanos);

  /** Returns a time before which no server had the request, as a history's invocation needs. */
  public final long getSendStartNanos() {
    return sendStartNanos;
  }

  final void setSendStartNanos(long sendStartNanos) {
    this.sendStartNanos = sendStartNanos;
  }

  /** Returns a time just after the request was passed to a connected socket. */
  public final long getSentNanos() {
    return sentNanos;
  }

  final void setSentNanos(long sentNanos) {
    this.sentNanos = sentNanos;
  }

  /**
   * Returns whether this request belongs on the connection of the one that was queued before it.
   */
  final boolean followsPrevious() {
    return followsPrevious;
  }

  final void setFollowsPrevious(boolean followsPrevious) {
    this.followsPrevious = followsPrevious;
  }

  /** Appends the request; {@code fixedHeaders} ends the request line and includes {@code Host}. */
  final void encode(ByteBuf output, byte[] fixedHeaders) {
    writeAscii(output, method);
    output.writeByte(' ');
    writeAscii(output, target);
    output.writeBytes(fixedHeaders);
    if (after != null) {
      writeAscii(output, "\r\nCandor-After: ");
      writeAscii(output, after);
    }
    if (body.length > 0) {
      writeAscii(output, "\r\nContent-Length: " + body.length);
    }
    writeAscii(output, "\r\n\r\n");
    output.writeBytes(body);
  }

  private static void writeAscii(ByteBuf output, String text) {
    output.writeCharSequence(text, StandardCharsets.US_ASCII);
  }

  /** Returns the same request with another response handler. */
  final Exchange withHandler(ObjLongConsumer<Response> handler) {
    return new Exchange(method, target, after, body, timeoutNanos) {
      @Override
      protected void onResponse(Response response, long nowNanos) {
        handler.accept(response, nowNanos);
      }
    };
  }

  /** Returns how long the client waits for the response after it has sent the request. */
  protected final long getTimeoutNanos() {
    return timeoutNanos;
  }

  final boolean isBatch() {
    return method.equals("POST");
  }
}
