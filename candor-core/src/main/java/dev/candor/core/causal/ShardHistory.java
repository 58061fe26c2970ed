package dev.candor.core.causal;

import org.jspecify.annotations.Nullable;

/**
 * The epoch chain that an edge follows for one shard, and the furthest position that a fill has
 * shown it. The stream accepts chains and the control thread accepts fills, and either can prove
 * that the other is of a lost history. Both do so under this monitor, so one of them is first, and
 * the other is checked against it.
 */
final class ShardHistory {
  /** What an offered chain means. */
  enum Verdict {
    REFUSED,
    CONTINUED,

    /** Accepted, but what the edge holds may be of another history. */
    REPLACED
  }

  private @Nullable EpochChain chain;
  private Position filledPosition = Position.NONE;

  /** Returns whether data that was read at {@code position} belongs to {@code chain}. */
  static boolean contains(@Nullable EpochChain chain, Position position) {
    return chain != null
        && position.isKnown()
        && position.lineage().incarnation() == chain.incarnation()
        && chain.covers(position);
  }

  /** Records the position of a fill, unless the chain lacks it. */
  synchronized boolean acceptFill(Position position) {
    if (!contains(chain, position)) {
      return false;
    }
    if (position.tick() > filledPosition.tick()) {
      filledPosition = position;
    }
    return true;
  }

  /** Returns the further of {@code streamPosition} and the positions of fills. */
  synchronized Position getSeenPosition(Position streamPosition) {
    return filledPosition.tick() > streamPosition.tick() ? filledPosition : streamPosition;
  }

  /** Follows {@code offered}, unless it is a replay or lacks what this edge has seen. */
  synchronized Verdict acceptChain(EpochChain offered, Position streamPosition) {
    EpochChain current = chain;
    Position seenPosition = getSeenPosition(streamPosition);
    if (offered.contradicts(seenPosition)
        || offered.contradicts(streamPosition)
        || (current != null && isSuperseded(offered, current))) {
      return Verdict.REFUSED;
    }
    chain = offered;
    // A fill can link an edge to a chain that has dropped the last epoch of its stream.
    if (current != null
        && (offered.incarnation() > current.incarnation()
            || offered.hasDropped(seenPosition)
            || offered.hasDropped(streamPosition))) {
      filledPosition = Position.NONE;
      return Verdict.REPLACED;
    }
    return Verdict.CONTINUED;
  }

  private static boolean isSuperseded(EpochChain offered, EpochChain current) {
    if (offered.incarnation() != current.incarnation()) {
      return offered.incarnation() < current.incarnation();
    }
    int index = current.links().lastIndexOf(offered.links().getLast());
    return index >= 0 && index < current.links().size() - 1;
  }
}
