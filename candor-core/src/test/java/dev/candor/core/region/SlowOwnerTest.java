package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.matchType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.node.QueuedNetwork;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner whose queue delays the messages of its peers must not get more of them for that. */
class SlowOwnerTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final RegionFixture.Edge reader = region.getCandidate(2);
  private final IdentityHashMap<QueuedNetwork.Envelope, Integer> sendMillisByMessage =
      new IdentityHashMap<>();
  private int nowMillis;

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void queuedQueriesAreNeitherRepeatedNorForwarded(int delayMillis) {
    region.isDelayed =
        envelope ->
            envelope.destination().equals(owner.peer().address())
                && envelope.message() instanceof RegionMessage
                && nowMillis - sendMillisByMessage.computeIfAbsent(envelope, _ -> nowMillis)
                    < delayMillis;
    readNewKeys(300);
    region.deliveredMessages.clear();

    List<List<Object>> outcomes = readNewKeys(500);

    assertThat(region.getOwner()).isSameAs(owner);
    assertThat(outcomes.subList(0, 400)).allSatisfy(outcome -> assertThat(outcome).hasSize(1));
    assertThat(
            region.deliveredMessages.stream().filter(RegionMessage.Query.class::isInstance).count())
        .isEqualTo(500);
  }

  /** Each backlog is below half a lease, but a ping between two edges waits in both. */
  @ParameterizedTest
  @CsvSource({"250, 250", "400, 400", "300, 600"})
  void backlogsThatAddUpToALatePingRepeatNoBody(int minDelayMillis, int maxDelayMillis) {
    RegionFixture.Edge nonCandidate =
        region.edges.stream()
            .filter(
                edge ->
                    IntStream.range(0, 3).mapToObj(region::getCandidate).noneMatch(edge::equals))
            .findFirst()
            .orElseThrow();
    region.isDelayed =
        envelope ->
            !envelope.destination().equals(RegionFixture.ORIGIN.address())
                && nowMillis - sendMillisByMessage.computeIfAbsent(envelope, _ -> nowMillis)
                    < (nowMillis % 4_000 < 2_000 ? minDelayMillis : maxDelayMillis);

    for (; nowMillis < 15_000; nowMillis += 10) {
      if (nowMillis % 100 == 0) {
        String key = "/key/" + nowMillis;
        List.of(owner, reader, nonCandidate).forEach(edge -> region.startRead(edge, key));
      }
      region.runMillis(10);
    }

    assertThat(region.fillLog).hasSizeGreaterThan(100).containsOnly("VALUE FIRST_READ");
  }

  /** The owner answers pings at once, so they show nothing of its wait for the leader. */
  @Test
  void queriesThatWaitForTheLeaderAreRarelyRepeated() {
    region.isDelayed = matchType(LogMessage.Segment.class);
    List<List<Object>> outcomes =
        IntStream.range(0, 1_000).mapToObj(index -> region.startRead(reader, "/" + index)).toList();
    region.runMillis(600);
    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome).hasSize(1));
    assertThat(region.deliveredMessages.stream().filter(RegionMessage.Query.class::isInstance))
        .hasSizeLessThan(1_300);
  }

  @Test
  void holderWhoseLoopsAnswerKeepsItsRoute() {
    region.assertReads(reader, KEY, 100);
    region.isLost = matchType(RegionMessage.Ping.class);
    reader.fills().pingPeer(owner.peer().address(), 0);
    for (int step = 0; step < 10; step++) {
      reader.fills().recordAnswer(owner.peer());
      region.runMillis(50);
      assertThat(reader.fills().getRoutes().getHolder(0)).isEqualTo(owner.peer().address());
    }
    region.runMillis(200);
    assertThat(reader.fills().getRoutes().getHolder(0)).isNull();
  }

  @Test
  void lostQueryIsRepeated() {
    region.isLost = matchType(RegionMessage.Query.class);
    List<Object> outcome = region.startRead(reader, KEY);
    region.runMillis(10);
    region.isLost = _ -> false;
    region.runMillis(100);

    assertThat(outcome).containsExactly(region.getVersion(KEY));
  }

  /** Starts one read in each tick. */
  private List<List<Object>> readNewKeys(int keyCount) {
    List<List<Object>> outcomes = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      outcomes.add(region.startRead(reader, "/key/" + nowMillis));
      region.runMillis(10);
      nowMillis += 10;
    }
    return outcomes;
  }
}
