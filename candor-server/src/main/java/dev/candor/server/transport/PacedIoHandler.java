package dev.candor.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/** Sleeps before a poll for as long as the loop's {@link LoopPacer} says. */
record PacedIoHandler(IoHandler delegate) implements IoHandler {
  static IoHandlerFactory wrapFactory(IoHandlerFactory factory) {
    return executor -> new PacedIoHandler(factory.newHandler(executor));
  }

  @Override
  public int run(IoHandlerContext context) {
    LoopPacer pacer = LoopPacer.getCurrent();
    if (pacer.isActive() && context.canBlock()) {
      long sleepNanos = pacer.computeSleepNanos(System.nanoTime());
      if (sleepNanos > 0) {
        LockSupport.parkNanos(sleepNanos);
      }
    }
    return delegate.run(context);
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}
