package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Buffers one request body, under its own limit and the limit that all of a port's bodies share.
 */
final class BodyCollector implements BodyListener {
  private final ByteBudget budget;
  private final int maxBytes;
  private final long declaredBytes;
  private final Consumer<byte[]> callback;
  private byte[] buffer = new byte[0];
  private int length;

  /** Creates a collector; {@code declaredBytes} is the Content-Length, or -1 without one. */
  BodyCollector(ByteBudget budget, int maxBytes, long declaredBytes, Consumer<byte[]> callback) {
    this.budget = budget;
    this.maxBytes = maxBytes;
    this.declaredBytes = declaredBytes;
    this.callback = callback;
    checkSize(declaredBytes);
  }

  @Override
  public void onChunk(ByteBuf chunk, boolean isLast) {
    int chunkLength = chunk.readableBytes();
    checkSize((long) length + chunkLength);
    if (length + chunkLength > buffer.length) {
      growBuffer(length + chunkLength);
    }
    chunk.getBytes(chunk.readerIndex(), buffer, length, chunkLength);
    length += chunkLength;
    if (isLast) {
      callback.accept(length == buffer.length ? buffer : Arrays.copyOf(buffer, length));
    }
  }

  /** Returns the body's share of the port's limit. */
  void release() {
    budget.release(ByteBudget.getPaddedBytes(buffer.length));
    buffer = new byte[0];
  }

  /** Grows with the bytes received, so that a declared length alone reserves no memory. */
  private void growBuffer(int minCapacity) {
    long maxCapacity = declaredBytes < 0 ? maxBytes : declaredBytes;
    int capacity = (int) Math.max(minCapacity, Math.min(2L * buffer.length, maxCapacity));
    budget.reserve(ByteBudget.getPaddedBytes(capacity) - ByteBudget.getPaddedBytes(buffer.length));
    buffer = Arrays.copyOf(buffer, capacity);
  }

  private void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw new Problem(
              HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
              "body_too_large",
              "the request body exceeds the limit of " + maxBytes + " bytes")
          .toException();
    }
  }
}
