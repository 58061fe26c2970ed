package dev.candor.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class HistoryReaderFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            """
            {"candor_history":1,"clock_error_nanos":5}
            {"type":"node","name":"e","region":"r"}
            {"type":"read","node":"e","invoked_nanos":1,"completed_nanos":2,"outcome":"SERVED",
             "items":[{"key":"/a","version":"0:1:0","body_hash":7}],"after":["1:1:0"]}
            """,
            """
            {"time":"2025-01-01T00:00:00Z","region":"r","key":"/a","version":"0:1:0","result":"value"}
            """)
        .map(text -> text.getBytes(StandardCharsets.UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "20s")
  void checksInputOrReportsIoError(byte[] input) {
    HistoryChecker checker = new HistoryChecker();
    try {
      HistoryReader.readStream(
          new ByteArrayInputStream(input), LongUnaryOperator.identity(), checker);
      assertThat(checker.check().format()).contains("verdict");
    } catch (IOException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }
}
