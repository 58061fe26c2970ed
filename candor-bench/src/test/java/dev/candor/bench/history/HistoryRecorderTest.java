package dev.candor.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.http.Response;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryRecorderTest {
  @ParameterizedTest
  @CsvSource({"503, 1", "307, 1", "412, 1", "504, 0", "0, 0"})
  void servingAWriteViolatesIntegrityIfItsStatusPromisedNoEffect(int status, int expectedCount) {
    HistoryChecker checker = new HistoryChecker();
    HistoryRecorder recorder = new HistoryRecorder(checker, 1);
    byte[] body = {'1'};
    URI url = URI.create("http://127.0.0.1:1");
    recorder.recordWrite(
        List.of(Item.of("/a", null, body)),
        null,
        new Interval(0, 1),
        new Response(status, null, false, new byte[0]));
    recorder.recordRead(
        new Node("edge", 0, "east", url, url, 0, null, null),
        "/a",
        new Interval(2, 3),
        new Response(200, "0:1:0", false, body));
    assertThat(checker.check().getViolationCount(Promise.INTEGRITY)).isEqualTo(expectedCount);
  }
}
