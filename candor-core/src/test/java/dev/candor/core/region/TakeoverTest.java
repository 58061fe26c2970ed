package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static dev.candor.core.region.RegionFixture.ORIGIN;
import static dev.candor.core.region.RegionFixture.OTHER_KEY;
import static dev.candor.core.region.RegionFixture.matchLink;
import static dev.candor.core.region.RegionFixture.matchType;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.Copy;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.Grant;
import dev.candor.core.fill.LogMessage;
import dev.candor.core.fill.RegionMessage;
import dev.candor.core.fill.Report;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.wire.Lane;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The change of a slot's owner. A name in brackets is the rule whose removal from the model gave
 * the case.
 */
class TakeoverTest {
  private final RegionFixture region = new RegionFixture(4);
  private final RegionFixture.Edge owner = region.getOwner();
  private final RegionFixture.Edge standby = region.getCandidate(1);
  private final RegionFixture.Edge spare = region.getCandidate(2);
  private final RegionFixture.Edge reader =
      region.edges.stream()
          .filter(edge -> !List.of(owner, standby, spare).contains(edge))
          .findFirst()
          .orElseThrow();

  @BeforeEach
  void fillRegion() {
    region.assertReads(reader, KEY, 100);
  }

  /** [Takeover, Standby, Suffix, PreferHighestCursor, ReportEcho, ReportPeerFlag] */
  @ParameterizedTest
  @ValueSource(
      strings = {"pause", "crash", "wan-in", "wan-out", "region-in", "region-out", "stream"})
  void standbyTakesOverWithoutASecondBody(String fault) {
    Predicate<QueuedNetwork.Envelope> isRegional = matchType(RegionMessage.class);
    switch (fault) {
      case "pause" -> region.pauseEdge(owner);
      case "crash" -> region.crashEdge(owner);
      case "wan-in" -> region.isLost = matchLink(ORIGIN, owner.peer());
      case "wan-out" -> region.isLost = matchLink(owner.peer(), ORIGIN);
      case "region-in" ->
          region.isLost =
              isRegional.and(envelope -> envelope.destination().equals(owner.peer().address()));
      case "region-out" ->
          region.isLost = isRegional.and(envelope -> envelope.sender().equals(owner.peer()));
      default -> {
        region.laggingEdges.add(owner);
        region.runMillis(900);
      }
    }

    region.runMillis(700);
    region.assertReads(reader, OTHER_KEY, 400);
    region.assertReads(spare, KEY, 10);

    assertThat(standby.fills().listOwnedShards()).containsExactly(0);
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE FIRST_READ");
  }

  /** [SuffixWithoutBodies, SuffixException, DrainClosedLog, Handover] */
  @Test
  void onlyPlaceholdersWaitForAPausedOwner() {
    region.pauseEdge(owner);
    region.isDelayed = matchType(LogMessage.Segment.class).and(matchLink(ORIGIN, owner.peer()));
    region.writeKeys(KEY);
    List<Object> read = region.startRead(reader, KEY);
    region.assertReads(reader, OTHER_KEY, 7_000);
    region.resumeEdge(owner);
    region.runMillis(500);
    assertThat(read).isEmpty();

    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog)
        .containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED", "VALUE FIRST_READ");
  }

  /** [GoneTimeout, CloseOnLostConnection, DropPlaceholders] */
  @ParameterizedTest
  @CsvSource({"crash, 700", "wan-in, 4500", "pause, 9000"})
  void placeholderIsFetchedAgainOnceItsBodyIsLost(String fault, long millis) {
    switch (fault) {
      case "pause" -> region.pauseEdge(owner);
      case "crash" -> region.crashEdge(owner);
      default -> region.isLost = matchLink(ORIGIN, owner.peer());
    }
    region.writeKeys(KEY);
    region.runMillis(500);

    region.assertReads(reader, KEY, millis - 500);

    assertThat(region.fillLog)
        .containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED", "VALUE OWNER_CHANGED");
  }

  @Test
  @ExpectedToFail(
      value = "A paused machine acknowledges nothing, so it counts as lost after 5 s",
      withExceptions = AssertionError.class)
  void pauseOfTheOwnersMachineForSevenSecondsRepeatsNoBody() {
    region.pauseEdge(owner);
    region.network.acknowledgingAddresses.remove(owner.peer().address());
    region.writeKeys(KEY);

    region.startRead(reader, KEY);
    region.runMillis(7_000);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED");
  }

  /** [RequestGeneration] */
  @Test
  void deposedOwnersRequestIsDiscarded() {
    region.isDelayed = matchLink(owner.peer(), ORIGIN);
    region.assertReads(reader, OTHER_KEY, 700);
    region.isDelayed = _ -> false;
    region.runMillis(100);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE FIRST_READ");
    assertThat(region.logEvents).contains(FillObserver.LogEvent.DISCARDED_REQUEST);
  }

  /** [ReportCursorBound, AwaitFormerOwners, TransferGeneration] */
  @Test
  void standbyWithACursorBelowTheLogAwaitsTheOwner() {
    region.isDelayed = matchType(Copy.class);
    region.runMillis(1_000);
    region.isLost = envelope -> envelope.message() instanceof Copy copy && !copy.fills().isEmpty();
    region.writeKeys(KEY);
    region.runMillis(3_000);
    region.pauseEdge(owner);
    region.runMillis(2_000);
    region.isDelayed = _ -> false;

    assertReadAwaits(owner, KEY);
  }

  /** [ReportGeneration, DurableOwner] */
  @Test
  void newLeaderIgnoresCursorsOfItsPredecessor() {
    region.isLost = matchType(Copy.class);
    region.assertReads(owner, OTHER_KEY, 10);
    region.pauseEdge(owner);
    region.changeLeader();

    assertReadAwaits(owner, OTHER_KEY);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void newLeaderAnswersBeforeAReportOfItsEpoch(int streamDelayMillis) {
    Report keepAlive =
        (Report)
            region.deliveredMessages.stream().filter(Report.class::isInstance).toList().getFirst();
    region.isLost = matchType(Report.class);
    region.isLeading = false;
    region.service.onMessage(owner.peer(), keepAlive, 0);
    region.isLeading = true;
    region.changeLeader();
    region.laggingEdges.add(owner);
    List<Object> read = region.startRead(reader, OTHER_KEY);
    region.runMillis(streamDelayMillis);
    region.laggingEdges.clear();
    region.runMillis(30);
    assertThat(read).containsExactly(region.getVersion(OTHER_KEY));
    assertThat(region.fillLog).hasSize(2);
  }

  @Test
  void deposedLeaderSendsWhatItHasAnswered() {
    region.isLost = matchType(Report.class);
    List<Object> read = region.startRead(reader, RegionFixture.LARGE_KEY);
    region.runMillis(20);
    assertThat(read).isEmpty();
    region.changeLeader();
    region.runMillis(200);
    region.isLost = _ -> false;
    region.runMillis(500);

    assertThat(read).containsExactly(region.getVersion(RegionFixture.LARGE_KEY));
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE FIRST_READ");
  }

  /** [DurableFormerOwners] */
  @Test
  void newLeaderRepeatsAGrantThatWasLost() {
    region.isLost =
        matchType(Copy.class)
            .or(
                envelope ->
                    envelope.message() instanceof Grant grant
                        && standby.peer().equals(grant.ownership().owner()));
    region.assertReads(owner, OTHER_KEY, 10);
    region.pauseEdge(owner);
    while (region.logEvents.isEmpty()) {
      region.runMillis(10);
    }
    region.changeLeader();
    region.isLost = _ -> false;

    assertReadAwaits(owner, OTHER_KEY);
  }

  /** [NoCursorDuringHandover, FormerOwnerSet] */
  @Test
  void secondTakeoverStillAwaitsTheFirstOwner() {
    region.pauseEdge(owner);
    region.writeKeys(KEY);
    region.runMillis(2_500);
    region.isLost = matchLink(standby.peer(), ORIGIN);
    region.runMillis(2_000);
    region.isLost = _ -> false;
    assertThat(region.getOwner()).isEqualTo(spare);

    assertReadAwaits(owner, KEY);
  }

  @Test
  void successorsCountAFormerOwnersPauseFromItsStart() {
    List<RegionFixture.Edge> holders = List.of(owner, standby, spare);
    holders.forEach(region::pauseEdge);
    region.runMillis(5_000);
    holders.forEach(holder -> region.members.remove(holder.peer()));
    region.runMillis(2_000);
    assertThat(region.getOwner()).isEqualTo(reader);
    List<Object> read = region.startRead(reader, OTHER_KEY);
    region.runMillis(800);
    assertThat(read).isEmpty();

    region.runMillis(1_200);

    assertThat(read).containsExactly(region.getVersion(OTHER_KEY));
  }

  @Test
  void formerOwnerThatOnlyTheLeaderCannotHearIsStillAwaited() {
    region.isDelayed =
        matchType(Copy.class).and(envelope -> ((Copy) envelope.message()).fills().size() > 0);
    region.assertReads(owner, OTHER_KEY, 10);
    region.isLost = matchLink(owner.peer(), ORIGIN);
    region.runMillis(10_000);
    List<Object> read = region.startRead(region.getOwner(), OTHER_KEY);
    region.runMillis(500);
    region.isDelayed = _ -> false;
    region.runMillis(1_000);

    assertThat(read).containsExactly(region.getVersion(OTHER_KEY));
    assertThat(region.fillLog).filteredOn(line -> line.startsWith("VALUE")).hasSize(2);
  }

  @Test
  void probationDoublesAfterARelapse() {
    for (int probationMillis : List.of(10_000, 20_000, 40_000)) {
      region.pauseEdge(owner);
      region.runMillis(1_000);
      region.resumeEdge(owner);
      region.runMillis(probationMillis - 1_000);
      assertThat(region.getOwner()).isEqualTo(standby);
      region.runMillis(3_000);
      assertThat(region.getOwner()).isEqualTo(owner);
    }
  }

  /** [InitialCopy] */
  @Test
  void joiningEdgeGetsTheSlotWithItsValues() {
    List<String> keys = IntStream.range(0, 5_000).mapToObj(index -> "/" + index).toList();
    keys.forEach(key -> region.startRead(owner, key));
    region.runMillis(3_000);
    while (!region.addEdge().equals(region.getCandidate(0))) {
      assertThat(region.edges).hasSizeLessThan(500);
    }
    region.runMillis(2_000);
    region.crashEdge(owner);

    assertThat(region.getOwner()).isEqualTo(region.edges.getLast());
    keys.forEach(key -> region.assertReads(region.edges.getLast(), key, 0));
    assertThat(region.fillLog).hasSize(keys.size() + 1);
  }

  @Test
  void leavingOwnerYieldsToItsStandby() {
    owner.fills().leave();
    assertThat(owner.fills().isHandoverComplete()).isFalse();
    for (int count = 0; count < 40; count++) {
      region.writeKeys(KEY);
    }
    assertThat(owner.fills().isHandoverComplete()).isTrue();
    region.crashEdge(owner);

    region.assertReads(reader, KEY, 300);
    assertThat(region.fillLog).hasSize(41);
  }

  @Test
  void leavingOwnerYieldsToTheLastEdgeOfItsRegion() {
    RegionFixture pair = new RegionFixture(2);
    RegionFixture.Edge leaver = pair.getOwner();
    RegionFixture.Edge lastEdge = pair.getCandidate(1);
    pair.assertReads(lastEdge, KEY, 100);

    pair.startLeave(leaver);
    pair.runMillis(500);

    assertThat(pair.getOwner()).isEqualTo(lastEdge);
    assertThat(leaver.fills().isHandoverComplete()).isTrue();
  }

  @Test
  void newCandidateOnTheOtherSideOfASplitBlocksNoRead() {
    RegionFixture split = new RegionFixture(5);
    RegionFixture.Edge oldOwner = split.getOwner();
    split.members.remove(oldOwner.peer());
    List<RegionFixture.Edge> nextCandidates =
        IntStream.range(0, 3).mapToObj(split::getCandidate).toList();
    split.members.add(oldOwner.peer());
    RegionFixture.Edge isolated =
        split.edges.stream()
            .filter(edge -> !edge.equals(oldOwner) && !nextCandidates.contains(edge))
            .findFirst()
            .orElseThrow();
    split.assertReads(isolated, KEY, 100);
    split.isLost =
        matchType(RegionMessage.class).and(envelope -> envelope.sender().equals(isolated.peer()));
    split.network.acknowledgingAddresses.clear();
    split.assertReads(isolated, OTHER_KEY, 7_000);

    split.members.remove(oldOwner.peer());
    split.runMillis(100);

    split.assertReads(isolated, "/unread", 700);
  }

  @Test
  void recoveredOwnerGetsItsSlotBackAfterAProbation() {
    region.pauseEdge(owner);
    region.runMillis(1_000);
    region.resumeEdge(owner);
    region.runMillis(5_000);
    assertThat(region.getOwner()).isEqualTo(standby);

    region.runMillis(7_000);

    assertThat(region.getOwner()).isEqualTo(owner);
  }

  @Test
  void briefPauseCausesNoCopyOfTheWholeSlot() {
    region.deliveredMessages.clear();
    region.pauseEdge(owner);
    region.runMillis(600);
    region.resumeEdge(owner);
    region.assertReads(reader, OTHER_KEY, 500);
    assertThat(region.getOwner()).isEqualTo(standby);
    region.runMillis(12_000);
    region.crashEdge(standby);

    assertThat(listCopiedKeys()).containsExactly(OTHER_KEY);
    region.assertReads(region.getOwner(), OTHER_KEY, 0);
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE FIRST_READ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyIsRepeatedOnlyIfItWasLost(boolean isLost) {
    region.deliveredMessages.clear();
    region.isLost = matchType(Copy.class).and(_ -> isLost);
    region.isDelayed = matchType(Copy.class);
    region.assertReads(owner, OTHER_KEY, 1_500);
    region.isLost = _ -> false;
    region.isDelayed = _ -> false;
    region.runMillis(600);

    assertThat(listCopiedKeys()).containsExactly(OTHER_KEY);
  }

  @Test
  void standbyGetsOnlyTheLastingVersionsOfAFrequentlyWrittenKey() {
    region.deliveredMessages.clear();
    writeRepeatedly();
    region.runMillis(2_000);
    assertThat(listCopiedKeys()).hasSize(3);
    region.pauseEdge(owner);
    region.assertReads(reader, KEY, 700);
    assertThat(region.fillLog).hasSize(301);
  }

  /** [MinRequestTick] */
  @Test
  void newOwnerRequestsNoVersionThatCopiesOmitted() {
    writeRepeatedly();
    long omittedTick = region.getSeal().tick() - 100;
    owner.fills().leave();
    region.runMillis(400);
    assertThat(region.getOwner()).isEqualTo(standby);
    region.startExactRead(reader, KEY, omittedTick);
    region.assertReads(reader, KEY, 100);
    assertThat(region.fillLog).hasSize(301);
  }

  @Test
  void delayedVersionIsAPlaceholderUntilTheNextPush() {
    writeRepeatedly();
    region.runMillis(500);
    region.pauseEdge(owner);
    List<Object> read = region.startRead(reader, KEY);
    region.runMillis(1_000);
    assertThat(read).isEmpty();
    region.writeKeys(KEY);
    assertThat(read).containsExactly(region.getVersion(KEY));
    assertThat(region.fillLog).hasSize(302);
  }

  @Test
  void spareTakesOverFromAPausedOwnerAndStandby() {
    region.runMillis(11_000);
    region.assertReads(owner, OTHER_KEY, 2_500);
    region.pauseEdge(owner);
    region.pauseEdge(standby);
    region.assertReads(reader, "/unread", 800);
    region.assertReads(reader, OTHER_KEY, 10);
    assertThat(region.getOwner()).isEqualTo(spare);
    assertThat(region.fillLog).hasSize(3).containsOnly("VALUE FIRST_READ");
  }

  @Test
  void spareReplacesACrashedStandbyWithoutACopyOfTheWholeSlot() {
    region.runMillis(11_000);
    region.deliveredMessages.clear();
    region.crashEdge(standby);
    region.assertReads(owner, OTHER_KEY, 300);
    assertThat(listCopiedKeys()).containsExactly(OTHER_KEY);
  }

  @ParameterizedTest
  @CsvSource({"1500, 0", "3000, 1"})
  void slowOwnerLosesItsSlotOnlyIfTheDelayLasts(long durationMillis, int expectedGrantCount) {
    long startNanos = region.getSeal().stampNanos();
    // The owner's backlog grows by half of the elapsed time, up to 400 ms.
    region.isDelayed =
        matchLink(ORIGIN, owner.peer())
            .and(
                envelope -> {
                  long nowNanos = region.getSeal().stampNanos();
                  return envelope.message() instanceof Grant grant
                      && nowNanos - grant.sentNanos()
                          < Math.min(400_000_000, (nowNanos - startNanos) / 2);
                });
    for (int millis = 0; millis < durationMillis; millis += 10) {
      region.writeKeys(KEY);
    }
    region.isDelayed = _ -> false;
    region.runMillis(500);
    assertThat(region.logEvents)
        .filteredOn(FillObserver.LogEvent.GRANT::equals)
        .hasSize(expectedGrantCount);
  }

  @Test
  void edgeThatStillSendsIsNotGoneHoweverLateItsRepliesAre() {
    FailureDetector monitor =
        new FailureDetector(reader.peer(), region.network.connect(reader.peer()), region);
    for (long millis = 0; millis < 20_000; millis += 50) {
      monitor.advanceClock(millis * 1_000_000);
      monitor.probePeer(owner.peer());
      monitor.sendPings();
      if (millis <= 10_000) {
        monitor.recordMessage(owner.peer(), Lane.DATAGRAM);
      }
      assertThat(monitor.isFailed(owner.peer())).as("at %d ms", millis).isEqualTo(millis >= 18_000);
    }
  }

  @Test
  void pausedStandbyIsNotReplaced() {
    region.deliveredMessages.clear();
    region.pauseEdge(standby);
    region.assertReads(owner, OTHER_KEY, 5_000);
    region.resumeEdge(standby);
    region.runMillis(1_000);

    assertThat(listCopiedKeys()).containsExactly(OTHER_KEY);
  }

  /** [RequireBetterCandidate, DirectFetch] */
  @Test
  void splitRegionKeepsItsOwnerAndFetchesOnBothSides() {
    region.isLost = matchType(RegionMessage.class);
    region.network.acknowledgingAddresses.clear();

    region.assertReads(spare, KEY, 7_000);

    assertThat(region.logEvents).containsExactly(FillObserver.LogEvent.SPLIT_REQUEST);
    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ", "VALUE OWNER_CHANGED");
  }

  @Test
  void logContinuesThroughADetour() {
    Peer detour = region.createEdge("other").peer();
    region.detours.add(detour.address());
    region.isLost =
        envelope ->
            !envelope.sender().equals(detour)
                && !envelope.destination().equals(detour.address())
                && envelope.message() instanceof LogMessage;
    region.writeKeys(KEY);

    region.assertReads(reader, KEY, 1_000);
    region.assertReads(reader, OTHER_KEY, 10);

    assertThat(region.fillLog)
        .containsExactly("VALUE FIRST_READ", "PUSHED INVALIDATED", "VALUE FIRST_READ");
  }

  /**
   * Asserts that a read of {@code key} waits until {@code paused} resumes, and causes no second
   * body.
   */
  private void assertReadAwaits(RegionFixture.Edge paused, String key) {
    region.fillLog.clear();
    List<Object> read = region.startRead(reader, key);
    region.runMillis(2_000);
    assertThat(region.getOwner()).isNotEqualTo(paused);
    assertThat(read).isEmpty();

    region.isLost = _ -> false;
    region.resumeEdge(paused);
    region.runMillis(1_000);

    assertThat(read).containsExactly(region.getVersion(key));
    assertThat(region.fillLog).noneMatch(line -> line.startsWith("VALUE"));
  }

  private void writeRepeatedly() {
    for (int count = 0; count < 300; count++) {
      region.writeKeys(KEY);
    }
  }

  private List<String> listCopiedKeys() {
    return region.deliveredMessages.stream()
        .filter(Copy.class::isInstance)
        .flatMap(copy -> ((Copy) copy).fills().stream())
        .map(Fill::key)
        .toList();
  }
}
