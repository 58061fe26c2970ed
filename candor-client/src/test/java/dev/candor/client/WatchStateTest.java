package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WatchStateTest {
  private WatchState state = new WatchState("GET /", 0, 100);

  static String formatSnapshot(String data, long currentAtMillis) {
    return "event: snapshot\ndata:" + data + "\n\n" + formatHeartbeat(currentAtMillis);
  }

  static String formatHeartbeat(long currentAtMillis) {
    return "event: heartbeat\ndata: {\"current_at_ms\":" + currentAtMillis + "}\n\n";
  }

  @Test
  void snapshotExpiresOneSecondAfterItWasCurrentWhateverElseArrives() throws IOException {
    addText(formatSnapshot(formatEntries("/a", "1"), -50), 110);
    addText(":\n\nevent: snapshot\ndata:" + formatEntries("/a", "2") + "\n\n", 900);
    assertThat(getFreshValues()).containsExactly("1");
    assertThat(state.getDeadlineMillis()).isEqualTo(950);
  }

  @Test
  void timeInABufferCountsAsAge() throws IOException {
    addText(formatSnapshot(formatEntries("/a", "1"), 0), 900);
    assertThat(state.getDeadlineMillis()).isEqualTo(1_000);
    addText(formatSnapshot(formatEntries("/a", "2"), 10), 1_200);
    assertThat(getFreshValues()).containsExactly("1");
    assertThat(state.getDeadlineMillis()).isEqualTo(1_000);
  }

  @Test
  void ageCountsFromTheRequestAndNotFromItsHandshakes() throws IOException {
    state = new WatchState("GET /", 600, 900);
    addText(formatSnapshot(formatEntries("/a", "1"), 0), 900);
    assertThat(state.getDeadlineMillis()).isEqualTo(1_600);
  }

  @Test
  void allowanceForClockDriftGrowsWithTheStreamsAge() throws IOException {
    addText(formatSnapshot(formatEntries("/a", "1"), 60_000), 60_100);
    assertThat(state.getDeadlineMillis()).isEqualTo(60_940);
  }

  @Test
  void fastClockOfTheEdgeDoesNotHideTheAgeOfItsLease() throws IOException {
    addText("event: snapshot\ndata:" + formatEntries("/a", "1") + "\n\n", 400);
    addText("event: heartbeat\ndata: {\"current_at_ms\":300,\"sent_at_ms\":900}\n\n", 400);
    assertThat(state.getDeadlineMillis()).isEqualTo(800);
  }

  @Test
  @ExpectedToFail(
      value = "a one-way stream cannot tell a fast clock from a delay that grows at the same rate",
      withExceptions = AssertionError.class)
  void fastClockOfTheEdgeDoesNotHideAGrowingDelay() throws IOException {
    // Sent at 30,000 by an edge whose clock is 8% fast.
    addText(formatSnapshot(formatEntries("/a", "1"), 32_400), 32_400);
    assertThat(state.getFreshSnapshot()).isNull();
  }

  @Test
  void delayedHeadDoesNotHideTheDelayOfEvents() throws IOException {
    state = new WatchState("GET /", 0, 2_400);
    addText(formatSnapshot(formatEntries("/a", "1"), 0), 2_400);
    assertThat(state.getFreshSnapshot()).isNull();
    addText(formatHeartbeat(2_390), 2_400);
    assertThat(state.getDeadlineMillis()).isEqualTo(3_388);
  }

  @Test
  void firstSnapshotMayArriveSlowlyAndIsShownOnceConfirmed() throws IOException {
    String entries = formatEntries("/a", "12");
    addText("event: snapshot\ndata:" + entries.substring(0, 5), 100);
    addText(entries.substring(5), 9_000);
    assertThat(state.getDeadlineMillis()).isEqualTo(10_000);
    addText("\n\n" + formatHeartbeat(0), 9_500);
    assertThat(state.getFreshSnapshot()).isNull();
    addText(formatHeartbeat(9_400), 9_600);
    assertThat(getFreshValues()).containsExactly("12");
  }

  @Test
  void connectionThatOnlyDeliversOldSnapshotsIsLeft() throws IOException {
    for (int nowMillis = 2_000; nowMillis < 4_000; nowMillis += 500) {
      addText(formatSnapshot(formatEntries("/a", "1"), 0), nowMillis);
    }
    assertThat(state.getDeadlineMillis()).isEqualTo(4_000);
  }

  @Test
  void changesAccumulateOnSnapshotsThatArrivedTooLateToShow() throws IOException {
    addText(formatSnapshot(formatEntries("/a", "1", "/b", "1", "/c", "1", "/a", "1"), 0), 100);
    addText(formatChanges(formatEntries("/a", "2")) + formatHeartbeat(-900), 200);
    assertThat(getFreshValues()).containsExactly("1", "1", "1", "1");
    addText(formatChanges(formatEntries("/c", "3")) + formatHeartbeat(250), 300);
    assertThat(getFreshValues()).containsExactly("2", "1", "3", "2");
  }

  @Test
  void changesAfterAStaleEventEndTheStream() throws IOException {
    addText(formatSnapshot(formatEntries("/a", "1"), 0), 100);
    addText("event: stale\ndata: {\"status\":503}\n\n", 200);
    assertThatIOException()
        .isThrownBy(() -> addText(formatChanges(formatEntries("/a", "2")), 300))
        .withMessageContaining("follows no snapshot");
  }

  private static String formatChanges(String data) {
    return "event: changes\ndata:" + data + "\n\n";
  }

  private static String formatEntries(String... keysAndValues) {
    StringJoiner entries = new StringJoiner(",", "{\"entries\":[", "]}");
    for (int index = 0; index < keysAndValues.length; index += 2) {
      entries.add(
          "{\"key\":\"%1$s\",\"version\":\"0:%2$s:0\",\"value\":\"%2$s\"}"
              .formatted(keysAndValues[index], keysAndValues[index + 1]));
    }
    return entries.toString();
  }

  private List<String> getFreshValues() {
    return state.getFreshSnapshot().entries().stream().map(Entry::getText).toList();
  }

  private void addText(String text, long nowMillis) throws IOException {
    state.addBytes(text.getBytes(StandardCharsets.UTF_8), nowMillis);
  }
}
