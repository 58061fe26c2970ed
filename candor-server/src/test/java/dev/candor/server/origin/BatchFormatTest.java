package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.origin.Change;
import dev.candor.server.http.ProblemException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.AlphaChars;
import net.jqwik.api.constraints.WithNull;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchFormatTest {
  @Test
  void acceptsByteOrderMarksCarriageReturnsAndBlankLines() {
    String text =
        "\ufeff{\"key\": \"/a/../b\", \"value\": \"é😀\"}\r\n\r\n{\"key\": \"/c\", \"delete\": true}";
    for (var charset : List.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE)) {
      assertThat(BatchFormat.parse(text.getBytes(charset)).changes())
          .usingRecursiveComparison()
          .isEqualTo(
              List.of(
                  new Change("/b", "", "é😀".getBytes(StandardCharsets.UTF_8)),
                  Change.createDelete("/c")));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"key": "/a"                                         | end-of-input
          nonsense                                             | nonsense
          ["/a"]                                               | expected an object
          {"key": "/a"}                                        | one of value
          {"key": "/a", "key": "/b", "value": ""}              | one key
          {"key": "/a", "value": "", "delete": true}           | one of value
          {"key": "/a", "value": 1}                            | invalid member "value"
          {"key": "/a", "valeu": ""}                           | invalid member "valeu"
          {"key": "a", "value": ""}                            | does not start with /
          {"key": "/a", "value": "\\ud800"}                    | unpaired surrogate
          {"key": "/a", "value": "", "if_none_match": "x"}     | entity tags
          {"key": "/a", "value_base64": "*"}                   | not base64
          {"key": "/a", "value": "", "content_type": "a\\nb"}  | printable ASCII
          {"key": "/a", "value": "", "content_type": " application/json; candor=collection"} | reserved
          """)
  void namesTheInvalidLine(String line, String expectedDetail) {
    byte[] body = ("{\"key\": \"/a\", \"value\": \"\"}\n" + line).getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(() -> BatchFormat.parse(body))
        .isInstanceOfSatisfying(
            ProblemException.class,
            e ->
                assertThat(e.getProblem().detail())
                    .startsWith("line 2: ")
                    .contains(expectedDetail));
  }

  @Property(seed = "1", tries = 200)
  void parsesWhatItFormatted(
      @ForAll @AlphaChars String name,
      @ForAll @AlphaChars String contentType,
      @ForAll @WithNull byte[] body) {
    ConditionalBatch lines = new ConditionalBatch();
    lines.append(new Change("/" + name, contentType, body), KeyCondition.NONE);
    BatchScannerTest.assertSameLines(BatchFormat.parse(BatchFormat.format(lines)), lines);

    lines.append(Change.createDelete("/b"), new KeyCondition("\"0:1:2\"", "*"));
    BatchScannerTest.assertSameLines(BatchFormat.parse(BatchFormat.format(lines)), lines);
  }
}
