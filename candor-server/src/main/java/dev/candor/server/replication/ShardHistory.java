package dev.candor.server.replication;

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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps replicas of different histories apart. Raft compares logs by term and index alone, so a
 * directory of another cluster, or from before a restore, would otherwise overwrite the others or
 * pass as their equal. Thread-safe.
 *
 * <p>Only replicas with the same history ID exchange calls. One without an ID adopts that of a
 * majority, or the only one among all the others, but never one of another cluster. If none of them
 * has one, replica 0 creates it.
 */
public final class ShardHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHistory.class);

  private final StoreIdentity identity;

  private final int ownIndex;
  private final int replicaCount;
  private final long runId = StoreIdentity.createId();
  private final Map<Integer, HistoryClaim> peerClaims = new ConcurrentHashMap<>();
  private final Map<Integer, Long> replacedRunIds = new HashMap<>();
  private final Set<Integer> duplicatedIndexes = new HashSet<>();

  ShardHistory(StoreIdentity identity, int ownIndex, int replicaCount) {
    this.identity = identity;

    this.ownIndex = ownIndex;
    this.replicaCount = replicaCount;
  }

  HistoryClaim getClaim() {
    return HistoryClaim.create(runId, identity);
  }

  /** Describes a replica whose latest claim conflicts with this one's, if there is one. */
  public Optional<String> findConflict() {
    return peerClaims.keySet().stream()
        .flatMap(index -> findConflict(index).stream())
        .findFirst()
        .or(this::findUnconfirmedHistory);
  }

  private Optional<String> findUnconfirmedHistory() {
    HistoryClaim own = getClaim();
    return peerClaims.entrySet().stream()
        .filter(peer -> own.historyId() == 0 && own.clusterId() == 0)
        .filter(peer -> peer.getValue().historyId() != 0 && !peer.getValue().isAdoptableBy(own))
        .map(
            peer ->
                "replica %d holds %s, but no node has confirmed that this is the cluster of replica %d"
                    .formatted(peer.getKey(), peer.getValue().describeHistory(), ownIndex))
        .findFirst();
  }

  Optional<String> findConflict(int peerIndex) {
    HistoryClaim own = getClaim();
    return Optional.ofNullable(peerClaims.get(peerIndex))
        .filter(peer -> own.excludes(peer) || peer.excludes(own))
        .map(
            peer ->
                ("replica %d holds %s, but replica %d holds %s; one data directory belongs to another"
                        + " cluster or to another restore. Start that replica on its own directory or on an empty one")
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
    if (claim.historyId() != 0 && claim.historyId() == getClaim().historyId()) {
      identity.saveOrigins();
    }
    if (!claim.equals(previous)) {
      findConflict(peerIndex)
          .ifPresent(conflict -> LOGGER.error("Refusing a replica: {}", conflict));
    }
  }

  private void selectHistory() throws IOException {
    Map<Long, List<HistoryClaim>> claimsById =
        peerClaims.values().stream()
            .filter(claim -> claim.historyId() != 0)
            .collect(Collectors.groupingBy(HistoryClaim::historyId));
    boolean hasAllClaims = peerClaims.size() == replicaCount - 1;
    if (hasAllClaims && claimsById.isEmpty() && ownIndex == 0) {
      saveHistory(
          StoreIdentity.createId(),
          Stream.concat(Stream.of(getClaim()), peerClaims.values().stream())
              .map(HistoryClaim::upgradeId)
              .filter(id -> id != 0)
              .toList());
    }
    for (List<HistoryClaim> claims : claimsById.values()) {
      HistoryClaim claim = claims.getFirst();
      boolean isDetermined =
          claims.size() > replicaCount / 2 || (hasAllClaims && claimsById.size() == 1);
      if (isDetermined && claim.isAdoptableBy(getClaim()) && !claim.excludes(getClaim())) {
        saveHistory(claim.historyId(), claim.upgradedReplicas());
        return;
      }
    }
  }

  private void saveHistory(long historyId, List<Long> upgradedReplicas) throws IOException {
    identity.saveIds(
        Map.of(
            StoreIdentity.Field.HISTORY_ID,
            List.of(historyId),
            StoreIdentity.Field.UPGRADED_REPLICAS,
            upgradedReplicas,
            StoreIdentity.Field.UPGRADE_ID,
            List.of()));
    LOGGER.info("This replica belongs to {}", getClaim().describeHistory());
  }
}
