package dev.candor.server.transport;

import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.wire.Lane;
import dev.candor.server.DirectMemoryShare;
import dev.candor.server.ProcessHeap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The frames of one connection that the kernel has not taken yet. A flush writes them at once. */
final class SendBuffer {
  private static final int HIGH_WATER_MARK_BYTES = 256 << 10;
  private static final int MAX_BYTES = 2 * Lane.MAX_MESSAGE_BYTES;
  private static final int MAX_TOTAL_BYTES = 128 << 20;

  /** What all connections of this process have queued above {@link #HIGH_WATER_MARK_BYTES}. */
  private static final MemoryBudget CONGESTED_BYTES =
      new MemoryBudget(DirectMemoryShare.SEND_BUFFERS.getBytes(ProcessHeap.getSize(1).bytes()));

  /** A long batch must not fill the buffer while the socket has room (journal/heal.md). */
  private static final int MAX_UNFLUSHED_BYTES = 64 << 10;

  /** What the send buffers of one node share. */
  static final class Group {
    private final ArrayDeque<SendBuffer> unflushedBuffers = new ArrayDeque<>();
    private final MachineDriver driver;
    private long queuedBytes;

    Group(MachineDriver driver) {
      this.driver = driver;
    }

    void flush() {
      while (!unflushedBuffers.isEmpty()) {
        unflushedBuffers.remove().flush();
      }
    }
  }

  private final Group group;
  private @Nullable Channel channel;
  private @Nullable ByteBuf unflushedFrames;
  private int queuedBytes;

  SendBuffer(Group group) {
    this.group = group;
  }

  boolean isWritable() {
    return queuedBytes < HIGH_WATER_MARK_BYTES;
  }

  /** Returns whether a frame may be added. The shared limits affect only congested connections. */
  boolean hasCapacity() {
    return isWritable()
        || (queuedBytes < MAX_BYTES
            && group.queuedBytes < MAX_TOTAL_BYTES
            && !CONGESTED_BYTES.isFull());
  }

  void addFrame(Frame.Type type, byte[] payload, int length) {
    if (unflushedFrames == null) {
      unflushedFrames = ByteBufAllocator.DEFAULT.directBuffer(length + Frame.OVERHEAD_BYTES);
      group.unflushedBuffers.add(this);
      group.driver.requestFlush();
    }
    Frame.encode(type, payload, length, unflushedFrames);
    addQueuedBytes(length + Frame.OVERHEAD_BYTES);
    if (unflushedFrames.readableBytes() >= MAX_UNFLUSHED_BYTES) {
      flush();
    }
  }

  /** Starts writing, beginning with the frames that were added during the dial. */
  void attach(Channel channel) {
    this.channel = channel;
    flush();
  }

  void discard() {
    if (unflushedFrames != null) {
      addQueuedBytes(-unflushedFrames.readableBytes());
      unflushedFrames.release();
      unflushedFrames = null;
    }
  }

  void flush() {
    ByteBuf frames = unflushedFrames;
    if (channel != null && frames != null) {
      unflushedFrames = null;
      int byteCount = frames.readableBytes();
      var _ = channel.writeAndFlush(frames).addListener(_ -> onWritten(byteCount));
    }
  }

  private void onWritten(int byteCount) {
    boolean wasWritable = isWritable();
    addQueuedBytes(-byteCount);
    if (!wasWritable && isWritable()) {
      group.driver.requestPoll();
    }
  }

  private void addQueuedBytes(int byteCount) {
    int formerBytes = Math.max(queuedBytes, HIGH_WATER_MARK_BYTES);
    queuedBytes += byteCount;
    int addedBytes = Math.max(queuedBytes, HIGH_WATER_MARK_BYTES) - formerBytes;
    CONGESTED_BYTES.reserveUnconditionally(Math.max(0, addedBytes));
    CONGESTED_BYTES.release(Math.max(0, -addedBytes));
    group.queuedBytes += byteCount;
  }
}
