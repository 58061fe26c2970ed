package dev.candor.server.replication;

import java.util.ArrayList;
import java.util.List;

/** Selects the granted votes that a candidate may count together. Thread-safe. */
final class VoteCounter {
  private final List<VoteReply> countedVotes = new ArrayList<>();
  private long countedTerm;

  /** Returns whether {@code vote} counts: no other voter of {@code term} contradicts it. */
  synchronized boolean tryCountVote(long term, VoteReply vote) {
    if (term > countedTerm) {
      countedTerm = term;
      countedVotes.clear();
    }
    return term == countedTerm
        && countedVotes.stream().allMatch(vote::isConsistentWith)
        && countedVotes.add(vote);
  }
}
