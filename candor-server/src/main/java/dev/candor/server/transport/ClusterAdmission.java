package dev.candor.server.transport;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Learns the cluster's random ID, and refuses the nodes of other clusters. Confined to the mesh
 * thread unless a method says otherwise.
 *
 * <p>The first replica of shard 0 creates the ID once every other origin has said that it has none.
 * Origins store it. An edge has no disk, so at each start it takes the ID from a configured origin
 * whose shard has a leader, and never from an edge. A probe is a handshake that is made only for
 * this purpose.
 *
 * <p>Writers do not use the mesh, so a refusal does not stop a misconfigured origin from taking
 * writes. An origin is therefore in conflict from the moment that another shard or an edge
 * contradicts it, until any of those confirms it. A confirmation lasts for the whole run, so a
 * misconfigured node that starts later stops no other.
 */
public final class ClusterAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAdmission.class);
  private static final int PROBES_PER_ROUND = 3;
  private static final int PROBE_TIMEOUT_SWEEPS = Sweeps.fromSeconds(2);
  private static final int MAX_PROBE_INTERVAL_SWEEPS = Sweeps.fromSeconds(8);

  /** An origin's data directory. */
  public interface IdStore {
    long getClusterId();

    void saveClusterId(long clusterId) throws IOException;

    /** Returns whether the directory may be a copy of another cluster's. */
    boolean isPossiblyForeign();

    /** Returns whether a majority of the shard's replicas has this directory's history. */
    boolean hasQuorum();
  }

  private final MeshSettings settings;
  private final ClusterClaim configuredClaim;
  private final List<Address> otherOrigins = new ArrayList<>();
  private final Set<Address> originsWithoutId = new HashSet<>();
  private final Set<Long> replacedIds = new HashSet<>();
  private final Map<Address, Long> claimedIdsByOrigin = new HashMap<>();
  private final Set<Address> refusedEdges = new HashSet<>();
  private final List<Connection> firstProbes = new ArrayList<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private final Map<Address, Integer> shardsByOriginWithOtherRules = new HashMap<>();
  private @Nullable IdStore idStore;
  private Runnable changeListener = () -> {};
  private volatile long clusterId;
  private volatile @Nullable String conflict;

  private boolean isEnabled;
  private boolean isProbed = true;
  private volatile boolean isConfirmed;
  private long placementFingerprint;
  private long elapsedSweeps;
  private long nextProbeSweep;
  private long earliestCreationSweep;
  private long createdStatusEndSweep;

  ClusterAdmission(MeshSettings settings) {
    this.settings = settings;
    configuredClaim = ClusterClaim.create(settings.topology(), settings.self().address());
    settings.topology().origins().forEach(otherOrigins::addAll);
    otherOrigins.remove(settings.self().address());
    Collections.shuffle(otherOrigins);
    otherOrigins.sort(Comparator.comparing(this::isOwnShard));
  }

  /** Makes the node probe origins. Must precede the start of the transport. */
  public void enableProbes(long placementFingerprint) {
    this.placementFingerprint = placementFingerprint;
    isEnabled = true;
    isProbed = false;
  }

  /**
   * Connects an origin's store. Must precede the start of the transport.
   *
   * @param creationDelay how long edges have to report an ID that the store has lost
   * @param changeListener runs when {@link #isAdmitted} may have changed
   */
  public void attachStore(IdStore idStore, Duration creationDelay, Runnable changeListener) {
    this.idStore = idStore;
    this.changeListener = changeListener;
    clusterId = idStore.getClusterId();
    earliestCreationSweep = creationDelay.toMillis() / Sweeps.INTERVAL_MILLIS;
  }

  /** Returns 0 until every origin of a new cluster has started. Thread-safe. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns why this origin may not belong to its cluster, or null. Thread-safe. */
  public @Nullable String getConflict() {
    return conflict == null && isAwaitingConfirmation()
        ? "this data directory last ran among other origins, and no other shard has confirmed that it belongs here. Start the other shards; if the cluster has moved and only this directory is left, delete its cluster_id"
        : conflict;
  }

  /** A single copy has no other replica to show that its directory has moved with its cluster. */
  private boolean isAwaitingConfirmation() {
    List<List<Address>> origins = settings.topology().origins();
    return !isConfirmed
        && idStore != null
        && idStore.isPossiblyForeign()
        && origins.size() > 1
        && origins.get(configuredClaim.shard()).size() == 1;
  }

  /** Returns whether this origin may serve. */
  public boolean isAdmitted() {
    return isProbed && getConflict() == null;
  }

  /** Returns the origins whose last hello named other placement rules than this node's. */
  public Map<Address, Integer> getShardsByOriginWithOtherRules() {
    return shardsByOriginWithOtherRules;
  }

  private ClusterClaim.Status getClaimStatus() {
    if (conflict != null || (idStore != null && idStore.isPossiblyForeign())) {
      return ClusterClaim.Status.IN_CONFLICT;
    }
    if (elapsedSweeps < createdStatusEndSweep) {
      return ClusterClaim.Status.CREATED;
    }
    return idStore == null || idStore.hasQuorum()
        ? ClusterClaim.Status.NORMAL
        : ClusterClaim.Status.WITHOUT_QUORUM;
  }

  ClusterClaim getClaim() {
    return new ClusterClaim(
        clusterId,
        getClaimStatus(),
        placementFingerprint,
        configuredClaim.shard(),
        configuredClaim.originHashes());
  }

  /** Runs {@code task} once the first probes have succeeded, failed or timed out. */
  void runAfterProbes(Runnable task) {
    if (isProbed) {
      task.run();
    } else {
      deferredTasks.add(task);
    }
  }

  /** Checks a hello that agrees with the settings, and learns from it. */
  void admitPeer(Hello hello) throws RefusedPeerException {
    Peer peer = hello.peer();
    ClusterClaim claim = hello.claim();
    // A new store has no earlier rules, so it cannot tell which keys are still changing shard.
    boolean hasNewOrigin =
        (isOrigin() && clusterId == 0) || (peer.role() == Role.ORIGIN && claim.clusterId() == 0);
    if (isEnabled
        && hasNewOrigin
        && claim.placementFingerprint() != 0
        && claim.placementFingerprint() != placementFingerprint) {
      throw new RefusedPeerException(
          "placement rules differ between %s and %s, and one is a new origin"
              .formatted(peer.name(), settings.self().name()));
    }
    boolean isReplacement = !isOrigin() && claim.status() == ClusterClaim.Status.CREATED;
    if (peer.role() == Role.ORIGIN && !replacedIds.isEmpty()) {
      countReturningOrigin(peer.address(), claim.clusterId());
    }
    if ((clusterId == 0 || isReplacement)
        && claim.clusterId() != clusterId
        && claim.status() != ClusterClaim.Status.IN_CONFLICT
        && isIdSource(hello)) {
      setClusterId(claim.clusterId());
    }
    if (isForeign(hello)) {
      String reason =
          "%s belongs to cluster %016x, but %s to cluster %016x"
              .formatted(peer.name(), claim.clusterId(), settings.self().name(), clusterId);
      recordConflict(peer.address(), reason);
      if (isOrigin() && peer.role() == Role.EDGE) {
        refusedEdges.add(peer.address());
      }
      throw new RefusedPeerException(reason);
    }
    if (peer.role() == Role.ORIGIN && claim.clusterId() == 0) {
      originsWithoutId.add(peer.address());
    }
    if (peer.role() == Role.ORIGIN && claim.placementFingerprint() != placementFingerprint) {
      shardsByOriginWithOtherRules.put(peer.address(), claim.shard());
    } else {
      shardsByOriginWithOtherRules.remove(peer.address());
    }
    if (!isConfirmed && claim.clusterId() == clusterId && !isOwnShard(peer.address())) {
      isConfirmed = true;
      conflict = null;
      finishProbes();
    }
  }

  /** Origins that created an ID on empty directories may return to their own ones. */
  private void countReturningOrigin(Address origin, long claimedId) {
    claimedIdsByOrigin.put(origin, claimedId);
    if (replacedIds.contains(claimedId)
        && Collections.frequency(claimedIdsByOrigin.values(), claimedId)
            > otherOrigins.size() / 2) {
      setClusterId(claimedId);
    }
  }

  /** A replica of this shard may be on a foreign directory, so the other nodes answer first. */
  private boolean isIdSource(Hello hello) {
    return isOwnShard(hello.peer().address())
        ? hello.claim().status() == ClusterClaim.Status.CREATED
            || (isProbed && elapsedSweeps >= earliestCreationSweep)
        : isOrigin()
            || (hello.peer().role() == Role.ORIGIN
                && hello.claim().status() != ClusterClaim.Status.WITHOUT_QUORUM);
  }

  /** Returns whether {@code hello}, which may be old, names another cluster. */
  boolean isForeign(Hello hello) {
    long peerId = hello.claim().clusterId();
    boolean willPeerAdoptId =
        hello.peer().role() == Role.EDGE && elapsedSweeps < createdStatusEndSweep;
    return peerId != 0 && clusterId != 0 && peerId != clusterId && !willPeerAdoptId;
  }

  /** Records that this node and the one at {@code address} contradict each other. */
  void recordConflict(Address address, String reason) {
    if (isOrigin() && !isConfirmed && conflict == null && !isOwnShard(address)) {
      conflict = reason.replaceAll("\\p{Cntrl}", "?");
      LOGGER.error(
          "Refusing all requests until an edge or another shard confirms this origin: {}",
          conflict);
      changeListener.run();
    }
  }

  /** Starts the probes that are due with {@code prober}. */
  void onSweep(Function<Address, Connection> prober) {
    if (!isEnabled) {
      return;
    }
    // A refusal is no hello, and an edge needs that to return to a replaced ID.
    for (Address edge : List.copyOf(refusedEdges)) {
      refusedEdges.remove(edge);
      var _ = prober.apply(edge);
    }
    boolean isCreator =
        clusterId == 0
            && settings
                .self()
                .address()
                .equals(settings.topology().origins().getFirst().getFirst());
    if (isCreator
        && conflict == null
        && elapsedSweeps >= earliestCreationSweep
        && originsWithoutId.size() == otherOrigins.size()) {
      setClusterId(new SecureRandom().nextLong(1, Long.MAX_VALUE));
      createdStatusEndSweep = elapsedSweeps + Sweeps.fromSeconds(60);
      for (Address origin : otherOrigins) {
        var _ = prober.apply(origin);
      }
    }
    if ((clusterId == 0 || !isConfirmed) && elapsedSweeps >= nextProbeSweep) {
      nextProbeSweep = elapsedSweeps + Math.clamp(elapsedSweeps / 4, 2, MAX_PROBE_INTERVAL_SWEEPS);
      List<Connection> probes = selectProbeTargets(isCreator).map(prober).toList();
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

  private Stream<Address> selectProbeTargets(boolean isCreator) {
    if (isCreator) {
      return otherOrigins.stream().filter(origin -> !originsWithoutId.contains(origin));
    }
    Stream<Address> targets = otherOrigins.stream().limit(PROBES_PER_ROUND);
    return isOrigin() && clusterId == 0
        ? Stream.concat(targets, Stream.of(settings.topology().origins().getFirst().getFirst()))
        : targets;
  }

  private void finishProbes() {
    isProbed = true;
    firstProbes.clear();
    deferredTasks.forEach(Runnable::run);
    deferredTasks.clear();
    changeListener.run();
  }

  private void setClusterId(long newId) {
    try {
      if (idStore != null) {
        idStore.saveClusterId(newId);
      }
    } catch (IOException e) {
      LOGGER.warn("The cluster ID was not stored, and will be learned again: {}", e.getMessage());
    }
    if (clusterId != 0) {
      replacedIds.add(clusterId);
    }
    replacedIds.remove(newId);
    claimedIdsByOrigin.clear();
    clusterId = newId;
    LOGGER.info("{} belongs to cluster {}", settings.self().name(), "%016x".formatted(newId));
  }

  private boolean isOrigin() {
    return configuredClaim.shard() >= 0;
  }

  private boolean isOwnShard(Address address) {
    return isOrigin()
        && settings.topology().origins().get(configuredClaim.shard()).contains(address);
  }
}
