package dev.candor.cli.auditor;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Event;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Preload;
import dev.candor.checker.Write;
import dev.candor.cli.auditor.EdgeList.Group;
import dev.candor.client.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a round at each group of edges in turn. A round reads two keys, replaces them with a cause
 * and its effect, and follows those at each edge. Its events and the keys' previous writes are a
 * complete history of those keys, which the {@link HistoryChecker} judges (journal/auditor.md).
 */
final class Auditor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Auditor.class);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The writes wait this long for the first reads, so that a silent edge delays no other. */
  private static final long FIRST_READS_TIMEOUT_SECONDS = 1;

  private final CanaryClient client;
  private final CanaryKeys canaries;
  private final EdgeList edges;
  private final int sampleSize;
  private final AuditLog log;
  private final AuditMetrics metrics;
  private final WriteMemory memory = new WriteMemory();

  Auditor(
      CanaryClient client,
      CanaryKeys canaries,
      EdgeList edges,
      int sampleSize,
      AuditLog log,
      AuditMetrics metrics) {
    this.client = client;
    this.canaries = canaries;
    this.edges = edges;
    this.sampleSize = sampleSize;
    this.log = log;
    this.metrics = metrics;
  }

  /** Runs at least one round, and without a {@code duration} never returns. */
  void runRounds(@Nullable Duration duration) throws IOException, InterruptedException {
    long startNanos = client.readNanos();
    // A restarted auditor must not favor the first groups.
    int groupIndex = ThreadLocalRandom.current().nextInt(edges.listGroups(sampleSize).size());
    LOGGER.info("Auditing {} shards with keys below {}", canaries.shardCount(), canaries.prefix());
    for (long cycle = 0; ; groupIndex++) {
      long nextNanos = client.readNanos() + ROUND_INTERVAL_NANOS;
      List<Group> groups = edges.listGroups(sampleSize);
      if (groupIndex >= groups.size()) {
        groupIndex = 0;
        cycle++;
      }
      runRound(groups.get(groupIndex), cycle);
      if (duration != null
          && Math.max(nextNanos, client.readNanos()) - startNanos >= duration.toNanos()) {
        return;
      }
      TimeUnit.NANOSECONDS.sleep(nextNanos - client.readNanos());
    }
  }

  private void runRound(Group group, long cycle) throws IOException, InterruptedException {
    List<String> keys = canaries.listKeys(group.index(), cycle);
    List<String> nextKeys =
        canaries.listKeys(group.index(), cycle + 1).stream()
            .filter(key -> !keys.contains(key))
            .toList();
    List<EdgeVisit> visits =
        group.edges().stream().map(edge -> new EdgeVisit(client, edge)).toList();
    List<Write> writes = new ArrayList<>();
    long timeMillis = visitEdges(visits, keys, nextKeys, writes);

    List<Event> history = new ArrayList<>(List.of(new Preload(canaries.prefix(), List.of())));
    history.addAll(memory.listWrites(Stream.concat(keys.stream(), nextKeys.stream()).toList()));
    CheckReport earlier = checkHistory(history);
    history.addAll(writes);
    visits.forEach(visit -> history.addAll(visit.reads));
    writes.forEach(memory::addWrite);
    CheckReport report = checkHistory(history);
    RoundRecord round =
        RoundRecord.create(
            timeMillis,
            group,
            visits,
            writes,
            RoundRecord.Verdict.create(
                report, earlier, report.isValid() ? null : log.saveHistory(timeMillis, history)));
    report.violations().stream()
        .limit(1)
        .forEach(
            first ->
                LOGGER.error(
                    "Violation of {}: {}", first.promise().getLabel(), first.description()));
    metrics.addRound(round);
    log.appendRecord(round);
  }

  /** Adds the writes to {@code writes}, and returns the Unix time at which they had ended. */
  private long visitEdges(
      List<EdgeVisit> visits, List<String> keys, List<String> nextKeys, List<Write> writes)
      throws InterruptedException {
    CountDownLatch firstReads = new CountDownLatch(visits.size());
    CompletableFuture<@Nullable Write> followed = new CompletableFuture<>();
    List<Future<?>> tasks = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (EdgeVisit visit : visits) {
        tasks.add(
            threads.submit(
                () -> {
                  visit.readEach(keys);
                  firstReads.countDown();
                  Write write = followed.get();
                  if (write != null) {
                    visit.followWrite(write, keys);
                  }
                  visit.readEach(nextKeys);
                  return visit;
                }));
      }
      try {
        var _ = firstReads.await(FIRST_READS_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        for (String key : keys) {
          writes.add(client.writeKey(key, listVersions(writes)));
        }
      } finally {
        followed.complete(RoundRecord.findLastAcknowledged(writes));
      }
      long timeMillis = System.currentTimeMillis();
      for (Future<?> task : tasks) {
        task.get();
      }
      return timeMillis;
    } catch (ExecutionException e) {
      throw new IllegalStateException("the visit of an edge failed", e.getCause());
    }
  }

  private static List<Version> listVersions(List<Write> writes) {
    return writes.stream()
        .map(write -> write.items().getFirst().version())
        .filter(Objects::nonNull)
        .toList();
  }

  private static CheckReport checkHistory(List<Event> history) {
    HistoryChecker checker = new HistoryChecker();
    history.forEach(checker);
    return checker.check();
  }
}
