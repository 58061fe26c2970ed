package dev.candor.bench.run;

import dev.candor.bench.http.Credentials;
import dev.candor.bench.probe.Probing;
import dev.candor.bench.workload.Workload;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker.
 *
 * @param collectorAddress where worker 0 listens; null if there is only one worker
 */
public record RunOptions(
    Workload workload,
    Timing timing,
    Probing probing,
    Client client,
    Recording recording,
    @Nullable InetSocketAddress collectorAddress) {
  /**
   * When the load starts, and its seed. Those of worker 0 apply to all workers.
   *
   * @param workerTimeout how long to wait for other workers to be ready
   */
  public record Timing(long seed, Duration warmUp, Duration workerTimeout) {}

  /**
   * The resources of the HTTP client; {@code maxThreadCount} applies to each of writes, reads and
   * polls.
   */
  public record Client(
      int maxThreadCount,
      int connectionsPerEdge,
      Duration writeInterval,
      Duration readInterval,
      Credentials credentials) {
    public Client {
      requireRange("the thread count", maxThreadCount, 1, 256);
      requireRange("the connection count", connectionsPerEdge, 1, 16_384);
      requireRange("the write interval in ms", writeInterval.toMillis(), 1, 100);
      requireRange("the read interval in ms", readInterval.toMillis(), 1, 100);
    }
  }

  /**
   * What is recorded and checked.
   *
   * @param maxOperationCount the approximate size of the history, over all workers
   */
  public record Recording(Path historyDirectory, long maxOperationCount) {
    public Recording {
      requireRange("the history size", maxOperationCount, 1000, Long.MAX_VALUE);
    }
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be from " + minimum + " to " + maximum + ", but is " + value);
    }
  }
}
