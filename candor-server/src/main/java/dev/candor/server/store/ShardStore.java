package dev.candor.server.store;

import dev.candor.core.origin.StampAuthority;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One replica's durable copy of a shard, and the decision when this replica leads. Thread-safe. */
public interface ShardStore extends AutoCloseable {
  int NO_LEADER = -1;

  /** Receives the changes of leadership, in order, on any thread. */
  interface Listener {
    void onLeadershipStarted(CommitLog log, StampAuthority authority);

    void onLeadershipEnded();
  }

  /** The result of a leader's check of its store against the positions that other nodes saw. */
  enum ServiceState {
    UNKNOWN,
    ROLLED_BACK,
    /** The old store has taken writes, which the current one lacks. */
    FORKED,
    SERVING
  }

  void start(Listener listener) throws IOException;

  /** Returns the index of the replica that is believed to lead, or {@link #NO_LEADER}. */
  int getLeaderIndex();

  /** Returns whether this replica holds every write that was acknowledged over a second ago. */
  default boolean isCurrent() {
    return true;
  }

  /** Returns why the disk does not take writes now, or null if it does. */
  @Nullable String getFailure();

  /** Describes the synced writes that no replica holds, if they prevent an election; else null. */
  default @Nullable String findLoss() {
    return null;
  }

  /**
   * Allows an election without the writes of {@link #findLoss}. Returns false if there are none.
   */
  default boolean acceptLoss() {
    return false;
  }

  /** Identifies the last loss of {@link #acceptLoss}, until the shard serves again; 0 if none. */
  default long getAcceptedLossId() {
    return 0;
  }

  /** Returns a snapshot of what this replica has stored, which may include unsealed commits. */
  StoreSnapshot openSnapshot();

  /** Returns figures for the status page. */
  default Map<String, Object> getDetails() {
    return Map.of();
  }

  /**
   * Verifies the store, and copies it into the new directory {@code target}. The copy is
   * consistent, and holds every write that was acknowledged before the call.
   */
  void createCheckpoint(Path target) throws IOException;

  /**
   * Returns whether a majority has just answered, so that a missing leader is about to be found.
   */
  default boolean hasQuorum() {
    return false;
  }

  /**
   * Sets the action that must call {@link #transferLeadership} when another replica should lead. It
   * runs on a thread of its own.
   */
  default void setHandoverAction(Runnable action) {}

  /**
   * Reports what this replica could serve as the leader.
   *
   * @param isInConflict whether its settings or identity forbid it to serve
   * @param regionCount the number of regions whose gateways reach it
   */
  default void setFitness(boolean isInConflict, int regionCount) {}

  default void setServiceState(ServiceState state) {}

  /** Asks the other replicas never to hand the leadership to this one, which will stop. */
  default void announceLeaving() {}

  /** Hands the leadership to another replica, if there is one. */
  default void transferLeadership() {}

  @Override
  void close() throws IOException;
}
