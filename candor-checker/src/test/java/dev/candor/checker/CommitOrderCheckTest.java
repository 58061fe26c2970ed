package dev.candor.checker;

import org.junit.jupiter.api.Test;

class CommitOrderCheckTest {
  private static final String OLD_PRICE = "/price 0:1:0 old";
  private static final String BALANCE = "/balance 1:20:0 new";

  private final HistoryBuilder history =
      new HistoryBuilder()
          .addWrite(1, Write.Outcome.COMMITTED, "/price ? old")
          .addRead(5, "edge", OLD_PRICE)
          .addWrite(20, Write.Outcome.COMMITTED, "/balance ? new");

  @Test
  void rejectsCommitWithoutOneThatReturnedBeforeIt() {
    history
        .addWrite(10, Write.Outcome.COMMITTED, "/price ? new")
        .addRead(30, "edge", OLD_PRICE + ", " + BALANCE)
        .assertViolates(Promise.COMMIT_ORDER);
  }

  @Test
  void allowsBothCommitsAndSeparateReads() {
    history
        .addWrite(10, Write.Outcome.COMMITTED, "/price ? new")
        .addRead(30, "edge", BALANCE)
        .addRead(32, "edge", OLD_PRICE)
        .addRead(40, "edge", "/price 0:10:0 new, " + BALANCE)
        .assertValid();
  }

  @Test
  void allowsEitherOrderOfConcurrentCommits() {
    history
        .addWrite(20, Write.Outcome.COMMITTED, "/price ? new")
        .addRead(30, "edge", OLD_PRICE + ", " + BALANCE)
        .assertValid();
  }

  @Test
  void ignoresAnEarlierHttpWrite() {
    history
        .addWrite(10, "/price 0:10:0 new")
        .addRead(30, "edge", OLD_PRICE + ", " + BALANCE)
        .assertValid();
  }
}
