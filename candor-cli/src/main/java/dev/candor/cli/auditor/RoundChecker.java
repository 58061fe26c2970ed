package dev.candor.cli.auditor;

import dev.candor.checker.CheckReport;
import dev.candor.checker.CheckReport.Tally;
import dev.candor.checker.Event;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Preload;
import dev.candor.checker.Promise;
import dev.candor.checker.Read;
import dev.candor.checker.Violation;
import dev.candor.checker.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A round's events and its keys' previous writes are a complete history of those keys, which the
 * {@link HistoryChecker} judges (journal/auditor.md).
 */
final class RoundChecker {
  /**
   * The result of one round.
   *
   * @param earlier the report on the writes that previous rounds have counted
   * @param losses the writes that an accepted loss has discarded
   */
  record Result(
      List<Event> history, CheckReport report, CheckReport earlier, List<Violation> losses) {
    RoundRecord.Verdict toVerdict(@Nullable String historyFile) {
      Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
      for (Promise promise : RoundRecord.PROMISES) {
        tallies.put(
            promise,
            new Tally(
                report.getCheckedCount(promise) - earlier.getCheckedCount(promise),
                report.getViolationCount(promise) - earlier.getViolationCount(promise)));
      }
      tallies.merge(Promise.DURABILITY, new Tally(losses.size(), losses.size()), Tally::add);
      return new RoundRecord.Verdict(
          tallies,
          Stream.concat(report.violations().stream(), losses.stream()).toList(),
          historyFile);
    }
  }

  private final String keyPrefix;
  private final WriteMemory memory = new WriteMemory();

  RoundChecker(String keyPrefix) {
    this.keyPrefix = keyPrefix;
  }

  /** Adds a write of an earlier run, which no round counts. */
  void addEarlierWrite(Write write) {
    memory.addWrite(write);
  }

  /** {@code keys} are all that the round has read or written. */
  Result checkRound(List<String> keys, List<Write> writes, List<Read> reads) {
    List<Write> earlierWrites = memory.listWrites(keys);
    AcceptedLosses losses =
        AcceptedLosses.findLosses(
            Stream.concat(earlierWrites.stream(), writes.stream()).toList(), reads);
    List<Write> newWrites =
        Stream.concat(losses.writes().stream(), writes.stream())
            .sorted(Comparator.comparingLong(Write::invokedNanos))
            .toList();
    List<Event> history = new ArrayList<>(List.of(new Preload(keyPrefix, List.of())));
    history.addAll(earlierWrites);
    CheckReport earlier = checkHistory(history);
    history.addAll(newWrites);
    history.addAll(reads);
    newWrites.forEach(memory::addWrite);
    return new Result(history, checkHistory(history), earlier, losses.violations());
  }

  private static CheckReport checkHistory(List<Event> history) {
    HistoryChecker checker = new HistoryChecker();
    history.forEach(checker);
    return checker.check();
  }
}
