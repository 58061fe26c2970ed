package dev.candor.checker;

import dev.candor.checker.History.KeyWrite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reconstructs the versions of one key and checks integrity. Acknowledged writes name their
 * versions. Every other served version must be explained by a write whose version was unknown, by a
 * preload or by an accepted loss.
 */
final class KeyTimeline {
  /**
   * A change of the key.
   *
   * @param minVersion the lowest version that it can have; a read below it misses the change
   * @param maxVersion the highest version that it can have; a past that includes it has the change
   * @param bindingNanos its acknowledgement or, without one, the end of the first read that saw it
   */
  record Change(
      long minVersion,
      long maxVersion,
      long bodyHash,
      long bindingNanos,
      @Nullable KeyWrite write) {}

  private final History history;
  private final Findings findings;
  private final DependencyGraph graph;
  private final String key;
  private final int shard;
  private final NavigableMap<Long, Change> changes = new TreeMap<>();
  private final Map<Long, List<KeyWrite>> unversionedWritesByHash = new HashMap<>();
  private final Set<KeyWrite> boundWrites = new HashSet<>();
  private final List<KeyWrite> writes;
  private final int[] servedInputs;

  KeyTimeline(
      History history,
      Findings findings,
      DependencyGraph graph,
      int keyId,
      List<KeyWrite> writes,
      int[] servedInputs) {
    this.history = history;
    this.findings = findings;
    this.graph = graph;
    this.key = history.keys.getName(keyId);
    this.shard = history.getKeyShard(keyId);
    this.writes = writes;
    this.servedInputs = servedInputs;
  }

  /** Checks every served input and returns the changes, ordered by {@code minVersion}. */
  List<Change> resolveChanges() {
    writes.forEach(this::addWrite);
    NavigableMap<Long, Integer> firstInputs = new TreeMap<>();
    for (int input : servedInputs) {
      firstInputs.merge(
          history.inputVersions.getLong(input),
          input,
          (left, right) -> getServedNanos(left) <= getServedNanos(right) ? left : right);
    }
    firstInputs.values().forEach(this::inferChange);
    for (int input : servedInputs) {
      findings.addCase(
          Promise.INTEGRITY,
          isExplained(input),
          getServedNanos(input),
          () -> history.describeInput(input) + ", which no write invoked by then produced");
    }
    List<Change> resolved = new ArrayList<>(changes.values());
    resolved.addAll(boundCommits(firstInputs));
    resolved.sort(Comparator.comparingLong(Change::minVersion));
    return resolved;
  }

  /** Checks that no write is ordered below one that was acknowledged before it began. */
  void checkWriteOrder() {
    if (!history.isOwnShard.test(shard)) {
      return;
    }
    Change latest = null;
    long latestInvokedNanos = Long.MIN_VALUE;
    for (Change change : changes.values()) {
      KeyWrite write = change.write();
      if (write == null) {
        continue;
      }
      if (write.outcome() != Write.Outcome.INDETERMINATE) {
        long lowerVersion = latest == null ? 0 : latest.minVersion();
        findings.addCase(
            Promise.DURABILITY,
            write.completedNanos() >= latestInvokedNanos,
            latestInvokedNanos,
            () ->
                "write of %s got version %s although %s was acknowledged before it began"
                    .formatted(
                        key,
                        PackedVersions.unpack(shard, lowerVersion),
                        PackedVersions.unpack(shard, change.minVersion())));
      }
      if (write.invokedNanos() > latestInvokedNanos) {
        latest = change;
        latestInvokedNanos = write.invokedNanos();
      }
    }
  }

  private void addWrite(KeyWrite write) {
    long version = write.version();
    if (write.outcome() != Write.Outcome.ACKNOWLEDGED) {
      unversionedWritesByHash.computeIfAbsent(write.bodyHash(), _ -> new ArrayList<>()).add(write);
      return;
    }
    Change previous =
        changes.put(
            version, new Change(version, version, write.bodyHash(), write.completedNanos(), write));
    if (history.isOwnShard.test(shard)) {
      findings.addCase(
          Promise.INTEGRITY,
          previous == null || previous.bodyHash() == write.bodyHash(),
          write.completedNanos(),
          () ->
              "two bodies of %s were acknowledged as version %s"
                  .formatted(key, PackedVersions.unpack(shard, version)));
    }
    graph.addDependencies(shard, version, write.after());
  }

  private boolean isExplained(int input) {
    long version = history.inputVersions.getLong(input);
    long bodyHash = history.inputHashes.getLong(input);
    Map.Entry<Long, Change> entry = changes.floorEntry(version);
    if (entry == null) {
      return bodyHash == Item.ABSENT;
    }
    KeyWrite write = entry.getValue().write();
    return entry.getValue().bodyHash() == bodyHash
        && (bodyHash == Item.ABSENT || entry.getKey() == version)
        && (write == null || write.invokedNanos() <= getServedNanos(input));
  }

  /** Adds the change that explains {@code input}, the first to return its version, if any can. */
  private void inferChange(int input) {
    long version = history.inputVersions.getLong(input);
    if (isExplained(input) || changes.containsKey(version)) {
      return;
    }
    long bodyHash = history.inputHashes.getLong(input);
    long servedNanos = getServedNanos(input);
    Map.Entry<Long, Change> previous = changes.floorEntry(version);
    List<KeyWrite> sameBodyWrites =
        unversionedWritesByHash.getOrDefault(bodyHash, new ArrayList<>());
    // A 404 may carry any version after its delete, which follows the previous change.
    long minVersion = bodyHash == Item.ABSENT && previous != null ? previous.getKey() + 1 : version;
    KeyWrite deleted =
        bodyHash == Item.ABSENT && previous != null ? previous.getValue().write() : null;
    List<KeyWrite> candidates =
        sameBodyWrites.stream()
            .filter(write -> write.outcome() != Write.Outcome.REJECTED)
            .filter(write -> write.invokedNanos() <= servedNanos)
            .filter(write -> deleted == null || canFollow(write, deleted))
            .sorted(Comparator.comparingLong(KeyWrite::invokedNanos))
            .toList();
    boolean isRestored = followsAcceptedLoss(version, servedNanos) && wasBodyOfKey(bodyHash);
    if (candidates.isEmpty()
        && !isRestored
        && !(sameBodyWrites.isEmpty() && isPreloaded(version, previous))) {
      return;
    }
    KeyWrite write = candidates.size() == 1 && !isRestored ? candidates.getFirst() : null;
    long bindingNanos = servedNanos;
    if (write != null) {
      graph.addDependencies(shard, version, write.after());
      if (write.outcome() == Write.Outcome.COMMITTED && boundWrites.add(write)) {
        bindingNanos = write.completedNanos();
      }
    }
    if (bodyHash == Item.ABSENT
        && !candidates.isEmpty()
        && candidates.stream().allMatch(each -> each.outcome() == Write.Outcome.INDETERMINATE)) {
      // One timed-out delete explains one disappearance.
      sameBodyWrites.remove(candidates.getLast());
    }
    changes.put(minVersion, new Change(minVersion, version, bodyHash, bindingNanos, write));
  }

  private static boolean canFollow(KeyWrite write, KeyWrite earlier) {
    return write.outcome() == Write.Outcome.INDETERMINATE
        || write.completedNanos() >= earlier.invokedNanos();
  }

  /**
   * Returns a change for each commit, even one that nobody read: its version is above every version
   * of the key that was known before it began.
   */
  private List<Change> boundCommits(Map<Long, Integer> firstInputs) {
    List<KeyWrite> commits =
        writes.stream().filter(write -> write.outcome() == Write.Outcome.COMMITTED).toList();
    if (commits.isEmpty()) {
      return List.of();
    }
    NavigableMap<Long, Long> highestByTime = new TreeMap<>();
    firstInputs.forEach(
        (version, input) -> highestByTime.merge(getServedNanos(input), version, Math::max));
    changes.forEach(
        (version, change) -> highestByTime.merge(change.bindingNanos(), version, Math::max));
    long highest = PackedVersions.UNKNOWN;
    for (Map.Entry<Long, Long> entry : highestByTime.entrySet()) {
      highest = Math.max(highest, entry.getValue());
      entry.setValue(highest);
    }
    List<Change> bounds = new ArrayList<>();
    for (KeyWrite commit : commits) {
      Map.Entry<Long, Long> known = highestByTime.lowerEntry(commit.invokedNanos());
      long maxVersion = PackedVersions.NEVER;
      if (commit.version() != PackedVersions.UNKNOWN) {
        maxVersion = commit.version();
        graph.addDependencies(shard, maxVersion, commit.after());
      }
      long minVersion = known == null ? 0 : known.getValue() + 1;
      bounds.add(
          new Change(minVersion, maxVersion, commit.bodyHash(), commit.completedNanos(), commit));
    }
    return List.copyOf(bounds);
  }

  private boolean isPreloaded(long version, Map.@Nullable Entry<Long, Change> previous) {
    for (Preload preload : history.preloads) {
      boolean isCovered =
          preload.through().isEmpty()
              ? previous == null || previous.getValue().write() == null
              : preload.through().stream()
                  .anyMatch(end -> end.shard() == shard && version <= PackedVersions.pack(end));
      if (isCovered && key.startsWith(preload.keyPrefix())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an accepted loss can have issued {@code version}, before any later write. */
  private boolean followsAcceptedLoss(long version, long servedNanos) {
    Map.Entry<Long, Change> previous = changes.floorEntry(version);
    KeyWrite write = previous == null ? null : previous.getValue().write();
    return history.faults.stream()
        .filter(fault -> fault.kind() == Fault.Kind.ACCEPT_LOSS)
        .filter(fault -> fault.requestedNanos() <= servedNanos)
        .filter(fault -> write == null || write.invokedNanos() <= fault.recoveredNanos())
        .flatMap(fault -> history.nodes.values().stream().filter(fault::hasTarget))
        .anyMatch(node -> Objects.equals(node.shard(), shard));
  }

  private boolean wasBodyOfKey(long bodyHash) {
    return bodyHash == Item.ABSENT
        || isPreloaded(0, null)
        || writes.stream()
            .anyMatch(
                write -> write.bodyHash() == bodyHash && write.outcome() != Write.Outcome.REJECTED);
  }

  private long getServedNanos(int input) {
    return history.readCompletions.getLong(history.inputReads.getInt(input));
  }
}
