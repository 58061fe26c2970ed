package dev.candor.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.http.Exchange;
import dev.candor.bench.http.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadBatchesTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<List<Exchange>> sent = new ArrayList<>();
  private final ReadBatches batches =
      new ReadBatches(tasks::add, batch -> sent.add(List.copyOf(batch)));

  @Test
  void sendsEachClassApartInTheNextTaskWithoutWaitingForResponses() {
    for (int round = 0; round < 2; round++) {
      List<Exchange> reads = Stream.generate(ReadBatchesTest::createRead).limit(3).toList();
      batches.addRead(-1, reads.get(0));
      batches.addRead(100, reads.get(1));
      batches.addRead(-1, reads.get(2));
      tasks.remove().run();

      assertThat(sent)
          .containsExactlyInAnyOrder(List.of(reads.get(0), reads.get(2)), List.of(reads.get(1)));
      assertThat(tasks).isEmpty();
      sent.clear();
    }
  }

  @Test
  void splitsABacklog() {
    Stream.generate(ReadBatchesTest::createRead)
        .limit(130)
        .forEach(read -> batches.addRead(0, read));
    tasks.remove().run();

    assertThat(sent).extracting(List::size).containsExactly(64, 64, 2);
  }

  private static Exchange createRead() {
    return new Exchange("/key") {
      @Override
      protected void onResponse(Response response, long nowNanos) {}
    };
  }
}
