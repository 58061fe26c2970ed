package dev.candor.server.replication;

import dev.candor.server.config.ClusterId;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps replicas of different histories apart. Raft compares logs by term and index alone, so a
 * directory of another cluster, or from before a restore, would otherwise overwrite the others or
 * pass as their equal. Thread-safe.
 *
 * <p>Only replicas with the same history ID exchange calls. An empty one takes the history of a
 * majority, or the only one among all the others. No replica creates one; see {@link
 * StoreBootstrap}. A replica has the ID before the data, and does not pass it on meanwhile: such
 * replicas alone would elect a leader of an empty shard.
 */
public final class ShardHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHistory.class);

  private final StoreBootstrap bootstrap;
  private final String clusterId;

  private final int ownIndex;
  private final int replicaCount;
  private final long runId = StoreIdentity.createId();
  private final Map<Integer, HistoryClaim> peerClaims = new ConcurrentHashMap<>();
  private final Map<Integer, Long> replacedRunIds = new HashMap<>();
  private final Set<Integer> duplicatedIndexes = new HashSet<>();
  private volatile boolean hasEntries;

  ShardHistory(StoreBootstrap bootstrap, ClusterId clusterId, int ownIndex, int replicaCount) {
    this.bootstrap = bootstrap;
    this.clusterId = clusterId.text();
    this.ownIndex = ownIndex;
    this.replicaCount = replicaCount;
    findMissingHistory().ifPresent(LOGGER::warn);
  }

  HistoryClaim getClaim() {
    StoreIdentity identity = bootstrap.getIdentity();
    // An empty replica has no earlier list, so it would serve under the unconfirmed one.
    boolean isCopyable = (hasEntries || identity.isInitialized()) && !bootstrap.hasChangedOrigins();
    return new HistoryClaim(runId, clusterId, identity.getHistoryId(), isCopyable);
  }

  /** Records whether this replica has applied an entry or a snapshot of the shard. */
  void setHasEntries(boolean hasEntries) throws IOException {
    this.hasEntries = hasEntries;
    if (hasEntries) {
      bootstrap.getIdentity().clearInitialized();
    }
  }

  /** Describes a replica whose latest claim conflicts with this one's, or a missing history. */
  public Optional<String> findConflict() {
    return peerClaims.keySet().stream()
        .flatMap(index -> findConflict(index).stream())
        .findFirst()
        .or(this::findMissingHistory);
  }

  private Optional<String> findMissingHistory() {
    return bootstrap.getIdentity().hasHistory()
        ? Optional.empty()
        : Optional.of(
            "replica %d has an empty data directory, and waits to copy the shard from the other replicas. If none of them has it, mount their disks, or run 'candor store restore'. For a new shard, stop replica 0 and run 'candor store init' there"
                .formatted(ownIndex));
  }

  Optional<String> findConflict(int peerIndex) {
    HistoryClaim own = getClaim();
    return Optional.ofNullable(peerClaims.get(peerIndex))
        .filter(own::conflictsWith)
        .map(
            peer ->
                ("replica %d holds %s, but replica %d holds %s; one data directory belongs to another"
                        + " cluster or to another restore or initialization. Start that replica on its own directory or on an empty one")
                    .formatted(peerIndex, peer.describeHistory(), ownIndex, own.describeHistory()));
  }

  /** Records a peer's claim, and stores a history ID as soon as the claims determine one. */
  synchronized void addClaim(int peerIndex, HistoryClaim claim) throws IOException {
    HistoryClaim previous = peerClaims.put(peerIndex, claim);
    if (previous != null && previous.runId() != claim.runId()) {
      // A run that has ended does not return.
      Long replacedRunId = replacedRunIds.put(peerIndex, previous.runId());
      if (Objects.equals(replacedRunId, claim.runId()) && duplicatedIndexes.add(peerIndex)) {
        LOGGER.error("Two running origins claim to be replica {} of this shard", peerIndex);
      }
    }
    if (getClaim().historyId() == 0) {
      selectHistory();
    }

    if (!claim.equals(previous)) {
      findConflict(peerIndex)
          .ifPresent(conflict -> LOGGER.error("Refusing a replica: {}", conflict));
    }
  }

  private void selectHistory() throws IOException {
    List<HistoryClaim> ownClusterClaims =
        peerClaims.values().stream().filter(claim -> claim.clusterId().equals(clusterId)).toList();
    Map<Long, List<HistoryClaim>> claimsById =
        ownClusterClaims.stream()
            .filter(claim -> claim.historyId() != 0)
            .collect(Collectors.groupingBy(HistoryClaim::historyId));
    boolean isOnlyHistory = ownClusterClaims.size() == replicaCount - 1 && claimsById.size() == 1;
    for (List<HistoryClaim> claims : claimsById.values()) {
      if ((isOnlyHistory || claims.size() > replicaCount / 2)
          && claims.stream().anyMatch(HistoryClaim::isCopyable)) {
        bootstrap.getIdentity().saveHistoryId(claims.getFirst().historyId());
        LOGGER.info("This replica belongs to {}", getClaim().describeHistory());
      }
    }
  }
}
