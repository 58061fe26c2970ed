package dev.candor.server.replication;

import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ExternalConfiguration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.PrivateMembers;

/** The members of Ratis that have no public equivalent (journal/ratis-faults.md). */
final class RatisInternals {
  private RatisInternals() {}

  /**
   * Makes a follower ask for votes in the next term. The public method refuses a log that has no
   * entry of the current term, as after a failed election. The caller holds the division's lock.
   */
  static void startElection(RaftServer.Division division) {
    PrivateMembers.invokeMethod(
        PrivateMembers.findMethod(division.getClass(), "changeToCandidate", boolean.class),
        division,
        true);
  }

  /**
   * Ratis joins this thread under the log's lock, for which the thread may be waiting (RATIS-2719).
   */
  static void stopCacheEviction(RaftLog log) {
    ((AwaitToRun) PrivateMembers.readField(log, "cacheEviction")).close();
  }

  /**
   * Ends the thread that applies entries, after the present one. Ratis would wait until it has
   * applied all that are committed, and so forever if one of them fails meanwhile.
   */
  @SuppressWarnings("unchecked")
  static void stopApplying(RaftServer.Division division) {
    Object state = ExternalConfiguration.getServerState(division);
    Object updater = ((Supplier<?>) PrivateMembers.readField(state, "stateMachineUpdater")).get();
    ((AtomicReference<Long>) PrivateMembers.readField(updater, "stopIndex"))
        .set(RaftLog.INVALID_LOG_INDEX);
    ((AwaitForSignal) PrivateMembers.readField(updater, "awaitForSignal")).signal();
  }

  /** See {@link ExternalConfiguration}. Must precede the start of the server. */
  static void replaceVoters(
      RaftServer.Division division, List<RaftPeer> allPeers, Supplier<List<RaftPeer>> voters) {
    Object state = ExternalConfiguration.getServerState(division);
    PrivateMembers.writeField(
        state, "configurationManager", new ExternalConfiguration(division, allPeers, voters));
  }
}
