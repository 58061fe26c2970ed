package dev.candor.server.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.failover.ConnectedStandbys.Sender;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConnectedStandbysTest {
  private static final StandbyIdentity FIRST = new StandbyIdentity("a", "10.0.0.1", "");
  private static final StandbyIdentity SECOND = new StandbyIdentity("b", "10.0.0.1", "");
  private static final StandbyIdentity SLOTTED = new StandbyIdentity("a", "10.0.0.1", "slot");
  private static final Map<String, String> HOSTS = Map.of("host", "10.0.0.1:5432");

  private final ConnectedStandbys standbys = new ConnectedStandbys(List.of(), Map.of());

  @Test
  void reconnectBesideItsDeadConnectionIsOneStandby() {
    recordSenders(createSender(1, FIRST, 90, 100), createSender(2, FIRST, 100, 100));
    recordSenders(createSender(1, FIRST, 90, 200), createSender(2, FIRST, 200, 200));

    assertThat(standbys.getExpected()).containsExactly(FIRST);
    assertThat(standbys.findMissing(150, Map.of())).isNull();
  }

  /** The primary's connections precede those of a silent standby's last answer. */
  @Test
  void standbyThatMovesFromItsDeadUpstreamToThePrimaryIsOneStandby() {
    recordSenders(createSender(2, FIRST, 90, 90));
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, FIRST, 90, 90));
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, FIRST, 90, 90));

    assertThat(standbys.getExpected()).containsExactly(FIRST);
  }

  @Test
  void twoLiveStandbysWithOneNameMustBothAcknowledge() {
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, FIRST, 100, 100));
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, FIRST, 100, 200));
    recordHost(FIRST, 5432, "db");

    assertThat(standbys.findMissing(50, Map.of())).isNull();
    assertThat(standbys.findMissing(150, Map.of())).isEqualTo(FIRST);
    assertThat(standbys.findMissing(150, HOSTS)).isEqualTo(FIRST);
  }

  @Test
  void renamedHostIsOneStandbyBesideItsDeadConnection() {
    recordSenders(createSender(1, FIRST, 90, 90));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(1, FIRST, 90, 100), createSender(2, SECOND, 100, 100));
    recordHost(SECOND, 5432, "db");
    recordSenders(createSender(1, FIRST, 90, 200), createSender(2, SECOND, 200, 200));

    assertThat(standbys.getExpected()).containsExactly(SECOND);
  }

  @Test
  void hostThatLeadsToAnotherStandbyDoesNotRetireTheFirst() {
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, SECOND, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, SECOND, 200, 200));
    recordSenders(createSender(2, SECOND, 300, 300));
    recordHost(SECOND, 5433, "db");

    assertThat(standbys.findMissing(250, Map.of("host", "10.0.0.1:5433"))).isEqualTo(FIRST);
  }

  @Test
  void hostThatLeadsToALaterStandbyDoesNotRetireTheFirst() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(2, SECOND, 300, 300));
    recordHost(SECOND, 5433, "db");

    assertThat(standbys.findMissing(250, HOSTS)).isEqualTo(FIRST);
  }

  @Test
  void departedStandbyIsMissingUnlessItsHostAnswers() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordSenders();

    assertThat(standbys.findMissing(150, HOSTS)).isNull();
    assertThat(standbys.findMissing(150, Map.of("other", "10.0.0.1:5432"))).isEqualTo(FIRST);
    assertThat(standbys.findMissing(150, Map.of("host", "10.0.0.1:5433"))).isEqualTo(FIRST);
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, '', b, 10.0.0.1, '', false",
    "10.0.0.1, '', a, 10.0.0.2, '', false",
    "10.0.0.1, x, a, 10.0.0.1, y, false",
    "10.0.0.1, x, a, 10.0.0.2, '', false",
    "10.0.0.1, x, a, 10.0.0.2, x, true",
    "10.0.0.1, '', a, 10.0.0.1, x, true",
    "'', '', a, 10.0.0.1, x, true"
  })
  void newConnectionReplacesADepartedOneOnlyWithItsSlotOrAddress(
      String oldAddress, String oldSlot, String name, String address, String slot, boolean isSame) {
    var departed = new StandbyIdentity("a", oldAddress, oldSlot);
    recordSenders(createSender(1, departed, 100, 100));
    recordSenders(createSender(2, new StandbyIdentity(name, address, slot), 200, 200));

    assertThat(standbys.findMissing(150, Map.of())).isEqualTo(isSame ? null : departed);
  }

  @Test
  void hostBehindAProxyMustAcknowledgeButMayBeRenamed() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "proxy");
    assertThat(standbys.findMissing(150, HOSTS)).isEqualTo(FIRST);
    recordSenders(createSender(2, SECOND, 200, 200));
    recordHost(SECOND, 5432, "proxy");

    assertThat(standbys.getExpected()).containsExactly(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"a", "renamed"})
  void hostThatLeavesItsUnlistedUpstreamDoesNotRetireIt(String newName) {
    var moved = new StandbyIdentity(newName, "10.0.0.2", "");
    var cascaded = new StandbyIdentity("a", "10.0.0.2", "");
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(cascaded, 5432, "unlisted");
    recordSenders(createSender(2, moved, 200, 200));
    recordHost(moved, 5432, "db");

    assertThat(standbys.getExpected()).containsExactly(FIRST, moved);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void hiddenNameIsForgottenOnlyIfAllItsConnectionsWereBackups(
      boolean isBackup, int expectedCount) {
    recordSenders(createHiddenSender(1, false));
    recordSenders(createHiddenSender(1, true), createHiddenSender(2, false));
    recordSenders(createHiddenSender(1, false), createHiddenSender(2, isBackup));
    recordSenders();

    assertThat(standbys.getExpected()).hasSize(expectedCount);
  }

  @Test
  void hostThatLeadsToAnotherContainerWithTheSameEndpointDoesNotRetireTheFirst() {
    var first = new StandbyIdentity("a", "192.0.2.1", "a");
    var second = new StandbyIdentity("b", "192.0.2.2", "b");
    recordSenders(createSender(1, first, 100, 100), createSender(2, second, 100, 100));
    recordHost(new StandbyIdentity("a", "10.0.0.1", "a"), 5432, "db");
    recordSenders(createSender(1, first, 200, 200), createSender(2, second, 200, 200));
    recordSenders(createSender(2, second, 300, 300));
    recordHost(new StandbyIdentity("b", "10.0.0.1", "b"), 5432, "db");

    assertThat(standbys.findMissing(250, HOSTS)).isEqualTo(first);
  }

  @Test
  void ignoredContainerWithTheSameEndpointDoesNotAnswerForTheFirst() {
    var first = new StandbyIdentity("a", "192.0.2.1", "a");
    recordSenders(createSender(1, first, 100, 100));
    recordHost(new StandbyIdentity("a", "10.0.0.1", "a"), 5432, "db");
    recordSenders();
    recordHost(new StandbyIdentity("ignored", "10.0.0.1", "b"), 5432, "db");

    assertThat(standbys.findMissing(150, HOSTS)).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource({
    "db, db, 5432, '', true",
    "proxy, proxy, 5432, '', false",
    "db, other, 5432, '', false",
    "db, db, 5433, '', false",
    "db, db, 5432, slot, false"
  })
  void ignoredNameRetiresTheFormerOneOnlyIfNothingElseHasChanged(
      String oldUpstream, String upstream, int port, String slotName, boolean isRetired) {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, oldUpstream);
    recordSenders();
    standbys.recordIgnoredHost(
        "host",
        new WalReceiver(
            new StandbyIdentity("ignored", "10.0.0.1", slotName), port, upstream, 6432));

    assertThat(standbys.findMissing(150, HOSTS)).isEqualTo(isRetired ? null : FIRST);
  }

  /** A standby that the URL does not list has taken the former identity of the host. */
  @Test
  void hostWithAnotherNameDoesNotAnswerForItsFormerOneInALaterSession() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(2, FIRST, 200, 200));
    recordHost(SECOND, 5432, "unlisted");
    var restored = new ConnectedStandbys(standbys.getExpected(), standbys.getStandbysByHost());

    assertThat(restored.findMissing(250, HOSTS)).isEqualTo(FIRST);
  }

  @Test
  @ExpectedToFail(
      value = "A proxy looks like an unlisted upstream with the host's name, which may be promoted",
      withExceptions = AssertionError.class)
  void hostMayLeaveAProxyUnderANewName() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "proxy");
    recordSenders(createSender(2, SECOND, 200, 200));
    recordHost(SECOND, 5432, "db");

    assertThat(standbys.getExpected()).containsExactly(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"''", "slot"})
  void hostMayTakeTheIdentityOfAnotherStandby(String slotName) {
    var second = new StandbyIdentity("b", "10.0.0.1", slotName);
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, second, 100, 100));
    recordHost(second, 5432, "db");
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, second, 200, 200));
    recordSenders(createSender(1, FIRST, 300, 300), createSender(3, FIRST, 300, 300));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(1, FIRST, 400, 400), createSender(3, FIRST, 400, 400));

    assertThat(standbys.getExpected()).containsExactly(FIRST, FIRST);
  }

  @Test
  void hostBehindAProxyMayChangeItsSlot() {
    var changed = new StandbyIdentity("a", "10.0.0.1", "new");
    recordSenders(createSender(1, new StandbyIdentity("a", "10.0.0.1", "old"), 100, 100));
    recordHost(standbys.getExpected().getFirst(), 5432, "proxy");
    recordSenders(createSender(2, changed, 200, 200));
    recordHost(changed, 5432, "proxy");

    assertThat(standbys.getExpected()).containsExactly(changed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "port=1 application_name=my name fallback_application_name=x | my name",
        "port=1 fallback_application_name=x sslmode=prefer | default",
        "application_name=c host=db | c",
        "application_name=b application_name = 'c' | c",
        "postgresql://db/?application_name=c&user=u | c",
        "postgresql://db/?application_name=c%20d |",
        "host=db application_name='my name' |"
      })
  void receiverHasItsExactNameOrNone(String conninfo, String expectedName) {
    assertThat(WalReceiver.parseName(conninfo, "default")).isEqualTo(expectedName);
  }

  @Test
  void temporaryLossOfThePrivilegeAddsNoStandby() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordSenders(createSender(2, StandbyIdentity.fromName("a"), 0, 200));

    assertThat(standbys.getExpected()).containsExactly(FIRST);
  }

  /** The receiver is at 10.0.0.1:5433, and the primary at db:5432. */
  @ParameterizedTest
  @CsvSource({
    "db, 5432, 10.0.0.1, true",
    "db, 5432, 10.0.0.2, false",
    "alias, 5433, 10.0.0.1, true",
    "unlisted, 5433, 10.0.0.2, false",
    "10.0.0.1, 5432, 10.0.0.1, false",
    "127.0.0.1, 5432, 10.0.0.1, false"
  })
  void receiverIsMatchedOnlyIfItCannotCascadeFromTheClient(
      String senderHost, int senderPort, String clientAddress, boolean isMatched) {
    assertThat(
            new WalReceiver(FIRST, 5433, senderHost, senderPort)
                .isSeenAs(
                    new StandbyIdentity("a", clientAddress, ""),
                    Set.of("db:5432", "127.0.0.1:5432")))
        .isEqualTo(isMatched);
  }

  /** The receiver and the client are at 127.0.0.1, and the primary at 127.0.0.1:5432. */
  @ParameterizedTest
  @CsvSource({
    "localhost, 5432, '', true",
    "localhost, 5432, slot, false",
    "alias, 5433, '', false"
  })
  void loopbackReceiverIsMatchedOnlyByItsUpstreamAndSlot(
      String senderHost, int senderPort, String clientSlotName, boolean isMatched) {
    assertThat(
            new WalReceiver(new StandbyIdentity("a", "127.0.0.1", ""), 5433, senderHost, senderPort)
                .isSeenAs(
                    new StandbyIdentity("a", "127.0.0.1", clientSlotName),
                    Set.of("127.0.0.1:5432")))
        .isEqualTo(isMatched);
  }

  /** A connection with the host's name moves from 10.0.0.1 to 10.0.0.2. */
  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, db, 10.0.0.2, db, true",
    "10.0.0.3, unlisted, 10.0.0.2, db, false",
    "10.0.0.3, unlisted, 10.0.0.3, unlisted, false"
  })
  void onlyAProvenHostRetiresItsFormerAddress(
      String oldAddress, String oldUpstream, String address, String upstream, boolean isRetired) {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(new StandbyIdentity("a", oldAddress, ""), 5432, oldUpstream);
    recordSenders(createSender(2, new StandbyIdentity("a", "10.0.0.2", ""), 200, 200));
    recordHost(new StandbyIdentity("a", address, ""), 5432, upstream);

    assertThat(standbys.findMissing(150, Map.of())).isEqualTo(isRetired ? null : FIRST);
  }

  @Test
  void provenHostMayChangeItsSlotAndUpstream() {
    var changed = new StandbyIdentity("a", "10.0.0.1", "new");
    recordSenders(createSender(1, SLOTTED, 100, 100));
    recordHost(SLOTTED, 5432, "db");
    recordSenders(createSender(2, changed, 200, 200));
    recordHost(changed, 5432, "proxy");

    assertThat(standbys.getExpected()).containsExactly(changed);
  }

  @Test
  void unprovenContainerWithoutASlotDoesNotRetireTheFirst() {
    var second = new StandbyIdentity("b", "192.0.2.2", "");
    recordSenders(createSender(1, SLOTTED, 100, 100), createSender(2, second, 100, 100));
    recordHost(SLOTTED, 5432, "db");
    recordSenders(createSender(1, SLOTTED, 200, 200), createSender(2, second, 200, 200));
    recordHost(SECOND, 5432, "db");

    assertThat(standbys.getExpected()).containsExactly(SLOTTED, second);
  }

  @Test
  void hostBehindAProxyMayBeRenamedBesideAStandbyWithItsFormerName() {
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, FIRST, 100, 100));
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, FIRST, 200, 200));
    recordHost(FIRST, 5432, "proxy");
    recordSenders(createSender(1, FIRST, 300, 300), createSender(3, SECOND, 300, 300));
    recordSenders(createSender(1, FIRST, 400, 400), createSender(3, SECOND, 400, 400));
    recordHost(SECOND, 5432, "proxy");

    assertThat(standbys.getExpected()).containsExactly(FIRST, SECOND);
  }

  @Test
  void retiredConnectionThatAcknowledgesIsExpectedAgain() {
    recordSenders(createSender(1, FIRST, 90, 90), createSender(2, SECOND, 90, 90));
    recordHost(FIRST, 5432, "db");
    recordHost(SECOND, 5432, "db");
    recordSenders(createSender(1, FIRST, 200, 200), createSender(2, SECOND, 200, 200));

    assertThat(standbys.getExpected()).containsExactly(SECOND, FIRST);
  }

  @Test
  void connectionsOfOnePollAreOrderedByTheirStart() {
    recordSenders(createSender(2, FIRST, 100, 100), createSender(1, FIRST, 90, 100));
    recordSenders(createSender(2, FIRST, 200, 200), createSender(1, FIRST, 90, 200));

    assertThat(standbys.getExpected()).containsExactly(FIRST);
  }

  @Test
  void connectionKeepsTheSlotThatItReleasesAtItsEnd() {
    recordSenders(createSender(1, SLOTTED, 100, 100));
    recordSenders(createSender(1, FIRST, 200, 200));

    assertThat(standbys.getExpected()).containsExactly(SLOTTED);
  }

  @Test
  void connectionWithASlotDoesNotReplaceALiveOneWithout() {
    recordSenders(createSender(1, FIRST, 100, 100), createSender(2, SLOTTED, 100, 100));

    assertThat(standbys.getExpected()).containsExactly(FIRST, SLOTTED);
  }

  @Test
  void hostDoesNotAnswerForAnIdentityThatWasReplacedAndHasReturned() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordSenders(createSender(2, SLOTTED, 200, 200));
    recordSenders(createSender(3, FIRST, 300, 300));

    assertThat(standbys.findMissing(350, HOSTS)).isEqualTo(FIRST);
  }

  @Test
  void provenHostAnswersAgainOnceItHasItsNameBackEvenThroughAProxy() {
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    recordHost(SECOND, 5432, "db");
    recordHost(FIRST, 5432, "proxy");

    assertThat(standbys.findMissing(150, HOSTS)).isNull();
  }

  @Test
  void hostWithTheNameOfTwoConnectionsIsMatchedWithNeither() {
    recordSenders(
        createSender(1, FIRST, 100, 100),
        createSender(2, new StandbyIdentity("a", "10.0.0.2", ""), 100, 100));
    recordHost(FIRST, 5432, "proxy");

    assertThat(standbys.getStandbysByHost()).isEmpty();
  }

  /** With {@code hadOtherName}, the host had left its name before it took the ignored one. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void ignoredHostLeavesTheStandbyThatTakesItsFormerNameExpected(boolean hadOtherName) {
    var ignored = new WalReceiver(new StandbyIdentity("ignored", "10.0.0.1", ""), 5432, "db", 6432);
    recordSenders(createSender(1, FIRST, 100, 100));
    recordHost(FIRST, 5432, "db");
    if (hadOtherName) {
      recordHost(SECOND, 5432, "unlisted");
    } else {
      standbys.recordIgnoredHost("host", ignored);
    }
    recordSenders(createSender(2, FIRST, 200, 200));
    standbys.recordIgnoredHost("host", ignored);

    assertThat(standbys.findMissing(250, HOSTS)).isEqualTo(FIRST);
  }

  @Test
  void backupIsNeverExpected() {
    recordSenders(createHiddenSender(1, true));

    assertThat(standbys.getExpected()).isEmpty();
  }

  @Test
  void backupDoesNotRetireADepartedHiddenConnectionWithItsName() {
    recordSenders(createHiddenSender(1, false), createHiddenSender(2, false));
    recordSenders(createHiddenSender(1, true));

    assertThat(standbys.getExpected()).hasSize(1);
  }

  @Test
  void backupDoesNotRetireAKnownStandbyWithItsName() {
    recordSenders(createSender(1, FIRST, 100, 100));
    var restored = new ConnectedStandbys(standbys.getExpected(), Map.of());
    for (ConnectedStandbys session : List.of(standbys, restored)) {
      session.recordSenders(List.of(createHiddenSender(2, false)));
      session.recordSenders(List.of(createHiddenSender(2, true)));

      assertThat(session.getExpected()).containsExactly(FIRST);
    }
  }

  private static Sender createSender(
      int pid, StandbyIdentity identity, long writeLsn, long primaryLsn) {
    return new Sender(
        new ConnectedStandbys.ConnectionId(pid, pid), identity, writeLsn, primaryLsn, false);
  }

  private static Sender createHiddenSender(int pid, boolean isBackup) {
    return new Sender(
        new ConnectedStandbys.ConnectionId(pid, 0),
        StandbyIdentity.fromName("a"),
        0,
        100,
        isBackup);
  }

  private void recordHost(StandbyIdentity identity, int port, String senderHost) {
    standbys.recordHost(
        "host", new WalReceiver(identity, port, senderHost, 6432), Set.of("db:6432"));
  }

  private void recordSenders(Sender... senders) {
    standbys.recordSenders(List.of(senders));
  }
}
