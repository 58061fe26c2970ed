package dev.candor.server.http;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import org.jspecify.annotations.Nullable;

/** What all direct requests of one event loop share. */
final class DirectBuffers {
  static final int MAX_INPUT_BYTES = 4 << 10;

  private static final FastThreadLocal<DirectBuffers> CURRENT =
      new FastThreadLocal<>() {
        @Override
        protected DirectBuffers initialValue() {
          return new DirectBuffers();
        }

        @Override
        protected void onRemoval(DirectBuffers buffers) {
          buffers.response.release();
        }
      };

  final byte[] input = new byte[MAX_INPUT_BYTES + 1];
  final DirectRequest request = new DirectRequest(input);
  final DirectResponse response = new DirectResponse();

  // A deferred response can complete while the pair above is in use.
  final DirectRequest deferredRequest = new DirectRequest(new byte[MAX_INPUT_BYTES + 1]);
  final DirectResponse deferredResponse = new DirectResponse();

  private @Nullable ReadAdmission admission;

  static DirectBuffers getCurrent() {
    return CURRENT.get();
  }

  ReadAdmission getAdmission(EventLoop loop) {
    if (admission == null) {
      admission =
          new ReadAdmission(
              ((SingleThreadEventLoop) loop)::executeAfterEventLoopIteration, System::nanoTime);
    }
    return admission;
  }
}
