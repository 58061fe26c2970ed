package dev.candor.core.replication;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The replicas of an ideal Raft group with the real {@link BranchList} and {@link ForkDetector}.
 * The longest log wins the first election of each boot, as after a recovery from all reports.
 */
final class ShardModel {
  private static final Comparator<Disk> LOG_ORDER =
      Comparator.comparingLong(Disk::getLastTerm).thenComparingInt(disk -> disk.log.size());

  /** {@code time} is unique, and orders all events. {@code list} is null unless it is committed. */
  private record Entry(long term, long time, BranchList list, boolean isWrite) {}

  /**
   * One data directory. Its log keeps the entries of its snapshot, which the detector cannot see.
   */
  private static final class Disk implements ForkDetector.Log {
    List<Entry> log = new ArrayList<>(List.of(new Entry(1, 0, null, false)));
    BranchList list = BranchList.EMPTY;
    long term = 1;
    int commitIndex;
    int snapshotIndex;

    Disk createCopy() {
      Disk copy = new Disk();
      copy.log = new ArrayList<>(log);
      copy.list = list;
      copy.term = term;
      copy.snapshotIndex = snapshotIndex;
      // A start replays the log up to two entries before the last commit that a leader submitted.
      int index = log.size() - 1;
      while (index > 0 && log.get(index).list == null && !log.get(index).isWrite) {
        index--;
      }
      copy.applyThrough(Math.max(snapshotIndex, index - 2));
      return copy;
    }

    void applyThrough(int index) {
      while (commitIndex < index) {
        extendList(log.get(++commitIndex).list);
      }
    }

    void extendList(BranchList other) {
      list = other != null && other.isExtensionOf(list) ? other : list;
    }

    boolean hasEntryOf(Disk other, int index) {
      return index < log.size()
          && index < other.log.size()
          && log.get(index).equals(other.log.get(index));
    }

    @Override
    public long getLastTerm() {
      return log.getLast().term;
    }

    @Override
    public long getCommitIndex() {
      return commitIndex;
    }

    @Override
    public long getSnapshotTerm() {
      return log.get(snapshotIndex).term;
    }

    @Override
    public long findTerm(long index) {
      return index <= snapshotIndex || index >= log.size() ? 0 : log.get((int) index).term;
    }
  }

  private final SplittableRandom random;
  private final List<Disk> disks = new ArrayList<>();
  private final List<Disk> copies = new ArrayList<>(List.of(new Disk()));
  private final List<ForkDetector> detectors = new ArrayList<>();
  private final Map<Entry, Long> acknowledgementTimes = new HashMap<>();
  private Entry lastCommitted = new Disk().log.getFirst();
  private Disk leader;
  private boolean isLeaderPrepared;
  private long time;
  private int refusedCallCount;

  ShardModel(int replicaCount, long seed) {
    random = new SplittableRandom(seed);
    while (disks.size() < replicaCount) {
      disks.add(new Disk());
    }
  }

  int getRefusedCallCount() {
    return refusedCallCount;
  }

  int getAcknowledgedCount() {
    return acknowledgementTimes.size();
  }

  void rebootHosts() {
    disks.forEach(disk -> copies.add(disk.createCopy()));
    disks.replaceAll(Disk::createCopy);
  }

  /** Gives one replica an empty or old disk, if another has every committed entry. */
  void replaceRedundantDisk() {
    Disk replaced = selectElement(disks);
    if (disks.stream().anyMatch(disk -> disk != replaced && disk.log.contains(lastCommitted))) {
      disks.set(disks.indexOf(replaced), selectElement(copies).createCopy());
    }
  }

  void replaceArbitraryDisks() {
    Disk common = selectElement(copies);
    boolean isCommon = random.nextBoolean();
    disks.replaceAll(
        disk ->
            (isCommon ? common : random.nextBoolean() ? selectElement(copies) : disk).createCopy());
  }

  void emptyArbitraryDisk() {
    disks.set(random.nextInt(disks.size()), new Disk());
  }

  /** Starts all replicas, and lets each compare itself with every other. */
  String findFork() {
    detectors.clear();
    for (int index = 0; index < disks.size(); index++) {
      int ownIndex = index;
      detectors.add(new ForkDetector(index, () -> disks.get(ownIndex).list));
    }
    for (Disk disk : disks) {
      for (Disk peer : disks) {
        String fork = disk == peer ? null : findFork(disk, peer);
        if (fork != null) {
          return fork;
        }
      }
    }
    return null;
  }

  List<?> listLaterWritesMissingFromLongestLog() {
    Disk winner = Collections.max(disks, LOG_ORDER);
    return disks.stream()
        .flatMap(disk -> disk.log.stream())
        .filter(entry -> acknowledgementTimes.getOrDefault(entry, 0L) > winner.log.getLast().time)
        .filter(entry -> !winner.log.contains(entry))
        .toList();
  }

  void runUntilPowerLoss() {
    long clockTerm = random.nextLong(1_000) * BranchList.JUMP_TERMS;
    long term = Math.max(findHighestTerm() + BranchList.JUMP_TERMS, clockTerm);
    elect(Collections.max(disks, LOG_ORDER), term + random.nextLong(BranchList.JUMP_TERMS));
    for (int count = random.nextInt(random.nextBoolean() ? 12 : 300); count > 0; count--) {
      Disk disk = selectElement(disks);
      switch (random.nextInt(24)) {
        case 0 -> copies.add(disk.createCopy());
        case 1 -> disk.snapshotIndex = disk.commitIndex;
        case 2 -> tryElect(disk);
        default -> runLeader(disk);
      }
    }
  }

  private void tryElect(Disk candidate) {
    long voteCount = disks.stream().filter(disk -> LOG_ORDER.compare(candidate, disk) >= 0).count();
    if (voteCount > disks.size() / 2 && candidate.log.contains(lastCommitted)) {
      elect(candidate, findHighestTerm() + 1);
    }
  }

  private void elect(Disk winner, long term) {
    leader = winner;
    isLeaderPrepared = false;
    disks.forEach(disk -> disk.term = term);
    leader.log.add(new Entry(term, ++time, null, false));
  }

  /** Sends entries to {@code disk}, or on the leader commits one and appends the next. */
  private void runLeader(Disk disk) {
    int lastIndex = leader.log.size() - 1;
    if (disk != leader) {
      sendEntries(disk, random.nextInt(4) == 0 ? random.nextInt(lastIndex + 1) : lastIndex);
    } else if (leader.commitIndex == lastIndex) {
      BranchList list =
          isLeaderPrepared ? null : leader.list.continueIn(leader.term, lastIndex, random);
      leader.log.add(new Entry(leader.term, ++time, list, isLeaderPrepared));
      isLeaderPrepared = true;
    } else if (disks.stream().filter(each -> each.hasEntryOf(leader, lastIndex)).count()
        > disks.size() / 2) {
      leader.applyThrough(lastIndex);
      lastCommitted = leader.log.getLast();
      if (lastCommitted.isWrite) {
        acknowledgementTimes.put(lastCommitted, ++time);
      }
    }
  }

  private void sendEntries(Disk follower, int endIndex) {
    if (findFork(follower, leader) != null
        || findFork(leader, follower) != null
        || !follower.hasEntryOf(leader, follower.commitIndex)) {
      refusedCallCount++;
      return;
    }
    follower.extendList(leader.list);
    if (!follower.hasEntryOf(leader, leader.snapshotIndex)) {
      follower.log = new ArrayList<>(leader.log.subList(0, leader.snapshotIndex + 1));
      follower.applyThrough(leader.snapshotIndex);
      follower.snapshotIndex = leader.snapshotIndex;
    } else if (!follower.hasEntryOf(leader, endIndex)) {
      follower.log = new ArrayList<>(leader.log.subList(0, endIndex + 1));
    }
    if (random.nextBoolean() && follower.hasEntryOf(leader, endIndex)) {
      follower.applyThrough(Math.min(endIndex, leader.commitIndex));
    }
  }

  private String findFork(Disk disk, Disk peer) {
    return detectors.get(disks.indexOf(disk)).findFork(disks.indexOf(peer), peer.list, disk);
  }

  private long findHighestTerm() {
    return disks.stream().mapToLong(disk -> disk.term).max().orElseThrow();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
