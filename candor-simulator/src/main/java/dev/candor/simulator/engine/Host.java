package dev.candor.simulator.engine;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.fill.Copy;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.repair.FrameLog;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.TrafficKind;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** An address that runs one node at a time, driven the way the real mesh thread drives it. */
public final class Host {
  /** The UDP socket's receive buffer. Linux doubles the configured 4 MiB for its bookkeeping. */
  private static final int DATAGRAM_BUFFER_BYTES = 8 << 20;

  private static final int DATAGRAM_BOOKKEEPING_BYTES = 900;

  /** One iteration of the event loop reads this many messages before it polls. */
  private static final int MAX_BATCH_SIZE = 2_048;

  /** Reading or installing this many values of a slot's copy costs as much as a message. */
  private static final int COPIED_VALUES_PER_MESSAGE = 8;

  private static final int MAX_MERGED_RANGE_COUNT = 1_024;

  private static final long TIMER_RESOLUTION_NANOS = 50 * Scheduler.MICROSECOND;

  private record TickRange(int shard, long fromTick, long toTick) {}

  private final Scheduler scheduler;
  private final LinkedHashSet<TickRange> mergedRanges = new LinkedHashSet<>();
  private final HostClock hostClock;
  private final CpuCosts costs;
  private final int regionIndex;
  private final ArrayDeque<LongConsumer> inbox = new ArrayDeque<>();
  private final Map<TrafficKind, MutableLong> receivedBytes = new EnumMap<>(TrafficKind.class);
  private final Map<Endpoint.ConnectionKey, MutableLong> unreadStreamBytes = new HashMap<>();
  @Nullable Endpoint endpoint;
  Machine machine = new Machine();
  private Peer peer;
  private LeaseClock leaseClock;
  private @Nullable StateMachine node;
  private Runnable batchListener = () -> {};
  private ObjIntConsumer<Message> sendListener = (_, _) -> {};
  private int unreadDatagramBytes;
  private int pauseCount;
  private int slowdown = 1;
  private int connectionCount;
  private long wakeUpNanos = Long.MAX_VALUE;

  private long cpuNanos;

  private long receivedMessageCount;

  Host(Scheduler scheduler, Peer identity, int regionIndex, CpuCosts costs) {
    this.scheduler = scheduler;
    this.peer = identity;
    this.regionIndex = regionIndex;
    this.costs = costs;
    hostClock = new HostClock(scheduler);
    leaseClock = new LeaseClock(hostClock::readMonotonicNanos, hostClock::readWallMillis);
  }

  /** Returns the identity of the current or latest run. */
  public Peer getPeer() {
    return peer;
  }

  public String getName() {
    return peer.name();
  }

  public Address getAddress() {
    return peer.address();
  }

  public int getRegionIndex() {
    return regionIndex;
  }

  public HostClock getHostClock() {
    return hostClock;
  }

  public LeaseClock getLeaseClock() {
    return leaseClock;
  }

  public boolean isRunning() {
    return node != null;
  }

  public boolean isPaused() {
    return pauseCount > 0;
  }

  public long getReceivedBytes(TrafficKind kind) {
    return getByteCounter(kind).get();
  }

  /** Sets an action that gets each sent message, and its size with packet headers. */
  public void setSendListener(ObjIntConsumer<Message> listener) {
    sendListener = listener;
  }

  public long getReceivedMessageCount() {
    return receivedMessageCount;
  }

  /** Sets an action that runs after each batch of messages, before the poll. */
  public void setBatchListener(Runnable listener) {
    batchListener = listener;
  }

  /** Returns the connections that this host has dialed or accepted so far. */
  public int getConnectionCount() {
    return connectionCount;
  }

  /** Moves this host to the machine of {@code other}. */
  public void shareMachineWith(Host other) {
    machine = other.machine;
  }

  public long getCpuNanos() {
    return cpuNanos;
  }

  /** Returns the simulated time at which the work done so far completes. */
  public long getCompletionNanos() {
    return Math.max(machine.busyUntilNanos, scheduler.getNowNanos());
  }

  /** Ends the node at once. Its queued messages and tasks are lost. */
  public void killNode() {
    node = null;
    endpoint = null;
    inbox.clear();
    unreadDatagramBytes = 0;
    unreadStreamBytes.clear();
  }

  /** Makes connections to a killed node time out, instead of being refused, until it restarts. */
  public void cutPower() {
    machine.isPowered = false;
  }

  /** Stops the node, as SIGSTOP or a garbage collection does. Pauses may overlap. */
  public void pauseFor(long durationNanos) {
    pauseCount++;
    scheduler.scheduleAfter(
        durationNanos,
        () -> {
          pauseCount--;
          requestWakeUp(0);
        });
  }

  /** Multiplies the time that each further piece of work takes, as a starved core does. */
  public void setSlowdown(int factor) {
    slowdown = factor;
  }

  /** Stops an unpaused node together with its monotonic clock. */
  public void suspendFor(long durationNanos) {
    long monotonicNanos = hostClock.readMonotonicNanos();
    long bootId = peer.bootId();
    if (!isPaused()) {
      scheduler.scheduleAfter(
          durationNanos,
          () -> {
            if (peer.bootId() == bootId) {
              hostClock.resumeFrom(monotonicNanos);
            }
          });
    }
    pauseFor(durationNanos);
  }

  /** Queues {@code task} for the mesh thread, which passes it the node's time. */
  public void executeTask(LongConsumer task) {
    if (node != null) {
      inbox.add(task);
      requestWakeUp(0);
    }
  }

  /** Queues {@code task} after {@code delayNanos}, unless the node has been killed by then. */
  public void scheduleTask(long delayNanos, LongConsumer task) {
    long bootId = peer.bootId();
    scheduler.scheduleAfter(
        delayNanos,
        () -> {
          if (peer.bootId() == bootId) {
            executeTask(task);
          }
        });
  }

  <T extends StateMachine> T startNode(long bootId, Supplier<T> factory) {
    killNode();
    peer = new Peer(peer.name(), peer.role(), peer.region(), peer.address(), bootId);
    leaseClock = new LeaseClock(hostClock::readMonotonicNanos, hostClock::readWallMillis);
    machine.isPowered = true;
    T started = factory.get();
    node = started;
    requestWakeUp(0);
    return started;
  }

  /** Queues a message. A full socket buffer drops datagrams, and only delays TCP's sender. */
  void receiveMessage(SimulatedNetwork.Envelope envelope) {
    StateMachine receiver = node;
    boolean isDatagram = envelope.lane() == Lane.DATAGRAM;
    if (receiver == null || (isDatagram && unreadDatagramBytes >= DATAGRAM_BUFFER_BYTES)) {
      return;
    }
    getByteCounter(envelope.message().trafficKind()).addAndGet(envelope.byteCount());
    receivedMessageCount++;
    addUnreadBytes(envelope, 1);
    executeTask(
        nowNanos -> {
          addUnreadBytes(envelope, -1);
          recordMergedRanges(envelope.message());
          chargeCpu(
              computeMessageNanos(envelope.message())
                  + (long) (costs.byteNanos() * envelope.byteCount()));
          receiver.onMessage(envelope.sender(), envelope.message(), nowNanos);
        });
  }

  /** Returns the bytes that wait in the socket of the TCP connection from {@code key}. */
  long getUnreadBytes(Endpoint.ConnectionKey key) {
    MutableLong byteCount = unreadStreamBytes.get(key);
    return byteCount == null ? 0 : byteCount.get();
  }

  private void addUnreadBytes(SimulatedNetwork.Envelope envelope, int sign) {
    if (envelope.lane() == Lane.DATAGRAM) {
      unreadDatagramBytes += sign * (envelope.byteCount() + DATAGRAM_BOOKKEEPING_BYTES);
    } else {
      unreadStreamBytes
          .computeIfAbsent(
              new Endpoint.ConnectionKey(envelope.source(), envelope.lane()),
              _ -> new MutableLong())
          .addAndGet((long) sign * envelope.byteCount());
    }
  }

  /** Returns the bytes of the repairs in {@code message} that this node has not held before. */
  private long recordMergedRanges(Message message) {
    long byteCount = 0;
    if (message instanceof BroadcastMessage.Push push && push.trafficKind() == TrafficKind.REPAIR) {
      for (DeltaRow delta : push.listRows()) {
        // No edge merges a bulk row, though a gateway receives it as fragments and not as a push.
        boolean isForwarded = peer.role() == Role.EDGE && FrameLog.isBulk(delta);
        if (mergedRanges.add(new TickRange(delta.shard(), delta.fromTick(), delta.toTick()))
            && !isForwarded) {
          byteCount += delta.getLargeKeySetBytes();
        }
        if (mergedRanges.size() > MAX_MERGED_RANGE_COUNT) {
          mergedRanges.removeFirst();
        }
      }
    }
    return byteCount;
  }

  void chargeHandshake() {
    connectionCount++;
    chargeCpu(costs.handshakeNanos());
  }

  /** A repair that this node did not receive as such is a merge, which decodes and encodes it. */
  void chargeSend(Message message, int byteCount) {
    sendListener.accept(message, byteCount);
    chargeCpu(
        computeMessageNanos(message)
            + (long) (2 * costs.byteNanos() * recordMergedRanges(message)));
  }

  private long computeMessageNanos(Message message) {
    int valueCount = message instanceof Copy copy ? copy.fills().size() : 0;
    return costs.messageNanos() + costs.messageNanos() * valueCount / COPIED_VALUES_PER_MESSAGE;
  }

  private MutableLong getByteCounter(TrafficKind kind) {
    return receivedBytes.computeIfAbsent(kind, _ -> new MutableLong());
  }

  private void chargeCpu(long durationNanos) {
    machine.busyUntilNanos = getCompletionNanos() + slowdown * durationNanos;
    cpuNanos += durationNanos;
  }

  private void requestWakeUp(long delayNanos) {
    long timeNanos = Math.max(scheduler.getNowNanos() + delayNanos, machine.busyUntilNanos);
    if (timeNanos < wakeUpNanos) {
      wakeUpNanos = timeNanos;
      scheduler.scheduleAt(timeNanos, this::runBatch);
    }
  }

  private void runBatch() {
    if (scheduler.getNowNanos() != wakeUpNanos) {
      return;
    }
    StateMachine running = node;
    if (running == null || isPaused()) {
      wakeUpNanos = Long.MAX_VALUE;
      return;
    }
    if (machine.busyUntilNanos > wakeUpNanos) {
      wakeUpNanos = Long.MAX_VALUE;
      requestWakeUp(0);
      return;
    }
    chargeCpu(costs.wakeUpNanos());
    long nowNanos = leaseClock.readNanos();
    for (int count = 0; count < MAX_BATCH_SIZE && !inbox.isEmpty(); count++) {
      inbox.remove().accept(nowNanos);
    }
    batchListener.run();
    long deadlineNanos = Math.max(running.poll(nowNanos), nowNanos + TIMER_RESOLUTION_NANOS);
    wakeUpNanos = Long.MAX_VALUE;
    requestWakeUp(inbox.isEmpty() ? Math.min(deadlineNanos - nowNanos, Scheduler.SECOND) : 0);
  }
}
