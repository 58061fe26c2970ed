package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.node.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PurgeClientTest {
  private static final String LIVE_KEY = PurgeKeys.forTag("shard-0");
  private static final String DEAD_KEY = PurgeKeys.forTag("shard-1");

  private final PageRegion region = new PageRegion();
  private final EdgePages edge = region.edges.getFirst();

  @Test
  void backlogOfADeadShardNeitherDelaysNorDropsOtherPurges() {
    for (int count = 0; count < 3 * PurgeQueue.MAX_SENT_COUNT; count++) {
      purgeKey(DEAD_KEY);
    }
    purgeKey(DEAD_KEY + "/last");
    purgeKey(LIVE_KEY);
    assertThat(confirmPurges(0)).containsExactly(LIVE_KEY);
    assertThat(checkPurgeable(LIVE_KEY)).containsExactly("purgeable");

    region.network.takeMessages(_ -> true);
    region.nowNanos += TimeUnit.HOURS.toNanos(1);
    region.advanceMillis(100);
    assertThat(confirmPurges(1)).hasSize(PurgeQueue.MAX_SENT_COUNT);
    assertThat(confirmPurges(1)).containsExactly(DEAD_KEY, DEAD_KEY + "/last");
  }

  @Test
  void keyIsPurgeableOnlyAfterItsShardHasConfirmedAProbe() {
    List<String> live = checkPurgeable(LIVE_KEY);
    List<String> dead = checkPurgeable(DEAD_KEY);
    assertThat(live).isEmpty();
    assertThat(confirmPurges(0)).hasSize(1).doesNotContain(LIVE_KEY);
    region.advanceMillis(5_100);

    assertThat(live).containsExactly("purgeable");
    assertThat(dead).containsExactly("SHARD_UNREACHABLE");
    assertThat(edge.isIdle()).isTrue();
    assertThat(checkPurgeable(LIVE_KEY)).isEmpty();
  }

  @Test
  void fullBacklogRefusesRequestsUntilItDrains() {
    String padding = "x".repeat(1_000);
    long purgeCount = PurgeQueue.MAX_SENT_COUNT + PurgeClient.MAX_UNSENT_BYTES / padding.length();
    for (int index = 0; index < purgeCount; index++) {
      purgeKey(DEAD_KEY + padding + index);
    }
    assertThat(checkPurgeable(LIVE_KEY)).containsExactly("OVERLOADED");

    assertThat(
            Stream.generate(() -> confirmPurges(1))
                .mapToLong(List::size)
                .takeWhile(count -> count > 0)
                .sum())
        .isEqualTo(purgeCount);
    assertThat(checkPurgeable(DEAD_KEY)).containsExactly("purgeable");
  }

  private void purgeKey(String key) {
    edge.purge(key, _ -> {}, region.nowNanos);
  }

  /** Returns a list that receives the verdict. */
  private List<String> checkPurgeable(String key) {
    List<String> verdicts = new ArrayList<>();
    edge.checkPurgeable(
        key, cause -> verdicts.add(Objects.toString(cause, "purgeable")), region.nowNanos);
    return verdicts;
  }

  /** Confirms the purges that are on their way to {@code shard}, and returns their keys. */
  private List<String> confirmPurges(int shard) {
    Peer origin = PageRegion.ORIGINS.get(shard);
    List<String> keys = new ArrayList<>();
    for (var envelope :
        region.network.takeMessages(sent -> sent.destination().equals(origin.address()))) {
      var purge = (PageMessage.Purge) envelope.message();
      keys.add(purge.key());
      edge.onMessage(
          origin, new PageMessage.Purged(purge.id(), new Version(shard, 1, 0)), region.nowNanos);
    }
    return keys;
  }
}
