package dev.candor.core.fill.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.Position;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sender, a receiver and its rate controller on a link with a round trip of 200 ms and a queue of
 * 200 ms.
 */
class LogTransportTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long DELAY_NANOS = 100 * MILLISECOND;
  private static final long NARROW_BITS_PER_SECOND = 3_000_000;

  private record Delivery(long dueNanos, Runnable action) {}

  private final LogSender sender = new LogSender(0, 1, this::sendSegment);
  private final LogReceiver receiver = new LogReceiver(1);
  private final RateController rate = new RateController();
  private final ArrayDeque<Delivery> downstream = new ArrayDeque<>();
  private final ArrayDeque<Delivery> upstream = new ArrayDeque<>();
  private final ArrayDeque<Delivery> acknowledgements = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(1);

  /** For each received record, its delay above the link's own. */
  private final List<Long> excessMillis = new ArrayList<>();

  private long bitsPerSecond = 1_000_000_000;
  private double lossRatio;
  private long nowNanos;
  private long echoNanos;
  private long localDelayNanos;
  private long addedDelayNanos;
  private int lowestBytesPerSecond = Integer.MAX_VALUE;
  private long linkFreeNanos;
  private long sentBytes;

  @Test
  void lightLossCostsNoRoundTripAndNoRate() {
    lossRatio = 0.01;
    runSeconds(20, true);

    assertThat(getExcessMillis(0.995)).isLessThan(20);
    assertThat(rate.getBytesPerSecond()).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void parityThatOvertakesItsGroupRestoresALostSegment() {
    var stored =
        new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", new byte[5_000]), 1);
    List<LogMessage.Segment> segments = new ArrayList<>();
    LogSender largeSender = new LogSender(0, 1, segments::add);
    largeSender.append(
        new LogRecord(
            LogRecord.Kind.PUSH, Position.NONE, List.of(new Fill("/key", stored, false))));
    largeSender.poll(0);
    largeSender.poll(100 * MILLISECOND);
    segments.remove(2);

    assertThat(segments.reversed()).flatMap(receiver::addSegment).hasSize(1);
  }

  @Test
  void smallParityWaitsForTheNextGrant() {
    var stored =
        new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", new byte[150]), 1);
    List<LogMessage.Segment> segments = new ArrayList<>();
    LogSender sparseSender = new LogSender(0, 1, segments::add);
    sparseSender.append(
        new LogRecord(
            LogRecord.Kind.ANSWER, Position.NONE, List.of(new Fill("/key", stored, false))));

    assertThat(sparseSender.poll(0)).isBetween(Report.INTERVAL_NANOS, 2 * Report.INTERVAL_NANOS);
    sparseSender.poll(Report.INTERVAL_NANOS);
    assertThat(segments).hasSize(1);
    sparseSender.sendSmallParity();
    assertThat(receiver.addSegment(segments.get(1))).hasSize(1);
  }

  @Test
  void slowReceiverKeepsItsRate() {
    runSeconds(1, true);
    localDelayNanos = 200 * MILLISECOND;
    runSeconds(3, true);
    assertThat(rate.getBytesPerSecond()).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void receiverWhoseBacklogOverflowsItsSocketKeepsItsRate() {
    runSeconds(1, true);
    localDelayNanos = 130 * MILLISECOND;
    lossRatio = 0.5;
    runSeconds(3, true);
    assertThat(rate.getBytesPerSecond()).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {70, 400})
  void longerPathGetsItsRateBackAfterOneLimitingDecrease(long addedMillis) {
    runSeconds(2, true);
    addedDelayNanos = addedMillis * MILLISECOND;

    runSeconds(3, true);

    assertThat(lowestBytesPerSecond).isGreaterThan(700_000);
    assertThat(rate.getBytesPerSecond()).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void idleLogKeepsItsRateOnALongerPath() {
    runSeconds(2, false);
    addedDelayNanos = 70 * MILLISECOND;

    runSeconds(10, false);

    assertThat(lowestBytesPerSecond).isEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void rateReturnsRightAfterABurstOfLoss() {
    runSeconds(2, true);
    lossRatio = 0.5;
    runSeconds(2, true);
    lossRatio = 0;

    runSeconds(1, true);

    assertThat(lowestBytesPerSecond).isLessThan(200_000);
    assertThat(rate.getBytesPerSecond())
        .isGreaterThanOrEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void rateFollowsALinkThatBecomesNarrow() {
    runSeconds(2, true);
    bitsPerSecond = NARROW_BITS_PER_SECOND;
    runSeconds(8, true);
    sentBytes = 0;

    runSeconds(20, true);

    assertThat(sentBytes * 8 / 20)
        .isBetween(NARROW_BITS_PER_SECOND * 2 / 3, NARROW_BITS_PER_SECOND);
  }

  @Test
  void everyRecordArrivesOnceUnderHeavyLoss() {
    lossRatio = 0.3;
    runSeconds(2, true);
    runSeconds(20, false);

    assertThat(receiver.getCursor())
        .isEqualTo(sender.getState().end())
        .isEqualTo(excessMillis.size())
        .isGreaterThan(100);
  }

  @Test
  void steadyPushesFillTheirSegmentsAndParityGroups() {
    var stored =
        new ShardReader.StoredVersion(1, new Value(new Version(0, 1, 0), "", new byte[150]), 1);
    List<LogMessage.Segment> segments = new ArrayList<>();
    LogSender steadySender = new LogSender(0, 1, segments::add);
    for (int tick = 0; tick < 100; tick++) {
      for (int remaining = 15; remaining > 0; ) {
        List<Fill> fills = Collections.nCopies(remaining, new Fill("/key", stored, false));
        remaining -= steadySender.append(new LogRecord(LogRecord.Kind.PUSH, Position.NONE, fills));
      }
      nowNanos = steadySender.poll(tick * 10L * MILLISECOND);
    }
    steadySender.poll(nowNanos);
    // Six entries fit a segment, and two ticks share a parity segment.
    assertThat(segments).filteredOn(segment -> segment.parityCount() == 0).hasSize(250);
    assertThat(segments).hasSize(250 + 50);
    assertThat(segments).flatMap(receiver::addSegment).flatMap(LogRecord::fills).hasSize(1_500);
  }

  @Test
  void nothingIsRetransmittedToASilentReceiver() {
    lossRatio = 1;
    runSeconds(1, true);
    runSeconds(1, false);
    sentBytes = 0;
    runSeconds(5, false);

    assertThat(sentBytes).isZero();
  }

  @Test
  void rateFollowsANarrowLinkAndRecovers() {
    bitsPerSecond = NARROW_BITS_PER_SECOND;
    lossRatio = 0.01;
    runSeconds(5, true);
    sentBytes = 0;
    excessMillis.clear();
    runSeconds(30, true);
    System.out.printf(
        "narrow link: %d bit/s sent; excess p50 %d, p99 %d ms%n",
        sentBytes * 8 / 30, getExcessMillis(0.5), getExcessMillis(0.99));

    assertThat(sentBytes * 8 / 30)
        .isBetween(NARROW_BITS_PER_SECOND * 2 / 3, NARROW_BITS_PER_SECOND);
    assertThat(getExcessMillis(0.99)).isLessThan(900);
    bitsPerSecond = 1_000_000_000;
    runSeconds(5, true);
    assertThat(rate.getBytesPerSecond())
        .isGreaterThanOrEqualTo(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.01})
  void logAndTcpFlowShareANarrowLink(double randomLossRatio) {
    bitsPerSecond = NARROW_BITS_PER_SECOND;
    lossRatio = randomLossRatio;
    TcpFlow flow = new TcpFlow();
    flow.sendPackets();
    runSeconds(10, true);
    sentBytes = 0;
    flow.deliveredBytes = 0;
    excessMillis.clear();
    runSeconds(60, true);

    System.out.printf(
        "beside TCP: log %d bit/s, TCP %d bit/s; excess p50 %d, p99 %d ms%n",
        sentBytes * 8 / 60,
        flow.deliveredBytes * 8 / 60,
        getExcessMillis(0.5),
        getExcessMillis(0.99));
    assertThat(sentBytes * 8 / 60).isGreaterThan(NARROW_BITS_PER_SECOND / 6);
    assertThat(flow.deliveredBytes * 8 / 60).isGreaterThan(NARROW_BITS_PER_SECOND / 6);
    assertThat(getExcessMillis(0.99)).isLessThan(900);
  }

  /**
   * A bulk transfer with Reno's congestion avoidance, which learns of a loss after a round trip.
   */
  private final class TcpFlow {
    private static final int PACKET_BYTES = 1_500;

    private double windowSize = 10;
    private int unacknowledgedCount;
    private long decreaseNanos;
    private long deliveredBytes;

    void sendPackets() {
      for (; unacknowledgedCount < windowSize; unacknowledgedCount++) {
        long sentNanos = nowNanos;
        boolean isDelivered = transmitPacket(PACKET_BYTES, () -> deliveredBytes += PACKET_BYTES);
        acknowledgements.add(
            new Delivery(
                linkFreeNanos + 2 * DELAY_NANOS, () -> onAcknowledgement(sentNanos, isDelivered)));
      }
    }

    private void onAcknowledgement(long sentNanos, boolean isDelivered) {
      unacknowledgedCount--;
      if (isDelivered) {
        windowSize += 1 / windowSize;
      } else if (sentNanos >= decreaseNanos) {
        windowSize = Math.max(2, windowSize / 2);
        decreaseNanos = nowNanos;
      }
      sendPackets();
    }
  }

  /** With {@code isPushing}, offers 8 Mbit/s, of which it appends what the sender has room for. */
  private void runSeconds(int seconds, boolean isPushing) {
    for (int millis = 0; millis < 1_000 * seconds; millis++) {
      nowNanos += MILLISECOND;
      for (ArrayDeque<Delivery> queue : List.of(downstream, upstream, acknowledgements)) {
        while (!queue.isEmpty() && queue.getFirst().dueNanos <= nowNanos) {
          queue.removeFirst().action.run();
        }
      }
      if (isPushing && sender.getSpareBytes(25 * MILLISECOND) > 1_000) {
        var stored =
            new ShardReader.StoredVersion(
                1, new Value(new Version(0, 1, 0), "", new byte[1_000]), nowNanos);
        sender.append(
            new LogRecord(
                LogRecord.Kind.PUSH, Position.NONE, List.of(new Fill("/key", stored, false))));
      }
      if (millis % 50 == 0) {
        sendReport();
      }
      sender.poll(nowNanos);
    }
  }

  private void sendReport() {
    lowestBytesPerSecond = Math.min(lowestBytesPerSecond, rate.getBytesPerSecond());
    long reportNanos = nowNanos;
    var receipt =
        new Report.Receipt(
            1,
            echoNanos,
            receiver.getCursor(),
            receiver.getReceivedOffsets(),
            rate.getBytesPerSecond(),
            0);
    upstream.add(
        new Delivery(
            nowNanos + DELAY_NANOS + addedDelayNanos,
            () -> {
              sender.onReceipt(receipt);
              long grantNanos = nowNanos;
              long sentCount = sender.getState().sentCount();
              transmitPacket(
                  100,
                  () -> {
                    echoNanos = grantNanos;
                    rate.recordRoundTrip(
                        nowNanos - reportNanos + localDelayNanos,
                        localDelayNanos,
                        sentCount,
                        64 << 10,
                        nowNanos);
                  });
            }));
  }

  private void sendSegment(LogMessage.Segment segment) {
    sentBytes += segment.payload().length + 72;
    transmitPacket(
        segment.payload().length + 72,
        () -> {
          rate.recordSegment(segment);
          for (LogRecord record : receiver.addSegment(segment)) {
            excessMillis.add(
                (nowNanos - record.fills().getFirst().stored().currentThrough() - DELAY_NANOS)
                    / MILLISECOND);
          }
        });
  }

  /** Returns whether the packet will arrive. */
  private boolean transmitPacket(int byteCount, Runnable delivery) {
    if (linkFreeNanos - nowNanos < 2 * DELAY_NANOS) {
      linkFreeNanos =
          Math.max(linkFreeNanos, nowNanos) + 8_000 * MILLISECOND * byteCount / bitsPerSecond;
      if (random.nextDouble() >= lossRatio) {
        downstream.add(new Delivery(linkFreeNanos + DELAY_NANOS, delivery));
        return true;
      }
    }
    return false;
  }

  private long getExcessMillis(double quantile) {
    Collections.sort(excessMillis);
    return excessMillis.get((int) (quantile * excessMillis.size()));
  }
}
