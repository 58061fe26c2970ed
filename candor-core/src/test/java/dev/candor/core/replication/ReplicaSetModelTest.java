package dev.candor.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Raft with the rules of journal/replica-changes.md, on a network that delays, reorders and loses
 * every message. Sets are {@link ReplicaSet}s and majorities {@link Quorum}s; no disk is lost.
 */
class ReplicaSetModelTest {
  private static final int SEED_COUNT = Integer.getInteger("model.seeds", 300);
  private static final int STEP_COUNT = 3_000;
  private static final int REPLICA_COUNT = 6;

  /** A rule that one run breaks, to show that the model needs it. */
  enum Shortcut {
    NONE,
    CALLS_CARRY_NO_SET,
    LEARNERS_COUNT
  }

  private record Entry(long term, int value, ReplicaSet set) {}

  @Test
  void everyLeaderIsAloneInItsTermAndHoldsEveryCommittedEntry() {
    long changeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Model model = new Model(seed, Shortcut.NONE);
      assertThat(model.findViolation()).as("seed %d", seed).isNull();
      changeCount += model.committed.stream().filter(entry -> entry.set != null).count();
    }
    assertThat(changeCount).isGreaterThan(3L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void modelDetectsAShortcut(Shortcut shortcut) {
    assertThat(
            IntStream.range(0, 2_000)
                .anyMatch(seed -> new Model(seed, shortcut).findViolation() != null))
        .isTrue();
  }

  private static final class Model {
    final List<Entry> committed = new ArrayList<>();
    private final List<Long> commitTerms = new ArrayList<>();
    private final SplittableRandom random;
    private final Shortcut shortcut;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Runnable> inFlight = new ArrayList<>();
    private final List<Runnable> delayed = new ArrayList<>();
    private final Map<Long, Node> leadersByTerm = new HashMap<>();
    private int sides;
    private String violation;

    Model(long seed, Shortcut shortcut) {
      random = new SplittableRandom(seed);
      this.shortcut = shortcut;
      List<Replica> origins =
          IntStream.range(0, REPLICA_COUNT)
              .mapToObj(index -> new Replica(0, new Address("host", index), 0, 0, null, false))
              .toList();
      ReplicaSet first =
          ReplicaSet.fromSettings(0, origins.subList(0, 1 + random.nextInt(5))).withHistory(1, 1);
      origins.forEach(origin -> nodes.add(new Node(origin, first)));
    }

    String findViolation() {
      for (int step = 0; step < STEP_COUNT && violation == null; step++) {
        Node node = nodes.get(random.nextInt(REPLICA_COUNT));
        int choice = random.nextInt(200);
        if (choice == 0) {
          sides = random.nextInt(1 << REPLICA_COUNT);
        } else if (choice < 4) {
          node.startElection();
        } else if (choice < 8 && !delayed.isEmpty()) {
          delayed.remove(random.nextInt(delayed.size())).run();
        } else if (choice < 14) {
          node.call(nodes.get(random.nextInt(REPLICA_COUNT)), _ -> () -> {});
        } else if (choice < 90 || inFlight.isEmpty()) {
          node.lead();
        } else {
          inFlight.remove(random.nextInt(inFlight.size())).run();
        }
      }
      return violation;
    }

    private void send(Node sender, Node receiver, Runnable delivery) {
      ReplicaSet set = sender.set;
      boolean isCut =
          (sides >> nodes.indexOf(sender) & 1) != (sides >> nodes.indexOf(receiver) & 1);
      if (isCut && random.nextInt(8) > 0) {
        return;
      }
      (isCut ? delayed : inFlight)
          .add(
              () -> {
                if (shortcut != Shortcut.CALLS_CARRY_NO_SET) {
                  receiver.adoptSet(set);
                }
                delivery.run();
              });
    }

    private final class Node {
      final Replica endpoints;
      final Map<Integer, Integer> matchedCounts = new HashMap<>();
      ReplicaSet set;
      List<Entry> log = new ArrayList<>();
      long term;
      Node votedFor;
      int appliedCount;

      Node(Replica endpoints, ReplicaSet set) {
        this.endpoints = endpoints;
        this.set = set;
      }

      void adoptSet(ReplicaSet other) {
        if (other.version() == set.version() && !other.equals(set)) {
          violation = "two sets have version " + set.version();
        }
        set = other.version() > set.version() ? other : set;
      }

      /**
       * Runs {@code handler} at the peer, and its result here, unless either is no member by then.
       */
      void call(Node peer, IntFunction<Runnable> handler) {
        Replica member = set.findByEndpoints(peer.endpoints);
        if (member == null || peer.equals(this)) {
          return;
        }
        send(
            this,
            peer,
            () -> {
              boolean isAdmitted =
                  shortcut == Shortcut.CALLS_CARRY_NO_SET
                      || (peer.findSelf() != null && peer.set.findByEndpoints(endpoints) != null);
              Runnable reply = isAdmitted ? handler.apply(member.id()) : () -> {};
              send(
                  peer,
                  this,
                  () -> {
                    if (member.isSameMember(set.findByIndex(member.index()))) {
                      reply.run();
                    }
                  });
            });
      }

      void startElection() {
        if (!isVoter() || isLeader()) {
          return;
        }
        raiseTerm(Math.max(term, set.term()) + 1);
        votedFor = this;
        long electionTerm = term;
        long version = set.version();
        long lastTerm = getLastTerm();
        int length = log.size();
        Set<Integer> votes = new HashSet<>();
        Runnable count =
            () -> {
              if (term == electionTerm
                  && set.version() == version
                  && !isLeader()
                  && hasMajority(votes::contains)) {
                becomeLeader();
              }
            };
        count.run();
        for (Node peer : nodes) {
          call(
              peer,
              id -> {
                peer.raiseTerm(electionTerm);
                boolean isBehind =
                    lastTerm < peer.getLastTerm()
                        || (lastTerm == peer.getLastTerm() && length < peer.log.size());
                if (peer.term > electionTerm || peer.votedFor != null || isBehind) {
                  return () -> {};
                }
                peer.votedFor = this;
                return () -> {
                  votes.add(id);
                  count.run();
                };
              });
        }
      }

      void lead() {
        if (!isLeader()) {
          return;
        }
        if (appliedCount == log.size()) {
          log.add(new Entry(term, random.nextInt(), random.nextInt(4) == 0 ? null : proposeSet()));
        }
        commitEntries();
        Node peer = nodes.get(random.nextInt(REPLICA_COUNT));
        List<Entry> entries = List.copyOf(log);
        long leaderTerm = term;
        call(
            peer,
            id -> {
              peer.raiseTerm(leaderTerm);
              if (peer.term > leaderTerm) {
                return () -> {};
              }
              if (peer.getLastTerm() != leaderTerm || peer.log.size() < entries.size()) {
                peer.log = new ArrayList<>(entries);
              }
              return () -> {
                if (term == leaderTerm) {
                  matchedCounts.merge(id, entries.size(), Math::max);
                  commitEntries();
                }
              };
            });
      }

      private ReplicaSet proposeSet() {
        Replica origin = nodes.get(random.nextInt(REPLICA_COUNT)).endpoints;
        Replica member = set.findByEndpoints(origin);
        if (member == null) {
          return set.addLearner(origin, term);
        }
        if (member.isSameMember(findSelf()) || !isVoter()) {
          return null;
        }
        return member.isVoter()
            ? set.removeReplica(member, term)
            : set.promoteLearner(member, term);
      }

      private void becomeLeader() {
        if (leadersByTerm.put(term, this) != null) {
          violation = "term " + term + " has two leaders";
        }
        for (int index = 0; index < committed.size(); index++) {
          if (commitTerms.get(index) < term
              && (index >= log.size() || !log.get(index).equals(committed.get(index)))) {
            violation = "the leader of term " + term + " lacks entry " + index;
          }
        }
        matchedCounts.clear();
        log.add(new Entry(term, 0, null));
      }

      private void commitEntries() {
        if (!isVoter()
            || set.term() > term
            || !hasMajority(id -> matchedCounts.getOrDefault(id, 0) >= log.size())) {
          return;
        }
        for (; appliedCount < log.size(); appliedCount++) {
          Entry entry = log.get(appliedCount);
          if (appliedCount == committed.size()) {
            committed.add(entry);
            commitTerms.add(term);
          } else if (!committed.get(appliedCount).equals(entry)) {
            violation = "two entries are committed at index " + appliedCount;
          }
          if (entry.set != null) {
            adoptSet(entry.set);
          }
        }
      }

      private boolean hasMajority(Predicate<Integer> hasAnswered) {
        Quorum quorum = Quorum.create(set, findSelf());
        long learnerCount =
            shortcut == Shortcut.LEARNERS_COUNT
                ? quorum.learningPeerIds().stream().filter(hasAnswered).count()
                : 0;
        return quorum.votingPeerIds().stream().filter(hasAnswered).count() + learnerCount
            >= quorum.getRequiredPeerCount();
      }

      private void raiseTerm(long newTerm) {
        if (newTerm > term) {
          term = newTerm;
          votedFor = null;
        }
      }

      private long getLastTerm() {
        return log.isEmpty() ? 0 : log.getLast().term;
      }

      private Replica findSelf() {
        return set.findByEndpoints(endpoints);
      }

      private boolean isVoter() {
        return findSelf() != null && findSelf().isVoter();
      }

      private boolean isLeader() {
        return equals(leadersByTerm.get(term));
      }
    }
  }
}
