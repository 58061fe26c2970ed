package dev.candor.server.replication;

import dev.candor.core.node.Address;
import dev.candor.core.node.Replica;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.security.Credentials;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.transport.LinkShaper;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.jspecify.annotations.Nullable;

/**
 * The settings and the shared state of one shard's replicas, as one of them sees them.
 *
 * @param ownIndex the index under which one run of the Raft server takes part
 * @param credentials null for plaintext links
 * @param shaper null unless faults are injected
 */
public record ReplicaGroup(
    NodeConfig config,
    StoreBootstrap bootstrap,
    ShardMembers members,
    int ownIndex,
    ShardHistory history,
    VolatileReplicaState memory,
    @Nullable Credentials credentials,
    @Nullable LinkShaper shaper) {
  public static ReplicaGroup create(
      NodeConfig config,
      StoreBootstrap bootstrap,
      ShardMembers members,
      @Nullable Credentials credentials,
      @Nullable LinkShaper shaper) {
    return new ReplicaGroup(
        config,
        bootstrap,
        members,
        config.origin().replica(),
        new ShardHistory(bootstrap, config.requireClusterId(), members),
        VolatileReplicaState.openInTmpfs(getMemoryFile(config)),
        credentials,
        shaper);
  }

  /**
   * Returns whether this host's memory shows that the origin has been a replica of {@code
   * historyId}.
   */
  static boolean hasBeenReplica(NodeConfig config, long historyId) {
    Path file = getMemoryFile(config);
    return Files.exists(file) && VolatileReplicaState.openInTmpfs(file).hasStoredSet(historyId);
  }

  static RaftPeerId toPeerId(int replicaIndex) {
    return RaftPeerId.valueOf(Integer.toString(replicaIndex));
  }

  static int toIndex(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString());
  }

  int getShard() {
    return config.origin().shard();
  }

  /** Returns this group for the next run. An origin that is no member keeps its index. */
  ReplicaGroup withCurrentIndex() {
    int index = members.getOwnIndex();
    return new ReplicaGroup(
        config,
        bootstrap,
        members,
        index < 0 ? ownIndex : index,
        history,
        memory,
        credentials,
        shaper);
  }

  /** Returns whether {@code view} lists this origin under the index of this run. */
  boolean isMember(ShardMembers.View view) {
    Replica self = view.self();
    return self != null && self.index() == ownIndex;
  }

  /**
   * Returns the other replica with {@code index}; null if there is none, or this run is no member.
   */
  @Nullable Replica findPeer(int index) {
    ShardMembers.View view = members.getView();
    return index != ownIndex && isMember(view) ? view.set().findByIndex(index) : null;
  }

  private static Path getMemoryFile(NodeConfig config) {
    Address address = config.getOwnReplica().getReplicationAddress();
    return config.replication().memoryDir().resolve("candor-replica-" + address);
  }

  /** The first half was once the replica count, which is 3 in most directories of that time. */
  RaftGroupId getGroupId() {
    return RaftGroupId.valueOf(new UUID(3, getShard()));
  }

  RaftGroup toRaftGroup() {
    return RaftGroup.valueOf(getGroupId(), RaftVoters.ALL_PEERS);
  }

  RaftProperties toRaftProperties(Path raftDirectory) {
    RaftProperties properties =
        new RaftProperties() {
          // As a property, the path would be split at commas and have its variables expanded.
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(raftDirectory.toFile())
                : super.getFiles(name, defaultValue);
          }
        };
    RaftConfigKeys.Rpc.setType(properties, new RaftTransport.Type());

    TimeDuration timeout =
        TimeDuration.valueOf(
            config.replication().electionTimeout().toMillis(), TimeUnit.MILLISECONDS);
    // ElectionTimer starts the elections. These timeouts end a stuck election or leadership.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, timeout.multiply(5));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, timeout.multiply(6));
    // By default a leader that lost its majority is no candidate for 10 s, though its log may be
    // the only one that can win. A leader also steps down after a pause of this length.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, timeout.multiply(10));
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);

    SizeInBytes appendBytes = SizeInBytes.valueOf(2L * CommitFragment.MAX_DATA_BYTES);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, appendBytes);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("16MB"));
    // Ratis preallocates by writing zeros inside a commit; its default of 4 MB takes 30 ms.
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 1);
    // Appends arrive one at a time, so they need no second thread to order them.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    // Otherwise each commit is followed by a second entry, and sync, that records the commit index.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);

    // No request is ever repeated, and the default keeps each one's reply for 60 s.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ZERO);

    // The state machine is asked after every entry, and decides itself.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    // A replica that is down must not make the others' logs grow.
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    return properties;
  }
}
