package dev.candor.server.upstream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.page.PageFailure;
import dev.candor.server.config.ByteSize;
import dev.candor.server.config.PagesConfig;
import dev.candor.server.config.Ports;
import dev.candor.server.transport.EventLoops;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(30)
class UpstreamCallTest {
  @AutoClose("shutdownGracefully")
  private final EventLoopGroup loops = EventLoops.createGroup("http", 1);

  /** An HTTP/2 client can send every byte, and then reset its stream in place of ending it. */
  @ParameterizedTest
  @CsvSource({
    "Content-Length, 4, 4, true",
    "Content-Length, 0, 0, true",
    "Content-Length, 5, 4, false",
    "Transfer-Encoding, chunked, 4, false"
  })
  void requestIsCompleteAtItsLastDeclaredByte(
      String name, String value, int sentBytes, boolean isExpectedComplete) throws Exception {
    try (var listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress())) {
      Duration timeout = Duration.ofSeconds(20);
      ByteSize size = new ByteSize(1 << 10);
      var server =
          new UpstreamServer(
              Ports.parseHttpUrl("http://127.0.0.1:" + listener.getLocalPort()),
              new PagesConfig(size, size, timeout, timeout, timeout, timeout, 16),
              64);
      var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
      request.headers().set(name, value);
      var isComplete = new CompletableFuture<Boolean>();
      server.send(
          request,
          timeout,
          loops.next(),
          new UpstreamCall.Listener() {
            @Override
            public void onConnected(UpstreamCall call) {
              var _ =
                  call.writeBody(
                      new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[sentBytes])));
              isComplete.complete(call.isRequestComplete());
              call.cancel();
            }

            @Override
            public void onInterim(HttpResponse head) {}

            @Override
            public void onResponse(HttpResponse head, ResponseBody body) {}

            @Override
            public void onFailure(PageFailure failure) {
              isComplete.completeExceptionally(new IllegalStateException(failure.name()));
            }
          });
      assertThat(isComplete.get()).isEqualTo(isExpectedComplete);
    }
  }
}
