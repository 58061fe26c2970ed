package dev.candor.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.candor.server.http.ProblemException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class BatchFormatFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "{\"key\":\"/a\",\"value\":\"1\",\"content_type\":\"a/b\"}\n{\"key\":\"/b\",\"delete\":true}",
            "{\"key\":\"/%41\",\"value_base64\":\"AAEC\"}")
        .map(text -> text.getBytes(StandardCharsets.UTF_8));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "30s")
  void inputIsAClientErrorOrCanBeForwardedUnchanged(byte[] body) {
    BatchScannerTest.assertAgreement(Objects.requireNonNullElse(body, new byte[0]));
    ConditionalBatch changes;
    try {
      changes = BatchFormat.parse(Objects.requireNonNullElse(body, new byte[0]));
    } catch (ProblemException e) {
      assertThat(e.getProblem().status().code()).isBetween(400, 414);
      return;
    }
    BatchScannerTest.assertSameLines(BatchFormat.parse(BatchFormat.format(changes)), changes);
  }
}
