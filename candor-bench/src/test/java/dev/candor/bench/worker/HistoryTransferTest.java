package dev.candor.bench.worker;

import static dev.candor.bench.cluster.Nodes.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.history.HistoryDirectory;
import dev.candor.bench.history.HistoryRecorder;
import dev.candor.bench.http.Response;
import dev.candor.checker.CheckReport;
import dev.candor.checker.Item;
import dev.candor.checker.Promise;
import dev.candor.checker.Violation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTransferTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long CLOCK_ERROR_NANOS = 100 * MILLISECOND;
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path directory;

  @Test
  void readerFindsACausalViolationBetweenReadsCloserThanItsClockError() throws Exception {
    HistoryDirectory writer = createHistory(0);
    HistoryDirectory reader = createHistory(1);
    try (writer;
        reader) {
      HistoryRecorder writes = writer.createRecorder();
      writes.recordWrite(
          createItems("/cause", "0:1:0"), null, createInterval(1), createResponse("0:1:0"));
      writes.recordWrite(
          createItems("/cause", "0:2:0"), null, createInterval(3), createResponse("0:2:0"));
      writes.recordWrite(
          createItems("/effect", "1:3:0"), "0:2:0", createInterval(5), createResponse("1:3:0"));
      Node edge = createNode("edge", "host");
      HistoryRecorder reads = reader.createRecorder();
      reads.recordRead(edge, "/effect", createInterval(7), createResponse("1:3:0"));
      reads.recordRead(edge, "/cause", createInterval(9), createResponse("0:1:0"));
    }

    try (HistoryTransfer source = new HistoryTransfer(ADDRESS, writer);
        HistoryTransfer target = new HistoryTransfer(ADDRESS, reader)) {
      assertThat(target.getOwnUrl()).as("reads are not shared").isNull();
      List<Path> files = target.downloadFiles(List.of(Objects.requireNonNull(source.getOwnUrl())));
      CheckReport report =
          writer
              .checkHistory(List.of(), List.of(0, 1))
              .merge(reader.checkHistory(files, List.of()));

      assertThat(report.violations())
          .extracting(Violation::promise)
          .containsExactly(Promise.CAUSAL_ORDER);
      assertThat(report.writeCount()).isEqualTo(3);
      assertThat(report.getCheckedCount(Promise.DURABILITY)).as("each write once").isEqualTo(3);
    }
  }

  private HistoryDirectory createHistory(int workerIndex) throws IOException {
    return new HistoryDirectory(
        directory.resolve("worker-" + workerIndex), workerIndex, 1, CLOCK_ERROR_NANOS);
  }

  /** The body of each version is its name. */
  private static Response createResponse(String version) {
    return new Response(200, version, false, version.getBytes(StandardCharsets.UTF_8));
  }

  private static List<Item> createItems(String key, String version) {
    return List.of(Item.of(key, null, createResponse(version).body()));
  }

  private static Interval createInterval(long startMillis) {
    return new Interval(startMillis * MILLISECOND, (startMillis + 1) * MILLISECOND);
  }
}
