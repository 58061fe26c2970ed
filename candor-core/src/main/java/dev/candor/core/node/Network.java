package dev.candor.core.node;

import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;

/**
 * The output of a state machine. A message may be lost, duplicated, reordered or delayed without
 * bound. Sending never blocks, never throws and never calls back into the sender.
 */
public interface Network {
  void send(Address destination, Message message);

  /**
   * Returns false while the lane's send buffer is above its high-water mark. The caller then merges
   * or refuses, and checks again on a later poll.
   */
  boolean isWritable(Address destination, Lane lane);

  /**
   * Returns whether the latest connection attempt was refused, which shows that no node listens.
   */
  default boolean isRefusing(Address destination) {
    return false;
  }

  /**
   * Returns whether the destination runs, but has yet to reach this node's handshake in its queue.
   */
  default boolean isBusy(Address destination) {
    return false;
  }

  /**
   * Returns whether the destination's kernel acknowledges what is sent on the fill lane. It does so
   * for a paused process, but not after a crash or across a partition. False if unknown.
   */
  default boolean isAcknowledging(Address destination) {
    return false;
  }
}
