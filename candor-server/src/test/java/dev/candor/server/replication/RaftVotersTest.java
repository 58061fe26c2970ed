package dev.candor.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.store.StoreBootstrap;
import dev.candor.server.store.StoreIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftVotersTest {
  @TempDir Path directory;
  private ShardMembers members;
  private RaftVoters voters;

  @BeforeEach
  void createVoters() throws IOException {
    NodeConfig config =
        ConfigLoader.parse(
            "{role: origin, cluster_id: test, origin: {data_dir: '%s'}, shards: [['a:1', 'b:1', 'c:1']]}"
                .formatted(directory));
    StoreBootstrap.initialize(config);
    members =
        new ShardMembers(config, StoreIdentity.read(directory), config.toTopology().replicas());
    members.saveFirstVersion();
    voters = new RaftVoters(new ReplicaGroup(config, null, members, 0, null, null, null, null));
  }

  @Test
  void leaderHasNoMajorityUnderASetOfALaterTerm() throws IOException {
    removeReplica(2, 6);

    assertThat(listIndexes(5, true)).containsExactly(0, RaftVoters.LOCAL_INDEX);
    assertThat(listIndexes(5, false)).containsExactly(0, 1);
    assertThat(listIndexes(6, true)).containsExactly(0, 1);
  }

  @Test
  void changeVoidsTheRunningElectionButNotTheNext() throws IOException {
    listIndexes(5, false);
    assertThat(voters.isElectionCurrent(5)).isTrue();

    removeReplica(2, 4);
    listIndexes(5, false);
    assertThat(voters.isElectionCurrent(5)).isFalse();

    listIndexes(6, false);
    assertThat(voters.isElectionCurrent(6)).isTrue();
  }

  @Test
  void onlyVoterNeedsTheLocalVoteUntilItLeads() throws IOException {
    removeReplica(2, 4);
    removeReplica(1, 4);

    assertThat(listIndexes(5, false)).containsExactly(0, RaftVoters.LOCAL_INDEX);
    assertThat(listIndexes(5, true)).containsExactly(0);
  }

  private void removeReplica(int index, long term) throws IOException {
    members.adoptSet(members.getSet().removeReplica(members.getSet().findByIndex(index), term));
  }

  private List<Integer> listIndexes(long term, boolean isLeader) {
    return voters.listVoters(term, isLeader).stream()
        .map(peer -> ReplicaGroup.toIndex(peer.getId()))
        .toList();
  }
}
