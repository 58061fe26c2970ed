package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.causal.Position;
import dev.candor.core.lease.ClockMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SubscriberRegionsTest {
  private final List<Message> sentMessages = new ArrayList<>();
  private final SubscriberRegions regions =
      new SubscriberRegions((_, message) -> sentMessages.add(message));

  @Test
  void regionCountsOnceUntilItsLastSubscriptionExpires() {
    renewSubscription("eu", true, 0);
    renewSubscription("us", true, 0);
    renewSubscription("us", true, TimeUnit.SECONDS.toNanos(2));

    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(3))).isEqualTo(2);
    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(5))).isEqualTo(1);
    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(7))).isZero();
  }

  @Test
  void regionThatReceivesNothingDoesNotCount() {
    renewSubscription("eu", false, 0);

    assertThat(regions.countRegions(0)).isZero();
  }

  @Test
  void regionWithARoundTripBeyondTheLeaseDoesNotCount() {
    Peer gateway = new Peer("edge", Role.EDGE, "eu", new Address("127.0.0.1", 1), 1);
    long roundTripNanos = TimeUnit.MILLISECONDS.toNanos(1_200);
    regions.onMessage(gateway, new ClockMessage.Pong(2, 0, 0), roundTripNanos);

    assertThat(regions.countRegions(roundTripNanos)).isZero();
  }

  private void renewSubscription(String region, boolean isReceiving, long nowNanos) {
    Peer gateway = new Peer("edge", Role.EDGE, region, new Address("127.0.0.1", 1), 1);
    regions.onMessage(gateway, new BroadcastMessage.SeenPosition(0, Position.NONE, 0), nowNanos);
    assertThat(sentMessages.removeLast()).isEqualTo(new ClockMessage.Ping(nowNanos));
    if (isReceiving) {
      regions.onMessage(gateway, new ClockMessage.Pong(2, nowNanos, 0), nowNanos);
    }
  }
}
