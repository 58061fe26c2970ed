package dev.candor.core.broadcast;

import dev.candor.core.broadcast.BroadcastMessage.Fragment;
import dev.candor.core.broadcast.BroadcastMessage.Push;
import dev.candor.core.broadcast.BroadcastMessage.ShardChain;
import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A path on which a lost packet costs no round trip. A push that fits one datagram is repeated in
 * front of the next ones. A larger push is erasure-coded and paced. Later deltas wait in the log
 * until it has left.
 *
 * <p>A receiver with a standing queue gets one merged push per renewal interval, which takes a
 * fraction of the packets (journal/cursors.md).
 *
 * <p>A receiver whose socket overflows loses its repairs too, and they grow with its gap. It gets
 * the stream over TCP for a while, which has flow control and costs it less per delta.
 */
final class DatagramChannel implements PushChannel {
  /** The sending time that an idle channel accumulates, and so its largest burst. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

  /** A push is paced faster if it would take longer than this: few shards have large deltas. */
  private static final long MAX_PUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long PACING_QUANTUM_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A repeat that the push of the next tick has not carried is then sent alone. */
  private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private static final long TCP_FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int RECOVERY_ACKNOWLEDGEMENT_COUNT = 5;

  private static final class Repeat {
    final Push push;
    int remainingCount;

    Repeat(Push push, int remainingCount) {
      this.push = push;
      this.remainingCount = remainingCount;
    }
  }

  private final Network network;
  private final Address destination;
  private final BroadcastSettings settings;
  private final Fragmenter fragmenter;
  private final ArrayDeque<Repeat> repeats = new ArrayDeque<>();
  private final ArrayDeque<Fragment> fragments = new ArrayDeque<>();
  private long intervalNanos;
  private long sentNanos = Stamps.NONE;
  private long previousDelayNanos;
  private boolean isRedundant = true;
  private boolean usesTcp;
  private long tcpEndNanos;
  private long repeatDeadlineNanos;
  private long nextFragmentNanos = Stamps.NONE;

  DatagramChannel(
      Network network, Address destination, BroadcastSettings settings, Fragmenter fragmenter) {
    this.network = network;
    this.destination = destination;
    this.settings = settings;
    this.fragmenter = fragmenter;
  }

  @Override
  public boolean isWritable(long nowNanos) {
    return nowNanos - sentNanos >= intervalNanos
        && (usesTcp ? network.isWritable(destination, Lane.LIVE) : fragments.isEmpty());
  }

  @Override
  public void onQueueingDelay(long delayNanos) {
    // A single stall delays only one acknowledgement.
    long standingNanos = Math.min(delayNanos, previousDelayNanos);
    previousDelayNanos = delayNanos;
    intervalNanos =
        standingNanos > 2 * settings.silenceNanos()
            ? settings.renewNanos()
            : Math.max(0, intervalNanos - settings.renewNanos() / RECOVERY_ACKNOWLEDGEMENT_COUNT);
  }

  @Override
  public void setRedundant(boolean isRedundant) {
    this.isRedundant = isRedundant;
  }

  @Override
  public void onRepairsLost(long nowNanos) {
    usesTcp = true;
    tcpEndNanos = nowNanos + TCP_FALLBACK_NANOS;
  }

  @Override
  public void send(Push push, long nowNanos) {
    sentNanos = nowNanos;
    if (usesTcp) {
      network.send(destination, push);
      return;
    }
    if (push.estimateBytes() <= Lane.MAX_DATAGRAM_BYTES) {
      repeats.add(new Repeat(push, isRedundant ? 1 + settings.repeatCount() : 1));
      sendRepeats(nowNanos);
      return;
    }
    fragments.addAll(fragmenter.split(push, isRedundant));
    if (fragments.isEmpty()) {
      // Later datagrams would overtake it, and so declare it lost.
      onRepairsLost(nowNanos);
      network.send(destination, push);
    }
  }

  @Override
  public long poll(int shardCount, long nowNanos) {
    usesTcp &= nowNanos < tcpEndNanos;
    if (!repeats.isEmpty() && nowNanos >= repeatDeadlineNanos) {
      sendRepeats(nowNanos);
    }
    long deadlineNanos = repeats.isEmpty() ? Long.MAX_VALUE : repeatDeadlineNanos;
    nextFragmentNanos = Math.max(nextFragmentNanos, nowNanos - BURST_NANOS);
    while (!fragments.isEmpty()) {
      if (nextFragmentNanos > nowNanos) {
        return Math.min(deadlineNanos, nextFragmentNanos + PACING_QUANTUM_NANOS);
      }
      Fragment fragment = fragments.removeFirst();
      network.send(destination, fragment);
      long payloadBytes = fragment.symbol().payload().capacity();
      long bitsPerSecond = settings.wanBitsPerSecond() * Math.max(1, shardCount);
      nextFragmentNanos +=
          Math.min(
              TimeUnit.SECONDS.toNanos(Byte.SIZE * payloadBytes) / bitsPerSecond,
              MAX_PUSH_NANOS * payloadBytes / fragment.symbol().messageBytes());
    }
    return deadlineNanos;
  }

  /** Sends every push that has copies left, oldest first, in as few datagrams as they fit. */
  private void sendRepeats(long nowNanos) {
    repeatDeadlineNanos = nowNanos + REPEAT_NANOS;
    Push last = repeats.getFirst().push;
    List<ShardChain> chains = new ArrayList<>();
    List<DeltaFrame> frames = new ArrayList<>();
    int datagramBytes = 0;
    for (Repeat repeat : repeats) {
      int pushBytes = repeat.push.estimateBytes();
      if (datagramBytes + pushBytes > Lane.MAX_DATAGRAM_BYTES) {
        sendDatagram(last, chains, frames);
        chains = new ArrayList<>();
        frames = new ArrayList<>();
        datagramBytes = 0;
      }
      chains.removeAll(repeat.push.chains());
      chains.addAll(repeat.push.chains());
      frames.addAll(repeat.push.frames());
      datagramBytes += pushBytes;
      last = repeat.push;
      repeat.remainingCount--;
    }
    sendDatagram(last, chains, frames);
    while (!repeats.isEmpty() && repeats.getFirst().remainingCount == 0) {
      repeats.removeFirst();
    }
  }

  private void sendDatagram(Push last, List<ShardChain> chains, List<DeltaFrame> frames) {
    network.send(
        destination,
        new Push(
            Lane.DATAGRAM,
            last.trafficKind(),
            last.sequence(),
            last.sourceRanks(),
            chains,
            frames));
  }
}
