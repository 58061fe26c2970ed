package dev.candor.bench.summary;

import dev.candor.bench.cluster.Node;

/** How long one node took for a phase, such as a heal or a write's invalidation. */
public record Finish(String node, String host, long micros) {
  public Finish(Node node, long micros) {
    this(node.name(), node.url().getHost(), micros);
  }
}
