package dev.candor.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frames one response. Its messages are held back until every earlier response of the connection
 * has ended. After the response ends or the connection closes, all writes are ignored.
 */
final class ResponseWriter {
  private record HeldWrite(HttpObject message, ChannelPromise promise) {}

  private final HttpConnection connection;
  private final boolean isHead;
  private final boolean isHttp11;
  private final List<HeldWrite> heldWrites = new ArrayList<>();
  private @Nullable Consumer<HttpHeaders> headDecorator;
  private @Nullable Consumer<HttpResponse> headListener;
  private boolean awaitsContinue;
  private boolean reusable;
  private boolean active;
  private boolean started;
  private boolean ended;

  ResponseWriter(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    isHead = request.method().equals(HttpMethod.HEAD);
    isHttp11 = request.protocolVersion().isKeepAliveDefault();
    awaitsContinue = HttpUtil.is100ContinueExpected(request);
    reusable = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
  }

  boolean isHead() {
    return isHead;
  }

  void setHeadDecorator(Consumer<HttpHeaders> decorator) {
    headDecorator = decorator;
  }

  void setHeadListener(Consumer<HttpResponse> listener) {
    headListener = listener;
  }

  boolean isActive() {
    return active;
  }

  boolean isStarted() {
    return started;
  }

  boolean isEnded() {
    return ended;
  }

  /** Returns whether the connection can carry another request after this one. */
  boolean isReusable() {
    return reusable;
  }

  void disableReuse() {
    reusable = false;
  }

  /** Makes this the response that the connection is sending. */
  void activate() {
    // A write's listener can append to the list.
    for (int i = 0; i < heldWrites.size(); i++) {
      HeldWrite held = heldWrites.get(i);
      transmit(held.message(), held.promise());
    }
    heldWrites.clear();
    active = true;
  }

  void release() {
    ended = true;
    for (HeldWrite held : heldWrites) {
      ReferenceCountUtil.release(held.message());
      held.promise().tryFailure(new IOException("the connection has closed"));
    }
    heldWrites.clear();
  }

  void abort() {
    if (!ended) {
      connection.close();
    }
  }

  void writeInterim(HttpResponseStatus status, HttpHeaders headers) {
    if (!ended && !started && isHttp11) {
      awaitsContinue &= !status.equals(HttpResponseStatus.CONTINUE);
      FullHttpResponse response =
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.EMPTY_BUFFER);
      response.headers().set(headers);
      var _ = write(response);
    }
  }

  void writeComplete(FullHttpResponse response) {
    if (ended || started) {
      response.release();
      return;
    }
    int length = response.content().readableBytes();
    if (allowsBody(response) && !(isHead && HttpUtil.isContentLengthSet(response))) {
      HttpUtil.setContentLength(response, length);
    }
    if (isHead) {
      writeLast(response.replace(Unpooled.EMPTY_BUFFER));
      response.release();
    } else if (length <= HttpExchange.SLICE_BYTES) {
      writeLast(response);
    } else {
      writeHead(response);
      var _ =
          writeSlices(response.content())
              .addListener(
                  written -> {
                    if (written.isSuccess()) {
                      writeEnd();
                    } else {
                      abort();
                    }
                  });
    }
  }

  void writeHead(HttpResponse head) {
    if (!ended && !started) {
      started = true;
      var _ = write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, head.status(), head.headers()));
    }
  }

  ChannelFuture writeChunk(ByteBuf chunk) {
    if (!ended && !isHead) {
      return write(new DefaultHttpContent(chunk));
    }
    chunk.release();
    return ended
        ? connection.getChannel().newFailedFuture(new IOException("the exchange has ended"))
        : connection.getChannel().newSucceededFuture();
  }

  void writeEnd() {
    if (!ended) {
      writeLast(LastHttpContent.EMPTY_LAST_CONTENT);
    }
  }

  /** As {@link #writeChunk}, but the socket copies only one slice of {@code body} at a time. */
  ChannelFuture writeSlices(ByteBuf body) {
    ChannelPromise promise = connection.getChannel().newPromise();
    writeNextSlice(body, promise);
    return promise;
  }

  private void writeNextSlice(ByteBuf body, ChannelPromise promise) {
    ByteBuf slice =
        body.readRetainedSlice(Math.min(HttpExchange.SLICE_BYTES, body.readableBytes()));
    ChannelFuture written = writeChunk(slice);
    var _ = written.addListener(_ -> onSliceWritten(body, written, promise));
  }

  private void onSliceWritten(ByteBuf body, ChannelFuture written, ChannelPromise promise) {
    if (written.isSuccess() && body.isReadable()) {
      writeNextSlice(body, promise);
      return;
    }
    body.release();
    if (written.isSuccess()) {
      promise.trySuccess();
    } else {
      promise.tryFailure(written.cause());
    }
  }

  private void writeLast(LastHttpContent message) {
    started = true;
    ended = true;
    if (active) {
      transmit(message, null);
    } else {
      var _ = write(message);
    }
    connection.processInput();
  }

  private ChannelFuture write(HttpObject message) {
    ChannelPromise promise = connection.getChannel().newPromise();
    if (active) {
      transmit(message, promise);
    } else {
      heldWrites.add(new HeldWrite(message, promise));
    }
    return promise;
  }

  private void transmit(HttpObject message, @Nullable ChannelPromise promise) {
    if (message instanceof HttpResponse head
        && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      addConnectionFields(head);
      if (headDecorator != null) {
        headDecorator.accept(head.headers());
      }
      if (headListener != null) {
        headListener.accept(head);
      }
    }
    connection.write(message, promise);
  }

  private void addConnectionFields(HttpResponse head) {
    if (!head.headers().contains(HttpHeaderNames.DATE)) {
      head.headers().set(HttpHeaderNames.DATE, HttpDate.getCurrent());
    }
    if (allowsBody(head) && !isHead && !HttpUtil.isContentLengthSet(head)) {
      HttpUtil.setTransferEncodingChunked(head, isHttp11);
      if (!isHttp11) {
        reusable = false;
        connection.getChannel().pipeline().addLast(new TruncationGuard());
      }
    }
    // A client that was denied its 100 may or may not send the body, so framing is ambiguous.
    reusable &= !awaitsContinue && !connection.isSendingFinalResponse();
    if (!reusable) {
      head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    } else if (!isHttp11) {
      head.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
    }
  }

  private static boolean allowsBody(HttpResponse response) {
    return !response.status().equals(HttpResponseStatus.NO_CONTENT)
        && !response.status().equals(HttpResponseStatus.NOT_MODIFIED);
  }
}
