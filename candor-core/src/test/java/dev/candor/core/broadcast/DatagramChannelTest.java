package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Delta;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.FrameBuilder;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.TrafficKind;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DatagramChannelTest {
  private static final long MILLISECOND = 1_000_000;
  private static final Peer ORIGIN =
      new Peer("origin", Role.ORIGIN, "east", new Address("origin", 1), 1);

  private final QueuedNetwork network = new QueuedNetwork();
  private final DatagramChannel channel =
      new DatagramChannel(
          network.connect(ORIGIN),
          new Address("gateway", 1),
          BroadcastSettings.DEFAULT,
          new Fragmenter());

  @Test
  void smallDeltaIsRepeatedWithTheNextOneOrAlone() {
    sendDelta(10, 1);
    sendDelta(20, 1);
    channel.poll(1, 50 * MILLISECOND);
    channel.poll(1, 100 * MILLISECOND);

    assertThat(takeMessages(BroadcastMessage.Push.class))
        .map(push -> push.listRows().stream().map(DeltaRow::toTick).toList())
        .containsExactly(List.of(10L), List.of(10L, 20L), List.of(20L));
  }

  @Test
  void largeDeltaLeavesAtThePacingRate() {
    sendDelta(10, 47_000);
    long bytesPerMillisecond = BroadcastSettings.DEFAULT.wanBitsPerSecond() / 8_000;

    long sentBytes = 0;
    for (long millis = 0; millis < 40; millis++) {
      channel.poll(1, millis * MILLISECOND);
      for (BroadcastMessage.Fragment fragment : takeMessages(BroadcastMessage.Fragment.class)) {
        sentBytes += fragment.symbol().payload().capacity();
      }
      // The first burst is 6 ms of sending, and one more datagram.
      assertThat(sentBytes).isLessThanOrEqualTo((millis + 7) * bytesPerMillisecond);
    }

    assertThat(sentBytes).isGreaterThan(40_000);
    assertThat(channel.isWritable(0)).isTrue();
  }

  @Test
  void channelIsFullUntilALargeDeltaHasLeft() {
    sendDelta(10, 500_000);
    channel.poll(1, 0);
    assertThat(channel.isWritable(0)).isFalse();
  }

  @Test
  void standingQueueSpacesThePushesButOneStallDoesNot() {
    sendDelta(10, 1);
    channel.onQueueingDelay(300 * MILLISECOND);
    assertThat(channel.isWritable(10 * MILLISECOND)).isTrue();

    channel.onQueueingDelay(300 * MILLISECOND);
    assertThat(channel.isWritable(190 * MILLISECOND)).isFalse();
    assertThat(channel.isWritable(200 * MILLISECOND)).isTrue();

    for (int count = 0; count < 5; count++) {
      channel.onQueueingDelay(0);
    }
    assertThat(channel.isWritable(0)).isTrue();
  }

  private void sendDelta(long toTick, int keyCount) {
    KeySet keyIds = KeySet.of(new SplittableRandom(1).ints(keyCount, 0, 1_250_000).toArray());
    Delta delta =
        new Delta(0, new Lineage(1, 1, toTick), toTick - 10, toTick, keyIds, Dependencies.NONE, 0);
    channel.send(
        new BroadcastMessage.Push(
            Lane.LIVE,
            TrafficKind.DELTA,
            toTick,
            List.of(),
            List.of(),
            List.of(FrameBuilder.createFrame(delta))),
        0);
  }

  private <T> List<T> takeMessages(Class<T> type) {
    return network.takeMessages(_ -> true).stream()
        .map(envelope -> type.cast(envelope.message()))
        .toList();
  }
}
