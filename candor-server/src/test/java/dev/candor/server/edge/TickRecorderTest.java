package dev.candor.server.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.http.ProblemException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TickRecorderTest {
  private final AtomicLong clock = new AtomicLong(-5000);
  private final TickRecorder recorder = new TickRecorder(2, clock::get);

  @Test
  void answersWithTheFirstDeltaThatCoversEachTick() {
    applyTick(0, 5, -5000);
    assertThat(queryTicks("0:5").appliedNanos()).as("before the first query").containsOnlyNulls();

    applyTick(0, 10, 1000);
    applyTick(1, 99, 2000);
    applyTick(0, 20, 3000);
    applyTick(0, 20, 4000);
    applyTick(0, 21, 5000);

    TickRecorder.Answer answer = queryTicks("0:10", "0:11", "0:20", "1:99", "0:21", "0:22");
    assertThat(answer.appliedNanos()).containsExactly(1000L, 3000L, 3000L, 2000L, 5000L, null);
    assertThat(answer.sinceNanos()).isEqualTo(-5000);
  }

  @Test
  void overwrittenRecordIsAnsweredWithALaterTime() {
    var _ = queryTicks();
    int tickCount = 5 * TickRecorder.RECORDS_PER_SHARD;
    for (int tick = 1; tick <= tickCount; tick++) {
      applyTick(0, tick, 1000L * tick);
    }

    List<@Nullable Long> times = queryTicks("0:1", "0:" + (tickCount - 2000)).appliedNanos();
    assertThat(times.getFirst()).isGreaterThan(1000L * 3 * TickRecorder.RECORDS_PER_SHARD);
    assertThat(times.getLast()).isEqualTo(1000L * (tickCount - 2000));
  }

  @Test
  void recordingEndsWithoutQueries() {
    var _ = queryTicks();
    applyTick(0, 1, TickRecorder.IDLE_TIMEOUT_NANOS);

    assertThat(queryTicks("0:1"))
        .isEqualTo(
            new TickRecorder.Answer(clock.get(), clock.get(), Collections.singletonList(null)));
  }

  @Test
  void rejectsMalformedAndTooManyTicks() {
    for (String tick : List.of("", "0", "2:1", "0:-1", "0:1:0", "0:" + "9".repeat(19))) {
      assertThatThrownBy(() -> queryTicks(tick)).as(tick).isInstanceOf(ProblemException.class);
    }
    assertThatThrownBy(() -> recorder.parseTicks(Collections.nCopies(129, "0:1")))
        .isInstanceOf(ProblemException.class);
  }

  private void applyTick(int shard, long tick, long nowNanos) {
    clock.set(nowNanos);
    recorder.onTick(shard, tick);
    recorder.finishTicks();
  }

  private TickRecorder.Answer queryTicks(String... ticks) {
    return recorder.answerQuery(recorder.parseTicks(List.of(ticks)));
  }
}
