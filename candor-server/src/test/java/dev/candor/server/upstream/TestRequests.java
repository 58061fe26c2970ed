package dev.candor.server.upstream;

import dev.candor.core.page.PageFailure;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

final class TestRequests {
  private TestRequests() {}

  /** Returns the status code, or the name of the failure. */
  static CompletableFuture<String> sendGet(UpstreamServer server, EventLoop loop) {
    return sendGet(server, loop, false);
  }

  static CompletableFuture<String> sendGet(
      UpstreamServer server, EventLoop loop, boolean needsCurrentAddress) {
    var outcome = new CompletableFuture<String>();
    server.send(
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.GET, "/", Unpooled.EMPTY_BUFFER),
        Duration.ofSeconds(20),
        loop,
        new UpstreamCall.Listener() {
          @Override
          public boolean needsCurrentAddress() {
            return needsCurrentAddress;
          }

          @Override
          public void onInterim(HttpResponse head) {}

          @Override
          public void onResponse(HttpResponse head, ResponseBody body) {
            body.startBuffering(
                () -> {
                  if (body.getFailure() != null) {
                    onFailure(body.getFailure());
                  } else if (body.isComplete()) {
                    outcome.complete(head.status().codeAsText().toString());
                  }
                });
          }

          @Override
          public void onFailure(PageFailure failure) {
            outcome.complete(failure.name());
          }
        });
    return outcome;
  }
}
