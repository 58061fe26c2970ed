package dev.candor.checker;

import static dev.candor.checker.Promise.DURABILITY;
import static dev.candor.checker.Promise.FRESHNESS;
import static dev.candor.checker.Promise.INTEGRITY;
import static dev.candor.checker.Write.Outcome.COMMITTED;
import static dev.candor.checker.Write.Outcome.INDETERMINATE;
import static dev.candor.checker.Write.Outcome.REJECTED;

import dev.candor.client.Version;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyCheckTest {
  private final HistoryBuilder history =
      new HistoryBuilder()
          .add(Node.createOrigin("origin", "east", 0))
          .addWrite(10, "/a 0:10:0 one");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/a 0:10:0 other",
        "/a 0:10:500000 one",
        "/a 0:11:0 one",
        "/b 0:10:0 one",
        "/a 0:10:0 -",
        "/a 0:12:0 -"
      })
  void rejectsAnswerThatNoWriteProduced(String item) {
    history.addRead(20, "edge", item).assertViolates(INTEGRITY);
  }

  @Test
  void rejectsBodyServedBeforeItsWriteBegan() {
    history.addRead(5, "edge", "/a 0:10:0 one").assertViolates(INTEGRITY);
  }

  @Test
  void rejectsTwoBodiesForOneVersion() {
    history.addWrite(10, "/a 0:10:0 two").assertViolates(INTEGRITY);
  }

  @Test
  void acceptsLastLineOfBatchAsTheBody() {
    history
        .addWrite(20, "/a 0:20:0 two, /b 1:20:0 x, /a 0:20:0 three")
        .addRead(30, "edge", "/a 0:20:0 three")
        .assertValid()
        .addRead(40, "edge", "/a 0:20:0 two")
        .assertViolates(INTEGRITY);
  }

  @Test
  void acceptsAbsenceAtAnyVersionWhereKeyWasAbsent() {
    history
        .addRead(1, "edge", "/a 0:3:0 -")
        .addWrite(20, "/a 0:20:0 -")
        .addRead(30, "edge", "/a 0:25:7 -")
        .assertValid();
  }

  @Test
  void rejectsBodyOfRejectedWrite() {
    history
        .addWrite(20, REJECTED, "/a ? two")
        .addRead(30, "edge", "/a 0:20:0 two")
        .assertViolates(INTEGRITY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/a 0:20:0 two", "/a 0:20:0 -"})
  void allowsOldVersionForExactlyOneSecond(String replacement) {
    history
        .addWrite(20, replacement)
        .addRead(1_021, "edge", "/a 0:10:0 one")
        .assertValid()
        .addRead(1_022, "edge", "/a 0:10:0 one")
        .assertViolates(FRESHNESS);
  }

  @Test
  void rejectsStaleAbsence() {
    history.addRead(2_000, "edge", "/a 0:0:0 -").assertViolates(FRESHNESS);
  }

  @Test
  void bindsTimedOutWriteOnceServed() {
    history
        .addWrite(20, INDETERMINATE, "/a ? two")
        .addRead(5_000, "edge", "/a 0:10:0 one")
        .addRead(6_000, "other", "/a 0:5500:0 two")
        .assertValid()
        .addRead(7_100, "edge", "/a 0:10:0 one")
        .assertViolates(FRESHNESS);
  }

  @Test
  void explainsOneDisappearancePerTimedOutDelete() {
    history
        .addWrite(20, INDETERMINATE, "/a ? -")
        .addRead(30, "edge", "/a 0:22:0 -")
        .addRead(35, "edge", "/a 0:25:0 -")
        .addWrite(40, "/a 0:40:0 two")
        .assertValid()
        .addRead(60, "edge", "/a 0:50:0 -")
        .assertViolates(INTEGRITY);
  }

  @Test
  void detectsStaleReadAfterCommitThatNobodyRead() {
    history
        .addWrite(20, COMMITTED, "/row ? one")
        .addWrite(30, COMMITTED, "/row ? two")
        .addRead(900, "edge", "/row 0:25:0 one")
        .assertValid()
        .addRead(1_100, "edge", "/row 0:25:0 one")
        .assertViolates(FRESHNESS);
  }

  @Test
  void leavesConcurrentCommitsUnordered() {
    history
        .addWrite(20, COMMITTED, "/row ? one")
        .addWrite(20, COMMITTED, "/row ? two")
        .addRead(5_000, "edge", "/row 0:25:0 one")
        .assertValid();
  }

  @Test
  void acceptsCommitCopiedAgainAtNewVersion() {
    history
        .addWrite(20, COMMITTED, "/row ? one")
        .addRead(5_000, "edge", "/row 0:25:0 one")
        .addRead(9_000, "edge", "/row 0:8000:0 one")
        .assertValid();
  }

  @Test
  void detectsWriteMissingAtOrigin() {
    history.addRead(2_000, "origin", "/a 0:0:0 -").assertViolates(DURABILITY);
  }

  @Test
  void detectsWriteOrderedBelowEarlierAcknowledgement() {
    history.addWrite(20, "/a 0:5:0 two").assertViolates(DURABILITY);
  }

  @Test
  void acceptsPreloadedVersionsWithOneBodyEach() {
    history
        .add(new Preload("/p/", List.of(Version.parse("0:5:0"))))
        .addRead(20, "edge", "/p/1 0:4:0 x")
        .assertValid()
        .addRead(30, "edge", "/p/1 0:4:0 y")
        .assertViolates(INTEGRITY);
  }

  @Test
  void rejectsUnrecordedVersionAboveRecordedWriteDespitePreload() {
    history
        .add(new Preload("/", List.of()))
        .addRead(5, "edge", "/a 0:4:0 x")
        .assertValid()
        .addRead(30, "edge", "/a 0:20:0 y")
        .assertViolates(INTEGRITY);
  }

  @Test
  void allowsOldBodyOnlyAfterAcceptedLoss() {
    history
        .addWrite(20, "/a 0:20:0 two")
        .addRead(5_000, "edge", "/a 0:4000:0 one")
        .assertViolates(INTEGRITY)
        .addFault(3_000, 3_100, Fault.Kind.ACCEPT_LOSS, "origin")
        .assertValid();
  }

  @Test
  void rejectsOldBodyAboveWriteThatFollowedAcceptedLoss() {
    new HistoryBuilder()
        .add(Node.createOrigin("origin", "east", 0))
        .addWrite(1, "/a 0:1:0 old")
        .addFault(100, 200, Fault.Kind.ACCEPT_LOSS, "origin")
        .addRead(250, "edge", "/a 0:2:0 old")
        .addWrite(300, "/a 0:3:0 new")
        .assertValid()
        .addRead(400, "edge", "/a 0:4:0 old")
        .assertViolates(INTEGRITY);
  }
}
