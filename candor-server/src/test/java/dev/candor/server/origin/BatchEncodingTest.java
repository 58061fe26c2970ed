package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.server.http.ProblemException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.Charset;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchEncodingTest {
  @ParameterizedTest
  @CsvSource({"UTF-16LE, 00d8", "UTF-16BE, dc00", "UTF-8, c0af", "UTF-8, e9"})
  void refusesMalformedTextByItsLine(Charset charset, String malformedHex) {
    var body = new ByteArrayOutputStream();
    body.writeBytes(
        "{\"key\": \"/a\", \"value\": \"\"}\r\n{\"key\": \"/b\", \"value\": \"".getBytes(charset));
    body.writeBytes(HexFormat.of().parseHex(malformedHex));
    body.writeBytes("100\"}".getBytes(charset));

    assertThatThrownBy(() -> BatchFormat.parse(body.toByteArray()))
        .isInstanceOfSatisfying(
            ProblemException.class,
            e ->
                assertThat(e.getProblem().detail())
                    .isEqualTo("line 2: the text is not valid " + charset));
  }
}
