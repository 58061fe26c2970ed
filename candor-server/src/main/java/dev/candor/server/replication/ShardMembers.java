package dev.candor.server.replication;

import dev.candor.core.node.Replica;
import dev.candor.core.node.ReplicaDirectory;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.replication.ChangeRules;
import dev.candor.core.replication.Quorum;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest {@link ReplicaSet} of its shard that this origin knows. The settings give only version
 * 0; every later one is committed, so it can be taken from the log or from any replica. It is
 * stored before it is used. Thread-safe.
 */
public final class ShardMembers {
  /** The index of an origin that is no member. It differs from {@link ShardStore#NO_LEADER}. */
  public static final int NO_INDEX = -2;

  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMembers.class);

  /** One version, with this origin's entry in it; null if it is no member. */
  record View(ReplicaSet set, @Nullable Replica self, Quorum quorum) {}

  private final StoreIdentity identity;
  private final Replica ownEndpoints;
  private final ReplicaDirectory directory;
  private final long versionAtStart;
  private volatile View view;

  /** Loads the stored set, and publishes it and each later one in {@code directory}. */
  public ShardMembers(NodeConfig config, StoreIdentity identity, ReplicaDirectory directory)
      throws IOException {
    this.identity = identity;
    this.directory = directory;
    ownEndpoints = config.getOwnReplica().toReplica();
    ReplicaSet configured =
        config.toReplicaSet(config.origin().shard()).withHistory(identity.getHistoryId(), 0);
    ReplicaSet set = Objects.requireNonNullElse(identity.findReplicas(), configured);
    versionAtStart = set.version();
    view = createView(set);
    publishSet();
    if (!set.listAddresses().equals(configured.listAddresses())) {
      LOGGER.warn(
          "'shards' lists {} for shard {}, but its replicas are {}. Only 'candor shard' changes them",
          configured.listAddresses(),
          set.shard(),
          set.listAddresses());
    }
  }

  public ReplicaSet getSet() {
    return view.set;
  }

  /** Returns this origin's replica index, or {@link #NO_INDEX}. */
  public int getOwnIndex() {
    Replica self = view.self;
    return self == null ? NO_INDEX : self.index();
  }

  /** Returns whether a set of the shard's history lists this origin. */
  public boolean isMember() {
    View current = view;
    return current.self != null && current.set.historyId() != 0;
  }

  /** Returns whether the shard has had a Raft leader, as far as this directory shows. */
  public boolean isStored() {
    return view.set.version() > 0;
  }

  /**
   * Explains why this origin must not lead although it is its set's only voter, or returns null.
   * The settings say nothing about a version that is from this run.
   */
  public @Nullable String findLaterVoters() {
    View current = view;
    ReplicaSet set = current.set;
    Quorum quorum = current.quorum;
    String evidence =
        quorum.isVoter() && quorum.isOnlyVoter()
            ? ChangeRules.findLaterVoters(
                set,
                directory.getHighestOwnVersion(),
                set.version() == versionAtStart
                    ? directory.listConfiguredSets().get(set.shard()).listAddresses()
                    : List.of())
            : null;
    return evidence == null
        ? null
        : evidence
            + ". If this directory is from before a change of the shard's replicas, start this origin on an empty one, with the current 'shards'. If no other replica exists, list only this origin in 'shards', and run 'candor store adopt --reset-replicas'";
  }

  View getView() {
    return view;
  }

  Quorum getQuorum() {
    return view.quorum;
  }

  Replica getOwnEndpoints() {
    return ownEndpoints;
  }

  ReplicaDirectory getDirectory() {
    return directory;
  }

  /** Stores the list of the settings as version 1. Must precede a leader's first call. */
  void saveFirstVersion() throws IOException {
    if (!isStored()) {
      adoptSet(getSet().withHistory(identity.getHistoryId(), 1));
    }
  }

  /** Takes {@code set} if it is a later version of this directory's history. */
  void adoptSet(ReplicaSet set) throws IOException {
    if (set.version() > getSet().version()) {
      synchronized (this) {
        if (set.version() > getSet().version() && set.historyId() == identity.getHistoryId()) {
          joinHistory(set);
        }
      }
    }
  }

  /** Gives this directory the history and the replicas of {@code set}, in one write. */
  synchronized void joinHistory(ReplicaSet set) throws IOException {
    if (set.version() == 0) {
      identity.saveHistoryId(set.historyId());
    } else {
      identity.saveReplicas(set);
    }
    view = createView(set);
    publishSet();
    if (set.version() > 1) {
      LOGGER.info(
          "Version {} of the replicas of shard {}: {}",
          set.version(),
          set.shard(),
          set.replicas().stream()
              .map(
                  replica ->
                      (replica.isVoter() ? "voter " : "learner ")
                          + replica.id()
                          + " at "
                          + replica.address())
              .toList());
    }
  }

  private View createView(ReplicaSet set) {
    Replica self = set.findByEndpoints(ownEndpoints);
    return new View(set, self, Quorum.create(set, self));
  }

  private void publishSet() {
    if (getSet().historyId() != 0) {
      directory.publishOwnSet(getSet(), 0);
    }
  }
}
