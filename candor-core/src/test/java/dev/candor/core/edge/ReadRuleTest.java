package dev.candor.core.edge;

import static dev.candor.core.edge.EdgeFixture.BALANCE;
import static dev.candor.core.edge.EdgeFixture.PORTFOLIO;
import static dev.candor.core.edge.EdgeFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.causal.DeltaSink;
import dev.candor.core.causal.EpochChain;
import dev.candor.core.delta.Delta;
import dev.candor.core.fill.Value;
import dev.candor.core.lease.Stamps;
import dev.candor.core.read.ReadRequest;
import dev.candor.core.read.ReadResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadRuleTest {
  private final EdgeFixture edge = new EdgeFixture(3);

  @BeforeEach
  void cachePrice() {
    edge.receiveFill(PRICE, 7, 50, 100);
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
  }

  @Test
  void deltaInvalidatesOnlyTheKeysThatItNames() {
    edge.receiveDelta(0, 100, 110, 8);
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    edge.receiveDelta(0, 110, 120, 7);
    assertThat(edge.findHitTick(PRICE)).isZero();
  }

  @Test
  void deltaInvalidatesEveryEntryUnderASharedId() {
    edge.receiveFill("/0/other", 7, 60, 100);
    edge.receiveFill("/0/ahead", 7, 105, 110);
    edge.receiveDelta(0, 100, 110, 7);
    assertThat(edge.findHitTick(PRICE)).isZero();
    assertThat(edge.findHitTick("/0/other")).isZero();
    assertThat(edge.startRead("/0/ahead")).containsExactly(105L);
  }

  @Test
  void deltaInvalidatesALongChainOfEntriesUnderOneId() {
    List<String> keys = List.of("/0/a", "/0/b", "/0/c", "/0/d");
    keys.forEach(key -> edge.receiveFill(key, 7, 60, 100));
    edge.receiveDelta(0, 100, 110, 7);
    assertThat(edge.findHitTick(PRICE)).isZero();
    assertThat(keys).allSatisfy(key -> assertThat(edge.findHitTick(key)).isZero());
  }

  @Test
  void largeMergedDeltaKeepsUnchangedKeysCached() {
    edge.receiveFill("/0/other", 8, 60, 100);
    edge.receiveDelta(0, 100, 110, IntStream.range(0, 5_000).map(id -> 2 * id).toArray());
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    assertThat(edge.findHitTick("/0/other")).isZero();
  }

  @Test
  void deltaBeyondAGapStopsTheOldVersionAndRenewsNoLease() {
    edge.receiveFill("/0/other", 8, 60, 100);
    edge.advanceMillis(500);
    edge.receiveDelta(0, 110, 120, 7);
    assertThat(edge.startRead(PRICE)).isEmpty();
    edge.advanceMillis(500);
    assertThat(edge.findHitTick("/0/other")).isZero();
  }

  @Test
  void effectWaitsForItsTransitiveCause() {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    edge.receiveDelta(edge.createDelta(2, 100, 110, new long[] {0, 110}, 1));
    List<Object> read = edge.startRead(PORTFOLIO);
    edge.receiveFill(PORTFOLIO, 1, 110, 110);
    assertThat(read).isEmpty();
    assertThat(edge.findHitTick(PORTFOLIO)).isZero();

    edge.receiveDelta(0, 100, 110, 7);
    assertThat(read).containsExactly(110L);
  }

  @Test
  void deltasOfOneTickMayDependOnEachOther() {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {0, 0, 110}, 1));
    edge.receiveDelta(edge.createDelta(2, 100, 110, new long[] {0, 110}, 1));
    assertThat(edge.state.getAppliedTick(1)).isEqualTo(110);
    assertThat(edge.state.getFloor()).isEqualTo(100);
  }

  @Test
  void missingCauseFencesItsShardInsteadOfStallingTheEffect() {
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    List<Object> read = edge.startRead(BALANCE);
    edge.receiveFill(BALANCE, 1, 110, 110);
    edge.advanceMillis(101);

    assertThat(read).containsExactly(110L);
    assertThat(edge.findHitTick(PRICE)).isZero();
    List<Object> fencedRead = edge.startRead(PRICE);
    assertThat(fencedRead).isEmpty();
    edge.receiveDelta(0, 100, 110, 8);
    assertThat(fencedRead).containsExactly(50L);
  }

  @Test
  void joiningAStreamFencesTheShardsThatAreBehindIt() {
    EdgeFixture joining = new EdgeFixture(1);
    joining.receiveFill(PRICE, 7, 50, 100);
    joining.receiveDelta(1, 120, 130);
    assertThat(joining.findHitTick(PRICE)).isZero();
  }

  @Test
  void startingEdgeRejectsAStampFromBeforeItsStart() {
    EdgeFixture starting = new EdgeFixture(0);
    assertThat(starting.receiveDelta(starting.createDelta(0, 90, 100, new long[0]).withStamp(-1)))
        .isEqualTo(DeltaSink.Outcome.REJECTED);
  }

  @Test
  void supersededFillAnswersEarlierReadsOnly() {
    List<Object> earlierRead = edge.startRead(BALANCE);
    edge.receiveDelta(1, 100, 110, 1);
    List<Object> laterRead = edge.startRead(BALANCE);
    edge.receiveFill(BALANCE, 1, 60, 100);

    assertThat(earlierRead).containsExactly(60L);
    assertThat(laterRead).isEmpty();
    assertThat(edge.findHitTick(BALANCE)).isZero();
  }

  @Test
  void renewedLeaseDoesNotVouchForASupersededFill() {
    List<Object> read = edge.startRead(BALANCE);
    edge.advanceMillis(500);
    edge.receiveDelta(1, 100, 600, 1);
    edge.advanceMillis(500);
    edge.receiveFill(BALANCE, 1, 60, 100);
    assertThat(read).isEmpty();

    edge.receiveFill(BALANCE, 1, 110, 600);
    assertThat(read).containsExactly(110L);
  }

  @Test
  void newerStampOfAnOlderDeltaRenewsTheLease() {
    edge.advanceMillis(950);
    edge.receiveDelta(edge.createDelta(0, 100, 120, new long[0]).withStamp(Stamps.NONE));
    assertThat(edge.findHitTick(PRICE)).isZero();
    edge.receiveDelta(0, 100, 110);
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
    assertThat(edge.receiver.getReceivedTick(0)).isEqualTo(120);
  }

  @Test
  void lapsedShardIsRefusedWhileOthersServe() {
    edge.receiveFill(BALANCE, 1, 60, 100);
    edge.advanceMillis(900);
    assertThat(edge.findHitTick(PRICE)).isZero();
    edge.advanceMillis(500);
    edge.receiveDelta(1, 100, 1_500);

    assertThat(edge.startRead(PRICE)).containsExactly(ReadResult.Cause.SHARD_UNREACHABLE);
    assertThat(edge.findHitTick(BALANCE)).isEqualTo(60);
  }

  @Test
  void afterHeaderWaitsForItsVersionAndNeverMovesTheFloor() {
    List<Version> after = List.of(new Version(1, 110, 0));
    assertThat(edge.hitPath.findHit(PRICE, after, edge.nowNanos)).isNull();
    List<Object> read = edge.startRead(after, PRICE);
    edge.advanceMillis(300);
    assertThat(read).isEmpty();
    assertThat(edge.state.getFloor()).isEqualTo(100);

    edge.receiveDelta(1, 100, 110, 1);
    assertThat(read).containsExactly(50L);
  }

  @Test
  void afterHeaderOfAnUnreachableShardWaitsForALaterStamp() {
    edge.advanceMillis(1_400);
    edge.receiveDelta(0, 100, 110);
    Delta inFlight = edge.createDelta(0, 110, 120, new long[0]);
    List<Object> read = edge.startRead(List.of(new Version(1, 9_000, 0)), PRICE);
    edge.receiveDelta(inFlight);
    assertThat(read).isEmpty();
    edge.receiveDelta(0, 120, 130);
    assertThat(read).containsExactly(50L);
  }

  @Test
  void snapshotTakesEveryKeyAtOneCausallyClosedVector() {
    List<Object> read = edge.startRead(PRICE, BALANCE);
    edge.receiveDelta(0, 100, 110, 7);
    edge.receiveDelta(edge.createDelta(1, 100, 110, new long[] {110}, 1));
    edge.receiveFill(BALANCE, 1, 110, 110);
    assertThat(read).isEmpty();

    edge.receiveFill(BALANCE, 1, 60, 109);
    assertThat(read).containsExactly(50L, 60L);
  }

  @Test
  void snapshotRefreshesAChangingKeyWhileAnotherFillIsLate() {
    List<Object> read = edge.startRead(PRICE, BALANCE);
    edge.advanceMillis(340);
    edge.receiveDelta(0, 100, 440, 7);
    edge.receiveDelta(1, 100, 440);
    edge.advanceMillis(200);
    edge.receiveDelta(0, 440, 640, 7);
    edge.receiveFill(PRICE, 7, 440, 639);
    edge.advanceMillis(400);
    assertThat(read).isEmpty();

    edge.receiveFill(BALANCE, 1, 60, 440);
    assertThat(read).containsExactly(440L, 60L);
  }

  @Test
  void chainThatLacksAKnownWriteIsRefused() {
    var rolledBack =
        new EpochChain(0, List.of(EdgeFixture.FIRST_LINK, new EpochChain.Link(16, 200, 4)));
    var complete =
        new EpochChain(0, List.of(EdgeFixture.FIRST_LINK, new EpochChain.Link(16, 200, 5)));
    assertThat(edge.receiver.acceptChain(0, rolledBack, edge.nowNanos)).isFalse();
    assertThat(edge.receiver.acceptChain(0, complete, edge.nowNanos)).isTrue();
    assertThat(edge.findHitTick(PRICE)).isEqualTo(50);
  }

  @Test
  void higherIncarnationDropsTheShard() {
    edge.receiver.acceptChain(
        0, new EpochChain(1, List.of(new EpochChain.Link(16, 200, 0))), edge.nowNanos);
    assertThat(edge.store.getNewest(PRICE)).isNull();
    assertThat(edge.receiveDelta(edge.createDelta(0, 100, 110, new long[0])))
        .isEqualTo(DeltaSink.Outcome.REJECTED);
  }

  @Test
  void chainThatHasDroppedTheEdgesEpochDropsTheShard() {
    List<EpochChain.Link> links =
        IntStream.range(0, EpochChain.MAX_LINK_COUNT)
            .mapToObj(index -> new EpochChain.Link(16 + index, 200 + index, 1_000))
            .toList();
    var shortChain = new EpochChain(0, links.subList(1, links.size()));
    assertThat(edge.receiver.acceptChain(0, shortChain, edge.nowNanos)).isFalse();

    assertThat(edge.receiver.acceptChain(0, new EpochChain(0, links), edge.nowNanos)).isTrue();
    assertThat(edge.store.getNewest(PRICE)).isNull();
    assertThat(edge.receiver.getReceivedTick(0)).isZero();
  }

  @Test
  void readsPastTheLimitAreRefusedAtOnce() {
    for (int count = 0; count < ReadScheduler.MAX_WAITING_KEY_COUNT; count++) {
      edge.startRead(BALANCE);
    }
    assertThat(edge.startRead(BALANCE)).containsExactly(ReadResult.Cause.OVERLOADED);
  }

  @Test
  void waitingSnapshotsShareOneByteLimit() {
    EdgeFixture fixture = new EdgeFixture(3);
    fixture.body = new byte[Value.MAX_BODY_BYTES];
    for (int round = 0; round < 2; round++) {
      String prefix = "/0/" + round + "/";
      String[] keys =
          IntStream.range(0, ReadRequest.MAX_KEY_COUNT)
              .mapToObj(index -> prefix + index)
              .toArray(String[]::new);
      String[] otherKeys = keys.clone();
      otherKeys[0] = prefix + "other";
      List<Object> first = fixture.startRead(keys);
      List<Object> second = fixture.startRead(otherKeys);
      fixture.receiveFill(prefix + "other", 1, 50, 100);
      for (String key : keys) {
        fixture.receiveFill(key, 1, 50, 100);
      }

      assertThat(first).containsExactly(ReadResult.Cause.OVERLOADED);
      assertThat(second).hasSize(keys.length);
    }
  }
}
