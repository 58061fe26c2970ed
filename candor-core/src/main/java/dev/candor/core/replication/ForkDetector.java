package dev.candor.core.replication;

import dev.candor.core.replication.BranchList.Branch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a replica may exchange a call with a peer (journal/forks.md). Thread-safe.
 *
 * <p>A replica lists only committed branches. It lists one at the latest when it applies that
 * commit, or before it takes an entry or a snapshot from a leader that lists it. While no committed
 * entry is lost, Raft thus guarantees all that {@link #findFork} requires:
 *
 * <ul>
 *   <li>Of two lists, one is a prefix of the other.
 *   <li>A log that has passed a branch's entry, by its last term or its commit index, contains it.
 * </ul>
 */
public final class ForkDetector {
  /** This replica's Raft log. */
  public interface Log {
    /** Returns the term of the last entry, which may be that of the snapshot. */
    long getLastTerm();

    long getCommitIndex();

    long getSnapshotTerm();

    /** Returns the term of the entry at {@code index}, or 0 if that is absent or purged. */
    long findTerm(long index);
  }

  private final int ownIndex;
  private final Supplier<BranchList> ownList;
  private final Map<Integer, BranchList> peerLists = new ConcurrentHashMap<>();

  public ForkDetector(int ownIndex, Supplier<BranchList> ownList) {
    this.ownIndex = ownIndex;
    this.ownList = ownList;
  }

  /**
   * Records a peer's list, and describes the fork that forbids a call with that peer, if any.
   *
   * @param log null if the log is unreadable
   */
  public @Nullable String findFork(int peerIndex, BranchList peerList, @Nullable Log log) {
    peerLists.put(peerIndex, peerList);
    BranchList own = ownList.get();
    if (own.contradicts(peerList)) {
      return describeFork(ownIndex, own, peerIndex, peerList);
    }
    if (!peerList.isExtensionOf(own)) {
      return null;
    }
    // A replica that precedes both sides of a fork would give either one a majority.
    for (Map.Entry<Integer, BranchList> other : peerLists.entrySet()) {
      if (own.isPrefixOf(other.getValue()) && other.getValue().contradicts(peerList)) {
        return describeFork(other.getKey(), other.getValue(), peerIndex, peerList);
      }
    }
    for (int index = own.size(); log != null && index < peerList.size(); index++) {
      Branch branch = peerList.branches().get(index);
      // A snapshot may have replaced the entry meanwhile, but only after its branch was listed.
      if (hasBypassed(log, branch) && !ownList.get().branches().contains(branch)) {
        return "replica %d has %s, which began at log index %d, but replica %d has continued without it"
            .formatted(peerIndex, branch, branch.index(), ownIndex);
      }
    }
    return null;
  }

  private static boolean hasBypassed(Log log, Branch branch) {
    return (log.getLastTerm() > branch.term() || log.getCommitIndex() >= branch.index())
        && log.findTerm(branch.index()) != branch.term()
        && log.getSnapshotTerm() != branch.term();
  }

  private static String describeFork(
      int firstIndex, BranchList first, int secondIndex, BranchList second) {
    int index = 0;
    while (first.branches().get(index).equals(second.branches().get(index))) {
      index++;
    }
    return "replica %d has %s, where replica %d has %s"
        .formatted(
            firstIndex, first.branches().get(index), secondIndex, second.branches().get(index));
  }
}
