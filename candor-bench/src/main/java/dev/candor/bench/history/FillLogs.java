package dev.candor.bench.history;

import dev.candor.bench.cluster.Node;
import dev.candor.checker.Fill;
import dev.candor.checker.HistoryReader;
import dev.candor.server.origin.FillLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds what origins on this machine append to their fill logs during a run to that run's history.
 */
public final class FillLogs {
  private final Map<Path, Long> initialLengths = new HashMap<>();

  public FillLogs(List<Node> origins) throws IOException {
    for (Path file : origins.stream().flatMap(origin -> origin.findFillLog().stream()).toList()) {
      initialLengths.put(file, findEndOfLastLine(file));
    }
  }

  /**
   * Records all new fills of a sample of the keys. One write can be pushed to every region, so the
   * sample is {@code regionCount} times smaller than the recorder's.
   */
  public void copyNewFills(HistoryRecorder recorder, int regionCount) throws IOException {
    int samplingPeriod =
        recorder.samplingPeriod() == 1 ? 1 : recorder.samplingPeriod() * regionCount;
    for (var entry : initialLengths.entrySet()) {
      Path excerpt = Files.createTempFile("candor-fills", ".jsonl");
      try (FileChannel source = FileChannel.open(entry.getKey());
          FileChannel target = FileChannel.open(excerpt, StandardOpenOption.WRITE)) {
        target.transferFrom(
            source.position(entry.getValue()),
            0,
            findEndOfLastLine(entry.getKey()) - entry.getValue());
        HistoryReader.read(
            excerpt,
            event -> {
              if (event instanceof Fill fill && FillLog.isSampled(fill.key(), samplingPeriod)) {
                recorder.events().accept(fill);
              }
            });
      } finally {
        Files.delete(excerpt);
      }
    }
  }

  /** A running origin may have written only part of its last line. */
  private static long findEndOfLastLine(Path file) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(file.toFile(), "r")) {
      for (long end = log.length(); end > 0; end--) {
        log.seek(end - 1);
        if (log.read() == '\n') {
          return end;
        }
      }
      return 0;
    }
  }
}
