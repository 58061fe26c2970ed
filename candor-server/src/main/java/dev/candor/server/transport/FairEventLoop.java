package dev.candor.server.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/**
 * An event loop on which neither I/O nor tasks starve the other. Tasks that one iteration has left
 * over get as much time in the next as its I/O took.
 *
 * <p>A closed HTTP/2 stream is freed by a task, so with a fixed quantum a flood fills the heap.
 */
final class FairEventLoop extends SingleThreadIoEventLoop {
  /** Netty's default of 1 s would let a backlog of tasks keep deltas unread until leases lapse. */
  private static final long MIN_TASK_QUANTUM_MILLIS = 1;

  private long ioNanos;

  FairEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
    super(
        parent,
        executor,
        handlerFactory,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        MIN_TASK_QUANTUM_MILLIS);
  }

  @Override
  protected int runIo() {
    if (!hasTasks()) {
      // This poll may block, so its duration is no measure of work.
      ioNanos = 0;
      return super.runIo();
    }
    long startNanos = System.nanoTime();
    int eventCount = super.runIo();
    ioNanos = System.nanoTime() - startNanos;
    return eventCount;
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    return super.runAllTasks(Math.max(timeoutNanos, ioNanos));
  }
}
