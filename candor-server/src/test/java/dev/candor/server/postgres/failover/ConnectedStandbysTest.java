package dev.candor.server.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each poll follows one answer of each running host, and the WAL grows between two polls. */
class ConnectedStandbysTest {
  private static final ServerState PRIMARY = new ServerState("1", 1, "start", 0, "10.0.0.9:5432");
  private static final long POLL_INTERVAL_NANOS = 25_000_000;

  /** A standby that a host leads to. {@code upstream} is null while it is disconnected. */
  private record Standby(String name, String address, String upstream, String slotName) {
    Standby(String name, String address, String upstream) {
      this(name, address, upstream, "");
    }
  }

  private final Map<String, Standby> standbysByHost = new TreeMap<>();
  private final Map<String, HostAnswer> answersByHost = new HashMap<>();
  private final Map<String, WalSender> sendersById = new TreeMap<>();
  private final List<String> frozenIds = new ArrayList<>();
  private final List<String> silentHosts = new ArrayList<>();
  private final List<String> ignoredNames = new ArrayList<>();
  private ConnectedStandbys standbys = new ConnectedStandbys(PRIMARY, Members.NONE);
  private long pollCount;

  @Test
  void unlistedStandbyIsRememberedUntilItsNameIsIgnored() {
    connectSender("1", "a");
    assertThat(pollStandbys()).containsExactly("a");
    sendersById.clear();
    restartSession();
    assertThat(pollStandbys()).containsExactly("a");
    ignoredNames.add("a");
    assertThat(pollStandbys()).isEmpty();
    ignoredNames.clear();
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void ignoredStandbyCountsAgainOnceItsNameIsNotIgnored() {
    connectSender("1", "a");
    ignoredNames.add("a");
    assertThat(pollStandbys()).isEmpty();
    ignoredNames.clear();
    assertThat(pollStandbys()).containsExactly("a");
  }

  @Test
  void listedStandbyMayDisconnectAndKeepsItsNameInALaterSession() {
    connectListedStandby();
    sendersById.clear();
    standbysByHost.put("host", new Standby("a", "10.0.0.1", null));
    assertThat(pollStandbys()).isEmpty();
    restartSession();
    assertThat(pollStandbys()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 10.0.0.1", "true, 10.0.0.1", "false, 10.0.0.2"})
  void reconnectBesideADeadConnectionIsOneStandby(boolean isNewSession, String newAddress) {
    connectListedStandby();
    frozenIds.add("1");
    standbysByHost.put("host", new Standby("a", "10.0.0.1", null));
    if (isNewSession) {
      restartSession();
    }
    assertThat(pollStandbys()).isEmpty();
    standbysByHost.put("host", new Standby("a", newAddress, "db"));
    connectSender("2", "a");
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void answerFromBeforeAReconnectDoesNotMakeItAnotherStandby() {
    connectListedStandby();
    sendersById.clear();
    standbysByHost.put("host", new Standby("a", "10.0.0.1", null));
    assertThat(pollStandbys()).isEmpty();
    silentHosts.add("host");
    standbysByHost.put("host", new Standby("a", "10.0.0.1", "db"));
    connectSender("2", "a");
    assertThat(pollStandbys()).isEmpty();
    silentHosts.clear();
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void secondStandbyWithAListedNameMustBeListedToo() {
    connectListedStandby();
    connectSender("2", "a");
    assertThat(pollStandbys()).containsExactly("a");
    sendersById.remove("2");
    assertThat(pollStandbys()).containsExactly("a");
    connectSender("3", "a");
    standbysByHost.put("second", new Standby("a", "10.0.0.2", "db"));
    assertThat(pollStandbys()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyThatReplicatesOnlyWhileTheListedOneIsSilentIsRemembered(boolean isNewSession) {
    connectListedStandby();
    silentHosts.add("host");
    sendersById.clear();
    connectSender("2", "a");
    pollBeyondAnswerTimeout();
    sendersById.clear();
    if (isNewSession) {
      restartSession();
    }
    silentHosts.clear();
    connectSender("3", "a");
    assertThat(pollStandbys()).containsExactly("a");
  }

  @Test
  void deadConnectionFromWhileTheListedStandbyWasSilentCounts() {
    connectListedStandby();
    silentHosts.add("host");
    sendersById.clear();
    connectSender("2", "a");
    pollBeyondAnswerTimeout();
    frozenIds.add("2");
    silentHosts.clear();
    connectSender("3", "a");
    assertThat(pollStandbys()).containsExactly("a");
  }

  /** Only the origins are cut from the host. A dead connection acknowledges nothing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectionThatOutlastsTheSilenceOfItsHostIsOneStandby(boolean isNewSession) {
    connectListedStandby();
    silentHosts.add("host");
    frozenIds.add("1");
    restartSession();
    connectSender("2", "a");
    pollBeyondAnswerTimeout();
    if (isNewSession) {
      restartSession();
    }
    silentHosts.clear();
    assertThat(pollStandbys()).isEmpty();
    sendersById.clear();
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A checkpoint does not tell which connections were the listed standby's own",
      withExceptions = AssertionError.class)
  void listedStandbyMayRestartWhileItIsSilentToANewSession() {
    connectListedStandby();
    silentHosts.add("host");
    restartSession();
    pollBeyondAnswerTimeout();
    sendersById.clear();
    silentHosts.clear();
    connectSender("2", "a");
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void standbyMayReconnectWhileAnotherListedOneWithItsNameIsSilent() {
    connectListedStandby();
    standbysByHost.put("second", new Standby("a", "10.0.0.2", "db"));
    connectSender("2", "a");
    assertThat(pollStandbys()).isEmpty();
    silentHosts.add("host");
    for (String connectionId : List.of("3", "4")) {
      sendersById.clear();
      connectSender(connectionId, "a");
      pollBeyondAnswerTimeout();
    }
    silentHosts.clear();
    connectSender("5", "a");
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void standbyThatConnectsBesideAStalledListedOneCountsOnceThatDisconnects() {
    connectListedStandby();
    frozenIds.add("1");
    connectSender("2", "a");
    assertThat(pollStandbys()).isEmpty();
    sendersById.remove("1");
    standbysByHost.put("host", new Standby("a", "10.0.0.1", null));
    assertThat(pollStandbys()).containsExactly("a");
  }

  @Test
  void twoHostsOfOneServerListOneStandby() {
    connectListedStandby();
    standbysByHost.put("alias", standbysByHost.get("host"));
    assertThat(pollStandbys()).isEmpty();
    connectSender("2", "a");
    assertThat(pollStandbys()).containsExactly("a");
  }

  /** The listed standby is disconnected, or cascades from the one that has taken its name. */
  @ParameterizedTest
  @CsvSource({",", "unlisted"})
  void standbyThatTakesTheNameOfAListedOneIsUnlisted(String upstream) {
    connectListedStandby();
    sendersById.clear();
    standbysByHost.put("host", new Standby("a", "10.0.0.1", upstream));
    connectSender("2", "a");
    assertThat(pollStandbys()).containsExactly("a");
    sendersById.clear();
    standbysByHost.put("host", new Standby("a", "10.0.0.1", "db"));
    connectSender("3", "a");
    assertThat(pollStandbys()).containsExactly("a");
  }

  /** A load balancer leaves a promoted standby. No poll has recorded the host's new answer. */
  @ParameterizedTest
  @CsvSource({"b, 10.0.0.2, db", "a, 10.0.0.2,", "b, 10.0.0.1, unlisted"})
  void hostThatLeadsToAnotherStandbyNoLongerListsTheFirst(
      String name, String address, String upstream) {
    connectListedStandby();
    standbysByHost.put("host", new Standby(name, address, upstream));
    assertThat(standbys.listUnlistedNames(queryHosts())).containsExactly("a");
  }

  @Test
  void standbyOfARemovedHostIsUnlisted() {
    connectListedStandby();
    sendersById.clear();
    standbysByHost.clear();
    assertThat(pollStandbys()).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({
    "'', 192.0.2.2, '', false",
    "'', 192.0.2.2, '', true",
    "first, 192.0.2.1, second, false",
    "first, 192.0.2.1, second, true",
    "first, 192.0.2.1, '', false"
  })
  void standbyWithAnotherAddressOrSlotCountsFromItsFirstPoll(
      String listedSlot, String address, String slotName, boolean isHostSilent) {
    connectListedStandby(listedSlot);
    if (isHostSilent) {
      silentHosts.add("host");
    }
    connectSender("2", "a", address, slotName);
    pollStandbys(1);
    sendersById.remove("2");
    silentHosts.clear();
    restartSession();
    assertThat(pollStandbys()).containsExactly("a");
    ignoredNames.add("a");
    pollStandbys();
    ignoredNames.clear();
    assertThat(pollStandbys()).isEmpty();
  }

  @Test
  void standbyWithTheSameAddressCountsOnceTheListedOneAcknowledges() {
    connectListedStandby();
    connectSender("2", "a");
    frozenIds.add("2");
    assertThat(pollStandbys(2)).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyWithTheSameAddressCountsAlthoughOnlyOnePollShowsIt(boolean isHostSilent) {
    connectListedStandby();
    if (isHostSilent) {
      silentHosts.add("host");
    }
    connectSender("2", "a");
    pollStandbys(1);
    sendersById.remove("2");
    silentHosts.clear();
    assertThat(pollStandbys(1)).containsExactly("a");
  }

  @Test
  void briefConnectionsBesideADeadOneAreOneStandby() {
    connectListedStandby();
    frozenIds.add("1");
    for (String connectionId : List.of("2", "3")) {
      connectSender(connectionId, "a");
      pollStandbys(1);
      sendersById.remove(connectionId);
      assertThat(pollStandbys(1)).isEmpty();
    }
  }

  @Test
  void hostThatLeadsToAStandbyWithAnotherEndpointAndSlotNoLongerListsTheFirst() {
    connectListedStandby("first");
    sendersById.clear();
    standbysByHost.put("host", new Standby("a", "10.0.0.2", "db", "second"));
    connectSender("2", "a", "192.0.2.2", "second");
    assertThat(pollStandbys()).containsExactly("a");
  }

  /** A standby that is not behind address translation need not acknowledge anything. */
  @ParameterizedTest
  @CsvSource({
    "'', 10.0.0.2, 192.0.2.2, '', false",
    "'', 10.0.0.2, 10.0.0.2, '', true",
    "'', 10.0.0.1, 192.0.2.1, first, true",
    "first, 10.0.0.2, 192.0.2.2, first, true",
    "first, 10.0.0.1, 192.0.2.1, second, true",
    "first, 10.0.0.1, 192.0.2.1, '', false"
  })
  void listedStandbyMayChangeItsAddressOrItsSlot(
      String formerSlot, String address, String clientAddress, String slotName, boolean isLagging) {
    connectListedStandby(formerSlot);
    frozenIds.addAll(isLagging ? List.of("1", "2") : List.of("1"));
    standbysByHost.put("host", new Standby("a", address, "db", slotName));
    connectSender("2", "a", clientAddress, slotName);
    assertThat(pollStandbys()).isEmpty();
    restartSession();
    assertThat(pollStandbys()).isEmpty();
    sendersById.remove("1");
    assertThat(pollStandbys()).isEmpty();
    assertThat(standbys.getMembers(List.of()).clients()).hasSize(1);
  }

  @Test
  void senderThatHasReleasedItsSlotIsNoFurtherStandby() {
    connectListedStandby("first");
    connectSender("1", "a");
    assertThat(pollStandbys(1)).isEmpty();
  }

  private void connectListedStandby() {
    connectListedStandby("");
  }

  private void connectListedStandby(String slotName) {
    standbysByHost.put("host", new Standby("a", "10.0.0.1", "db", slotName));
    connectSender("1", "a", "192.0.2.1", slotName);
    assertThat(pollStandbys()).isEmpty();
  }

  private void connectSender(String connectionId, String name) {
    connectSender(connectionId, name, "192.0.2.1", "");
  }

  private void connectSender(String connectionId, String name, String address, String slotName) {
    sendersById.put(
        connectionId, new WalSender(connectionId, name, address, slotName, pollCount, 1));
  }

  private void restartSession() {
    standbys = new ConnectedStandbys(PRIMARY, standbys.getMembers(List.of()));
  }

  /** Polls for 1.5 s. */
  private void pollBeyondAnswerTimeout() {
    for (int count = 0; count < 20; count++) {
      pollStandbys();
    }
  }

  /** Returns the unlisted names after the three polls that a census needs. */
  private List<String> pollStandbys() {
    return pollStandbys(3);
  }

  private List<String> pollStandbys(int totalCount) {
    for (int count = 0; count < totalCount; count++) {
      pollCount++;
      sendersById.replaceAll(
          (id, sender) ->
              frozenIds.contains(id)
                  ? sender
                  : new WalSender(
                      id,
                      sender.name(),
                      sender.address(),
                      sender.slotName(),
                      sender.startMicros(),
                      pollCount));
      standbys.recordPoll(
          queryHosts(),
          List.copyOf(sendersById.values()),
          ignoredNames::contains,
          pollCount,
          POLL_INTERVAL_NANOS * pollCount + 1);
    }
    return standbys.listUnlistedNames(queryHosts());
  }

  private ListedHosts queryHosts() {
    answersByHost.put(
        "db", new HostAnswer(PRIMARY, POLL_INTERVAL_NANOS * pollCount, null, List.of()));
    standbysByHost.forEach(
        (host, standby) -> {
          if (!silentHosts.contains(host)) {
            answersByHost.put(
                host,
                new HostAnswer(
                    new ServerState("1", 0, standby.address, 1, standby.address + ":5432"),
                    POLL_INTERVAL_NANOS * pollCount,
                    standby.upstream == null
                        ? null
                        : new WalReceiver(
                            standby.name,
                            standby.address,
                            5432,
                            standby.upstream,
                            5432,
                            standby.slotName),
                    List.of()));
          }
        });
    List<String> hosts = new ArrayList<>(standbysByHost.keySet());
    hosts.add("db");
    answersByHost.keySet().retainAll(hosts);
    return new ListedHosts(hosts, Map.copyOf(answersByHost));
  }
}
