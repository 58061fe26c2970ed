package dev.candor.bench.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The shards that one worker writes and the edges that it reads. */
public record Assignment(int workerIndex, int workerCount, List<Integer> shards, List<Node> edges) {
  /** Splits shards and edges into {@code workerCount} contiguous ranges. */
  public static Assignment selectByIndex(Cluster cluster, int workerIndex, int workerCount) {
    if (workerIndex < 0 || workerIndex >= workerCount) {
      throw new IllegalArgumentException(
          "worker index " + workerIndex + " is not in [0, " + workerCount + ")");
    }
    List<Integer> shards = IntStream.range(0, cluster.getShardCount()).boxed().toList();
    return new Assignment(
        workerIndex,
        workerCount,
        getRange(shards, workerIndex, workerCount),
        getRange(cluster.getEdgeProcesses(), workerIndex, workerCount).stream()
            .flatMap(List::stream)
            .toList());
  }

  /** Selects the nodes of {@code host}, for a run with one worker on every host of the cluster. */
  public static Assignment selectByHost(Cluster cluster, List<String> hosts, String host) {
    return selectByHost(cluster, hosts, host, null);
  }

  /** A shard's writer is on the first of its replicas' hosts that is not {@code lostHost}. */
  public static Assignment selectByHost(
      Cluster cluster, List<String> hosts, String host, @Nullable String lostHost) {
    if (!hosts.contains(host)) {
      throw new IllegalArgumentException("host " + host + " is not in the host list");
    }
    List<Integer> shards =
        IntStream.range(0, cluster.getShardCount())
            .filter(
                shard ->
                    cluster.getReplicas(shard).stream()
                        .filter(replica -> lostHost == null || !replica.isOnHost(lostHost))
                        .limit(1)
                        .anyMatch(replica -> replica.isOnHost(host)))
            .boxed()
            .toList();
    List<Node> edges = cluster.edges().stream().filter(edge -> edge.isOnHost(host)).toList();
    return new Assignment(hosts.indexOf(host), hosts.size(), shards, edges);
  }

  /** Returns part {@code index} of {@code count} nearly equal parts of {@code items}. */
  public static <T> List<T> getRange(List<T> items, int index, int count) {
    return items.subList(items.size() * index / count, items.size() * (index + 1) / count);
  }
}
