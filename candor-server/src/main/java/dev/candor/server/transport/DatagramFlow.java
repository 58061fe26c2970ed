package dev.candor.server.transport;

import dev.candor.core.loop.LoopMessage;
import dev.candor.core.wire.TrafficKind;
import dev.candor.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The packets of a session that one thread sends and receives. The lowest six bits of a packet's
 * session ID are its flow's index, so each flow has its own nonces and replay window.
 */
final class DatagramFlow {
  /** The flow of the thread that owns the connections and the stream. */
  static final int STREAM = 0;

  /** The flow of an edge's {@link WorkerThread}. On any other node, one thread has both. */
  static final int WORKER = 1;

  /** The flow of the queries of an edge's first HTTP loop, and of their answers. */
  static final int FIRST_LOOP = 2;

  static final int COUNT = FIRST_LOOP + LoopMessage.MAX_LOOP_COUNT;
  static final int INDEX_MASK = COUNT - 1;

  final DatagramSession session;

  /** The messages of this batch that are not yet in a packet. */
  @Nullable WireWriter pendingPayload;

  /** The kind of the first pending message, to which the packet's headers are attributed. */
  TrafficKind pendingKind = TrafficKind.CONTROL;

  String pendingType = PacketCounts.PATH_PROBE;

  private final PacketCodec codec;

  DatagramFlow(DatagramSession session, PacketCodec codec) {
    this.session = session;
    this.codec = codec;
  }

  int sealPacket(WireWriter payload, byte[] packet) {
    session.recordSend();
    return codec.seal(payload.getBuffer(), payload.size(), packet);
  }

  int openPacket(byte[] packet, int packetLength, byte[] payload) {
    int payloadLength = codec.open(packet, packetLength, payload);
    if (payloadLength >= 0) {
      session.recordReceipt();
    }
    return payloadLength;
  }
}
