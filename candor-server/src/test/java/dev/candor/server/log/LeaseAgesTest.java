package dev.candor.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LeaseAgesTest {
  private final long[] stampsMillis = new long[2];
  private long nowMillis;
  private final LeaseAges ages =
      new LeaseAges(
          2,
          shard -> TimeUnit.MILLISECONDS.toNanos(stampsMillis[shard]),
          () -> TimeUnit.MILLISECONDS.toNanos(nowMillis),
          () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));

  @Test
  void laterStampDoesNotVouchForAnEarlierRequest() {
    stampsMillis[1] = 70;
    receiveRequest(100);
    stampsMillis[0] = 490;
    stampsMillis[1] = 490;
    receiveRequest(500);

    assertThat(computeAgeMillis(100, "1:5:0")).isEqualTo(30);
    assertThat(computeAgeMillis(100, "0:5:0, 1:5:0")).isEqualTo(100);
    assertThat(computeAgeMillis(500, "0:5:0")).isEqualTo(10);
  }

  @Test
  void lapsedLeaseShowsUnlessItWasRenewedBeforeTheAnswer() {
    receiveRequest(1_200);
    nowMillis = 1_300;
    stampsMillis[1] = 1_250;

    assertThat(computeAgeMillis(1_200, "0:5:0")).isEqualTo(1_200);
    assertThat(computeAgeMillis(1_200, "1:5:0")).isEqualTo(900);
  }

  @Test
  void fieldThatNamesNoShardHasNoAge() {
    receiveRequest(100);
    for (String versions : new String[] {"", "x:1:0", "2:1:0", "-1:1:0", "0:1:0,,:"}) {
      assertThat(ages.findArrival(100_000_000).computeAgeNanos(versions, 0)).isEqualTo(-1);
    }
  }

  private void receiveRequest(long timeMillis) {
    nowMillis = timeMillis;
    ages.updateSamples();
  }

  private long computeAgeMillis(long startMillis, String versions) {
    return TimeUnit.NANOSECONDS.toMillis(
        ages.findArrival(TimeUnit.MILLISECONDS.toNanos(startMillis))
            .computeAgeNanos(versions, TimeUnit.MILLISECONDS.toNanos(nowMillis - startMillis)));
  }
}
