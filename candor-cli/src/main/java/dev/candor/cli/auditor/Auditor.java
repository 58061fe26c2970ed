package dev.candor.cli.auditor;

import dev.candor.checker.Write;
import dev.candor.cli.auditor.EdgeList.Group;
import dev.candor.cli.auditor.Progress.PlannedWrite;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a round at each group of edges in turn. A round reads two keys, replaces them with a cause
 * and its effect, and follows those at each edge.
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
  private final RoundChecker checker;
  private Progress progress = new Progress(0, 0, List.of());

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
    checker = new RoundChecker(canaries.prefix());
  }

  /** Runs at least one round, and without a {@code duration} never returns. */
  void runRounds(@Nullable Duration duration) throws IOException, InterruptedException {
    long startNanos = client.readNanos();
    progress = Objects.requireNonNullElse(log.loadProgress(), progress);
    progress
        .recentWrites()
        .forEach(write -> checker.addEarlierWrite(client.describeUnknown(write)));
    EdgeList.Grouping savedGrouping = log.loadGrouping();
    if (savedGrouping != null && savedGrouping.sampleSize() == sampleSize) {
      edges.restoreGrouping(savedGrouping);
    }
    LOGGER.info("Auditing {} shards with keys below {}", canaries.shardCount(), canaries.prefix());
    while (true) {
      long nextNanos = client.readNanos() + ROUND_INTERVAL_NANOS;
      List<Group> groups = edges.listGroups(sampleSize);
      EdgeList.Grouping grouping = edges.getGrouping(sampleSize);
      if (!grouping.equals(savedGrouping)) {
        log.saveGrouping(grouping);
        savedGrouping = grouping;
      }
      // A position in the list would skip or repeat a group whenever an earlier one is empty.
      Group group =
          groups.stream()
              .filter(candidate -> candidate.index() >= progress.nextIndex())
              .findFirst()
              .orElse(groups.getFirst());
      progress = progress.startRound(group.index());
      runRound(group, progress.cycle());
      progress = progress.finishRound();
      log.saveProgress(progress);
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
    List<PlannedWrite> planned = keys.stream().map(PlannedWrite::create).toList();
    progress = progress.withWrites(planned);
    log.saveProgress(progress);
    List<Write> writes = new ArrayList<>();
    long timeMillis = visitEdges(visits, planned, nextKeys, writes);

    RoundChecker.Result result =
        checker.checkRound(
            Stream.concat(keys.stream(), nextKeys.stream()).toList(),
            writes,
            visits.stream().flatMap(visit -> visit.reads.stream()).toList());
    RoundRecord.Verdict verdict =
        result.toVerdict(
            result.report().isValid() ? null : log.saveHistory(timeMillis, result.history()));
    RoundRecord round = RoundRecord.create(timeMillis, group, visits, writes, verdict);
    verdict.violations().stream()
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
      List<EdgeVisit> visits, List<PlannedWrite> planned, List<String> nextKeys, List<Write> writes)
      throws InterruptedException {
    List<String> keys = planned.stream().map(PlannedWrite::key).toList();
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
        for (PlannedWrite write : planned) {
          writes.add(client.writeKey(write, listVersions(writes)));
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
}
