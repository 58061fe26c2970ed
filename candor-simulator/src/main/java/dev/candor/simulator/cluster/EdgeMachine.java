package dev.candor.simulator.cluster;

import dev.candor.core.edge.EdgeNode;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.loop.ReadLoop;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Message;
import dev.candor.simulator.engine.Host;
import java.util.ArrayList;
import java.util.List;

/** An edge's control state and its HTTP loops, which take turns on the host's core. */
final class EdgeMachine implements StateMachine {
  private static final int LOOP_COUNT = 2;

  private final EdgeNode node;
  private final List<ReadLoop> loops = new ArrayList<>();
  private int readCount;

  EdgeMachine(EdgeNode node, Network network, Host host) {
    this.node = node;
    Runnable wakeUp = () -> host.executeTask(_ -> {});
    node.getLoops().setControlWakeUp(wakeUp);
    for (int index = 0; index < LOOP_COUNT; index++) {
      loops.add(node.getLoops().createLoop(network, wakeUp));
    }
  }

  EdgeNode getNode() {
    return node;
  }

  /** Returns the loop that takes the next read. */
  ReadLoop selectLoop() {
    return loops.get(readCount++ % LOOP_COUNT);
  }

  @Override
  public void onMessage(Peer sender, Message message, long nowNanos) {
    StateMachine receiver =
        message instanceof LoopMessage loopMessage
            ? loops.get(loopMessage.loopIndex() % LOOP_COUNT)
            : node;
    receiver.onMessage(sender, message, nowNanos);
  }

  /** The second round takes what the first has handed over, as threads do within microseconds. */
  @Override
  public long poll(long nowNanos) {
    pollLoops(nowNanos);
    return Math.min(node.poll(nowNanos), pollLoops(nowNanos));
  }

  private long pollLoops(long nowNanos) {
    long deadlineNanos = Long.MAX_VALUE;
    for (ReadLoop loop : loops) {
      deadlineNanos = Math.min(deadlineNanos, loop.poll(nowNanos));
    }
    return deadlineNanos;
  }
}
