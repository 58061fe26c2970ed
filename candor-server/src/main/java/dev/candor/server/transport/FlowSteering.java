package dev.candor.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Gives the worker and each HTTP loop its own UDP socket on the mesh port. The kernel selects the
 * socket by a packet's flow index, so a packet wakes only the thread that handles it
 * (journal/miss-path.md).
 */
final class FlowSteering {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  // Classic BPF, from linux/bpf_common.h. Offset 0 is the first byte of the UDP payload.
  private static final short LOAD_BYTE = 0x30;
  private static final short AND_CONSTANT = 0x54;
  private static final short ADD_CONSTANT = 0x04;
  private static final short MODULO_CONSTANT = 0x94;
  private static final short JUMP_IF_AT_LEAST = 0x35;
  private static final short RETURN_ACCUMULATOR = 0x16;
  private static final int INSTRUCTION_COUNT = 7;
  private static final int INSTRUCTION_BYTES = 8;

  /** The size of {@code struct sock_fprog}. */
  private static final int PROGRAM_BYTES = 16;

  private FlowSteering() {}

  /** Returns the index of the socket, in the order of binding, that receives a flow. */
  static int getSocketIndex(int flowIndex, int socketCount) {
    int loopCount = socketCount - DatagramFlow.FIRST_LOOP;
    return flowIndex < DatagramFlow.FIRST_LOOP || loopCount == 0
        ? Math.min(flowIndex, DatagramFlow.WORKER)
        : DatagramFlow.FIRST_LOOP + (flowIndex - DatagramFlow.FIRST_LOOP) % loopCount;
  }

  /**
   * Returns a socket for each of {@code endpoints}, or none if this system cannot steer packets.
   * {@code first} was bound without SO_REUSEPORT, so a port that another node holds has already
   * been refused.
   */
  static List<Channel> bindSockets(Channel first, List<DatagramEndpoint> endpoints) {
    if (!Epoll.isAvailable()) {
      return List.of();
    }
    List<Channel> sockets = new ArrayList<>();
    try {
      first.config().setOption(UnixChannelOption.SO_REUSEPORT, true);
      for (DatagramEndpoint endpoint : endpoints) {
        ChannelFuture bind =
            Sockets.bindDatagramSocket(
                    endpoint.getLoop(), (InetSocketAddress) first.localAddress(), true, endpoint)
                .awaitUninterruptibly();
        sockets.add(bind.channel());
        if (!bind.isSuccess()) {
          throw new ChannelException(bind.cause());
        }
      }
      attachProgram(first, endpoints.size() - 1);
      return sockets;
    } catch (ChannelException e) {
      LoggerFactory.getLogger(MeshTransport.class)
          .info(
              "The kernel cannot steer UDP packets, so all threads share one socket: {}",
              e.getMessage());
      for (Channel socket : sockets) {
        var _ = socket.close();
      }
      return List.of();
    }
  }

  /** Attaches {@link #getSocketIndex}. Without loops, their flows go to the first socket. */
  private static void attachProgram(Channel socket, int loopCount) {
    ByteBuffer code =
        ByteBuffer.allocateDirect(INSTRUCTION_COUNT * INSTRUCTION_BYTES)
            .order(ByteOrder.nativeOrder());
    long codeAddress = MemorySegment.ofBuffer(code).address();
    putInstruction(code, LOAD_BYTE, 0, 0);
    putInstruction(code, AND_CONSTANT, 0, DatagramFlow.INDEX_MASK);
    putInstruction(code, JUMP_IF_AT_LEAST, 3, DatagramFlow.FIRST_LOOP);
    putInstruction(code, ADD_CONSTANT, 0, -DatagramFlow.FIRST_LOOP);
    putInstruction(code, MODULO_CONSTANT, 0, Math.max(1, loopCount));
    putInstruction(code, ADD_CONSTANT, 0, loopCount == 0 ? 0 : DatagramFlow.FIRST_LOOP);
    putInstruction(code, RETURN_ACCUMULATOR, 0, 0);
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

  /** A jump whose condition is false skips {@code skipCount} instructions. */
  private static void putInstruction(
      ByteBuffer code, short operation, int skipCount, int constant) {
    code.putShort(operation).put((byte) 0).put((byte) skipCount).putInt(constant);
  }
}
