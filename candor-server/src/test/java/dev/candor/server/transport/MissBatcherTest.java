package dev.candor.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.node.Address;
import dev.candor.core.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MissBatcherTest {
  private static final long SECOND = 1_000_000_000;
  private static final int PEER_COUNT = 20;

  private final CpuContention contention = new CpuContention();
  private final Map<Message, Long> queuedNanosByMessage = new HashMap<>();
  private final Set<Address> flushedPeers = new HashSet<>();
  private final MissBatcher batcher = new MissBatcher(contention::getLevel, this::recordSend);
  private long nowNanos;
  private long maxDelayNanos;

  @Test
  void idleProcessorsDelayNothing() {
    setWaitRatio(0.05);

    assertThat(countPackets(10_000, 1)).isEqualTo(10_000);
    assertThat(maxDelayNanos).isZero();
  }

  @Test
  void snapshotsAtALowRateAreNotDelayed() {
    setWaitRatio(2);

    countPackets(50, 20);

    assertThat(maxDelayNanos).isZero();
  }

  @Test
  void scarceProcessorsBoundThePacketRateAndTheDelay() {
    setWaitRatio(2);

    countPackets(10_000, 1);

    assertThat(countPackets(10_000, 1)).isLessThan(900);
    assertThat(maxDelayNanos).isBetween(1L, MissBatcher.MAX_DELAY_NANOS);
  }

  @Test
  void pingOvertakesHeldMessages() {
    setWaitRatio(2);
    countPackets(10_000, 1);

    sendMessage(0, new RegionMessage.Ping(0, false, false));

    assertThat(queuedNanosByMessage).isEmpty();
  }

  private void setWaitRatio(double ratio) {
    for (int sample = 1; sample <= 10; sample++) {
      contention.recordSample(sample * SECOND, (long) (sample * SECOND * ratio));
    }
  }

  /** Sends evenly spaced batches to random peers for one second. */
  private int countPackets(int batchCount, int messagesPerBatch) {
    SplittableRandom random = new SplittableRandom(1);
    int packetCount = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      nowNanos += SECOND / batchCount;
      for (int index = 0; index < messagesPerBatch; index++) {
        sendMessage(random.nextInt(PEER_COUNT), new RegionMessage.Refusal(index, "/" + batch));
      }
      long delayNanos = batcher.flushIfDue(nowNanos);
      assertThat(delayNanos == 0).isEqualTo(queuedNanosByMessage.isEmpty());
      packetCount += flushedPeers.size();
      flushedPeers.clear();
    }
    batcher.flushMessages();
    assertThat(queuedNanosByMessage).isEmpty();
    return packetCount;
  }

  private void sendMessage(int peerIndex, Message message) {
    queuedNanosByMessage.put(message, nowNanos);
    batcher.sendMessage(new Address("edge", 1 + peerIndex), message);
  }

  private void recordSend(Address peer, Message message) {
    flushedPeers.add(peer);
    maxDelayNanos =
        Math.max(
            maxDelayNanos, nowNanos - Objects.requireNonNull(queuedNanosByMessage.remove(message)));
  }
}
