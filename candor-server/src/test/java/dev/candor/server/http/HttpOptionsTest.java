package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "512, 1024, 512",
    "512, 1048576, 2048",
    "32768, 65536, 57344",
    "32768, 1048576, 65536"
  })
  void defaultConnectionLimitLeavesFileDescriptors(
      long bufferMebibytes, long maxFileCount, int expectedLimit) {
    assertThat(HttpOptions.computeConnectionLimit(bufferMebibytes << 20, maxFileCount))
        .isEqualTo(expectedLimit);
  }
}
