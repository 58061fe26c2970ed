package dev.candor.bench.history;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Fault;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.HistoryReader;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The history of one worker. Its reads and fills stay in one file for each thread. Its writes and
 * faults are in one more file, of which every other worker checks a copy.
 */
public final class HistoryDirectory implements AutoCloseable {
  private final Path directory;
  private final int workerIndex;
  private final int samplingPeriod;
  private final long clockErrorNanos;
  private final List<HistoryWriter> writers = new ArrayList<>();
  private final List<Path> files = new ArrayList<>();
  private final HistoryWriter sharedWriter;
  private volatile boolean hasSharedEvents;

  public HistoryDirectory(Path directory, int workerIndex, int samplingPeriod, long clockErrorNanos)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.workerIndex = workerIndex;
    this.samplingPeriod = samplingPeriod;
    this.clockErrorNanos = clockErrorNanos;
    sharedWriter = createWriter();
  }

  public HistoryRecorder createRecorder() throws IOException {
    HistoryWriter writer = createWriter();
    return new HistoryRecorder(
        event -> {
          if (event instanceof Write || event instanceof Fault) {
            hasSharedEvents = true;
            sharedWriter.accept(event);
          } else {
            writer.accept(event);
          }
        },
        samplingPeriod);
  }

  /** Returns the file of writes and faults, unless there are none. */
  public Optional<Path> findSharedFile() {
    return hasSharedEvents ? Optional.of(files.getFirst()) : Optional.empty();
  }

  /** Returns where the copy of another worker's shared file belongs. */
  public Path getPeerFile(int peerIndex) {
    return directory.resolve("peer-" + peerIndex + ".history");
  }

  /**
   * Checks this worker's events with {@code peerFiles}, after {@link #close}. The check uses this
   * worker's clock, on which the order of its reads is exact, and the peers' events have both
   * errors.
   */
  public CheckReport checkHistory(List<Path> peerFiles, List<Integer> ownShards)
      throws IOException {
    HistoryChecker checker = new HistoryChecker(ownShards::contains);
    HistoryReader.read(files, _ -> 0, checker);
    HistoryReader.read(peerFiles, errorNanos -> errorNanos + clockErrorNanos, checker);
    return checker.check();
  }

  @Override
  public void close() throws IOException {
    for (HistoryWriter writer : writers) {
      writer.close();
    }
  }

  private synchronized HistoryWriter createWriter() throws IOException {
    Path file = directory.resolve("worker-" + workerIndex + "-" + files.size() + ".history");
    HistoryWriter writer = new HistoryWriter(file, 0, clockErrorNanos);
    files.add(file);
    writers.add(writer);
    return writer;
  }
}
