package dev.candor.server.transport;

import dev.candor.core.cache.HeapPool;
import dev.candor.core.cache.HeapShare;
import dev.candor.core.cache.HeapSize;
import dev.candor.core.cache.MemoryBudget;
import dev.candor.core.edge.EdgeStream;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.StateMachine;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.server.ProcessHeap;
import dev.candor.server.output.FatalErrors;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/**
 * Runs most of a node on a second thread, so that it cannot delay the stream, which stays with the
 * connections. It sends and receives its own datagrams. For all other messages, each side wakes the
 * other once per batch.
 */
final class WorkerThread {
  /** Beyond this, messages are dropped, as by a full socket or a broken connection. */
  private static final int MAX_QUEUED_COUNT = 65_536;

  /**
   * The messages for one TCP lane that may wait for the socket thread while it counts as writable.
   */
  private static final int MAX_UNSENT_COUNT = 64;

  /** Likewise their bytes. With one more message, they fit a connection's send buffer. */
  private static final long MAX_UNSENT_BYTES =
      Math.min(8 << 20, ProcessHeap.getSize(1).bytes() / 64);

  private static final long REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** What the socket thread last saw of one link. Until then, the link counts as healthy. */
  static final class LinkView {
    volatile boolean isRefusing;
    volatile boolean isBusy;
    private volatile boolean isAcknowledging = true;
    private volatile boolean isAcknowledgementNeeded;
    private volatile Set<Lane> fullLanes = Set.of();
    private final AtomicInteger unsentCount = new AtomicInteger();
    private final AtomicLong unsentBytes = new AtomicLong();
    private long refreshedNanos = Stamps.NONE;

    /** The next refresh repeats this check, which takes a system call. */
    boolean checkAcknowledging() {
      isAcknowledgementNeeded = true;
      return isAcknowledging;
    }

    boolean isWritable(Lane lane) {
      return unsentCount.get() < MAX_UNSENT_COUNT
          && unsentBytes.get() < MAX_UNSENT_BYTES
          && !fullLanes.contains(lane);
    }
  }

  private record Received(Peer sender, Message message) {}

  final EventLoop loop;
  final MachineDriver driver;

  private final EdgeStream stream;
  private final Network sockets;
  private final Executor socketThread;
  private final LeaseClock clock;
  private final HeapSize heap;
  private final MeshMetrics metrics;
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final MemoryBudget queuedBytes;

  // Confined to the worker.
  private final Map<Address, LinkView> linkViews = new HashMap<>();
  private List<Runnable> socketTasks = new ArrayList<>();
  private long nextExpiryNanos;
  final DatagramEndpoint datagrams;

  // Confined to the socket thread.
  private List<Received> received = new ArrayList<>();

  WorkerThread(
      EventLoop loop,
      EdgeStream stream,
      Network sockets,
      MeshContext mesh,
      LeaseClock clock,
      HeapPool memory) {
    heap = memory.getHeapSize();
    queuedBytes = memory.createBudget(HeapShare.RECEIVED_MESSAGES);
    this.stream = stream;
    this.sockets = sockets;
    this.socketThread = mesh.loop();
    this.metrics = mesh.metrics();
    this.clock = clock;
    this.loop = loop;
    driver = new MachineDriver(loop, clock, this::flush);
    datagrams = new DatagramEndpoint(loop, mesh.sessions(), driver, metrics);
  }

  /** Returns the state machine of the socket thread. Its first poll starts {@code machine}. */
  StateMachine createDispatcher(StateMachine machine) {
    return new StateMachine() {
      private boolean isStarted;

      @Override
      public void onMessage(Peer sender, Message message, long nowNanos) {
        if (EdgeStream.isStreamMessage(message)) {
          stream.onMessage(sender, message, nowNanos);
        } else if (hasCapacity(message)) {
          queuedBytes.reserveUnconditionally(getHeapBytes(message));
          received.add(new Received(sender, message));
        } else {
          metrics.countError(MeshError.LIMIT_EXCEEDED);
        }
      }

      @Override
      public long poll(long nowNanos) {
        if (!isStarted) {
          isStarted = true;
          loop.execute(() -> driver.start(machine));
        }
        if (!received.isEmpty()) {
          deliverBatch(received);
          received = new ArrayList<>();
        }
        return stream.poll(nowNanos);
      }
    };
  }

  /**
   * Ends a batch of the socket thread, after its pushes have left. If the worker is idle, that
   * thread applies the deltas itself, which saves a wake-up (journal/frames.md).
   */
  void applyDeltas() {
    if (stream.hasQueuedDeltas() && queuedCount.get() == 0 && !tryApplyDeltas()) {
      deliverBatch(List.of());
    }
  }

  void sendMessage(Address destination, Message message) {
    if (message.lane() == Lane.DATAGRAM) {
      sendDatagram(destination, message);
      return;
    }
    LinkView view = getLinkView(destination);
    int byteCount = getHeapBytes(message);
    view.unsentCount.incrementAndGet();
    view.unsentBytes.addAndGet(byteCount);
    addSocketTask(
        () -> {
          view.unsentCount.decrementAndGet();
          sockets.send(destination, message);
          if (!sockets.isWritable(destination, message.lane())) {
            refreshLinkView(destination, view);
          }
          view.unsentBytes.addAndGet(-byteCount);
        });
  }

  /** Returns the last known state of a link, and requests a newer one if it is old. */
  LinkView getLinkView(Address address) {
    LinkView view = linkViews.computeIfAbsent(address, _ -> new LinkView());
    long nowNanos = clock.readNanos();
    if (nowNanos - view.refreshedNanos >= REFRESH_NANOS) {
      view.refreshedNanos = nowNanos;
      addSocketTask(() -> refreshLinkView(address, view));
    }
    return view;
  }

  /** Ends the state machine, and passes its last messages to the socket thread. */
  void stopMachine() {
    if (!loop.isShuttingDown()) {
      var _ =
          loop.submit(
                  () -> {
                    driver.stop();
                    flush();
                  })
              .awaitUninterruptibly();
    }
  }

  private boolean tryApplyDeltas() {
    if (!driver.lock.tryLock()) {
      return false;
    }
    try {
      return stream.tryApplyDeltas(clock.readNanos());
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(WorkerThread.class).error("Failed to apply deltas", e);
      return false;
    } finally {
      driver.lock.unlock();
    }
  }

  private void sendDatagram(Address destination, Message message) {
    if (EdgeStream.isStreamMessage(message)
        || !datagrams.trySend(destination, DatagramFlow.WORKER, message)) {
      addSocketTask(() -> sockets.send(destination, message));
    }
  }

  private void refreshLinkView(Address address, LinkView view) {
    Set<Lane> fullLanes = EnumSet.allOf(Lane.class);
    fullLanes.removeIf(lane -> sockets.isWritable(address, lane));
    view.fullLanes = fullLanes;
    view.isRefusing = sockets.isRefusing(address);
    view.isBusy = sockets.isBusy(address);
    if (view.isAcknowledgementNeeded) {
      view.isAcknowledgementNeeded = false;
      view.isAcknowledging = sockets.isAcknowledging(address);
    }
  }

  private boolean hasCapacity(Message message) {
    if (message.lane() == Lane.DATAGRAM) {
      return queuedCount.get() < MAX_QUEUED_COUNT / 4;
    }
    return queuedCount.get() < MAX_QUEUED_COUNT
        && (message.estimatePayloadBytes() == 0 || !queuedBytes.isFull());
  }

  private int getHeapBytes(Message message) {
    return heap.getPaddedBytes(message.estimatePayloadBytes());
  }

  private void deliverBatch(List<Received> batch) {
    queuedCount.addAndGet(1 + batch.size());
    loop.execute(
        () -> {
          long byteCount = 0;
          for (Received entry : batch) {
            driver.deliverMessage(entry.sender, entry.message);
            byteCount += getHeapBytes(entry.message);
          }
          queuedBytes.release(byteCount);
          queuedCount.addAndGet(-1 - batch.size());
          driver.requestPoll();
        });
  }

  private void addSocketTask(Runnable task) {
    socketTasks.add(task);
    driver.requestFlush();
  }

  private static void runSocketTasks(List<Runnable> tasks) {
    try {
      tasks.forEach(Runnable::run);
    } catch (Error e) {
      throw FatalErrors.reportError(e);
    }
  }

  private void flush() {
    datagrams.flush();
    if (socketTasks.isEmpty()) {
      return;
    }
    List<Runnable> tasks = socketTasks;
    socketTasks = new ArrayList<>();
    socketThread.execute(() -> runSocketTasks(tasks));
    long nowNanos = clock.readNanos();
    if (nowNanos >= nextExpiryNanos) {
      nextExpiryNanos = nowNanos + EXPIRY_NANOS / 8;
      linkViews.values().removeIf(view -> nowNanos - view.refreshedNanos > EXPIRY_NANOS);
    }
  }
}
