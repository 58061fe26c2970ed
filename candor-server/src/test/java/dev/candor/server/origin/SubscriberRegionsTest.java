package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SubscriberRegionsTest {
  @Test
  void regionCountsOnceUntilItsLastSubscriptionExpires() {
    SubscriberRegions regions = new SubscriberRegions();
    regions.recordSubscription("eu", 0);
    regions.recordSubscription("us", 0);
    regions.recordSubscription("us", TimeUnit.SECONDS.toNanos(2));

    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(3))).isEqualTo(2);
    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(5))).isEqualTo(1);
    assertThat(regions.countRegions(TimeUnit.SECONDS.toNanos(7))).isZero();
  }
}
