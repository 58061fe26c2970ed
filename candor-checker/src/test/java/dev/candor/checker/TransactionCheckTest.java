package dev.candor.checker;

import org.junit.jupiter.api.Test;

class TransactionCheckTest {
  /** An order moves from the book /a to /b at 100 ms, and back at 200 ms. */
  private final HistoryBuilder history =
      new HistoryBuilder()
          .addTransaction(0, "books", "/a ? [1], /b ? [], /c ? []")
          .addTransaction(100, "books", "/a ? [], /b ? [1]")
          .addTransaction(200, "books", "/a ? [1], /b ? []");

  @Test
  void allowsRepeatedBodiesNewVersionsOfABodyAndSkippedStates() {
    history
        .addRead(50, "edge", "/a 0:1:0 [1], /b 0:1:0 []")
        .addRead(900, "edge", "/a 0:10:0 [], /b 0:10:0 [1]")
        .addRead(5_000, "edge", "/a 0:20:0 [1], /b 0:20:0 [], /c 0:1:0 []")
        .addRead(6_000, "edge", "/a 0:500:0 [1]", "0:20:0")
        .assertValid();
  }

  @Test
  void rejectsABodyThatTheDatabaseNeverHad() {
    history.addRead(300, "edge", "/a 0:20:0 [1,1]").assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsA404OfACollection() {
    history.addRead(300, "edge", "/c 0:20:0 -").assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsABodyBeforeItsCommitWasSent() {
    history.addRead(50, "edge", "/b 0:4:0 [1]").assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsTwoBodiesOfOneVersion() {
    history
        .addRead(150, "edge", "/b 0:10:0 [1]")
        .addRead(250, "other", "/b 0:10:0 []")
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsAnEarlierBodyUnderAHigherVersion() {
    history
        .addTransaction(300, "books", "/c ? [2]")
        .addRead(350, "edge", "/c 0:30:0 [2]")
        .addRead(400, "other", "/c 0:35:0 []")
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsAReplacedBodyAfterOneSecond() {
    history
        .addRead(1_201, "edge", "/b 0:10:0 [1]")
        .assertValid()
        .addRead(1_202, "other", "/b 0:10:0 [1]")
        .assertViolates(Promise.FRESHNESS);
  }

  @Test
  void rejectsAMemberInBothCollectionsOfASnapshot() {
    history
        .addRead(300, "edge", "/a 0:1:0 [1], /b 0:10:0 [1]")
        .assertViolates(Promise.CONSISTENT_PAGE);
  }

  @Test
  void rejectsAnEarlierStateOnlyAtTheSameEdgeOrWithCandorAfter() {
    history.addTransaction(300, "books", "/c ? [2]").addRead(350, "edge", "/c 0:30:0 [2]");
    history.addRead(400, "other", "/b 0:10:0 [1]").assertValid();
    history.addRead(400, "third", "/b 0:10:0 [1]", "0:30:0").assertViolates(Promise.CAUSAL_ORDER);
  }

  @Test
  void rejectsAnEarlierStateAtTheSameEdge() {
    history
        .addTransaction(300, "books", "/c ? [2]")
        .addRead(350, "edge", "/c 0:30:0 [2]")
        .addRead(400, "edge", "/b 0:10:0 [1]")
        .assertViolates(Promise.CAUSAL_ORDER);
  }

  @Test
  void rejectsACommitWithoutAnEarlierOneOfAnotherDatabase() {
    history
        .addTransaction(0, "accounts", "/d ? []")
        .addTransaction(150, "accounts", "/d ? [3]")
        .addRead(300, "edge", "/b 0:10:0 [1], /d 1:15:0 [3]")
        .assertValid()
        .addTransaction(250, "accounts", "/d ? [4]")
        .addRead(300, "other", "/b 0:10:0 [1], /d 1:25:0 [4]")
        .assertViolates(Promise.COMMIT_ORDER);
  }
}
