package dev.candor.core.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.candor.core.fill.RegionMessage;
import dev.candor.core.node.Address;
import dev.candor.core.node.MemberView;
import dev.candor.core.node.Peer;
import dev.candor.core.node.QueuedNetwork;
import dev.candor.core.node.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The verdicts on one peer that a reader keeps waiting for. */
class FailureDetectorTest implements MemberView {
  private static final Peer SELF = createPeer(1, 1);
  private static final Peer PEER = createPeer(2, 2);
  private static final long STEP_MILLIS = 50;
  private static final long NEVER = 1_000_000;

  private record Reply(RegionMessage.Ping ping, long arrivalMillis) {}

  private final QueuedNetwork network = new QueuedNetwork();
  private final FailureDetector detector = new FailureDetector(SELF, network.connect(SELF), this);
  private final List<Reply> replies = new ArrayList<>();
  private List<Peer> members = List.of(SELF, PEER);
  private List<Peer> probedPeers = List.of(PEER);
  private Peer responder = PEER;
  private long datagramRoundTripMillis = NEVER;
  private long tcpRoundTripMillis = NEVER;
  private boolean isSuspectedByMembership;
  private long nowMillis;
  private int pingCount;

  @ParameterizedTest
  @CsvSource({
    "true, false, 150, 8000",
    "true, true, 0, 8000",
    "false, false, 150, 5000",
    "false, true, 0, 1000"
  })
  void silentPeerIsSuspectBeforeItFails(
      boolean isAcknowledging, boolean isSuspected, long suspectMillis, long failedMillis) {
    setAcknowledging(isAcknowledging);
    isSuspectedByMembership = isSuspected;

    assertThat(runUntil(Verdict.SUSPECT, Expectation.ANSWER)).isEqualTo(suspectMillis);
    assertThat(runUntil(Verdict.FAILED, Expectation.ANSWER)).isEqualTo(failedMillis);
  }

  @Test
  void dutyMovesOnlyAfterASecondOfSilence() {
    setAcknowledging(true);

    assertThat(runUntil(Verdict.SUSPECT, Expectation.DUTY)).isEqualTo(1_000);
  }

  @Test
  void peerThatOnlyDatagramsReachFails() {
    datagramRoundTripMillis = 0;

    assertThat(runUntil(Verdict.FAILED, Expectation.DUTY)).isCloseTo(3_000, within(100L));
  }

  @Test
  void refusingPeerFailsWithoutAPing() {
    network.refusingAddresses.add(PEER.address());

    assertThat(detector.isFailed(PEER)).isTrue();
  }

  @Test
  void peerFailsWhenAnotherRunAnswersAtItsAddress() {
    setRoundTripMillis(0);
    responder = createPeer(2, 3);

    assertThat(runUntil(Verdict.FAILED, Expectation.DUTY)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void latenessFailsOnlyATimelyPath(boolean isSuspected) {
    setRoundTripMillis(600);
    isSuspectedByMembership = isSuspected;
    runMillis(1_000);
    assertThat(detector.getVerdict(PEER, Expectation.TIMELY_ANSWER)).isEqualTo(Verdict.HEALTHY);

    assertThat(runUntil(Verdict.SUSPECT, Expectation.TIMELY_ANSWER)).isEqualTo(1_200);
    assertThat(runUntil(Verdict.FAILED, Expectation.TIMELY_PATH)).isEqualTo(7_150);
    for (int count = 0; count < 400; count++) {
      runMillis(STEP_MILLIS);
      assertThat(detector.getVerdict(PEER, Expectation.TIMELY_ANSWER)).isEqualTo(Verdict.SUSPECT);
      assertThat(detector.getVerdict(PEER, Expectation.DUTY)).isEqualTo(Verdict.HEALTHY);
      assertThat(detector.getVerdict(PEER, Expectation.ANSWER)).isEqualTo(Verdict.HEALTHY);
    }
  }

  @Test
  void pathThatIsLateAgainDuringItsProbationFailsAtOnce() {
    setRoundTripMillis(600);
    runMillis(8_000);
    setRoundTripMillis(0);
    runMillis(5_000);
    assertThat(detector.getVerdict(PEER, Expectation.TIMELY_ANSWER)).isEqualTo(Verdict.HEALTHY);
    tcpRoundTripMillis = 600;

    assertThat(runUntil(Verdict.FAILED, Expectation.TIMELY_PATH)).isLessThan(13_000 + 1_250);
  }

  /** A slow peer has to answer each ping, so their rate must not grow with the reads that wait. */
  @ParameterizedTest
  @ValueSource(longs = {600, NEVER})
  void slowPeerGetsAtMostFourteenPingsASecond(long roundTripMillis) {
    setRoundTripMillis(roundTripMillis);

    runMillis(5_000);

    assertThat(pingCount).isLessThanOrEqualTo(5 * 14);
  }

  @Test
  void twiceTheSilenceAddsFewPings() {
    runMillis(2_000);
    int firstCount = pingCount;
    runMillis(2_000);

    assertThat(pingCount - firstCount).isLessThan(firstCount / 3);
  }

  /** Without a budget, 100 silent peers would get over 1,000 pings a second. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void edgesOfAHostShareOneRateOfPings(int peerCount) {
    members = IntStream.rangeClosed(1, 200).mapToObj(port -> createPeer(port, port)).toList();
    probedPeers = members.subList(0, peerCount);
    runMillis(20_000);

    assertThat(pingCount).isLessThanOrEqualTo(2 * 32 + 20);
  }

  @Test
  void silentHolderIsSuspectAlthoughTheBudgetIsExhausted() {
    members = IntStream.rangeClosed(1, 200).mapToObj(port -> createPeer(port, port)).toList();
    probedPeers = members.subList(100, 200);
    runMillis(1_000);
    detector.probePeer(PEER);
    runMillis(200);
    assertThat(detector.getVerdict(PEER, Expectation.ANSWER)).isEqualTo(Verdict.HEALTHY);

    detector.probeHolder(PEER);
    runMillis(200);

    assertThat(detector.getVerdict(PEER, Expectation.ANSWER)).isEqualTo(Verdict.SUSPECT);
  }

  @Test
  void edgeOfThePoolHasALargerShareOfTheBudget() {
    members = IntStream.rangeClosed(1, 200).mapToObj(port -> createPeer(port, port)).toList();
    detector.setPoolRole(true, 4);
    probedPeers = members.subList(0, 100);
    runMillis(20_000);

    assertThat(pingCount).isBetween(20 * 10, 20 * 25);
  }

  @Test
  void latePathFailsAsSoonOnAPackedHost() {
    members = IntStream.rangeClosed(1, 200).mapToObj(port -> createPeer(port, port)).toList();
    setRoundTripMillis(2_400);

    assertThat(runUntil(Verdict.FAILED, Expectation.TIMELY_PATH)).isEqualTo(7_150);
    assertThat(pingCount).isLessThanOrEqualTo(32);
  }

  @Test
  void edgeOfAPackedHostStopsPingingAPeerThatIsTimelyAgain() {
    members = IntStream.rangeClosed(1, 200).mapToObj(port -> createPeer(port, port)).toList();
    setRoundTripMillis(600);
    runUntil(Verdict.SUSPECT, Expectation.TIMELY_ANSWER);
    probedPeers = List.of();
    runMillis(STEP_MILLIS);
    setRoundTripMillis(0);

    runMillis(5_000);

    assertThat(detector.isIdle()).isTrue();
  }

  @Test
  void ownPauseIsNoSilence() {
    runMillis(STEP_MILLIS);
    nowMillis += 20_000;
    runMillis(STEP_MILLIS);

    assertThat(detector.getVerdict(PEER, Expectation.DUTY)).isEqualTo(Verdict.HEALTHY);
  }

  @Override
  public List<Peer> getMembers() {
    return members;
  }

  @Override
  public long getRevision() {
    return 0;
  }

  @Override
  public boolean isSuspected(Address address) {
    return isSuspectedByMembership;
  }

  private void setRoundTripMillis(long roundTripMillis) {
    datagramRoundTripMillis = roundTripMillis;
    tcpRoundTripMillis = roundTripMillis;
    setAcknowledging(true);
  }

  private void setAcknowledging(boolean isAcknowledging) {
    if (isAcknowledging) {
      network.acknowledgingAddresses.add(PEER.address());
    }
  }

  /** Returns the time of the first step after which the peer has the {@code expected} verdict. */
  private long runUntil(Verdict expected, Expectation expectation) {
    do {
      assertThat(nowMillis).isLessThan(30_000);
      runMillis(STEP_MILLIS);
    } while (detector.getVerdict(PEER, expectation) != expected);
    return nowMillis - STEP_MILLIS;
  }

  private void runMillis(long millis) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
      detector.advanceClock(TimeUnit.MILLISECONDS.toNanos(nowMillis));
      for (Peer peer : probedPeers) {
        detector.probePeer(peer);
        detector.probePath(peer);
      }
      detector.sendPings();
      for (QueuedNetwork.Envelope envelope : network.takeMessages(_ -> true)) {
        var ping = (RegionMessage.Ping) envelope.message();
        pingCount++;
        replies.add(
            new Reply(
                new RegionMessage.Ping(ping.sentNanos(), ping.usesTcp(), true),
                nowMillis + (ping.usesTcp() ? tcpRoundTripMillis : datagramRoundTripMillis)));
      }
      for (Reply reply : replies) {
        if (reply.arrivalMillis == nowMillis) {
          detector.recordMessage(responder, reply.ping.lane());
          detector.onPing(responder, reply.ping);
        }
      }
    }
  }

  private static Peer createPeer(int port, long bootId) {
    return new Peer("edge-" + port, Role.EDGE, "region", new Address("host", port), bootId);
  }
}
