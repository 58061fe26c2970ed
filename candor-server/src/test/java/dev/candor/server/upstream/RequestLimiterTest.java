package dev.candor.server.upstream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.upstream.RequestLimiter.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestLimiterTest {
  private final List<String> granted = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private long nowNanos;
  private RequestLimiter limiter;

  @Test
  void waitingPathsTakeTurns() {
    createLimiter(1, 100);
    List<Ticket> tickets =
        List.of(
            requestPermit("/a?0"),
            requestPermit("/a?1"),
            requestPermit("/a?2"),
            requestPermit("/b?0"));
    IntStream.of(0, 1, 3).forEach(index -> tickets.get(index).release());

    assertThat(granted).containsExactly("/a?0", "/a?1", "/b?0", "/a?2");
  }

  @Test
  void onePathLeavesPermitsAndQueueForOthers() {
    createLimiter(16, 8);
    IntStream.range(0, 20).forEach(index -> requestPermit("/a?" + index));
    assertThat(granted).hasSize(14);
    assertThat(refused).containsExactly("/a?18", "/a?19");

    IntStream.range(0, 7).forEach(index -> requestPermit("/" + index));
    assertThat(granted).hasSize(16).endsWith("/0", "/1");
    assertThat(refused).containsExactly("/a?18", "/a?19", "/6");
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "6, 5", "7, 6", "8, 7", "9, 7", "15, 13"})
  void onePathGetsAtMostSevenEighthsOfASmallLimit(int permitCount, int expectedCount) {
    createLimiter(permitCount, 100);
    IntStream.range(0, permitCount).forEach(index -> requestPermit("/a?" + index));
    assertThat(granted).hasSize(expectedCount);

    requestPermit("/b");
    assertThat(granted).endsWith("/b");
  }

  @Test
  void longestAbandonedRequestLosesItsPermitOnlyToWaitingOne() {
    createLimiter(3, 100);
    Ticket rejoined = requestPermit("/rejoined");
    Ticket first = requestPermit("/first");
    Ticket second = requestPermit("/second");
    List.of(rejoined, second, first).forEach(ticket -> ticket.setAbandoned(true));
    rejoined.setAbandoned(false);
    assertThat(refused).isEmpty();
    assertThat(limiter.isContended()).isFalse();

    requestPermit("/new");

    assertThat(refused).containsExactly("/second");
    assertThat(granted).endsWith("/new");
    assertThat(limiter.isContended()).isTrue();
    nowNanos += 1_000_000_000;
    assertThat(limiter.isContended()).isFalse();
  }

  @Test
  void abandonedRequestLeavesQueue() {
    createLimiter(1, 100);
    Ticket holder = requestPermit("/holder");
    requestPermit("/abandoned").setAbandoned(true);
    requestPermit("/next");
    holder.release();

    assertThat(refused).containsExactly("/abandoned");
    assertThat(granted).containsExactly("/holder", "/next");
  }

  @Test
  void randomOperationsNeitherExceedNorLeakPermits() {
    createLimiter(10, 10);
    Random random = new Random(1);
    List<Ticket> tickets = new ArrayList<>();
    List<String> targets = new ArrayList<>();
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(40);
      if (index >= tickets.size()) {
        targets.add("/" + random.nextInt(3) + "?" + step);
        tickets.add(requestPermit(targets.getLast()));
      } else if (random.nextInt(4) == 0) {
        tickets.get(index).setAbandoned(random.nextBoolean());
      } else {
        granted.remove(targets.remove(index));
        tickets.remove(index).release();
      }
      granted.removeAll(refused);
      refused.clear();
      assertThat(granted).hasSizeLessThanOrEqualTo(10);
    }
    tickets.forEach(Ticket::release);
    granted.clear();

    IntStream.range(0, 21).forEach(index -> requestPermit("/" + index));
    assertThat(granted).hasSize(10);
    assertThat(refused).containsExactly("/20");
  }

  private void createLimiter(int permitCount, int maxWaitingCount) {
    limiter = new RequestLimiter(permitCount, maxWaitingCount, () -> nowNanos);
  }

  private Ticket requestPermit(String target) {
    return limiter.requestPermit(
        target.replaceFirst("\\?.*", ""),
        false,
        () -> granted.add(target),
        () -> refused.add(target));
  }
}
