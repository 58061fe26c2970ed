package dev.candor.bench.clock;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a {@link RunClock} on the time of a {@link ClockServer} for a whole run, since clocks drift
 * by milliseconds a minute. As in NTP, it uses the recent sample with the shortest round trip, half
 * of which bounds the error.
 */
public final class ClockClient implements AutoCloseable {
  private static final int WINDOW_SAMPLE_COUNT = 16;
  private static final int INITIAL_SAMPLE_COUNT = 10;
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  private record Sample(long roundTripNanos, long offsetNanos) {}

  private final RunClock clock;
  private final DatagramSocket socket;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private final AtomicLong maxErrorNanos = new AtomicLong();

  /** Sets {@code clock} from the first samples, waiting up to {@code timeout} for the server. */
  public ClockClient(InetSocketAddress server, RunClock clock, Duration timeout)
      throws IOException, InterruptedException {
    this.clock = clock;
    socket = new DatagramSocket();
    socket.connect(server);
    socket.setSoTimeout(1000);
    long deadlineNanos = clock.getLocalNanos() + timeout.toNanos();
    while (samples.size() < INITIAL_SAMPLE_COUNT) {
      if (clock.getLocalNanos() > deadlineNanos) {
        socket.close();
        throw new IOException(
            "worker 0 did not answer on UDP " + server + " within " + timeout.toSeconds() + " s");
      }
      Thread.sleep(takeSample() ? Duration.ofMillis(10) : SAMPLE_INTERVAL);
    }
    clock.setOffset(getBestSample().offsetNanos());
    correctClock();
    Thread.ofPlatform()
        .name("bench-clock-client")
        .daemon()
        .start(
            () -> {
              while (!socket.isClosed()) {
                LockSupport.parkNanos(SAMPLE_INTERVAL.toNanos());
                if (takeSample()) {
                  correctClock();
                }
              }
            });
  }

  /** Returns the highest bound on the clock's error so far, valid for any asymmetry of the path. */
  public long getMaxErrorNanos() {
    return maxErrorNanos.get();
  }

  public InetAddress getLocalAddress() {
    return socket.getLocalAddress();
  }

  private void correctClock() {
    Sample best = getBestSample();
    maxErrorNanos.accumulateAndGet(
        best.roundTripNanos() / 2 + Math.abs(best.offsetNanos() - clock.getOffset()), Math::max);
    clock.slewOffset(best.offsetNanos());
  }

  private Sample getBestSample() {
    return Collections.min(samples, Comparator.comparingLong(Sample::roundTripNanos));
  }

  /** Returns false if the request or its reply was lost. */
  private boolean takeSample() {
    byte[] bytes = new byte[ClockServer.PACKET_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long sentNanos = clock.getLocalNanos();
    buffer.putLong(0, sentNanos);
    try {
      socket.send(new DatagramPacket(bytes, bytes.length));
      do {
        socket.receive(new DatagramPacket(bytes, bytes.length));
      } while (buffer.getLong(0) != sentNanos);
    } catch (IOException _) {
      return false;
    }
    long roundTripNanos = clock.getLocalNanos() - sentNanos;
    samples.add(
        new Sample(roundTripNanos, buffer.getLong(Long.BYTES) - sentNanos - roundTripNanos / 2));
    if (samples.size() > WINDOW_SAMPLE_COUNT) {
      samples.remove();
    }
    return true;
  }

  @Override
  public void close() {
    socket.close();
  }
}
