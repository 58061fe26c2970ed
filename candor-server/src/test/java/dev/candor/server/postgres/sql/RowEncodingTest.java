package dev.candor.server.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowEncodingTest {
  @ParameterizedTest
  @CsvSource({"WIN1251, б", "WIN874, แ", "ISO_8859_7, α", "LATIN3, á"})
  void singleByteEncodingIsConverted(String name, String expectedText) {
    assertThat(RowEncoding.forServer(name).toUtf8(new byte[] {(byte) 0xe1}))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo(expectedText);
  }
}
