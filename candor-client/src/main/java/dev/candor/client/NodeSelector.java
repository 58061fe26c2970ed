package dev.candor.client;

import java.net.URI;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Chooses among equivalent nodes: the last one that answered, then the others in turn. Candor's
 * load generator shares it; applications use {@link CandorClient}. Thread-safe.
 */
public final class NodeSelector {
  /** New calls avoid a node that has not responded for this long, such as a paused leader. */
  private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final List<URI> nodes;
  private final TickEstimate tickEstimate = new TickEstimate();
  private URI preferredNode;
  private boolean isAwaitingAnswer;
  private long awaitingSinceNanos;

  public NodeSelector(List<URI> nodes) {
    this.nodes = nodes;
    preferredNode = nodes.getFirst();
  }

  /**
   * Returns the scheme and authority of {@code url}.
   *
   * @throws IllegalArgumentException if it is not an HTTP or HTTPS URL
   */
  static URI toNodeUrl(URI url) {
    if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("https?")) {
      throw new IllegalArgumentException("node URL " + url + " is not http(s)://HOST[:PORT]");
    }
    return URI.create(url.getScheme() + "://" + url.getRawAuthority());
  }

  /**
   * Returns {@code url} without {@code target}, and so with the path prefix of a node behind a
   * proxy. If it does not end with {@code target}, returns its scheme and authority.
   */
  static URI toBaseUrl(URI url, String target) {
    URI node = toNodeUrl(url);
    String path = url.getRawPath() + (url.getRawQuery() == null ? "" : "?" + url.getRawQuery());
    return path.endsWith(target)
        ? URI.create(node + path.substring(0, path.length() - target.length()).replaceAll("/$", ""))
        : node;
  }

  TickEstimate getTickEstimate() {
    return tickEstimate;
  }

  int getNodeCount() {
    return nodes.size();
  }

  /** Returns the preferred node and then all nodes in an endless rotation. */
  public synchronized Iterator<URI> iterateNodes(long nowNanos) {
    if (!isAwaitingAnswer) {
      isAwaitingAnswer = true;
      awaitingSinceNanos = nowNanos;
    } else if (nowNanos - awaitingSinceNanos > SILENCE_TIMEOUT_NANOS) {
      preferredNode = getNextNode(preferredNode);
      awaitingSinceNanos = nowNanos;
    }
    return iterateFromPreferredNode();
  }

  /** As {@link #iterateNodes}, for a caller that reports no answer. */
  synchronized Iterator<URI> iterateFromPreferredNode() {
    return Stream.iterate(preferredNode, this::getNextNode).iterator();
  }

  public synchronized URI getPreferredNode() {
    return preferredNode;
  }

  /** Prefers the node after {@code node}, unless another call has already left it. */
  public synchronized void skipNode(URI node) {
    if (preferredNode.equals(node)) {
      recordAnswer(getNextNode(node));
    }
  }

  public synchronized void recordAnswer(URI node) {
    preferredNode = node;
    isAwaitingAnswer = false;
  }

  private URI getNextNode(URI node) {
    return nodes.get((nodes.indexOf(node) + 1) % nodes.size());
  }
}
