package dev.candor.simulator.cluster;

import dev.candor.core.lease.Stamps;
import dev.candor.core.node.Network;
import dev.candor.core.node.Role;
import dev.candor.core.origin.OriginNode;
import dev.candor.core.origin.OriginSettings;
import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.Storage;
import dev.candor.core.origin.WriteRequest;
import dev.candor.core.origin.WriteResult;
import dev.candor.simulator.engine.CpuCosts;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one shard: real {@link OriginNode}s over a model of consensus.
 *
 * <p>The model gives what Raft guarantees and nothing more. Only the latest term commits and
 * completes quorum rounds, and only while it reaches a majority. A deposed leader keeps acting as
 * leader until it hears from its successor.
 */
public final class SimulatedShard {
  private static final long ROUND_NANOS = 25 * Scheduler.MILLISECOND;
  private static final long ELECTION_TIMEOUT_NANOS = 150 * Scheduler.MILLISECOND;

  private static final class Term {
    final Host host;
    final OriginNode node;
    long quorumStampNanos = Stamps.NONE;

    Term(Host host, OriginNode node) {
      this.host = host;
      this.node = node;
    }
  }

  private final Cluster cluster;
  private final int shard;
  private final RandomGenerator random;
  private final SimulatedDisk disk;
  private final List<Host> hosts = new ArrayList<>();
  private final Map<Host, OriginNode> nodes = new LinkedHashMap<>();

  /** The terms whose leaders run and have not stepped down. */
  private final List<Term> terms = new ArrayList<>();

  private @Nullable Term latestTerm;
  private @Nullable SimulatedDatabase database;
  private long lastQuorumNanos;

  SimulatedShard(Cluster cluster, int shard) {
    this.cluster = cluster;
    this.shard = shard;
    ClusterSpec.Origins spec = cluster.getSpec().origins();
    random = cluster.splitRandom();
    disk = new SimulatedDisk(cluster.getScheduler(), cluster.splitRandom(), spec.commitNanos());
    for (int replica = 0; replica < spec.replicaCount(); replica++) {
      String name = "origin-" + shard + (spec.replicaCount() == 1 ? "" : "-" + replica);
      hosts.add(
          cluster
              .getNetwork()
              .addHost(name, Role.ORIGIN, shard % spec.regionCount(), CpuCosts.NONE));
    }
  }

  public int getIndex() {
    return shard;
  }

  public List<Host> getHosts() {
    return hosts;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Makes the replicas that start from now on follow a database. */
  public void createDatabase(long decodingNanos) {
    database = new SimulatedDatabase(cluster.getScheduler(), disk, decodingNanos);
  }

  public @Nullable SimulatedDatabase getDatabase() {
    return database;
  }

  /** Returns the node that runs on {@code host}. */
  public OriginNode getNode(Host host) {
    return Objects.requireNonNull(nodes.get(host));
  }

  /** Returns a replica that acts as leader, rightly or not. */
  public Optional<Host> selectLeader() {
    return terms.isEmpty()
        ? Optional.empty()
        : Optional.of(terms.get(random.nextInt(terms.size())).host);
  }

  /** Sends a write. The callback never runs if there is no leader, or it is killed first. */
  public void writeKeys(WriteRequest request, Consumer<WriteResult> callback) {
    selectLeader()
        .ifPresent(
            host -> host.executeTask(nowNanos -> getNode(host).write(request, callback, nowNanos)));
  }

  public void startReplica(Host host) {
    OriginSettings settings =
        new OriginSettings(
            shard,
            hosts.indexOf(host),
            cluster.getSpec().origins().tickMillis(),
            host.getHostClock().readWallMillis(),
            OriginSettings.DEFAULT_MIN_STARTUP_WAIT_NANOS);
    Function<Network, OriginNode> factory =
        network ->
            new OriginNode(
                host.getPeer(),
                settings,
                cluster.getTopology(),
                network,
                cluster.getFillObserver(),
                cluster.splitRandom());
    nodes.put(host, cluster.getNetwork().startNode(host, factory));
    getNode(host).setPushPolicies(_ -> cluster.getPushPolicy());
    if (hosts.size() == 1) {
      beginTerm(host);
    }
  }

  public void killReplica(Host host) {
    host.killNode();
    nodes.remove(host);
    terms.removeIf(term -> term.host.equals(host));
  }

  /** Elects the replica after {@code leader}, as at the end of a planned handover. */
  void transferLeadership(Host leader) {
    beginTerm(hosts.get((hosts.indexOf(leader) + 1) % hosts.size()));
  }

  void startReplicas() {
    hosts.forEach(this::startReplica);
    if (hosts.size() > 1) {
      cluster.getScheduler().scheduleRepeatedly(() -> ROUND_NANOS, this::runQuorumRound);
    }
  }

  private void beginTerm(Host host) {
    Term term = new Term(host, getNode(host));
    terms.removeIf(earlier -> earlier.host.equals(host));
    terms.add(term);
    latestTerm = term;
    Storage storage = disk.openStorage(host, () -> term.equals(latestTerm) && hasQuorum(host));
    StampAuthority authority =
        hosts.size() == 1 ? StampAuthority.SINGLE_COPY : _ -> term.quorumStampNanos;
    host.executeTask(
        _ ->
            term.node.startLeading(
                storage,
                database == null
                    ? authority
                    : database.startFollowing(
                        host, term.node, authority, () -> terms.contains(term))));
  }

  private void runQuorumRound() {
    long nowNanos = cluster.getScheduler().getNowNanos();
    Term leader = latestTerm;
    if (leader != null && terms.contains(leader) && hasQuorum(leader.host)) {
      lastQuorumNanos = nowNanos;
      leader.quorumStampNanos = leader.host.getLeaseClock().readNanos();
      for (Term deposed : List.copyOf(terms)) {
        if (!deposed.equals(leader) && canExchangeMessages(leader.host, deposed.host)) {
          terms.remove(deposed);
          deposed.host.executeTask(_ -> deposed.node.stopLeading());
        }
      }
    } else if (nowNanos - lastQuorumNanos >= ELECTION_TIMEOUT_NANOS) {
      Host candidate = hosts.get(random.nextInt(hosts.size()));
      if (hasQuorum(candidate)) {
        beginTerm(candidate);
      }
    }
  }

  private boolean hasQuorum(Host leader) {
    return hosts.stream().filter(host -> canExchangeMessages(leader, host)).count()
        > hosts.size() / 2;
  }

  private boolean canExchangeMessages(Host left, Host right) {
    return canDeliver(left, right) && canDeliver(right, left);
  }

  private boolean canDeliver(Host source, Host destination) {
    return destination.isRunning()
        && !destination.isPaused()
        && (source.equals(destination) || !cluster.getNetwork().isCut(source, destination));
  }
}
