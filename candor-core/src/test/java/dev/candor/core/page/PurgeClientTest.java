package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.node.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PurgeClientTest {
  private static final String LIVE_KEY = PurgeKeys.forTag("shard-0");
  private static final String DEAD_KEY = PurgeKeys.forTag("shard-1");

  private static final String LIVE_PATH = "/shard-0";
  private static final String DEAD_PATH = "/shard-1";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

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
    assertRegistered(LIVE_PATH, 0);
    region.network.takeMessages(_ -> true);
    region.nowNanos += TimeUnit.HOURS.toNanos(1);
    region.advanceMillis(100);
    assertThat(confirmPurges(1)).hasSize(PurgeQueue.MAX_SENT_COUNT);
    assertThat(confirmPurges(1)).containsExactly(DEAD_KEY, DEAD_KEY + "/last");
  }

  @Test
  void requestMayStartOnlyAfterItsShardHasConfirmedItsIntent() {
    var intent = new PurgeIntent(LIVE_PATH, TIMEOUT);
    List<String> live = registerIntent(intent);
    List<String> dead = registerIntent(new PurgeIntent(DEAD_PATH, TIMEOUT));
    assertThat(live).isEmpty();
    assertThat(confirmPurges(0)).containsExactly("BEGIN");
    region.advanceMillis(5_100);
    assertThat(live).containsExactly("purgeable");
    assertThat(dead).containsExactly("SHARD_UNREACHABLE");
    assertThat(confirmPurges(1)).endsWith("END");

    edge.completeIntent(intent, List.of(), _ -> {}, region.nowNanos);
    assertThat(confirmPurges(0)).contains("RENEW").doesNotContain("END").endsWith(intent.getKey());
    assertThat(confirmPurges(0)).containsExactly("END");
    assertThat(edge.isIdle()).isTrue();
  }

  @Test
  void intentEndsOnlyAfterThePurgesOfItsResponse() {
    var intent = new PurgeIntent(LIVE_PATH, TIMEOUT);
    registerIntent(intent);
    confirmPurges(0);
    edge.completeIntent(intent, List.of(DEAD_KEY), _ -> {}, region.nowNanos);
    region.advanceMillis(10_000);
    region.network.takeMessages(_ -> true);
    region.advanceMillis(1_000);

    assertThat(confirmPurges(0)).containsExactlyInAnyOrder("ANSWER", intent.getKey());
    assertThat(confirmPurges(0)).isEmpty();
    assertThat(confirmPurges(1)).containsExactly(DEAD_KEY);
    assertThat(confirmPurges(0)).containsExactly("END");
    assertThat(edge.isIdle()).isTrue();
  }

  @Test
  void lostResponseIsPurgedAlthoughTheOriginHasForgottenItsIntent() {
    var intent = new PurgeIntent(LIVE_PATH, TIMEOUT);
    registerIntent(intent);
    confirmPurges(0);
    edge.abandonIntent(intent, region.nowNanos);
    region.advanceMillis(10_000);
    region.network.takeMessages(_ -> true);
    region.advanceMillis(1_000);

    assertThat(confirmPurges(0)).containsExactly(intent.getKey());
    assertThat(confirmPurges(0)).containsExactly("RENEW", "END");
    assertThat(edge.isIdle()).isTrue();

    region.advanceMillis(2_500);
    assertThat(confirmPurges(0)).hasSizeGreaterThan(1).containsOnly("RENEW");
    region.advanceMillis(TIMEOUT.toMillis() - 2_000);
    assertThat(confirmPurges(0)).endsWith(intent.getKey());
    region.advanceMillis(2_000);
    assertThat(confirmPurges(0)).containsOnly(intent.getKey());
  }

  @Test
  void declaredTagIsRegisteredAtItsShardUntilThePurgesOfTheResponseAreConfirmed() {
    var intent = new PurgeIntent(LIVE_PATH, TIMEOUT, List.of("shard-1"));
    List<String> verdicts = registerIntent(intent);
    confirmPurges(0);
    assertThat(verdicts).isEmpty();
    assertThat(confirmPurges(1)).containsExactly("BEGIN");
    assertThat(verdicts).containsExactly("purgeable");

    edge.completeIntent(intent, List.of(), _ -> {}, region.nowNanos);

    assertThat(confirmPurges(1)).isEmpty();
    assertThat(confirmPurges(0)).containsExactly(intent.getKey());
    assertThat(confirmPurges(0)).containsExactly("END");
    assertThat(confirmPurges(1)).containsExactly("END");
    assertThat(edge.isIdle()).isTrue();
  }

  @Test
  void requestIsRefusedIfTheShardOfADeclaredTagIsSilent() {
    List<String> verdicts = registerIntent(new PurgeIntent(LIVE_PATH, TIMEOUT, List.of("shard-1")));
    confirmPurges(0);

    region.advanceMillis(5_100);

    assertThat(verdicts).containsExactly("SHARD_UNREACHABLE");
    assertThat(confirmPurges(0)).endsWith("END");
    assertThat(confirmPurges(1)).endsWith("END");
  }

  @Test
  void lostResponsePurgesADeclaredTagUntilTheTimeout() {
    var intent = new PurgeIntent(LIVE_PATH, TIMEOUT, List.of("shard-1"));
    registerIntent(intent);
    confirmPurges(0);
    confirmPurges(1);

    edge.abandonIntent(intent, region.nowNanos);

    assertThat(confirmPurges(1)).containsExactly(DEAD_KEY);
    assertThat(confirmPurges(1)).containsExactly("RENEW", "END");
    region.advanceMillis(TIMEOUT.toMillis() + 100);
    assertThat(confirmPurges(1)).contains("RENEW").endsWith(DEAD_KEY);
  }

  @Test
  void limitOnLostResponsesRefusesFurtherRequests() {
    fillLostResponses();
    assertThat(registerIntent(new PurgeIntent(LIVE_PATH, TIMEOUT))).containsExactly("OVERLOADED");
  }

  @Test
  void relayPassesOnAConfirmationThatTakesLongerThanARetry() {
    Peer sender = region.peers.getLast();
    edge.onMessage(sender, new PageMessage.Purge(7, LIVE_KEY, 0, null), region.nowNanos);
    region.advanceMillis(1_500);
    assertThat(confirmPurges(0)).containsExactly(LIVE_KEY);
    assertThat(region.network.takeMessages(sent -> sent.destination().equals(sender.address())))
        .map(envelope -> (PageMessage) envelope.message())
        .containsExactly(new PageMessage.Purged(7, new Version(0, 1, 0)));
  }

  @Test
  void lostResponseIsPurgedAtDoublingIntervalsAfterItsTimeout() {
    var intent = new PurgeIntent(LIVE_PATH, Duration.ofSeconds(2));
    edge.abandonIntent(intent, region.nowNanos);
    confirmPurges(0);
    List<Integer> purgeSeconds = new ArrayList<>();
    for (int second = 1; second <= 9_000; second++) {
      region.nowNanos += TimeUnit.SECONDS.toNanos(1);
      edge.poll(region.nowNanos);
      if (confirmPurges(0).contains(intent.getKey())) {
        purgeSeconds.add(second - 2);
      }
    }
    assertThat(purgeSeconds)
        .containsExactly(0, 1, 3, 7, 15, 31, 63, 127, 255, 511, 1023, 2047, 4095);
  }

  @Test
  void fullBacklogRefusesRequestsUntilItDrains() {
    long purgeCount = fillBacklogOfDeadShard();
    assertThat(registerIntent(new PurgeIntent(LIVE_PATH, TIMEOUT))).containsExactly("OVERLOADED");

    assertThat(
            Stream.generate(() -> confirmPurges(1))
                .mapToLong(List::size)
                .takeWhile(count -> count > 0)
                .sum())
        .isEqualTo(purgeCount);
    assertRegistered(DEAD_PATH, 1);
  }

  @Test
  @ExpectedToFail(
      value = "All paths share one limit on lost responses, which are never merged",
      withExceptions = AssertionError.class)
  void lostResponsesOfOtherPathsRefuseNoRequest() {
    fillLostResponses();
    assertThat(registerIntent(new PurgeIntent(LIVE_PATH, TIMEOUT))).doesNotContain("OVERLOADED");
  }

  @Test
  @ExpectedToFail(
      value = "All shards share one limit on unsent purges, which are never merged",
      withExceptions = AssertionError.class)
  void backlogOfADeadShardRefusesNoRequestOfAnother() {
    fillBacklogOfDeadShard();
    assertThat(registerIntent(new PurgeIntent(LIVE_PATH, TIMEOUT))).doesNotContain("OVERLOADED");
  }

  private void fillLostResponses() {
    for (int index = 0; index < PurgeClient.MAX_LOST_PATH_COUNT; index++) {
      edge.abandonIntent(new PurgeIntent(LIVE_PATH + index, TIMEOUT), region.nowNanos);
      confirmPurges(0);
    }
  }

  /** Returns the number of purges. */
  private long fillBacklogOfDeadShard() {
    String padding = "x".repeat(1_000);
    long purgeCount = PurgeQueue.MAX_SENT_COUNT + PurgeClient.MAX_UNSENT_BYTES / padding.length();
    for (int index = 0; index < purgeCount; index++) {
      purgeKey(DEAD_KEY + padding + index);
    }
    return purgeCount;
  }

  private void purgeKey(String key) {
    edge.purge(key, _ -> {}, region.nowNanos);
  }

  private void assertRegistered(String path, int shard) {
    List<String> verdicts = registerIntent(new PurgeIntent(path, TIMEOUT));
    assertThat(confirmPurges(shard)).containsExactly("BEGIN");
    assertThat(verdicts).containsExactly("purgeable");
  }

  /** Returns a list that receives the verdict. */
  private List<String> registerIntent(PurgeIntent intent) {
    List<String> verdicts = new ArrayList<>();
    edge.registerIntent(
        intent, cause -> verdicts.add(Objects.toString(cause, "purgeable")), region.nowNanos);
    return verdicts;
  }

  /**
   * Confirms the purges that are on their way to {@code shard}, and returns their keys or their
   * intents' phases.
   */
  private List<String> confirmPurges(int shard) {
    Peer origin = PageRegion.ORIGINS.get(shard);
    List<String> keys = new ArrayList<>();
    for (var envelope :
        region.network.takeMessages(sent -> sent.destination().equals(origin.address()))) {
      var purge = (PageMessage.Purge) envelope.message();
      keys.add(purge.intent() == null ? purge.key() : purge.intent().phase().name());
      edge.onMessage(
          origin, new PageMessage.Purged(purge.id(), new Version(shard, 1, 0)), region.nowNanos);
    }
    return keys;
  }
}
