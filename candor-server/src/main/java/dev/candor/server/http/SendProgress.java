package dev.candor.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/**
 * Detects that a socket is sending. The completion of writes cannot show that: the kernel reports a
 * socket as writable only when a third of its buffer is free, which can take a slow client minutes.
 */
final class SendProgress {
  private final Channel socket;
  private long previousUnsentBytes;

  SendProgress(Channel socket) {
    this.socket = socket;
  }

  /** Returns whether data has left since the last call, which was {@code periodNanos} ago. */
  boolean pollProgress(long periodNanos) {
    if (socket instanceof EpollSocketChannel epoll && epoll.isActive()) {
      EpollTcpInfo info = epoll.tcpInfo();
      return info.retransmits() == 0
          && TimeUnit.MILLISECONDS.toNanos(info.lastDataSent()) < periodNanos;
    }
    ChannelOutboundBuffer buffer = socket.unsafe().outboundBuffer();
    long unsentBytes =
        buffer == null ? 0 : buffer.totalPendingWriteBytes() - buffer.currentProgress();
    boolean hasChanged = unsentBytes != previousUnsentBytes;
    previousUnsentBytes = unsentBytes;
    return hasChanged;
  }
}
