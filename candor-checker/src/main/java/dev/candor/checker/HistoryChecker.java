package dev.candor.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Checks a history against every {@link Promise}. One thread at a time adds events, in any order;
 * {@link #check} then runs once, on all cores, and its report does not depend on their number.
 */
public final class HistoryChecker implements Consumer<Event> {
  private final Findings findings = new Findings();
  private final History history;
  private boolean isChecked;

  public HistoryChecker() {
    this(_ -> true);
  }

  /**
   * Creates one of several checkers that each get all writes. It compares writes with each other
   * only in the shards that {@code isOwnShard} selects, so that no case is counted twice.
   */
  public HistoryChecker(IntPredicate isOwnShard) {
    history = new History(findings, isOwnShard);
  }

  /**
   * Checks history files, fill logs and directories of them as one history.
   *
   * @throws IOException if a file is unreadable or malformed
   */
  public static CheckReport checkFiles(List<Path> paths) throws IOException {
    HistoryChecker checker = new HistoryChecker();
    HistoryReader.read(paths, checker);
    return checker.check();
  }

  @Override
  public void accept(Event event) {
    requireUnchecked();
    history.addEvent(event);
  }

  /** Returns the verdict. The checker cannot be used afterwards. */
  public CheckReport check() {
    requireUnchecked();
    isChecked = true;
    if (!history.listingReads.isEmpty()) {
      new ListingExpander(history, findings).expandReads();
    }
    history.checkUntaggedValues();
    new TransactionCheck(history, findings).checkReads();
    DependencyGraph graph = new DependencyGraph(history.getShardCount());
    KeyCheck keys = new KeyCheck(history, findings, graph);
    long[] replacementVersions = keys.checkKeys();
    graph.buildIndex();
    long decisiveCausalCaseCount =
        new OrderCheck(history, findings, graph, replacementVersions, keys::isRecentVersion)
            .checkEdges();
    ConnectivityCheck connectivity = new ConnectivityCheck(history, findings);
    connectivity.checkReads();
    Map<String, Long> excusedRefetchCounts = new RefetchCheck(history, findings).checkFills();
    return new CheckReport(
        history.getReadCount(),
        history.getWriteCount(),
        history.faults.size(),
        connectivity.getConnectedReadCount(),
        connectivity.getConnectedServedCount(),
        decisiveCausalCaseCount,
        findings.getTallies(),
        excusedRefetchCounts,
        findings.getExamples());
  }

  private void requireUnchecked() {
    if (isChecked) {
      throw new IllegalStateException("this HistoryChecker has already produced its report");
    }
  }
}
