package dev.candor.core.origin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.causal.Position;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.node.Address;
import dev.candor.core.node.HistoryIds;
import dev.candor.core.node.Network;
import dev.candor.core.node.Peer;
import dev.candor.core.node.Role;
import dev.candor.core.node.Topology;
import dev.candor.core.origin.OriginStatus.State;
import dev.candor.core.origin.WriteResult.Cause;
import dev.candor.core.origin.WriteResult.Refused;
import dev.candor.core.origin.WriteResult.Written;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two shards whose wall clocks are a minute apart, and an edge that reports what it has seen. */
class OriginNodeTest {
  static final Topology TOPOLOGY =
      new Topology(
          List.of(List.of(new Address("origin", 0)), List.of(new Address("origin", 1))),
          List.of(),
          key -> 0);
  private static final Address OTHER_REPLICA = new Address("origin", 2);
  private static final Topology REPLICATED_TOPOLOGY =
      new Topology(
          List.of(
              List.of(new Address("origin", 0), OTHER_REPLICA, new Address("origin", 3)),
              TOPOLOGY.origins().get(1)),
          List.of(),
          key -> 0);
  private static final Peer EDGE = new Peer("edge", Role.EDGE, "r", new Address("edge", 9), 9);

  private static final Address SEED_ALIAS = new Address("seed", 9);
  private static final long WALL_MILLIS = 1_800_000_000_000L;
  private static final int SILENCE_TIMEOUT_MILLIS = 500;

  private final OriginNode[] nodes = new OriginNode[2];
  private final ManualStorage[] storages = new ManualStorage[2];
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private SplittableRandom random = new SplittableRandom(1);
  private boolean isPartitioned;
  private boolean isRefusing;
  private Topology topology = TOPOLOGY;
  private final List<Message> replicaMessages = new ArrayList<>();
  private final List<Message> seedMessages = new ArrayList<>();
  private long nowNanos;
  private long wallOffsetMillis;
  private long historyId;
  private DirectoryEvidence evidence = DirectoryEvidence.REMEMBERED;

  @BeforeEach
  void startOrigins() {
    start(0, new MemoryStore());
    start(1, new MemoryStore());
    advanceMillis(200);
  }

  @Test
  void confirmedDependencyRaisesTheTick() {
    Version cause = ((Written) write(1)).version();

    assertThat(((Written) write(0, cause)).version().tick()).isGreaterThanOrEqualTo(cause.tick());
  }

  @Test
  void unconfirmedDependencyIsRefusedAndMovesNoTick() {
    Version invented = new Version(1, 999_000_000, 0);

    assertThat(write(0, invented)).isEqualTo(new Refused(Cause.UNKNOWN_DEPENDENCY));
    assertThat(write(1, invented)).isEqualTo(new Refused(Cause.UNKNOWN_DEPENDENCY));
    isPartitioned = true;
    assertThat(write(0, invented)).isEqualTo(new Refused(Cause.UNCONFIRMED_DEPENDENCY));
    assertThat(((Written) write(0)).version().tick()).isLessThan(2_000_000);
  }

  @Test
  void currentDiskServesAfterARestart() {
    write(0);
    restartWithSeenPosition(storages[0].store, nodes[0].getStatus().position());

    assertThat(write(0)).isInstanceOf(Written.class);
  }

  @Test
  void oldDiskRefusesAcrossRestartsUntilTheLossIsAccepted() {
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    restartWithSeenPosition(oldDisk, seenPosition);
    restartWithSeenPosition(oldDisk, seenPosition);

    assertThat(nodes[0].getStatus().rollback())
        .isEqualTo(new OriginStatus.Rollback("edge", seenPosition, 1, false));
    assertThat(nodes[0].getReader().getSeal()).isNull();
    assertThat(write(0)).isEqualTo(new Refused(Cause.NOT_SERVING));

    assertThat(acceptLoss()).isTrue();
    advanceMillis(10);
    reportSeenPosition(seenPosition);
    assertThat(nodes[0].getStatus().position().lineage().incarnation()).isEqualTo(2);
    assertThat(readVersion("/key").tick()).isGreaterThan(seenPosition.tick());
    assertThat(readVersion("/absent").tick()).isGreaterThan(seenPosition.tick());
    assertThat(acceptLoss()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void lossThatWasAcceptedBeforeTheElectionBeginsOneIncarnation(boolean hasWitness) {
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position lost = nodes[0].getStatus().position();
    start(0, oldDisk);
    reportSeenPosition(hasWitness ? lost : Position.NONE);
    nodes[0].setAcceptedLossIds(() -> 7);

    for (int electionCount = 0; electionCount < 2; electionCount++) {
      nodes[0].startLeading(storages[0], StampAuthority.SINGLE_COPY);
      advanceMillis(200);

      assertThat(nodes[0].getStatus().position().lineage().incarnation()).isEqualTo(2);
      assertThat(readVersion("/key").tick()).isGreaterThan(lost.tick());
    }
  }

  @Test
  void chainStaysBoundedAndOnlyASeenPositionOfMoreWritesStopsTheShard() {
    write(0);
    Position saved = nodes[0].getStatus().position();
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position lost = nodes[0].getStatus().position();
    for (int restartCount = 0; restartCount < 2 * EpochChain.MAX_LINK_COUNT; restartCount++) {
      restartWithSeenPosition(oldDisk, saved);
      assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
    }
    assertThat(nodes[0].getDeltaSource().getChain().links()).hasSize(EpochChain.MAX_LINK_COUNT);

    reportSeenPosition(lost);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void oldDiskWithoutASeenPositionRefusesOnlyTheLostVersions() {
    Version saved = ((Written) write(0)).version();
    MemoryStore oldDisk = storages[0].store.createCopy();
    Version lost = ((Written) write(0)).version();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      start(0, oldDisk);
      advanceMillis(200);
      assertThat(write(0, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
      assertThat(write(0, saved)).isInstanceOf(Written.class);
      assertThat(write(0, new Version(0, lost.tick(), Version.WHOLE_TICK_INDEX)))
          .isInstanceOf(Written.class);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "3000, 0", "3000, 40"})
  void lostVersionIsRefusedAfterAnyClockOffsetAndRestartCount(int offsetMillis, int restartCount) {
    isPartitioned = true;
    isRefusing = true;
    restartWithClockOffset(new MemoryStore(), 0);
    List<Version> saved = new ArrayList<>(List.of(((Written) write(0)).version()));
    MemoryStore oldDisk = storages[0].store.createCopy();
    restartWithClockOffset(storages[0].store, offsetMillis);
    Version lost = ((Written) write(0)).version();
    advanceMillis(1_000);

    restartWithClockOffset(oldDisk, 0);
    for (int count = 0; count < restartCount; count++) {
      advanceMillis(3_000);
      saved.add(((Written) write(0)).version());
      restartWithClockOffset(oldDisk, 0);
    }
    advanceMillis(offsetMillis);

    assertThat(write(0, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
    assertThat(saved).allMatch(version -> write(0, version) instanceof Written);
  }

  @Test
  void acceptedLossExceedsLostVersionsThatNoWitnessSaw() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore oldDisk = storages[0].store.createCopy();
    restartWithClockOffset(storages[0].store, 86_400_000);
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    advanceMillis(15_000);
    Version lost = ((Written) write(0)).version();

    wallOffsetMillis = 0;
    restartWithSeenPosition(oldDisk, seenPosition);
    assertThat(acceptLoss()).isTrue();
    advanceMillis(10);

    assertThat(readVersion("/key")).isGreaterThan(lost);
    assertThat(write(0, lost)).isInstanceOf(Written.class);
  }

  @Test
  void acceptedLossDoesNotCoverLaterWritesOfTheEarlierIncarnation() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore acceptedDisk = storages[0].store.createCopy();
    MemoryStore currentDisk = storages[0].store;
    write(0);
    restartWithSeenPosition(acceptedDisk, nodes[0].getStatus().position());
    assertThat(acceptLoss()).isTrue();
    advanceMillis(120_000);
    restartWithClockOffset(currentDisk, 0);
    Version saved = ((Written) write(0)).version();

    restartWithSeenPosition(acceptedDisk, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
    assertThat(acceptLoss()).isTrue();
    advanceMillis(10);
    assertThat(readVersion("/key")).isGreaterThan(saved);
  }

  @Test
  void acceptedLossCoversAnEdgeThatFollowedTheOldDiskAfterTheWitnessStopped() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position witnessPosition = acceptLossOn(oldDisk.createCopy(), nodes[0].getStatus().position());
    restartWithClockOffset(oldDisk, 120_000);
    Position followerPosition = nodes[0].getStatus().position();
    reportSeenPosition(witnessPosition);
    advanceMillis(10);

    assertThat(acceptLoss()).isTrue();
    advanceMillis(10);
    reportSeenPosition(followerPosition);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedLossWaitsForTheShardThatSawTwoEarlierOnes(boolean isAcceptedBeforeElection) {
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    acceptLossOn(oldDisk.createCopy(), acceptLossOn(oldDisk.createCopy(), seenPosition));
    Version lost = readVersion("/key");
    advanceMillis(1_100);
    isPartitioned = true;
    isRefusing = true;
    restartWithSeenPosition(oldDisk, seenPosition);

    if (isAcceptedBeforeElection) {
      nodes[0].setAcceptedLossIds(() -> 7);
      nodes[0].startLeading(storages[0], StampAuthority.SINGLE_COPY);
    } else {
      assertThat(nodes[0].acceptLoss()).isFalse();
    }
    advanceMillis(1_000);

    assertThat(nodes[0].getStatus().state()).isNotEqualTo(State.SERVING);
    assertThat(nodes[0].querySilentShards(nowNanos)).containsExactly(1);
    isPartitioned = false;
    advanceMillis(300);
    assertThat(nodes[0].acceptLoss()).isEqualTo(!isAcceptedBeforeElection);
    advanceMillis(10);
    assertThat(readVersion("/key")).isGreaterThan(lost);
  }

  /** With 9,998 tags, about 12 pairs of these starts would be equal. */
  @Test
  void coldStartsOfOneStoreIssueDistinctIndexes() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore oldDisk = storages[0].store.createCopy();
    List<Long> indexes = new ArrayList<>();

    for (int startCount = 0; startCount < 500; startCount++) {
      restartWithClockOffset(oldDisk.createCopy(), 0);
      Version written = ((Written) write(0)).version();
      assertThat(readVersion("/key")).isEqualTo(written);
      indexes.add(written.index());
    }

    assertThat(indexes).doesNotHaveDuplicates();
  }

  @Test
  void anotherShardRefusesADependencyOnALostVersion() {
    Version saved = ((Written) write(0)).version();
    MemoryStore oldDisk = storages[0].store.createCopy();
    Version lost = ((Written) write(0)).version();

    start(1, storages[1].store);
    restartWithClockOffset(oldDisk, 0);

    assertThat(write(1, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
    assertThat(write(1, saved)).isInstanceOf(Written.class);
  }

  @Test
  void placementUpdateHidesNoLostVersion() {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    Version lost = ((Written) write(0)).version();
    for (String rules : List.of("earlier", "current")) {
      oldDisk.apply(StoredPlacement.createUpdate(oldDisk.openSnapshot(), rules, List.of()));
    }

    restartWithClockOffset(oldDisk, 0);

    assertThat(write(0, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
  }

  @ParameterizedTest
  @CsvSource({"0, SERVING", "1, ROLLED_BACK"})
  void placementUpdateHidesNoLostWriteFromAWitness(int lostCount, State expectedState) {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    for (int count = 0; count < lostCount; count++) {
      write(0);
    }
    Position seenPosition = nodes[0].getStatus().position();
    for (String rules : List.of("earlier", "current")) {
      oldDisk.apply(StoredPlacement.createUpdate(oldDisk.openSnapshot(), rules, List.of()));
    }

    restartWithSeenPosition(oldDisk, seenPosition);

    assertThat(nodes[0].getStatus().state()).isEqualTo(expectedState);
  }

  @Test
  void storeFromBeforeAPlacementUpdateIsARollback() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore disk = storages[0].store;
    disk.apply(StoredPlacement.createUpdate(disk.openSnapshot(), "earlier", List.of()));
    MemoryStore oldDisk = disk.createCopy();
    disk.apply(StoredPlacement.createUpdate(disk.openSnapshot(), "current", List.of()));
    restartWithClockOffset(disk, 0);

    restartWithSeenPosition(oldDisk, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @ParameterizedTest
  @CsvSource({"0, SERVING", "1, ROLLED_BACK"})
  void currentDiskServesAfterAnOldOneUnlessThatTookWrites(int writeCount, State expectedState) {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore currentDisk = storages[0].store;
    MemoryStore oldDisk = currentDisk.createCopy();
    write(0);
    restartWithClockOffset(oldDisk, 0);
    for (int count = 0; count < writeCount; count++) {
      write(0);
    }
    Position seenPosition = nodes[0].getStatus().position();

    restartWithSeenPosition(currentDisk, seenPosition);

    assertThat(nodes[0].getStatus().state()).isEqualTo(expectedState);
    if (expectedState == State.SERVING) {
      assertThat(nodes[0].getDeltaSource().getChain().hasDropped(seenPosition))
          .as("the witness must drop its entries")
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, SERVING", "1, ROLLED_BACK"})
  void currentDiskServesAfterAnEmptyOneUnlessThatTookWrites(int writeCount, State expectedState) {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore currentDisk = storages[0].store;
    restartWithClockOffset(new MemoryStore(), 0);
    for (int count = 0; count < writeCount; count++) {
      write(0);
    }
    Position seenPosition = nodes[0].getStatus().position();

    restartWithSeenPosition(currentDisk, seenPosition);

    assertThat(nodes[0].getStatus().state()).isEqualTo(expectedState);
    if (expectedState == State.SERVING) {
      assertThat(nodes[0].getDeltaSource().getChain().hasDropped(seenPosition)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void rollbackCountsTheWritesOfTheCurrentEpoch(int writeCount, boolean hasLaterWrites) {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    restartWithClockOffset(oldDisk, 0);
    for (int count = 0; count < writeCount; count++) {
      write(0);
    }

    for (int count = 0; count < 2; count++) {
      reportSeenPosition(seenPosition);
      assertThat(nodes[0].getStatus().rollback().hasLaterWrites()).isEqualTo(hasLaterWrites);
    }
  }

  @Test
  @ExpectedToFail(
      value = "The chain no longer has the epoch from which the old disk continued",
      withExceptions = AssertionError.class)
  void currentDiskServesAfterOneFromBeforeItsChain() {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore currentDisk = storages[0].store;
    MemoryStore oldDisk = currentDisk.createCopy();
    for (int count = 0; count <= EpochChain.MAX_LINK_COUNT; count++) {
      write(0);
      restartWithClockOffset(currentDisk, 0);
    }
    // The ticks have followed the other shard's clock, which is 60 s ahead.
    restartWithClockOffset(oldDisk, 120_000);

    restartWithSeenPosition(currentDisk, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @ParameterizedTest
  @CsvSource({"0, SERVING", "1, ROLLED_BACK"})
  void lateWitnessOfAnOldDiskWithLaterTicksStopsTheShardOnlyAfterAWrite(
      int writeCount, State expectedState) {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore currentDisk = storages[0].store;
    MemoryStore oldDisk = currentDisk.createCopy();
    write(0);
    restartWithClockOffset(oldDisk, 600_000);
    for (int count = 0; count < writeCount; count++) {
      write(0);
    }
    Position seenPosition = nodes[0].getStatus().position();
    restartWithClockOffset(currentDisk, 0);
    write(0);

    reportSeenPosition(seenPosition);
    advanceMillis(200);

    assertThat(nodes[0].getStatus().state()).isEqualTo(expectedState);
    if (expectedState == State.SERVING) {
      EpochChain chain = nodes[0].getDeltaSource().getChain();
      assertThat(chain.hasDropped(seenPosition)).isTrue();
      assertThat(chain.incarnation()).isEqualTo(seenPosition.lineage().incarnation());
    }
  }

  @Test
  void placementUpdateOfAnOldDiskIsNoLaterWrite() {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    for (String rules : List.of("earlier", "current")) {
      oldDisk.apply(StoredPlacement.createUpdate(oldDisk.openSnapshot(), rules, List.of()));
    }

    for (int count = 0; count < 2; count++) {
      restartWithSeenPosition(oldDisk, seenPosition);
      assertThat(nodes[0].getStatus().rollback().hasLaterWrites()).isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The position is the same as after a client's write on the old disk",
      withExceptions = AssertionError.class)
  void currentDiskServesAfterAnOldOneThatStoredANewPlacement() {
    isPartitioned = true;
    isRefusing = true;
    write(0);
    MemoryStore currentDisk = storages[0].store;
    MemoryStore oldDisk = currentDisk.createCopy();
    write(0);
    for (String rules : List.of("earlier", "current")) {
      oldDisk.apply(StoredPlacement.createUpdate(oldDisk.openSnapshot(), rules, List.of()));
    }
    restartWithClockOffset(oldDisk, 0);

    restartWithSeenPosition(currentDisk, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void successorOfARolledBackLeaderNeedsNoWitness() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    topology = REPLICATED_TOPOLOGY;
    restartWithSeenPosition(oldDisk, seenPosition);
    replicaMessages.clear();
    advanceMillis(300);
    List<Message> received = List.copyOf(replicaMessages);

    start(0, oldDisk);
    Peer leader = new Peer("leader", Role.ORIGIN, "r", OTHER_REPLICA, 1);
    received.forEach(message -> nodes[0].onMessage(leader, message, nowNanos));
    advanceMillis(200);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void followerKeepsUpWithAJumpOfItsLeadersTicks() {
    isPartitioned = true;
    topology = REPLICATED_TOPOLOGY;
    start(0, storages[0].store);
    nodes[0].stopLeading();
    Peer leader = new Peer("leader", Role.ORIGIN, "r", OTHER_REPLICA, 1);

    for (int jumpCount = 0; jumpCount < 2; jumpCount++) {
      long leaderTick = nodes[0].getClockTick(nowNanos) + 60_000;
      replicaMessages.clear();
      advanceMillis(300);
      for (Message message : replicaMessages) {
        if (message instanceof OriginMessage.TickQuery query) {
          var report = new OriginMessage.TickReport(query.queryNanos(), 0, leaderTick, 0);
          nodes[0].onMessage(leader, report, nowNanos);
        }
      }

      assertThat(nodes[0].getClockTick(nowNanos)).isGreaterThanOrEqualTo(leaderTick);
    }
  }

  @Test
  void ticksCountTheDowntimeOfAFailover() {
    assertThat(measureFailoverTicks(0, 5_000)).isGreaterThanOrEqualTo(5_000);
  }

  @Test
  void ticksCountTheDowntimeOfAFailoverRightAfterAClockStep() {
    assertThat(measureFailoverTicks(60_000, 5_000)).isGreaterThanOrEqualTo(5_000);
  }

  @Test
  void missingEpochsWithoutWritesAreNoRollback() {
    write(0);
    MemoryStore backup = storages[0].store.createCopy();
    restartWithClockOffset(storages[0].store, 0);
    restartWithClockOffset(storages[0].store, 0);

    restartWithSeenPosition(backup, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void missingEpochAfterAsManyOtherWritesIsARollback() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore otherDisk = storages[0].store.createCopy();
    write(0);
    MemoryStore firstDisk = storages[0].store;
    restartWithClockOffset(otherDisk, 0);
    write(0);
    restartWithClockOffset(otherDisk, 0);

    restartWithSeenPosition(firstDisk, nodes[0].getStatus().position());

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void firstLeaderOfAReplicatedShardWaitsForItsWitnesses() {
    write(0);
    topology = REPLICATED_TOPOLOGY;
    isPartitioned = true;
    start(0, new MemoryStore());

    assertNotServingForMillis(300);
    isPartitioned = false;
    assertNotServingForMillis(300);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void successorOfAServingLeaderWaitsForNoWitness() {
    topology = REPLICATED_TOPOLOGY;
    isPartitioned = true;
    start(0, storages[0].store);
    Peer leader = new Peer("leader", Role.ORIGIN, "r", OTHER_REPLICA, 1);

    nodes[0].onMessage(leader, new OriginMessage.TickReport(nowNanos, 0, 1, 0), nowNanos);
    advanceMillis(110);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void deposedLeaderDoesNotReportItsSuccessorsWritesAsLost() {
    write(0);
    MemoryStore deposedDisk = storages[0].store.createCopy();
    write(0);
    Position successorPosition = nodes[0].getStatus().position();
    start(0, deposedDisk);
    long[] quorumNanos = {nowNanos};
    nodes[0].startLeading(storages[0], _ -> quorumNanos[0]);
    advanceMillis(200);
    reportSeenPosition(successorPosition);
    advanceMillis(100);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.FOLLOWING);
    assertThat(acceptLoss()).isFalse();

    quorumNanos[0] = nowNanos;
    advanceMillis(1);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void emptyDiskNeverServesWhileAnotherShardIsReachable() {
    start(0, new MemoryStore());
    for (int millis = 0; millis < 200; millis++) {
      advanceMillis(1);
      assertThat(nodes[0].getReader().getSeal()).isNull();
    }
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void emptyDiskStopsServingAtALateSeenPosition() {
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    isPartitioned = true;
    start(0, new MemoryStore());
    advanceMillis(SILENCE_TIMEOUT_MILLIS + 10);
    write(0);
    write(0);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);

    reportSeenPosition(seenPosition);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
    assertThat(nodes[0].getStatus().rollback().storedWriteCount()).isZero();
  }

  @Test
  void emptyDiskWaitsForAnAnswerThatTakesLongerThanTheMinimumStartupWait() {
    write(0);
    isPartitioned = true;
    start(0, new MemoryStore());
    assertNotServingForMillis(300);
    isPartitioned = false;
    assertNotServingForMillis(300);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void stallConsumesNoTimeout() {
    write(0);
    isPartitioned = true;
    start(0, new MemoryStore());
    advanceMillis(1);
    nowNanos += 60_000_000_000L;
    assertNotServingForMillis(100);
    isPartitioned = false;
    assertNotServingForMillis(300);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void timeoutStartsWithTheLeadership() {
    write(0);
    start(0, new MemoryStore());
    nodes[0].stopLeading();
    advanceMillis(2 * SILENCE_TIMEOUT_MILLIS);
    nodes[0].startLeading(storages[0], StampAuthority.SINGLE_COPY);
    assertNotServingForMillis(100);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void refusedConnectionEndsTheWaitLikeAnAnswer() {
    isPartitioned = true;
    isRefusing = true;
    start(0, storages[0].store);
    assertNotServingForMillis(100);
    advanceMillis(10);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void restartWaitsForASeedThatAnswersFromAnotherAddress() {
    Position position = nodes[0].getStatus().position();
    topology = new Topology(TOPOLOGY.origins(), List.of(SEED_ALIAS), TOPOLOGY.placement());
    start(0, storages[0].store);
    assertNotServingForMillis(300);
    int queryId = ((BroadcastMessage.PositionQuery) seedMessages.getLast()).queryId();
    nodes[0].onMessage(EDGE, new BroadcastMessage.PositionAnswer(0, queryId, position), nowNanos);
    advanceMillis(10);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void rebootWaitsForAShardThatStillRefusesConnections() {
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    advanceMillis(1_100);
    isPartitioned = true;
    isRefusing = true;
    evidence = DirectoryEvidence.UNKNOWN;
    start(0, oldDisk);
    assertNotServingForMillis(300);
    isPartitioned = false;
    assertNotServingForMillis(300);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossInACutOffRegionNeedsNoOperator(boolean refusesConnections) {
    write(0);
    topology = new Topology(TOPOLOGY.origins(), List.of(SEED_ALIAS), TOPOLOGY.placement());
    isPartitioned = true;
    isRefusing = refusesConnections;
    evidence = DirectoryEvidence.UNKNOWN;
    start(0, storages[0].store);
    advanceMillis(SILENCE_TIMEOUT_MILLIS + 20);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @ParameterizedTest
  @CsvSource({"restored, false", "restored, true", "adopted, true", "copied, false"})
  void replacedDirectoryWaitsForASilentShardWithoutATimeout(String kind, boolean refuses) {
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    advanceMillis(1_100);
    isPartitioned = true;
    isRefusing = refuses;
    setDirectoryKind(kind);

    start(0, oldDisk);

    assertNotServingForMillis(10 * SILENCE_TIMEOUT_MILLIS);
    assertThat(nodes[0].findConfirmationObstacle()).contains("the shards [1]");
    isPartitioned = false;
    assertNotServingForMillis(300);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void restartBeforeTheConfirmationWaitsAgainAndOneAfterItDoesNot() {
    historyId = HistoryIds.markRestored(2);
    isPartitioned = true;
    for (int startCount = 0; startCount < 2; startCount++) {
      start(0, storages[0].store);
      assertNotServingForMillis(2 * SILENCE_TIMEOUT_MILLIS);
    }
    isPartitioned = false;
    advanceMillis(500);
    Version confirmed = readVersion("/key");

    isPartitioned = true;
    start(0, storages[0].store);
    advanceMillis(SILENCE_TIMEOUT_MILLIS + 20);

    assertThat(readVersion("/key")).isEqualTo(confirmed);
  }

  @Test
  void restoredDirectoryServesWithoutASilentSeedOnlyAfterAnAcceptance() {
    topology = new Topology(TOPOLOGY.origins(), List.of(SEED_ALIAS), TOPOLOGY.placement());
    historyId = HistoryIds.markRestored(2);
    isPartitioned = true;
    start(0, storages[0].store);
    assertNotServingForMillis(2 * SILENCE_TIMEOUT_MILLIS);
    assertThat(nodes[0].acceptLoss()).as("shard 1 may run").isFalse();
    isPartitioned = false;
    assertNotServingForMillis(2 * SILENCE_TIMEOUT_MILLIS);
    assertThat(nodes[0].findConfirmationObstacle()).contains("the seeds [seed:9]");

    assertThat(nodes[0].acceptLoss()).isTrue();
    advanceMillis(10);

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"restored", "adopted", "copied"})
  void replacedDirectoryWaitsForASeedThatRefusesConnections(String kind) {
    topology = new Topology(TOPOLOGY.origins(), List.of(SEED_ALIAS), TOPOLOGY.placement());
    isRefusing = true;
    setDirectoryKind(kind);

    start(0, storages[0].store);

    assertNotServingForMillis(4 * SILENCE_TIMEOUT_MILLIS);
    assertThat(nodes[0].findConfirmationObstacle()).contains("the seeds [seed:9]");
    answerSeedQueries(Position.NONE);
    advanceMillis(100);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.SERVING);
  }

  @Test
  void rolledBackRestoreLearnsFromASeedWhetherItsSourceServes() {
    isolateFirstShard();
    MemoryStore backup = storages[0].store.createCopy();
    write(0);
    Position position = nodes[0].getStatus().position();
    topology = new Topology(topology.origins(), List.of(SEED_ALIAS), topology.placement());
    historyId = HistoryIds.markRestored(2);
    start(0, backup);

    for (int count = 1; count <= 20; count++) {
      assertNotServingForMillis(100);
      answerSeedQueries(new Position(position.lineage(), position.tick() + count * 100L));
    }

    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
    assertThat(nodes[0].hasServingSource()).isTrue();
    advanceMillis(300);
    assertThat(nodes[0].hasServingSource()).isFalse();
  }

  @Test
  void restoredDirectoryWaitsWhileItsSourceServes() {
    Position position = nodes[0].getStatus().position();
    historyId = HistoryIds.markRestored(2);
    start(0, storages[0].store);

    for (int count = 1; count <= 20; count++) {
      reportSeenPosition(new Position(position.lineage(), position.tick() + count * 100L));
      assertNotServingForMillis(100);
    }

    assertThat(nodes[0].hasServingSource()).isTrue();
    advanceMillis(200);
    assertThat(nodes[0].hasServingSource()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -3_600_000})
  void unwitnessedRestoreExceedsTheLostVersionsAndALateWitnessStopsIt(long clockOffsetMillis) {
    isolateFirstShard();
    write(0);
    MemoryStore backup = storages[0].store.createCopy();
    Version lost = ((Written) write(0)).version();
    Position seenPosition = nodes[0].getStatus().position();

    historyId = HistoryIds.markRestored(2);
    wallOffsetMillis = clockOffsetMillis;
    start(0, backup);
    advanceMillis(200);

    assertThat(readVersion("/key")).isGreaterThan(lost);
    assertThat(readVersion("/absent")).isGreaterThan(lost);
    assertThat(write(0, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
    assertThat(write(0, readVersion("/absent"))).isInstanceOf(Written.class);
    reportSeenPosition(seenPosition);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.ROLLED_BACK);
  }

  @Test
  void restoreInvalidatesTheVersionsThatItRaises() {
    isolateFirstShard();
    write(0);
    advanceMillis(100);
    long edgeTick = nodes[0].getStatus().position().tick();

    historyId = HistoryIds.markRestored(2);
    restartWithClockOffset(storages[0].store, 0);

    assertThat(ChangeIndex.loadChangedIds(storages[0].store.openSnapshot(), edgeTick).cardinality())
        .isEqualTo(StoreKeys.FIRST_KEY_ID + 1);
  }

  @Test
  void adoptedDirectoryKeepsItsVersions() {
    Version saved = ((Written) write(0)).version();

    historyId = HistoryIds.markAdopted(2);
    start(0, storages[0].store);
    advanceMillis(500);

    assertThat(readVersion("/key")).isEqualTo(saved);
  }

  @Test
  void secondInitializationExceedsTheLostVersions() {
    isolateFirstShard();
    restartWithClockOffset(storages[0].store, WALL_MILLIS);
    advanceMillis(1_000);
    Version lost = ((Written) write(0)).version();

    historyId = 2;
    restartWithClockOffset(new MemoryStore(), WALL_MILLIS);

    assertThat(readVersion("/key")).isGreaterThan(lost);
    assertThat(write(0, lost)).isEqualTo(new Refused(Cause.LOST_VERSION));
  }

  @Test
  @ExpectedToFail(
      value = "The lost history applied the same rule twice to the same store and witness",
      withExceptions = AssertionError.class)
  void acceptedLossExceedsTwoAcceptedLossesThatNoWitnessSaw() {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore oldDisk = storages[0].store.createCopy();
    write(0);
    Position seenPosition = nodes[0].getStatus().position();
    acceptLossOn(oldDisk.createCopy(), acceptLossOn(oldDisk.createCopy(), seenPosition));
    Version lost = readVersion("/key");

    acceptLossOn(oldDisk, seenPosition);

    assertThat(readVersion("/key")).isGreaterThan(lost);
  }

  @Test
  @ExpectedToFail(
      value = "Shard 1 receives the same messages as if shard 0 had kept the write",
      withExceptions = AssertionError.class)
  void unreachableShardsLostVersionIsRefusedAsADependency() {
    MemoryStore oldDisk = storages[0].store.createCopy();
    Version lost = ((Written) write(0)).version();
    isPartitioned = true;
    start(0, oldDisk);
    advanceMillis(1_000);

    assertThat(write(1, lost)).isInstanceOf(Refused.class);
  }

  /**
   * Returns the ticks between the writes before and after a failover. The leader's clock is {@code
   * stepMillis} ahead of the last tick that it reported to its successor.
   */
  private long measureFailoverTicks(int stepMillis, int downtimeMillis) {
    isPartitioned = true;
    isRefusing = true;
    MemoryStore store = storages[0].store;
    OriginNode follower = nodes[0];
    var report = new OriginMessage.TickReport(nowNanos, 0, follower.getClockTick(nowNanos), 0);
    follower.stopLeading();
    follower.onMessage(new Peer("leader", Role.ORIGIN, "r", OTHER_REPLICA, 1), report, nowNanos);
    // Passes the stored ceiling, to which the start below would otherwise jump.
    advanceMillis(1_000);
    // The follower has already jumped to the ticks of shard 1, which are 60 s ahead.
    restartWithClockOffset(store, 60_000 + stepMillis);
    long tickBefore = ((Written) write(0)).version().tick();

    nodes[0] = follower;
    advanceMillis(downtimeMillis);
    follower.startLeading(storages[0], StampAuthority.SINGLE_COPY);
    advanceMillis(200);
    return ((Written) write(0)).version().tick() - tickBefore;
  }

  private void setDirectoryKind(String kind) {
    switch (kind) {
      case "restored" -> historyId = HistoryIds.markRestored(2);
      case "adopted" -> historyId = HistoryIds.markAdopted(2);
      default -> evidence = DirectoryEvidence.COPIED;
    }
  }

  private void answerSeedQueries(Position position) {
    for (Message message : List.copyOf(seedMessages)) {
      if (message instanceof BroadcastMessage.PositionQuery query) {
        nodes[0].onMessage(
            EDGE, new BroadcastMessage.PositionAnswer(0, query.queryId(), position), nowNanos);
      }
    }
    seedMessages.clear();
  }

  /** Restarts shard 0 as the only shard, which no other origin witnesses. */
  private void isolateFirstShard() {
    topology = new Topology(TOPOLOGY.origins().subList(0, 1), List.of(), TOPOLOGY.placement());
    isPartitioned = true;
    restartWithClockOffset(storages[0].store, 0);
  }

  private void assertNotServingForMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      advanceMillis(1);
      assertThat(nodes[0].getStatus().state()).isNotEqualTo(State.SERVING);
    }
  }

  private void restartWithSeenPosition(MemoryStore store, Position seenPosition) {
    start(0, store);
    advanceMillis(50);
    assertThat(nodes[0].getStatus().state()).isEqualTo(State.STARTING);
    reportSeenPosition(seenPosition);
    advanceMillis(100);
  }

  /** Across a partition, shard 1 answers the survey as if it had seen nothing. */
  private boolean acceptLoss() {
    if (isPartitioned) {
      Peer sender = new Peer("origin", Role.ORIGIN, "r", new Address("origin", 1), 1);
      nodes[0].onMessage(
          sender, new OriginMessage.SurveyAnswer(nowNanos, Position.NONE, 0), nowNanos);
    }
    return nodes[0].acceptLoss();
  }

  /** Returns the position after a write of the new incarnation. */
  private Position acceptLossOn(MemoryStore store, Position seenPosition) {
    restartWithSeenPosition(store, seenPosition);
    if (!acceptLoss()) {
      throw new IllegalStateException("the position " + seenPosition + " revealed no rollback");
    }
    advanceMillis(10);
    write(0);
    return nodes[0].getStatus().position();
  }

  private void restartWithClockOffset(MemoryStore store, long offsetMillis) {
    wallOffsetMillis = offsetMillis;
    start(0, store);
    advanceMillis(200);
  }

  private void reportSeenPosition(Position seenPosition) {
    nodes[0].onMessage(
        EDGE, new BroadcastMessage.SeenPosition(0, seenPosition, seenPosition.tick()), nowNanos);
  }

  private void start(int shard, MemoryStore store) {
    Peer self =
        new Peer("origin", Role.ORIGIN, "r", new Address("origin", shard), random.nextLong());
    Network network =
        new Network() {
          @Override
          public void send(Address destination, Message message) {
            if (destination.equals(SEED_ALIAS)) {
              seedMessages.add(message);
            } else if (destination.equals(OTHER_REPLICA)) {
              replicaMessages.add(message);
            } else if (!isPartitioned && destination.port() < nodes.length) {
              deliveries.add(() -> nodes[destination.port()].onMessage(self, message, nowNanos));
            }
          }

          @Override
          public boolean isRefusing(Address destination) {
            return isRefusing;
          }

          @Override
          public boolean isWritable(Address destination, Lane lane) {
            return true;
          }
        };
    var settings =
        new OriginSettings(
            shard, 0, 10, 1_000_000 + wallOffsetMillis + shard * 60_000L, 100_000_000);
    nodes[shard] = new OriginNode(self, settings, topology, network, (_, _, _, _, _) -> {}, random);
    nodes[shard].setHistory(() -> historyId, evidence);
    storages[shard] = new ManualStorage(store);
    nodes[shard].startLeading(storages[shard], StampAuthority.SINGLE_COPY);
  }

  private void advanceMillis(int millis) {
    for (int count = 0; count < millis; count++) {
      nowNanos += 1_000_000;
      for (int pendingCount = deliveries.size(); pendingCount > 0; pendingCount--) {
        deliveries.remove().run();
      }
      for (int shard = 0; shard < nodes.length; shard++) {
        storages[shard].completeCommits();
        nodes[shard].poll(nowNanos);
      }
    }
  }

  private WriteResult write(int shard, Version... after) {
    List<WriteResult> results = new ArrayList<>();
    var request = new WriteRequest(List.of(new Change("/key", "", new byte[1])), List.of(after));
    nodes[shard].write(request, results::add, nowNanos);
    for (int millis = 0; results.isEmpty() && millis < 3_000; millis++) {
      advanceMillis(1);
    }
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private Version readVersion(String key) {
    List<ShardReader.Result> results = new ArrayList<>();
    nodes[0]
        .getReader()
        .read(List.of(new ShardReader.Lookup(key, ShardReader.Lookup.LATEST)), results::add);
    storages[0].completeReads();
    return results.getFirst().versions().getFirst().getLast().value().version();
  }
}
