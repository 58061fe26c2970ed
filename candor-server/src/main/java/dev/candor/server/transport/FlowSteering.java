package dev.candor.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives the worker flow its own UDP socket on the mesh port. The kernel selects the socket by a
 * packet's flow index, so a fill never wakes the stream's thread (journal/miss-path.md).
 */
final class FlowSteering {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  // Classic BPF, from linux/bpf_common.h. Offset 0 is the first byte of the UDP payload.
  private static final short LOAD_BYTE = 0x30;
  private static final short AND_CONSTANT = 0x54;
  private static final short RETURN_ACCUMULATOR = 0x16;
  private static final int INSTRUCTION_COUNT = 3;
  private static final int INSTRUCTION_BYTES = 8;

  /** The size of {@code struct sock_fprog}. */
  private static final int PROGRAM_BYTES = 16;

  private FlowSteering() {}

  /**
   * Returns the second socket, or null if this system cannot steer packets. {@code first} was bound
   * without SO_REUSEPORT, so a port that another node holds has already been refused.
   */
  static @Nullable Channel bindWorkerSocket(Channel first, EventLoop loop, ChannelHandler handler) {
    if (!Epoll.isAvailable()) {
      return null;
    }
    Channel second = null;
    try {
      first.config().setOption(UnixChannelOption.SO_REUSEPORT, true);
      ChannelFuture bind =
          Sockets.bindDatagramSocket(loop, (InetSocketAddress) first.localAddress(), true, handler)
              .awaitUninterruptibly();
      second = bind.channel();
      if (!bind.isSuccess()) {
        throw new ChannelException(bind.cause());
      }
      attachProgram(first);
      return second;
    } catch (ChannelException e) {
      LoggerFactory.getLogger(MeshTransport.class)
          .info(
              "The kernel cannot steer UDP packets, so two threads share one socket: {}",
              e.getMessage());
      if (second != null) {
        var _ = second.close();
      }
      return null;
    }
  }

  /** The program returns the index of a socket, in the order of binding. */
  private static void attachProgram(Channel socket) {
    ByteBuffer code =
        ByteBuffer.allocateDirect(INSTRUCTION_COUNT * INSTRUCTION_BYTES)
            .order(ByteOrder.nativeOrder());
    long codeAddress = MemorySegment.ofBuffer(code).address();
    code.putShort(LOAD_BYTE).putShort((short) 0).putInt(0);
    code.putShort(AND_CONSTANT).putShort((short) 0).putInt(DatagramFlow.INDEX_MASK);
    code.putShort(RETURN_ACCUMULATOR).putShort((short) 0).putInt(0);
    ByteBuffer program = ByteBuffer.allocateDirect(PROGRAM_BYTES).order(ByteOrder.nativeOrder());
    program.putShort(0, (short) INSTRUCTION_COUNT).putLong(Long.BYTES, codeAddress);
    try {
      socket
          .config()
          .setOption(
              new RawUnixChannelOption(
                  "SO_ATTACH_REUSEPORT_CBPF", SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, PROGRAM_BYTES),
              program);
    } finally {
      Reference.reachabilityFence(code);
    }
  }
}
