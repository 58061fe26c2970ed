package dev.candor.server.config;

import dev.candor.core.node.Address;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every setting of one node. Component names appear in snake case in YAML, and {@link Default}
 * describes omitted ones. {@link ConfigLoader} creates instances.
 *
 * @param clusterId null only in settings that start no node; see {@link #requireClusterId}
 * @param shards for each shard, the replicas at which a node first looks for it
 * @param seeds mesh addresses of some edges in every region
 */
public record NodeConfig(
    @Default("edge") Role role,
    @Nullable ClusterId clusterId,
    @Nullable String name,
    @Default("default") String region,
    ListenConfig listen,
    @Default("[[127.0.0.1]]") List<List<ReplicaConfig>> shards,
    List<Address> seeds,
    List<RouteConfig> routes,
    MeshConfig mesh,
    HttpConfig http,
    OriginConfig origin,
    EdgeConfig edge,
    PagesConfig pages,
    ReplicationConfig replication,
    SecurityConfig security,
    AccessConfig access,
    AdminConfig admin,
    @Nullable PostgresConfig postgres) {
  private static final Duration SECURED_EDGE_WARM_UP = Duration.ofSeconds(3);
  private static final Pattern IDENTIFIER = Pattern.compile("[\\w.:-]{1,128}");

  public NodeConfig {
    String problem = "must be 1 to 128 letters, digits or characters of _.:-";
    ConfigException.require(name == null || IDENTIFIER.matcher(name).matches(), "name", problem);
    ConfigException.require(IDENTIFIER.matcher(region).matches(), "region", problem);
    validateShards(shards);
    if (role == Role.ORIGIN) {
      ConfigException.requireRange(origin.shard(), 0, shards.size() - 1L, "origin.shard");
      ConfigException.requireRange(
          origin.replica(), 0, shards.get(origin.shard()).size() - 1L, "origin.replica");
    }
    ConfigException.require(
        postgres == null || postgres.shards().size() == shards.size(),
        "postgres.shards",
        "must list one JDBC URL for each of the " + shards.size() + " shards");
    var _ = new Placement(shards.size(), routes);
    new CollectionRules(routes, postgres).checkSettings(shards.size());
    ShadowedRoutes.checkRoutes(routes);
  }

  /** Returns {@code cluster_id}, which has no default because two clusters would share it. */
  public ClusterId requireClusterId() {
    if (clusterId == null) {
      throw new ConfigException(
          "cluster_id",
          "is required, and is the same on every node. For a new cluster, use the output of 'openssl rand -hex 8'; for an existing one, that of 'candor store id DATA_DIR'. To try Candor on loopback, pass --dev");
    }
    return clusterId;
  }

  /** Returns {@code name}, or by default the advertised address. */
  public String getNodeName() {
    return name != null ? name : getAdvertisedAddress().toString();
  }

  public NodeConfig withRoutes(List<RouteConfig> newRoutes) {
    return withRoutes(newRoutes, postgres);
  }

  /** Also replaces the tables, against which the routes are checked. */
  public NodeConfig withRoutes(List<RouteConfig> newRoutes, @Nullable PostgresConfig newPostgres) {
    return new NodeConfig(
        role,
        clusterId,
        name,
        region,
        listen,
        shards,
        seeds,
        newRoutes,
        mesh,
        http,
        origin,
        edge,
        pages,
        replication,
        security,
        access,
        admin,
        newPostgres);
  }

  public Peer toPeer(long bootId) {
    return new Peer(getNodeName(), role, region, getAdvertisedAddress(), bootId);
  }

  /** Returns the replicas that the settings list for {@code shard}. */
  public ReplicaSet toReplicaSet(int shard) {
    return ReplicaSet.fromSettings(
        shard, shards.get(shard).stream().map(ReplicaConfig::toReplica).toList());
  }

  /** Returns a new topology, which follows no announcement. A running node has its own. */
  public Topology toTopology() {
    return new Topology(
        new ReplicaDirectory(
            IntStream.range(0, shards.size()).mapToObj(this::toReplicaSet).toList()),
        List.copyOf(seeds),
        toPlacement(),
        toPurgePlacement());
  }

  public Placement toPlacement() {
    return new Placement(shards.size(), routes);
  }

  /**
   * Returns a hash of the rules that place the purges of pages and tags. Nodes that disagree on
   * them would miss each other's purges, so they must not connect.
   */
  public long computePurgePlacementFingerprint() {
    return toPurgePlacement().computeFingerprint();
  }

  private Placement toPurgePlacement() {
    return new Placement(
        shards.size(),
        routes.stream()
            .filter(
                route ->
                    route.placement() != null
                        && (route.upstream() != null
                            || route.path().getLiteralPrefix().equals("/")))
            .toList());
  }

  /** Returns a hash of the shard count and all placement rules. */
  public long computePlacementFingerprint() {
    return new Placement(shards.size(), routes).computeFingerprint();
  }

  /** Returns this origin's own entry in {@code shards}. */
  public ReplicaConfig getOwnReplica() {
    return shards.get(origin.shard()).get(origin.replica());
  }

  /**
   * Returns {@code admin.warm_up}. By default only an edge with certificates warms up: it owns keys
   * as soon as it joins, and its first TLS handshakes would use up its neighbors' read deadline. An
   * origin would prolong the outage of a single copy. See journal/startup-and-gc.md.
   */
  public Duration getWarmUp() {
    return Objects.requireNonNullElse(
        admin.warmUp(),
        role == Role.EDGE && security.isEnabled() ? SECURED_EDGE_WARM_UP : Duration.ZERO);
  }

  public boolean hasClientTls() {
    return http.tls() && (security.isEnabled() || http.certificateFile() != null);
  }

  /** Returns the base URL at which clients reach an origin. Its entry in the settings prevails. */
  public URI getOriginUrl(int shard, Replica announced) {
    Replica target = findListedReplica(shard, announced);
    return target.url() != null
        ? URI.create(target.url())
        : formatDirectUrl(target, hasClientTls());
  }

  /**
   * Returns the base URL to which an origin forwards writes. With certificates it bypasses any
   * proxy, since only the origin itself can present its own.
   */
  public URI getForwardingUrl(int shard, Replica announced) {
    return security.isEnabled()
        ? formatDirectUrl(findListedReplica(shard, announced), true)
        : getOriginUrl(shard, announced);
  }

  private Replica findListedReplica(int shard, Replica announced) {
    return shards.get(shard).stream()
        .filter(entry -> entry.getMeshAddress().equals(announced.address()))
        .findFirst()
        .map(ReplicaConfig::toReplica)
        .orElse(announced);
  }

  private static URI formatDirectUrl(Replica target, boolean hasTls) {
    return URI.create(
        (hasTls ? "https://" : "http://")
            + new Address(target.address().host(), target.httpPort()));
  }

  public Address getAdvertisedAddress() {
    if (role == Role.ORIGIN) {
      return getOwnReplica().getMeshAddress();
    }
    return new Address(
        Objects.requireNonNullElse(listen.advertisedHost(), listen.host()), getMeshPort());
  }

  public InetSocketAddress getMeshBindAddress() {
    return new InetSocketAddress(listen.host(), getMeshPort());
  }

  public InetSocketAddress getHttpBindAddress() {
    int defaultPort =
        role == Role.ORIGIN
            ? getOwnReplica().getHttpAddress().port()
            : getMeshPort() + Ports.HTTP_OFFSET;
    return new InetSocketAddress(
        listen.host(), Objects.requireNonNullElse(listen.httpPort(), defaultPort));
  }

  public InetSocketAddress getAdminBindAddress() {
    return new InetSocketAddress(
        Objects.requireNonNullElse(listen.adminHost(), listen.host()),
        Objects.requireNonNullElse(listen.adminPort(), getMeshPort() + Ports.ADMIN_OFFSET));
  }

  /** Returns the flags with which a command on this node's host reaches its admin port. */
  public String formatAdminFlags() {
    InetSocketAddress bound = getAdminBindAddress();
    boolean isOnOtherInterface =
        listen.adminHost() != null
            && !bound.isUnresolved()
            && !bound.getAddress().isAnyLocalAddress();
    Address address =
        new Address(
            isOnOtherInterface ? bound.getHostString() : getAdvertisedAddress().host(),
            bound.getPort());
    return "--url "
        + quoteForShell((security.isEnabled() ? "https://" : "http://") + address)
        + formatFileFlag("--ca-file", security.caFile())
        + formatFileFlag("--token-file", access.adminTokenFile());
  }

  /** Returns whether only this host can connect to the node's ports. */
  public boolean isLoopbackOnly() {
    return Stream.of(getMeshBindAddress(), getAdminBindAddress()).allMatch(Ports::isLoopback);
  }

  private int getMeshPort() {
    return Objects.requireNonNullElse(
        listen.meshPort(),
        role == Role.ORIGIN ? getOwnReplica().meshPort() : Ports.DEFAULT_EDGE_MESH_PORT);
  }

  private static String formatFileFlag(String flag, @Nullable Path file) {
    return file == null ? "" : " " + flag + " " + quoteForShell(file.toAbsolutePath().toString());
  }

  private static String quoteForShell(String word) {
    return word.matches("[\\w./:-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }

  private static void validateShards(List<List<ReplicaConfig>> shards) {
    ConfigException.require(
        !shards.isEmpty() && shards.size() <= Topology.MAX_SHARD_COUNT,
        "shards",
        "must list 1 to " + Topology.MAX_SHARD_COUNT + " shards, but lists " + shards.size());
    Set<Address> addresses = new HashSet<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      String setting = "shards[" + shard + "]";
      List<ReplicaConfig> replicas = shards.get(shard);
      ConfigException.require(
          Set.of(1, 3, 5).contains(replicas.size()),
          setting,
          "must list 1, 3 or 5 replicas, but lists " + replicas.size());
      for (ReplicaConfig replica : replicas) {
        ConfigException.require(
            addresses.add(replica.getMeshAddress()),
            setting,
            replica.getMeshAddress() + " is listed twice");
      }
    }
  }
}
