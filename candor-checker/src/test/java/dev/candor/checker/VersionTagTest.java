package dev.candor.checker;

import static dev.candor.checker.Promise.INTEGRITY;

import org.junit.jupiter.api.Test;

/** All versions of one shard's tick have the same tag, the index divided by 100,000. */
class VersionTagTest {
  private final HistoryBuilder history = new HistoryBuilder().addWrite(1, "/a 0:10:500000 a");

  @Test
  void rejectsAnotherTagForAnotherKeyOfTheShard() {
    history
        .addWrite(1, "/b 0:10:500001 b")
        .addWrite(1, "/c 1:10:700000 c")
        .addWrite(2, "/d 0:11:700000 d")
        .assertValid()
        .addWrite(1, "/e 0:10:700002 e")
        .assertViolates(INTEGRITY);
  }

  @Test
  void allowsTheIndexZeroOnlyForAVersionThatNoWriteCreated() {
    history
        .addRead(5, "edge", "/b 0:10:0 -", "0:10:0")
        .assertValid()
        .addWrite(1, "/c 0:10:0 c")
        .assertViolates(INTEGRITY);
  }

  @Test
  void rejectsAWrittenValueThatIsServedWithoutItsTag() {
    history.addRead(5, "edge", "/a 0:10:0 a").assertViolates(INTEGRITY);
  }

  @Test
  void rejectsAnAcknowledgedDependencyOnAnotherTag() {
    history
        .addWrite(5, "/b 1:11:0 b", "0:10:500000")
        .addWrite(5, "/c 1:11:1 c", "0:10:999999999")
        .addWrite(5, Write.Outcome.REJECTED, "/d ? d", "0:10:700000")
        .addWrite(5, Write.Outcome.INDETERMINATE, "/e ? e", "0:10:700000")
        .assertValid()
        .addWrite(5, "/f 1:11:2 f", "0:10:700000")
        .assertViolates(INTEGRITY);
  }

  @Test
  void rejectsAServedReadAfterAnotherTag() {
    history
        .addRead(5, "edge", "/a 0:10:500000 a", "0:10:500000")
        .assertValid()
        .addRead(5, "edge", "/a 0:10:500000 a", "0:10:700000")
        .assertViolates(INTEGRITY);
  }
}
