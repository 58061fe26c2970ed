package dev.candor.bench.fleet;

import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Node;
import dev.candor.server.config.Ports;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places origins and edges on a fleet's hosts. Every host computes the same plan from the same
 * inputs.
 */
public final class FleetPlan {
  /**
   * The numbers of regions and nodes. A host's edges are divided evenly among as few processes as
   * {@code maxEdgesPerProcess} allows.
   */
  public record Size(
      int regionCount,
      int shardCount,
      int replicaCount,
      int edgesPerHost,
      int maxEdgesPerProcess) {}

  /** One edge and its mesh address. */
  public record EdgeAddress(String name, String host, int meshPort) {
    String formatAddress() {
      return host + ":" + meshPort;
    }
  }

  /**
   * One JVM. Its nodes have consecutive port ranges from {@code firstPort}.
   *
   * @param shard 0 for edges, as is {@code replica}
   */
  public record NodeProcess(
      Host host, String region, List<String> nodeNames, int firstPort, int shard, int replica) {
    public String getMeshAddress(int nodeIndex) {
      return host.name() + ":" + getMeshPort(nodeIndex);
    }

    int getMeshPort(int nodeIndex) {
      return firstPort + nodeIndex * Ports.PORTS_PER_NODE;
    }
  }

  private static final int SEED_HOSTS_PER_REGION = 2;
  private static final int SEEDS_PER_HOST = 8;

  private final List<NodeProcess> origins = new ArrayList<>();
  private final List<NodeProcess> edges = new ArrayList<>();

  public FleetPlan(List<Host> hosts, Size size, int firstPort) {
    placeOrigins(groupBySite(hosts, Host.Role.ORIGIN), size, firstPort);
    placeEdges(groupBySite(hosts, Host.Role.EDGE), size, firstPort);
  }

  /** Spreads shards over the sites, and the replicas of one shard over the hosts of its site. */
  private void placeOrigins(List<List<Host>> sites, Size size, int firstPort) {
    Map<Host, Integer> processCounts = new HashMap<>();
    for (int shard = 0; shard < size.shardCount(); shard++) {
      List<Host> hosts = sites.get(shard % sites.size());
      int siteShardCount = Math.ceilDiv(size.shardCount() - shard % sites.size(), sites.size());
      // Even spacing gives any two hosts the same number of replicas, to within one.
      int firstHostIndex = shard / sites.size() * hosts.size() / siteShardCount;
      for (int replica = 0; replica < size.replicaCount(); replica++) {
        Host host = hosts.get((firstHostIndex + replica) % hosts.size());
        int port =
            firstPort + (processCounts.merge(host, 1, Integer::sum) - 1) * Ports.PORTS_PER_NODE;
        String name = "origin-" + shard + (size.replicaCount() > 1 ? "-" + replica : "");
        origins.add(new NodeProcess(host, host.site() + "-0", List.of(name), port, shard, replica));
      }
    }
  }

  /** Spreads regions over the sites, and the hosts of a site over its regions. */
  private void placeEdges(List<List<Host>> sites, Size size, int firstPort) {
    for (int siteIndex = 0; siteIndex < sites.size(); siteIndex++) {
      List<Host> hosts = sites.get(siteIndex);
      String site = hosts.getFirst().site();
      int regionCount = Math.max(1, Math.ceilDiv(size.regionCount() - siteIndex, sites.size()));
      if (regionCount > hosts.size()) {
        throw new IllegalArgumentException(
            "site "
                + site
                + " gets "
                + regionCount
                + " regions, but has only "
                + hosts.size()
                + " edge hosts");
      }
      Map<String, Integer> edgeCounts = new HashMap<>();
      for (int hostIndex = 0; hostIndex < hosts.size(); hostIndex++) {
        String region = site + "-" + hostIndex % regionCount;
        Host host = hosts.get(hostIndex);
        int edgeCount = host.edgeCount() == 0 ? size.edgesPerHost() : host.edgeCount();
        int firstEdge = edgeCounts.merge(region, edgeCount, Integer::sum) - edgeCount;
        List<String> names =
            IntStream.range(firstEdge, firstEdge + edgeCount)
                .mapToObj(index -> "edge-" + region + "-" + index)
                .toList();
        int processCount = Math.ceilDiv(edgeCount, size.maxEdgesPerProcess());
        int port = firstPort;
        for (int index = 0; index < processCount; index++) {
          List<String> processNames = Assignment.getRange(names, index, processCount);
          edges.add(new NodeProcess(host, region, processNames, port, 0, 0));
          port += processNames.size() * Ports.PORTS_PER_NODE;
        }
      }
    }
  }

  private static List<List<Host>> groupBySite(List<Host> hosts, Host.Role role) {
    List<List<Host>> sites =
        groupInOrder(hosts.stream().filter(host -> host.role() == role).toList(), Host::site);
    if (sites.isEmpty()) {
      throw new IllegalArgumentException(
          "no host has the role " + role.name().toLowerCase(Locale.ROOT));
    }
    return sites;
  }

  private static <T> List<List<T>> groupInOrder(List<T> items, Function<T, Object> classifier) {
    return List.copyOf(
        items.stream()
            .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  public List<NodeProcess> getProcesses(String hostName) {
    return Stream.concat(origins.stream(), edges.stream())
        .filter(process -> process.host().name().equals(hostName))
        .toList();
  }

  /** Returns the mesh addresses of each shard's replicas. */
  public List<List<String>> getShardAddresses() {
    return groupInOrder(origins, NodeProcess::shard).stream()
        .map(replicas -> replicas.stream().map(replica -> replica.getMeshAddress(0)).toList())
        .toList();
  }

  /**
   * Returns the seeds of {@code region}: the first edges of its first hosts, and one edge each of
   * two other regions.
   */
  public List<String> getSeedAddresses(String region) {
    List<List<NodeProcess>> regions = groupInOrder(edges, NodeProcess::region);
    Stream<String> local = getLocalSeeds(region).stream().map(EdgeAddress::formatAddress);
    Stream<String> remote =
        IntStream.range(0, regions.size())
            .mapToObj(
                offset ->
                    regions
                        .get(Math.floorMod(region.hashCode() + offset, regions.size()))
                        .getFirst())
            .filter(process -> !process.region().equals(region))
            .limit(2)
            .map(process -> process.getMeshAddress(0));
    return Stream.concat(local, remote).toList();
  }

  /** Returns the seeds inside {@code region}, which are the first edges that their hosts start. */
  public List<EdgeAddress> getLocalSeeds(String region) {
    return edges.stream()
        .filter(process -> process.region().equals(region))
        .map(process -> process.host().name())
        .distinct()
        .limit(SEED_HOSTS_PER_REGION)
        .flatMap(hostName -> getStartOrder(hostName).stream().limit(SEEDS_PER_HOST))
        .toList();
  }

  /** Returns the edges of a host, alternating among its processes. */
  public List<EdgeAddress> getStartOrder(String hostName) {
    List<NodeProcess> processes =
        edges.stream().filter(process -> process.host().name().equals(hostName)).toList();
    int maxCount =
        processes.stream().mapToInt(process -> process.nodeNames().size()).max().orElse(0);
    List<EdgeAddress> order = new ArrayList<>();
    for (int index = 0; index < maxCount; index++) {
      for (NodeProcess process : processes) {
        if (index < process.nodeNames().size()) {
          order.add(
              new EdgeAddress(
                  process.nodeNames().get(index), hostName, process.getMeshPort(index)));
        }
      }
    }
    return order;
  }

  /**
   * Returns how many edges of {@code region} must have joined before its hosts are ready. One slow
   * host must not hold up a large region, so that may lack any one host, or a twentieth of its
   * edges.
   */
  public int countRequiredEdges(String region) {
    IntSummaryStatistics hostSizes =
        edges.stream()
            .filter(process -> process.region().equals(region))
            .collect(
                Collectors.groupingBy(
                    NodeProcess::host,
                    Collectors.summingInt(process -> process.nodeNames().size())))
            .values()
            .stream()
            .mapToInt(Integer::intValue)
            .summaryStatistics();
    int edgeCount = (int) hostSizes.getSum();
    return edgeCount
        - Math.max(
            edgeCount / 20, hostSizes.getCount() > SEED_HOSTS_PER_REGION ? hostSizes.getMax() : 0);
  }

  public List<Node> describeOrigins(Path dataDirectory) {
    return origins.stream()
        .map(
            process ->
                describeNode(
                    process,
                    0,
                    "https",
                    dataDirectory.resolve(process.nodeNames().getFirst()).toString()))
        .toList();
  }

  /** Describes the edges, whose client ports have the URL scheme {@code scheme}. */
  public List<Node> describeEdges(String scheme) {
    return edges.stream()
        .flatMap(
            process ->
                IntStream.range(0, process.nodeNames().size())
                    .mapToObj(index -> describeNode(process, index, scheme, null)))
        .toList();
  }

  /**
   * Converts round trips between sites into round trips between their regions; omitted pairs are 0.
   */
  public Map<String, Map<String, Double>> describeRoundTrips(
      Map<List<String>, Double> siteRoundTrips) {
    Map<String, String> sitesByRegion = new TreeMap<>();
    Stream.concat(origins.stream(), edges.stream())
        .forEach(process -> sitesByRegion.put(process.region(), process.host().site()));
    Map<String, Map<String, Double>> roundTrips = new TreeMap<>();
    sitesByRegion.forEach(
        (fromRegion, fromSite) ->
            sitesByRegion.forEach(
                (toRegion, toSite) ->
                    roundTrips
                        .computeIfAbsent(fromRegion, _ -> new TreeMap<>())
                        .put(
                            toRegion,
                            siteRoundTrips.getOrDefault(List.of(fromSite, toSite), 0.0))));
    return roundTrips;
  }

  private static Node describeNode(
      NodeProcess process, int index, String scheme, @Nullable String dataDirectory) {
    String prefix = "://" + process.host().name() + ":";
    int meshPort = process.getMeshPort(index);
    return new Node(
        process.nodeNames().get(index),
        process.shard(),
        process.region(),
        URI.create(scheme + prefix + (meshPort + Ports.HTTP_OFFSET)),
        URI.create("https" + prefix + (meshPort + Ports.ADMIN_OFFSET)),
        0,
        process.nodeNames().getFirst(),
        dataDirectory);
  }
}
