package dev.candor.cli.auditor;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.candor.checker.CheckReport.Tally;
import dev.candor.checker.Promise;
import dev.candor.server.admin.Json;
import dev.candor.server.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds up the rounds of a period. It holds one day's records at a time. */
final class ReportReader {
  private static final int MAX_VIOLATION_COUNT = 20;
  private static final int DATE_LENGTH = "2027-01-31".length();

  private final Map<Promise, Tally> promises = new EnumMap<>(Promise.class);
  private final List<AuditReport.Example> violations = new ArrayList<>();
  private final SortedMap<Long, Long> countsByWindowMillis = new TreeMap<>();
  private final SortedSet<String> failedEdges = new TreeSet<>();

  /** For each number of groups, the most edges that were checked in one round of each group. */
  private final Map<Integer, Map<Integer, Integer>> checkedCounts = new HashMap<>();

  private RoundRecord.Counts counts = new RoundRecord.Counts(0, 0, 0, 0, 0);
  private @Nullable String slowestEdge;
  private int listedEdgeCount;
  private long roundCount;
  private long damagedCount;

  private ReportReader() {
    RoundRecord.PROMISES.forEach(promise -> promises.put(promise, new Tally(0, 0)));
  }

  /** Reports on the rounds from {@code from}, or else from the first one, until {@code to}. */
  static AuditReport readReport(Path directory, @Nullable Instant from, Instant to)
      throws IOException {
    ReportReader reader = new ReportReader();
    long toMillis = to.toEpochMilli();
    long firstMillis = from == null ? 0 : from.toEpochMilli();
    Long fromMillis = from == null ? null : firstMillis;
    GapFinder gaps = new GapFinder(from == null ? toMillis : firstMillis);
    for (List<Path> files : listFilesByDate(directory, firstMillis, toMillis)) {
      for (RoundRecord round : reader.readRounds(files)) {
        if (round.timeMillis() >= firstMillis && round.timeMillis() <= toMillis) {
          if (fromMillis == null) {
            fromMillis = round.timeMillis();
            gaps = new GapFinder(fromMillis);
          }
          reader.addRound(round);
          gaps.addRound(round);
        }
      }
    }
    return reader.createReport(fromMillis == null ? toMillis : fromMillis, toMillis, gaps);
  }

  private static List<List<Path>> listFilesByDate(Path directory, long fromMillis, long toMillis)
      throws IOException {
    Path rounds = directory.resolve(AuditLog.ROUNDS_DIRECTORY);
    ConfigException.require(
        Files.isDirectory(rounds), "--audit-dir", "'candor audit run' has not used " + directory);
    try (Stream<Path> files = Files.list(rounds)) {
      String firstDate = AuditLog.getDate(fromMillis).toString();
      String lastDate = AuditLog.getDate(toMillis).toString();
      return List.copyOf(
          files
              .filter(
                  file -> file.getFileName().toString().matches("[\\d-]{10}\\.run-\\d+\\.jsonl"))
              .filter(file -> getDate(file).compareTo(firstDate) >= 0)
              .filter(file -> getDate(file).compareTo(lastDate) <= 0)
              .collect(
                  Collectors.groupingBy(ReportReader::getDate, TreeMap::new, Collectors.toList()))
              .values());
    }
  }

  private static String getDate(Path file) {
    return file.getFileName().toString().substring(0, DATE_LENGTH);
  }

  /** Skips what follows a file's last line end: a record that is being written, or was torn. */
  private List<RoundRecord> readRounds(List<Path> files) throws IOException {
    List<RoundRecord> rounds = new ArrayList<>();
    for (Path file : files) {
      String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        parseRound(line).ifPresentOrElse(rounds::add, () -> damagedCount++);
      }
    }
    rounds.sort(Comparator.comparingLong(RoundRecord::timeMillis));
    return rounds;
  }

  private static Optional<RoundRecord> parseRound(String line) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(line, RoundRecord.class));
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }

  private void addRound(RoundRecord round) {
    roundCount++;
    counts = counts.add(round.counts());
    failedEdges.addAll(round.failedEdges());
    listedEdgeCount = Math.max(listedEdgeCount, round.listedEdgeCount());
    checkedCounts
        .computeIfAbsent(round.groupCount(), _ -> new HashMap<>())
        .merge(round.group(), round.checkedEdgeCount(), Math::max);
    if (!round.windowsMillis().isEmpty()
        && (countsByWindowMillis.isEmpty()
            || Collections.max(round.windowsMillis()) > countsByWindowMillis.lastKey())) {
      slowestEdge = round.slowestEdge();
    }
    round.windowsMillis().forEach(millis -> countsByWindowMillis.merge(millis, 1L, Long::sum));
    round.verdict().promises().forEach((key, tally) -> promises.merge(key, tally, Tally::add));
    round.verdict().violations().stream()
        .limit(violations.size() < MAX_VIOLATION_COUNT ? 1 : 0)
        .map(
            violation ->
                new AuditReport.Example(
                    Instant.ofEpochMilli(round.timeMillis()).toString(),
                    violation.promise(),
                    violation.description(),
                    round.verdict().historyFile()))
        .forEach(violations::add);
  }

  private AuditReport createReport(long fromMillis, long toMillis, GapFinder gapFinder) {
    List<AuditReport.Gap> gaps = gapFinder.finish(toMillis, roundCount > 0);
    int checkedEdgeCount =
        checkedCounts.values().stream()
            .mapToInt(byGroup -> byGroup.values().stream().mapToInt(Integer::intValue).sum())
            .max()
            .orElse(0);
    double gapShare = (double) gapFinder.getGapMillis() / Math.max(1, toMillis - fromMillis);
    return new AuditReport(
        Instant.ofEpochMilli(fromMillis).toString(),
        Instant.ofEpochMilli(toMillis).toString(),
        checkedEdgeCount == 0 ? 0 : Math.floor(1e5 * (1 - gapShare)) / 1e3,
        gaps,
        new AuditReport.Edges(
            listedEdgeCount, Math.min(listedEdgeCount, checkedEdgeCount), List.copyOf(failedEdges)),
        counts,
        slowestEdge == null
            ? null
            : new AuditReport.Window(
                findQuantile(0.5), findQuantile(0.99), findQuantile(1), slowestEdge),
        promises,
        promises.values().stream().mapToLong(Tally::violationCount).sum(),
        violations,
        damagedCount);
  }

  private long findQuantile(double quantile) {
    long totalCount = countsByWindowMillis.values().stream().mapToLong(Long::longValue).sum();
    double remainingCount = quantile * totalCount;
    for (Map.Entry<Long, Long> entry : countsByWindowMillis.entrySet()) {
      remainingCount -= entry.getValue();
      if (remainingCount <= 0) {
        return entry.getKey();
      }
    }
    return countsByWindowMillis.lastKey();
  }
}
