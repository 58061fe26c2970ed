package dev.candor.server.transport;

import dev.candor.core.lease.LeaseClock;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One HTTP loop's access to the mesh: its own UDP socket, and its own flows in the node's sessions.
 * It needs no handshake and no timer of its own.
 */
public final class LoopEndpoint implements Network {
  /** Beyond this, messages for the socket thread are dropped, as by a full socket. */
  private static final int MAX_FALLBACK_COUNT = 4_096;

  final EventLoop loop;
  final DatagramEndpoint datagrams;

  private final MachineDriver driver;
  private final MeshContext mesh;
  private final Network sockets;
  private final AtomicInteger fallbackCount = new AtomicInteger();
  private final Runnable pollTask;

  LoopEndpoint(EventLoop loop, MeshContext mesh, Network sockets, LeaseClock clock) {
    this.loop = loop;
    this.mesh = mesh;
    this.sockets = sockets;
    driver = new MachineDriver(loop, clock, this::flush);
    datagrams = new DatagramEndpoint(loop, mesh.sessions(), driver, mesh.metrics());
    pollTask = driver::requestPoll;
  }

  /** Starts to drive {@code machine} on the loop. */
  public void start(StateMachine machine) {
    loop.execute(() -> driver.start(machine));
  }

  public boolean isOnLoop() {
    return loop.inEventLoop();
  }

  /** Polls the state machine at the end of the loop's iteration. Thread-safe. */
  public void requestPoll() {
    if (loop.inEventLoop()) {
      driver.requestPoll();
      return;
    }
    try {
      loop.execute(pollTask);
    } catch (RejectedExecutionException e) {
      // The loop has stopped, and with it every read.
    }
  }

  /** The socket thread takes a message that needs a new session, or TCP because UDP is blocked. */
  @Override
  public void send(Address destination, Message message) {
    LoopPacer.getCurrent().recordFillEvent();
    int flowIndex = DatagramFlow.FIRST_LOOP + ((LoopMessage) message).loopIndex();
    if (datagrams.trySend(destination, flowIndex, message)) {
      return;
    }
    if (fallbackCount.get() >= MAX_FALLBACK_COUNT || mesh.loop().isShuttingDown()) {
      mesh.metrics().countError(MeshError.DROPPED_DATAGRAM);
      return;
    }
    fallbackCount.incrementAndGet();
    mesh.loop()
        .execute(
            () -> {
              fallbackCount.decrementAndGet();
              sockets.send(destination, message);
            });
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return true;
  }

  void stopMachine() {
    if (!loop.isShuttingDown()) {
      var _ = loop.submit(driver::stop).awaitUninterruptibly();
    }
  }

  private void flush() {
    datagrams.flush();
  }
}
