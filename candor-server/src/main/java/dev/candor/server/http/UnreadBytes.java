package dev.candor.server.http;

import io.netty.channel.epoll.EpollSocketChannel;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Linux's count of the bytes that a socket has received and nobody has read. Netty has no call for
 * it.
 */
final class UnreadBytes {
  private static final long FIONREAD = 0x541B;

  @SuppressWarnings("restricted")
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_INT,
                  ValueLayout.JAVA_LONG,
                  ValueLayout.ADDRESS),
              Linker.Option.firstVariadicArg(2),
              Linker.Option.critical(true));

  private UnreadBytes() {}

  /** Returns 0 if {@code socket} is closed. Call it on the socket's event loop. */
  static int countBytes(EpollSocketChannel socket) {
    int[] count = new int[1];
    try {
      return socket.isOpen()
              && (int)
                      IOCTL.invokeExact(
                          socket.fd().intValue(), FIONREAD, MemorySegment.ofArray(count))
                  == 0
          ? count[0]
          : 0;
    } catch (Throwable e) {
      throw new IllegalStateException("the call of ioctl(FIONREAD) failed", e);
    }
  }
}
