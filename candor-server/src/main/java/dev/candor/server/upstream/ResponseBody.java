package dev.candor.server.upstream;

import dev.candor.core.page.PageFailure;
import dev.candor.server.http.HttpExchange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of an application server's response. It can be collected for the cache, sent to a
 * client, or both at once. Unless it is being collected, it is read no faster than it is sent.
 */
public final class ResponseBody {
  private static final int CHUNK_OVERHEAD_BYTES = 32;

  private final UpstreamCall call;
  private final List<byte[]> collectedChunks = new ArrayList<>();
  private final ArrayDeque<byte[]> unsentChunks = new ArrayDeque<>();
  private @Nullable Runnable collectListener;
  private @Nullable HttpExchange client;
  private Runnable drainListener = () -> {};
  private Runnable chunkListener = () -> {};
  private Runnable endListener = () -> {};
  private long collectedBytes;
  private long unsentBytes;
  private boolean isComplete;
  private boolean isWriting;
  private boolean isClientGone;
  private @Nullable PageFailure failure;

  ResponseBody(UpstreamCall call) {
    this.call = call;
  }

  /** Reads without a limit, and runs {@code listener} after each change, until told to stop. */
  public void startBuffering(Runnable listener) {
    collectListener = listener;
  }

  /**
   * Sets an action that runs, possibly repeatedly, once the client's copy has ended or is dropped.
   */
  public void setEndListener(Runnable listener) {
    endListener = listener;
  }

  public void stopBuffering() {
    collectListener = null;
    collectedChunks.clear();
    if (isClientGone) {
      cancel();
    } else {
      updateReading();
    }
  }

  public long getByteCount() {
    return collectedBytes;
  }

  /** Returns the approximate heap size of the buffered part. */
  public long getWeight() {
    return collectedBytes + (long) collectedChunks.size() * CHUNK_OVERHEAD_BYTES;
  }

  /** Returns the bytes that have arrived, and wait for the client. */
  public long getUnsentBytes() {
    return unsentBytes;
  }

  /** Sets an action that runs after each chunk that is not being collected. */
  public void setChunkListener(Runnable listener) {
    chunkListener = listener;
  }

  public boolean isComplete() {
    return isComplete;
  }

  public @Nullable PageFailure getFailure() {
    return failure;
  }

  /** Returns the buffered part. */
  public byte[] copyBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(collectedBytes));
    collectedChunks.forEach(bytes::put);
    return bytes.array();
  }

  /**
   * Sends {@code head} and this body. A failure after that shows as a truncated response.
   *
   * @param listener runs, possibly repeatedly, once the buffered part has been written or dropped
   */
  public void streamTo(HttpExchange exchange, HttpResponse head, Runnable listener) {
    drainListener = listener;
    exchange.setAbortListener(this::cancel);
    exchange.startResponse(head);
    if (exchange.getMethod().equals(HttpMethod.HEAD)) {
      cancel();
      exchange.endResponse();
    } else {
      client = exchange;
      writeUnsent();
    }
  }

  /** Drops the client's copy. Buffering continues, because other reads wait for the body. */
  public void cancel() {
    client = null;
    isClientGone = true;
    endListener.run();
    if (collectListener == null) {
      unsentChunks.clear();
      call.cancel();
      drainListener.run();
    }
  }

  void onChunk(byte[] chunk, boolean isLast) {
    unsentChunks.add(chunk);
    unsentBytes += chunk.length;
    isComplete = isLast;
    if (collectListener != null) {
      collectedChunks.add(chunk);
      collectedBytes += chunk.length;
      collectListener.run();
    } else {
      chunkListener.run();
    }
    writeUnsent();
    updateReading();
  }

  void onFailure(PageFailure cause) {
    failure = cause;
    writeUnsent();
    if (collectListener != null) {
      collectListener.run();
    }
  }

  private void writeUnsent() {
    HttpExchange exchange = client;
    if (exchange == null || isWriting) {
      return;
    }
    if (unsentBytes > 0) {
      ByteBuf slice = Unpooled.buffer((int) Math.min(unsentBytes, HttpExchange.SLICE_BYTES));
      while (!unsentChunks.isEmpty() && slice.readableBytes() < HttpExchange.SLICE_BYTES / 2) {
        slice.writeBytes(unsentChunks.remove());
      }
      unsentBytes -= slice.readableBytes();
      isWriting = true;
      var _ =
          exchange
              .writeChunk(slice)
              .addListener(written -> onWritten(exchange, written.isSuccess()));
      updateReading();
    } else if (failure != null) {
      cancel();
      exchange.abort();
    } else if (isComplete) {
      cancel();
      exchange.endResponse();
    }
  }

  private void onWritten(HttpExchange exchange, boolean isSuccess) {
    if (!isSuccess) {
      cancel();
      exchange.abort();
      return;
    }
    isWriting = false;
    if (collectListener == null && unsentBytes < HttpExchange.SLICE_BYTES) {
      drainListener.run();
    }
    writeUnsent();
  }

  private void updateReading() {
    call.setReading(collectListener != null || unsentBytes < HttpExchange.SLICE_BYTES);
  }
}
