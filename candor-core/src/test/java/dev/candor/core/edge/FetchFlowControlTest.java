package dev.candor.core.edge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.loop.LoopMessage;
import dev.candor.core.read.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One loop reads new keys of shard 0 from a holder with a given capacity and latency. */
class FetchFlowControlTest {
  private record Pending(String key, int dueMillis) {}

  private final EdgeFixture edge = new EdgeFixture(3);
  private final LoopFixture fixture = new LoopFixture(edge);
  private final ArrayDeque<Pending> holderQueue = new ArrayDeque<>();
  private final Set<String> queriedKeys = new HashSet<>();
  private final List<List<Object>> outcomes = new ArrayList<>();
  private int nowMillis;
  private int latencyMillis = 10;

  @Test
  void overloadedHolderStaysBusyWithAShortQueue() {
    runLoad(4_000, 60, 20);
    int firstIndex = outcomes.size();
    runLoad(1_000, 60, 20);
    int lastIndex = outcomes.size();
    runLoad(30, 60, 20);
    long refusedCount =
        outcomes.subList(firstIndex, lastIndex).stream()
            .filter(outcome -> outcome.size() == 1)
            .count();
    runLoad(220, 60, 20);

    assertThat(holderQueue).hasSizeLessThan(400);
    assertThat(refusedCount).as("refusals within 30 ms").isGreaterThan(3_800);
    List<List<Object>> measured = outcomes.subList(firstIndex, lastIndex);
    assertThat(measured).as("every read has ended within 250 ms").noneMatch(List::isEmpty);
    assertThat(measured).doesNotContain(List.of(ReadResult.Cause.TIMEOUT));
    assertThat(measured.stream().filter(FetchFlowControlTest::isServed)).hasSizeGreaterThan(1_900);
  }

  @Test
  void congestedShardDelaysNoOther() {
    runLoad(2_000, 60, 20);
    List<Object> read = fixture.startRead("/1/other");
    fixture.receiveAnswer("/1/other", 2, 50, edge.state.getStream(1).getReceivedTick());
    assertThat(read).containsExactly(50L, ReadResult.Source.MISS);
  }

  @Test
  void pausedHolderCausesNoRefusal() {
    runLoad(500, 20, 40);
    runLoad(1_000, 20, 0);
    assertThat(holderQueue).hasSizeLessThan(400);
    runLoad(2_000, 20, 40);
    runLoad(200, 0, 40);
    assertThat(outcomes).allMatch(FetchFlowControlTest::isServed);
  }

  /** A path of 400 ms, which the lease's age does not show. */
  @Test
  void slowPathCausesNoRefusal() {
    latencyMillis = 400;
    runLoad(5_000, 5, 1_000);
    runLoad(2_000, 0, 1_000);
    assertThat(outcomes).allMatch(FetchFlowControlTest::isServed);
  }

  @Test
  void loadIsServedAgainAfterAnOverload() {
    runLoad(3_000, 60, 20);
    runLoad(300, 10, 20);
    outcomes.clear();
    runLoad(1_000, 18, 20);
    runLoad(200, 0, 20);
    assertThat(outcomes).allMatch(FetchFlowControlTest::isServed);
  }

  private static boolean isServed(List<Object> outcome) {
    return outcome.size() == 2;
  }

  /** The counts are for each 10 ms. */
  private void runLoad(int millis, int readCount, int answerCount) {
    for (int endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      for (int index = 0; index < readCount; index++) {
        outcomes.add(fixture.startRead("/0/" + nowMillis + "/" + index));
      }
      for (LoopMessage message : fixture.sent) {
        String key = ((LoopMessage.Query) message).key();
        if (queriedKeys.add(key)) {
          holderQueue.add(new Pending(key, nowMillis + latencyMillis));
        }
      }
      fixture.sent.clear();
      fixture.runMillis(10);
      nowMillis += 10;
      for (int index = 0; index < answerCount && isAnswerDue(); index++) {
        String key = holderQueue.remove().key;
        long tick = edge.state.getStream(0).getReceivedTick();
        fixture.receiveAnswer(key, key.hashCode() & 0xFFFFF, 50, tick);
      }
      fixture.runThreads();
    }
  }

  private boolean isAnswerDue() {
    return !holderQueue.isEmpty() && holderQueue.getFirst().dueMillis <= nowMillis;
  }
}
