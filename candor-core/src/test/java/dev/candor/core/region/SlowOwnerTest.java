package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.matchType;
import static org.assertj.core.api.Assertions.assertThat;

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
