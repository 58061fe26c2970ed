package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses the nodes of other clusters, and decides whether an origin may serve. Confined to the
 * mesh thread unless a method says otherwise.
 *
 * <p>Writers do not use the mesh, so a refusal does not stop a misconfigured origin from taking
 * writes. An origin is therefore in conflict from the moment that another shard or an edge
 * contradicts it, or from its start if its {@code shards} has changed, until any of those confirms
 * it. A confirmation lasts for the whole run, so a misconfigured node that starts later stops no
 * other. A probe is a handshake that an origin makes only to get a confirmation.
 */
public final class ClusterAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAdmission.class);
  private static final int PROBES_PER_ROUND = 3;
  private static final int PROBE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(2);
  private static final int MAX_PROBE_INTERVAL_SWEEPS = Sweeps.fromSeconds(8);

  private final MeshSettings settings;

  private final List<Address> otherOrigins = new ArrayList<>();
  private final List<Connection> firstProbes = new ArrayList<>();
  private final Map<Address, Integer> shardsByOriginWithOtherRules = new HashMap<>();
  private ClusterClaim baseClaim;
  private long directoryChangeCount;
  private Runnable changeListener = () -> {};
  private volatile @Nullable String conflict;

  private boolean sendsProbes;
  private boolean isProbed;
  private boolean isConfirmed;
  private boolean hasNewStore;
  private long placementFingerprint;
  private long elapsedSweeps;
  private long nextProbeSweep;

  ClusterAdmission(MeshSettings settings) {
    this.settings = settings;
    baseClaim = createClaim();
    updateOtherOrigins();
  }

  private ClusterClaim createClaim() {
    return ClusterClaim.create(
        settings.clusterId(), settings.topology(), settings.self().address());
  }

  private void followDirectory() {
    long changeCount = settings.topology().replicas().getChangeCount();
    if (changeCount != directoryChangeCount) {
      directoryChangeCount = changeCount;
      baseClaim = createClaim();
      updateOtherOrigins();
    }
  }

  private void updateOtherOrigins() {
    otherOrigins.clear();
    for (int shard = 0; shard < settings.topology().shardCount(); shard++) {
      otherOrigins.addAll(settings.topology().replicas().listContacts(shard));
    }
    otherOrigins.remove(settings.self().address());
    Collections.shuffle(otherOrigins);
    otherOrigins.sort(Comparator.comparing(this::isOwnShard));
  }

  /** Must precede the start of the transport. */
  public void setPlacementFingerprint(long placementFingerprint) {
    this.placementFingerprint = placementFingerprint;
  }

  /**
   * Makes an origin probe the others. Must precede the start of the transport.
   *
   * @param isNew whether its directory began without data, and has never been confirmed
   * @param hasChangedOrigins whether {@code shards} differs from the last confirmed list
   * @param changeListener runs when {@link #isAdmitted} or {@link #isConfirmed} may have changed
   */
  public void enableProbes(boolean isNew, boolean hasChangedOrigins, Runnable changeListener) {
    this.changeListener = changeListener;
    sendsProbes = true;
    hasNewStore = isNew && !isOnlyShard();
    if (hasChangedOrigins && !isOnlyShard()) {
      conflict =
          "'shards' has changed since this data directory last ran, and no edge or other shard has confirmed it. Correct it, or start another node. If none can run, use 'candor store adopt'";
      LOGGER.warn("Refusing all requests for now: {}", conflict);
    }
  }

  /** Returns why this origin may not belong to its cluster, or null. Thread-safe. */
  public @Nullable String getConflict() {
    return conflict;
  }

  /** Returns whether this origin may serve. */
  public boolean isAdmitted() {
    return isProbed && conflict == null;
  }

  /**
   * Returns whether this origin's settings need no further confirmation. The only shard's {@code
   * shards} lists just its replicas, of which an election needs a majority.
   */
  public boolean isConfirmed() {
    return isConfirmed || (isOnlyShard() && isAdmitted());
  }

  /** Returns the origins whose last hello named other placement rules than this node's. */
  public Map<Address, Integer> getShardsByOriginWithOtherRules() {
    return shardsByOriginWithOtherRules;
  }

  /** Returns the announcement with which this origin introduces itself, or null. */
  ReplicaDirectory.@Nullable Announcement findOwnAnnouncement() {
    return isOrigin() ? settings.topology().replicas().findAnnouncement(baseClaim.shard()) : null;
  }

  ClusterClaim getClaim() {
    followDirectory();
    return new ClusterClaim(
        baseClaim.clusterId(),
        hasNewStore,
        placementFingerprint,
        baseClaim.shard(),
        baseClaim.originHashes());
  }

  /** Checks a hello that agrees with the other settings, which may confirm this origin. */
  void admitPeer(Hello hello) throws RefusedPeerException {
    Peer peer = hello.peer();
    ClusterClaim claim = hello.claim();
    if (!claim.clusterId().equals(baseClaim.clusterId())) {
      String reason =
          "%s belongs to cluster %s, but %s to cluster %s"
              .formatted(
                  peer.name(), claim.clusterId(), settings.self().name(), settings.clusterId());
      recordConflict(peer.address(), reason);
      throw new RefusedPeerException(reason);
    }
    boolean hasOtherRules = claim.placementFingerprint() != placementFingerprint;
    // A new store has no earlier rules, so it cannot tell which keys are still changing shard.
    if (hasOtherRules && (hasNewStore || claim.hasNewStore())) {
      throw new RefusedPeerException(
          "placement rules differ between %s and %s, and one is a new origin"
              .formatted(peer.name(), settings.self().name()));
    }
    if (peer.role() == Role.ORIGIN && hasOtherRules) {
      shardsByOriginWithOtherRules.put(peer.address(), claim.shard());
    } else {
      shardsByOriginWithOtherRules.remove(peer.address());
    }
    if (!isConfirmed && (!isOrigin() || claim.shard() != baseClaim.shard())) {
      isConfirmed = true;
      hasNewStore = false;
      conflict = null;
      finishProbes();
    }
  }

  /** Records that this node and the one at {@code address} contradict each other. */
  void recordConflict(Address address, String reason) {
    if (isOrigin() && !isConfirmed && !isOwnShard(address)) {
      boolean isFirst = conflict == null;
      conflict = reason.replaceAll("\\p{Cntrl}", "?");
      if (isFirst) {
        LOGGER.error(
            "Refusing all requests until an edge or another shard confirms this origin: {}",
            conflict);
        changeListener.run();
      }
    }
  }

  /** Starts the probes that are due with {@code prober}. */
  void onSweep(Function<Address, Connection> prober) {
    if (!sendsProbes || isConfirmed) {
      return;
    }
    followDirectory();
    if (elapsedSweeps >= nextProbeSweep) {
      nextProbeSweep = elapsedSweeps + Math.clamp(elapsedSweeps / 4, 2, MAX_PROBE_INTERVAL_SWEEPS);
      List<Connection> probes = otherOrigins.stream().limit(PROBES_PER_ROUND).map(prober).toList();
      if (elapsedSweeps == 0) {
        firstProbes.addAll(probes);
      }
      Collections.rotate(otherOrigins, -PROBES_PER_ROUND);
    }
    if (!isProbed
        && (elapsedSweeps >= PROBE_TIMEOUT_SWEEPS
            || firstProbes.stream().allMatch(Connection::isClosed))) {
      finishProbes();
    }
    elapsedSweeps++;
  }

  private void finishProbes() {
    isProbed = true;
    firstProbes.clear();
    changeListener.run();
  }

  private boolean isOrigin() {
    return baseClaim.shard() >= 0;
  }

  private boolean isOnlyShard() {
    return settings.topology().shardCount() == 1;
  }

  private boolean isOwnShard(Address address) {
    return isOrigin() && settings.topology().replicas().findShard(address) == baseClaim.shard();
  }
}
