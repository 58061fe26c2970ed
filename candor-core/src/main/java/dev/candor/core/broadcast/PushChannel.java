package dev.candor.core.broadcast;

import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.wire.Lane;

/** The path to one subscriber. It sends pushes in order. */
interface PushChannel {
  boolean isWritable(long nowNanos);

  void send(BroadcastMessage.Push push, long nowNanos);

  /** Reports that the subscriber keeps requesting a gap for which it was sent repairs. */
  default void onRepairsLost(long nowNanos) {}

  /** Reports how long pushes wait in queues, according to an acknowledgement. */
  default void onQueueingDelay(long delayNanos) {}

  /** Sets whether pushes get repeats and parity, as they do at first. */
  default void setRedundant(boolean isRedundant) {}

  /** Sends what is due, and returns the next deadline. */
  long poll(int shardCount, long nowNanos);

  /** The TCP lanes of the network. */
  record Tcp(Network network, Address destination) implements PushChannel {
    @Override
    public boolean isWritable(long nowNanos) {
      return network.isWritable(destination, Lane.LIVE);
    }

    @Override
    public void send(BroadcastMessage.Push push, long nowNanos) {
      network.send(destination, push);
    }

    @Override
    public long poll(int shardCount, long nowNanos) {
      return Long.MAX_VALUE;
    }
  }
}
