package dev.candor.server.replication;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ExternalConfiguration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.AwaitToRun;

/** The members of Ratis that have no public equivalent (journal/ratis-faults.md). */
final class RatisInternals {
  private RatisInternals() {}

  /**
   * Makes a follower ask for votes in the next term. The public method refuses a log that has no
   * entry of the current term, as after a failed election. The caller holds the division's lock.
   */
  static void startElection(RaftServer.Division division) {
    try {
      Method method = division.getClass().getDeclaredMethod("changeToCandidate", boolean.class);
      method.setAccessible(true);
      method.invoke(division, true);
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("the election did not start", e);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no method changeToCandidate", e);
    }
  }

  /**
   * Ratis joins this thread under the log's lock, for which the thread may be waiting (RATIS-2719).
   */
  static void stopCacheEviction(RaftLog log) {
    try {
      ((AwaitToRun) findField(log, "cacheEviction").get(log)).close();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field cacheEviction", e);
    }
  }

  /**
   * Ends the thread that applies entries, after the present one. Ratis would wait until it has
   * applied all that are committed, and so forever if one of them fails meanwhile.
   */
  @SuppressWarnings("unchecked")
  static void stopApplying(RaftServer.Division division) {
    try {
      Object state = findField(division, "state").get(division);
      Object updater = ((Supplier<?>) findField(state, "stateMachineUpdater").get(state)).get();
      ((AtomicReference<Long>) findField(updater, "stopIndex").get(updater))
          .set(RaftLog.INVALID_LOG_INDEX);
      ((AwaitForSignal) findField(updater, "awaitForSignal").get(updater)).signal();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field stopIndex", e);
    }
  }

  /** See {@link ExternalConfiguration}. Must precede the start of the server. */
  static void replaceVoters(
      RaftServer.Division division, List<RaftPeer> allPeers, Supplier<List<RaftPeer>> voters) {
    Object state = ExternalConfiguration.getServerState(division);
    try {
      findField(state, "configurationManager")
          .set(state, new ExternalConfiguration(division, allPeers, voters));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field configurationManager", e);
    }
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
