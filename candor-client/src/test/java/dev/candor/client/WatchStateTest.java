package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
    addText(formatSnapshot("1", -50), 110);
    addText(":\n\nevent: snapshot\ndata:2\n\n", 900);
    assertThat(state.getFreshSnapshot()).isEqualTo("1");
    assertThat(state.getDeadlineMillis()).isEqualTo(950);
  }

  @Test
  void timeInABufferCountsAsAge() throws IOException {
    addText(formatSnapshot("1", 0), 900);
    assertThat(state.getDeadlineMillis()).isEqualTo(1_000);
    addText(formatSnapshot("2", 10), 1_200);
    assertThat(state.getFreshSnapshot()).isEqualTo("1");
    assertThat(state.getDeadlineMillis()).isEqualTo(1_000);
  }

  @Test
  void ageCountsFromTheRequestAndNotFromItsHandshakes() throws IOException {
    state = new WatchState("GET /", 600, 900);
    addText(formatSnapshot("1", 0), 900);
    assertThat(state.getDeadlineMillis()).isEqualTo(1_600);
  }

  @Test
  void allowanceForClockDriftGrowsWithTheStreamsAge() throws IOException {
    addText(formatSnapshot("1", 60_000), 60_100);
    assertThat(state.getDeadlineMillis()).isEqualTo(60_940);
  }

  @Test
  void fastClockOfTheEdgeDoesNotHideTheAgeOfItsLease() throws IOException {
    addText("event: snapshot\ndata:1\n\n", 400);
    addText("event: heartbeat\ndata: {\"current_at_ms\":300,\"sent_at_ms\":900}\n\n", 400);
    assertThat(state.getDeadlineMillis()).isEqualTo(800);
  }

  @Test
  @ExpectedToFail(
      value = "a one-way stream cannot tell a fast clock from a delay that grows at the same rate",
      withExceptions = AssertionError.class)
  void fastClockOfTheEdgeDoesNotHideAGrowingDelay() throws IOException {
    // Sent at 30,000 by an edge whose clock is 8% fast.
    addText(formatSnapshot("1", 32_400), 32_400);
    assertThat(state.getFreshSnapshot()).isNull();
  }

  @Test
  void delayedHeadDoesNotHideTheDelayOfEvents() throws IOException {
    state = new WatchState("GET /", 0, 2_400);
    addText(formatSnapshot("1", 0), 2_400);
    assertThat(state.getFreshSnapshot()).isNull();
    addText(formatHeartbeat(2_390), 2_400);
    assertThat(state.getDeadlineMillis()).isEqualTo(3_388);
  }

  @Test
  void firstSnapshotMayArriveSlowlyAndIsShownOnceConfirmed() throws IOException {
    addText("event: snapshot\ndata:1", 100);
    addText("2", 9_000);
    assertThat(state.getDeadlineMillis()).isEqualTo(10_000);
    addText("\n\n" + formatHeartbeat(0), 9_500);
    assertThat(state.getFreshSnapshot()).isNull();
    addText(formatHeartbeat(9_400), 9_600);
    assertThat(state.getFreshSnapshot()).isEqualTo("12");
  }

  @Test
  void connectionThatOnlyDeliversOldSnapshotsIsLeft() throws IOException {
    for (int nowMillis = 2_000; nowMillis < 4_000; nowMillis += 500) {
      addText(formatSnapshot("1", 0), nowMillis);
    }
    assertThat(state.getDeadlineMillis()).isEqualTo(4_000);
  }

  private void addText(String text, long nowMillis) throws IOException {
    state.addBytes(text.getBytes(StandardCharsets.UTF_8), nowMillis);
  }
}
