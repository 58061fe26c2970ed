package dev.candor.server.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Allocates the buffers of {@code recvmmsg}, and stops reading once a call leaves a slot empty.
 * Netty would otherwise end every wake-up with a call that returns nothing.
 */
final class DatagramBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int SLOT_BYTES = 1_536;

  private static final int SLOT_COUNT = 8;

  /**
   * About half of the socket's buffer. Each TCP connection may read 1 MiB in an iteration, and a
   * smaller share would overflow the one socket that has no flow control (journal/heal.md).
   */
  private static final int MAX_PACKETS_PER_ITERATION = 2_048;

  DatagramBufferAllocator() {
    super(MAX_PACKETS_PER_ITERATION);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return SLOT_COUNT * SLOT_BYTES;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return lastBytesRead() == attemptedBytesRead() && super.continueReading(hasMoreData);
      }
    };
  }
}
