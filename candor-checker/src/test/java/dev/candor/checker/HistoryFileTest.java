package dev.candor.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Version;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryFileTest {
  private static final String HEADER = "{\"candor_history\":1}";

  @Property(seed = "1", tries = 100)
  void readsWhatItWrote(
      @ForAll boolean isText,
      @ForAll String name,
      @ForAll @LongRange(max = 1L << 59) long number,
      @ForAll long hash)
      throws IOException {
    Version version = new Version(3, number, 7);
    List<Item> items = List.of(new Item(name, version, hash));
    List<Event> events =
        List.of(
            Node.createEdge(name, name),
            Node.createOrigin(name, name, 0),
            new Preload(name, List.of(version)),
            new Read(name, number, number + 1, Read.Outcome.SERVED, items, List.of()),
            new Write(
                0,
                number,
                Write.Outcome.INDETERMINATE,
                List.of(new Item(name, null, hash)),
                List.of(version)),
            new Fault(Fault.Kind.CUT, List.of(name), List.of("b"), 1, 2, 3, 4),
            new Fill(number, name, name, version, "value", ""));
    Path file = Files.createTempFile("events", isText ? ".jsonl" : ".history");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      events.forEach(writer);
    }
    List<Event> actual = new ArrayList<>();
    HistoryReader.read(file, actual::add);
    Files.delete(file);
    assertThat(actual).isEqualTo(events);
  }

  @Test
  void readsFillLogWithByteOrderMarkAndBlankLines() throws IOException {
    String log =
        "\uFEFF{\"time\":\"1970-01-01T00:00:01.5Z\",\"region\":\"r\",\"key\":\"/a\","
            + "\"version\":\"0:1:2\",\"result\":\"value\"}\r\n\r\n";
    assertThat(readText(log))
        .containsExactly(new Fill(1_500_000_000, "r", "/a", new Version(0, 1, 2), "value", ""));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 200, true", "-200, 0, true", "-200, 50, true", "200, 250, false"})
  void appliesClockOffsetAndError(
      long offsetMillis, long errorMillis, boolean isValid, @TempDir Path directory)
      throws IOException {
    long readNanos = HistoryBuilder.toNanos(1_100);
    try (var writes = new HistoryWriter(directory.resolve("writes.history"));
        var reads =
            new HistoryWriter(
                directory.resolve("reads.jsonl"),
                HistoryBuilder.toNanos(offsetMillis),
                HistoryBuilder.toNanos(errorMillis))) {
      List<Item> written = List.of(HistoryBuilder.parseItem("/a 0:1:0 a"));
      List<Item> stale = List.of(HistoryBuilder.parseItem("/a 0:0:0 -"));
      writes.accept(new Write(0, 0, Write.Outcome.ACKNOWLEDGED, written, List.of()));
      reads.accept(new Read("edge", readNanos, readNanos, Read.Outcome.SERVED, stale, List.of()));
    }
    assertThat(HistoryChecker.checkFiles(List.of(directory)).isValid()).isEqualTo(isValid);
  }

  @Test
  void namesRecordAndCauseOfError() {
    assertThatThrownBy(() -> readText("{\"candor_history\":2}")).hasMessageContaining("value is 2");
    assertThatThrownBy(() -> readText(HEADER + "\n{\"type\":\"node\",\"name\":\"a\"}"))
        .hasMessage("record 2: region is missing");
    assertThatThrownBy(() -> readText(HEADER + "\n{\"type\":\"write\",\"outcome\":\"REJECTED\"}"))
        .hasMessageContainingAll("record 2", "invoked_nanos");
    assertThatThrownBy(() -> readText(HEADER + "\n{\"type\":\"no"))
        .hasMessageContainingAll("record 2", "end-of-input");
  }

  private static List<Event> readText(String text) throws IOException {
    List<Event> events = new ArrayList<>();
    HistoryReader.readStream(
        new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
        LongUnaryOperator.identity(),
        events::add);
    return events;
  }
}
