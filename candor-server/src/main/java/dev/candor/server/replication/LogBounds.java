package dev.candor.server.replication;

import org.apache.ratis.server.protocol.TermIndex;

/**
 * Upper bounds on the terms in which a replica has voted, and on the entries that it has stored.
 */
record LogBounds(long term, TermIndex lastEntry) {
  static final TermIndex NO_ENTRY = TermIndex.valueOf(0, 0);

  LogBounds max(LogBounds other) {
    return new LogBounds(
        Math.max(term, other.term), isReachedBy(other.lastEntry) ? other.lastEntry : lastEntry);
  }

  boolean isReachedBy(TermIndex entry) {
    return entry.compareTo(lastEntry) >= 0;
  }
}
