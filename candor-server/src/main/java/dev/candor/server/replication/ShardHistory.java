package dev.candor.server.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.replication.Quorum;
import dev.candor.server.config.ClusterId;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.util.Comparator;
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
 * <p>Only replicas with the same history ID exchange calls. An empty one takes a history whose
 * newest set lists it: that of a majority of the voters, or the only one among all the others. No
 * replica creates one; see {@link StoreBootstrap}. A replica has the ID before the data, and does
 * not pass it on meanwhile: such replicas alone would elect a leader of an empty shard.
 */
final class ShardHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHistory.class);

  private static final int MAX_CLAIM_COUNT = 64;

  private final StoreBootstrap bootstrap;
  private final String clusterId;

  private final ShardMembers members;
  private final long runId = StoreIdentity.createId();
  private final Map<Address, HistoryClaim> peerClaims = new ConcurrentHashMap<>();
  private final Map<Address, Long> replacedRunIds = new HashMap<>();
  private final Set<Address> duplicatedAddresses = new HashSet<>();
  private volatile boolean hasEntries;

  ShardHistory(StoreBootstrap bootstrap, ClusterId clusterId, ShardMembers members) {
    this.bootstrap = bootstrap;
    this.clusterId = clusterId.text();
    this.members = members;
    findMissingHistory().ifPresent(LOGGER::warn);
  }

  HistoryClaim getClaim() {
    StoreIdentity identity = bootstrap.getIdentity();
    // An empty replica has no earlier list, so it would serve under the unconfirmed one.
    boolean isCopyable = (hasEntries || identity.isInitialized()) && !bootstrap.hasChangedOrigins();
    return new HistoryClaim(
        runId, clusterId, members.getOwnEndpoints(), members.getSet(), isCopyable);
  }

  /** Records whether this replica has applied an entry or a snapshot of the shard. */
  void setHasEntries(boolean hasEntries) throws IOException {
    this.hasEntries = hasEntries;
    if (hasEntries) {
      bootstrap.getIdentity().clearInitialized();
    }
  }

  /** Describes a replica whose latest claim conflicts with this one's, or a missing history. */
  Optional<String> findConflict() {
    return findExclusion()
        .or(
            () ->
                members.getSet().listAddresses().stream()
                    .flatMap(address -> findConflict(address).stream())
                    .findFirst())
        .or(this::findMissingHistory);
  }

  /** Explains that the newest known set does not list this origin, if that is so. */
  Optional<String> findExclusion() {
    Replica own = members.getOwnEndpoints();
    ReplicaSet set =
        members.getSet().historyId() != 0
            ? members.getSet()
            : findNewestSet(listOwnClusterClaims())
                .filter(newest -> newest.version() > 0)
                .orElse(members.getSet());
    return set.findByEndpoints(own) != null
        ? Optional.empty()
        : Optional.of(
            "%s, with replication port %d, %s shard %d, whose replicas are %s. Stop this origin, or add it with 'candor shard add-replica %1$s'"
                .formatted(
                    own.address(),
                    own.replicationPort(),
                    set.wasRemoved(own.address()) ? "was removed from" : "is no replica of",
                    set.shard(),
                    set.listAddresses()));
  }

  private Optional<String> findMissingHistory() {
    return bootstrap.getIdentity().hasHistory()
        ? Optional.empty()
        : Optional.of(
            "replica %d has an empty data directory, and waits to copy the shard from the other replicas. If none of them has it, mount their disks, or run 'candor store restore'. For a new shard, stop replica 0 and run 'candor store init' there"
                .formatted(members.getOwnIndex()));
  }

  Optional<String> findConflict(Address address) {
    HistoryClaim own = getClaim();
    return Optional.ofNullable(peerClaims.get(address))
        .filter(own::conflictsWith)
        .map(
            peer ->
                ("%s holds %s, but %s holds %s; one data directory belongs to another"
                        + " cluster or to another restore or initialization. Start that replica on its own directory or on an empty one")
                    .formatted(
                        describeOrigin(address),
                        peer.describeHistory(),
                        describeOrigin(own.sender().address()),
                        own.describeHistory()));
  }

  /** Records a peer's claim, and stores a history ID as soon as the claims determine one. */
  synchronized void addClaim(HistoryClaim claim) throws IOException {
    if (peerClaims.size() >= MAX_CLAIM_COUNT) {
      peerClaims.keySet().retainAll(members.getSet().listAddresses());
    }
    Address address = claim.sender().address();
    HistoryClaim previous = peerClaims.put(address, claim);
    if (previous != null && previous.runId() != claim.runId()) {
      // A run that has ended does not return.
      Long replacedRunId = replacedRunIds.put(address, previous.runId());
      if (Objects.equals(replacedRunId, claim.runId()) && duplicatedAddresses.add(address)) {
        LOGGER.error("Two running origins claim to be {} of this shard", describeOrigin(address));
      }
    }
    if (getClaim().historyId() == 0) {
      selectHistory();
    }

    if (!claim.equals(previous)) {
      findConflict(address).ifPresent(conflict -> LOGGER.error("Refusing a replica: {}", conflict));
    }
  }

  private String describeOrigin(Address address) {
    Replica replica = members.getSet().findByAddress(address);
    return replica == null ? address.toString() : "replica " + replica.id();
  }

  private List<HistoryClaim> listOwnClusterClaims() {
    return peerClaims.values().stream()
        .filter(claim -> claim.clusterId().equals(clusterId))
        .toList();
  }

  private static Optional<ReplicaSet> findNewestSet(List<HistoryClaim> claims) {
    return claims.stream()
        .map(HistoryClaim::set)
        .max(Comparator.comparingLong(ReplicaSet::version));
  }

  private void selectHistory() throws IOException {
    List<HistoryClaim> ownClusterClaims = listOwnClusterClaims();
    Map<Long, List<HistoryClaim>> claimsById =
        ownClusterClaims.stream()
            .filter(claim -> claim.historyId() != 0)
            .collect(Collectors.groupingBy(HistoryClaim::historyId));
    for (List<HistoryClaim> claims : claimsById.values()) {
      ReplicaSet set = findNewestSet(claims).orElseThrow();
      Replica self = set.findByEndpoints(members.getOwnEndpoints());
      if (self == null || (set.version() == 0 && !set.hasMembersOf(members.getSet()))) {
        continue;
      }
      Quorum quorum = Quorum.create(set, self);
      List<HistoryClaim> voterClaims =
          ownClusterClaims.stream()
              .filter(claim -> set.listVoters().stream().anyMatch(claim.sender()::hasEndpointsOf))
              .toList();
      List<HistoryClaim> supporting = voterClaims.stream().filter(claims::contains).toList();
      boolean isOnlyHistory =
          voterClaims.size() == quorum.votingPeerIds().size()
              && voterClaims.stream()
                  .allMatch(claim -> claim.historyId() == 0 || claims.contains(claim));
      if ((isOnlyHistory || supporting.size() >= quorum.getMajority())
          && supporting.stream().anyMatch(HistoryClaim::isCopyable)) {
        members.joinHistory(set);
        LOGGER.info("This replica belongs to {}", getClaim().describeHistory());
        return;
      }
    }
  }
}
