package dev.candor.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds small histories with times in milliseconds. An item is {@code "KEY VERSION BODY"}. */
final class HistoryBuilder {
  private final List<Event> events = new ArrayList<>();

  /** Parses an item; {@code ?} is an unknown version and {@code -} an absent body. */
  static Item parseItem(String text) {
    String[] fields = text.split(" ", -1);
    return Item.of(
        fields[0],
        fields[1].equals("?") ? null : Version.parse(fields[1]),
        fields[2].equals("-") ? null : fields[2].getBytes(StandardCharsets.UTF_8));
  }

  static long toNanos(long millis) {
    return millis * 1_000_000;
  }

  HistoryBuilder add(Event event) {
    events.add(event);
    return this;
  }

  /** Adds an acknowledged write that takes 1 ms. */
  HistoryBuilder addWrite(long millis, String items, String... after) {
    return addWrite(millis, Write.Outcome.ACKNOWLEDGED, items, after);
  }

  HistoryBuilder addWrite(long millis, Write.Outcome outcome, String items, String... after) {
    return add(
        new Write(
            toNanos(millis),
            toNanos(millis + 1),
            outcome,
            parseItems(items),
            parseVersions(after)));
  }

  /** Adds a served read that takes 1 ms. */
  HistoryBuilder addRead(long millis, String node, String items, String... after) {
    return addReadEvent(millis, node, Read.Outcome.SERVED, items, after);
  }

  /** Adds a served read of a collection of stored keys, whose body is {@code members}. */
  HistoryBuilder addListing(long millis, String keyAndVersion, String members) {
    Item item =
        parseItem(keyAndVersion + " body" + members.hashCode())
            .withMembers(members.isEmpty() ? List.of() : parseItems(members));
    return add(
        new Read(
            "edge",
            toNanos(millis),
            toNanos(millis + 1),
            Read.Outcome.SERVED,
            List.of(item),
            List.of()));
  }

  /** Adds a transaction that takes 1 ms, and whose sequence number is its time. */
  HistoryBuilder addTransaction(long millis, String database, String items) {
    return add(
        new Transaction(database, millis, toNanos(millis), toNanos(millis + 1), parseItems(items)));
  }

  HistoryBuilder addRefusal(long millis, String node, String key) {
    return addReadEvent(millis, node, Read.Outcome.REFUSED, key + " ? -");
  }

  HistoryBuilder addFault(
      long startMillis, long endMillis, Fault.Kind kind, String target, String... peers) {
    return add(
        Fault.of(kind, List.of(target), List.of(peers), toNanos(startMillis), toNanos(endMillis)));
  }

  HistoryBuilder addFill(long millis, String region, String result, String reason) {
    return add(new Fill(toNanos(millis), region, "/a", new Version(0, 1, 0), result, reason));
  }

  /** Checks the history in two orders of its events, which must agree. */
  CheckReport check() {
    CheckReport report = checkEvents(events);
    assertThat(checkEvents(events.reversed()).promises()).isEqualTo(report.promises());
    return report;
  }

  /** Asserts that exactly the {@code expected} promises are violated so far. */
  HistoryBuilder assertViolates(Promise... expected) {
    CheckReport report = check();
    assertThat(report.violations().stream().map(Violation::promise).distinct())
        .as(report::format)
        .containsExactlyInAnyOrder(expected);
    return this;
  }

  HistoryBuilder assertValid() {
    return assertViolates();
  }

  private HistoryBuilder addReadEvent(
      long millis, String node, Read.Outcome outcome, String items, String... after) {
    return add(
        new Read(
            node,
            toNanos(millis),
            toNanos(millis + 1),
            outcome,
            parseItems(items),
            parseVersions(after)));
  }

  private static CheckReport checkEvents(List<Event> events) {
    HistoryChecker checker = new HistoryChecker();
    events.forEach(checker);
    return checker.check();
  }

  private static List<Item> parseItems(String items) {
    return Stream.of(items.split(", ", -1)).map(HistoryBuilder::parseItem).toList();
  }

  private static List<Version> parseVersions(String... versions) {
    return Stream.of(versions).map(Version::parse).toList();
  }
}
