package dev.candor.server.postgres.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.candor.core.wire.WireWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

class ArrayLiteralFuzzTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @FuzzTest(maxDuration = "20s")
  void elementsSurviveConversionToJson(@NotNull List<String> elements) throws IOException {
    String literal =
        elements.stream()
            .map(ArrayLiteralFuzzTest::formatElement)
            .collect(Collectors.joining(",", "{", "}"));
    WireWriter output = new WireWriter();
    JsonFormat.STRING.writeColumn(literal.getBytes(StandardCharsets.UTF_8), ",", output);
    String json = new String(output.toByteArray(), StandardCharsets.UTF_8);
    assertThat(JSON.readValue(json, String[].class)).containsExactlyElementsOf(elements);
  }

  /** Quotes an element as PostgreSQL's array output does. */
  private static String formatElement(String element) {
    if (element == null) {
      return "NULL";
    }
    return element.matches("(?i)(?!null$)[^{},\"\\\\\\s]+")
        ? element
        : '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
