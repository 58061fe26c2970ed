package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.HeapSize;
import dev.candor.core.fill.LogMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestLimitTest {
  /** This heap queues about 30 requests. */
  private final RegionFixture region = new RegionFixture(1, Long.MAX_VALUE, new HeapSize(1 << 20));

  @Test
  void requestsBehindAStalledStoreKeepToTheirShareAndAreRepeated() {
    RegionFixture.Edge edge = region.edges.getFirst();
    List<String> keys = IntStream.range(0, 100).mapToObj(index -> "/key/" + index).toList();
    region.unpushedKeys.addAll(keys);
    region.writeKeys(keys.toArray(String[]::new));
    List<Runnable> reads = new ArrayList<>();
    region.stalledReads = reads;
    List<List<Object>> outcomes = new ArrayList<>();
    for (List<String> part :
        List.of(keys.subList(0, 1), keys.subList(1, 40), keys.subList(40, 100))) {
      part.forEach(key -> outcomes.add(region.startRead(edge, key)));
      region.runMillis(20);
    }

    region.isLost = RegionFixture.matchType(LogMessage.Request.class);
    region.stalledReads = null;
    reads.forEach(Runnable::run);
    region.runMillis(20);
    assertThat(region.fillLog).hasSizeBetween(30, 40);

    region.isLost = _ -> false;
    region.runMillis(1_000);
    assertThat(outcomes.getLast()).containsExactly(region.getVersion(keys.getLast()));
  }
}
