package dev.candor.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListingTest {
  private static final String FIRST = "/list/a 0:10:0 one";
  private static final String SECOND = "/list/b 0:20:0 two";

  private final HistoryBuilder history =
      new HistoryBuilder()
          .addWrite(100, FIRST)
          .addWrite(200, SECOND)
          .addWrite(300, "/list/a 0:30:0 -")
          .addWrite(310, "/list/b/deeper 0:31:0 three");

  @Test
  void allowsEachStateAndALower404OfAnUnlistedMember() {
    history
        .addListing(50, "/list 0:1:0", "")
        .addListing(150, "/list 0:10:0", FIRST)
        .addRead(160, "edge", "/list/b 0:0:0 -")
        .addListing(900, "/list 0:20:0", FIRST + ", " + SECOND)
        .addListing(5_000, "/list 0:30:0", SECOND)
        .assertValid();
  }

  @Test
  void allowsAnUnchangedVersionUntilAnUnlistedMemberOutlastsItsTick() {
    history
        .addWrite(400, "/list/a 0:40:0 -")
        .addWrite(500, "/list/a 0:50:0 four")
        .addWrite(500, "/list/a 0:50:1 -")
        .addListing(5_000, "/list 0:30:0", SECOND)
        .assertValid()
        .addWrite(600, "/list/a 0:60:0 five")
        .addWrite(610, "/list/a 0:61:0 -")
        .assertViolates(Promise.FRESHNESS);
  }

  @Test
  void rejectsAMissingMember() {
    history.addListing(250, "/list 0:20:0", SECOND).assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsADeletedMember() {
    history
        .addListing(350, "/list 0:30:0", FIRST + ", " + SECOND)
        .assertViolates(Promise.CONSISTENT_PAGE);
  }

  @Test
  void rejectsAMemberThatIsLaterThanTheCollection() {
    history
        .addListing(250, "/list 0:10:0", FIRST + ", " + SECOND)
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsAWrongOrder() {
    history
        .addListing(250, "/list 0:20:0", SECOND + ", " + FIRST)
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsAKeyThatIsNoMember() {
    history
        .addListing(350, "/list 0:31:0", SECOND + ", /list/b/deeper 0:31:0 three")
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsA404OfACollection() {
    history
        .addListing(150, "/list 0:10:0", FIRST)
        .addRead(350, "edge", "/list 0:30:0 -")
        .assertViolates(Promise.INTEGRITY);
  }

  @Test
  void rejectsAListWithoutAMemberThatIsOneSecondOld() {
    history.addListing(1_202, "/list 0:10:0", FIRST).assertViolates(Promise.FRESHNESS);
  }

  @Test
  void rejectsAListWithoutAMemberThatTheEdgeHasServed() {
    history
        .addRead(250, "edge", SECOND)
        .addListing(260, "/list 0:10:0", FIRST)
        .assertViolates(Promise.CAUSAL_ORDER);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.jsonl", "a.history"})
  void fileKeepsListingsAndTransactions(String name, @TempDir Path directory) throws IOException {
    Item item = HistoryBuilder.parseItem("/list 0:10:0 body");
    List<Item> items =
        List.of(
            item,
            item.withMembers(List.of()),
            item.withMembers(List.of(HistoryBuilder.parseItem(FIRST))));
    List<Event> events =
        List.of(
            new Read("edge", 1, 2, Read.Outcome.SERVED, items, List.of()),
            new Transaction("books", 7, 1, 2, List.of(HistoryBuilder.parseItem("/book ? []"))));
    try (var writer = new HistoryWriter(directory.resolve(name))) {
      events.forEach(writer);
    }
    List<Event> readEvents = new ArrayList<>();
    HistoryReader.read(directory, readEvents::add);
    assertThat(readEvents).isEqualTo(events);
  }
}
