package dev.candor.server.postgres.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.candor.server.postgres.sql.RowEncoding;
import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.WalDecoder;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class WalDecoderFuzzTest {
  static Stream<byte[]> createSeeds() {
    return Stream.of(
            "55000040004b0001740000000161" + "4e0003740000000162756e",
            "52000040007000740064000101690000000017ffffffff",
            "4d01000000000000000170007fffffff",
            "547fffffff00")
        .map(HexFormat.of()::parseHex);
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "30s")
  void inputIsAMessageOrANamedError(byte[] input) {
    try {
      assertThat(
              WalDecoder.decodeMessage(
                  ByteBuffer.wrap(Objects.requireNonNullElse(input, new byte[0])),
                  RowEncoding.UTF8))
          .isNotNull();
    } catch (SourceException e) {
      assertThat(e).hasMessageContaining("pgoutput");
    }
  }
}
