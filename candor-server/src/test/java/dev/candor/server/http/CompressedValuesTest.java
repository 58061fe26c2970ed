package dev.candor.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.fill.Value;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

class CompressedValuesTest {
  private final CompressedValues values = new CompressedValues(1 << 20);

  @Test
  void compressesAVersionOnceAlthoughItsBodyIsLoadedAgain() {
    assertThat(getCompressed("/a", 1, "x")).isSameAs(getCompressed("/a", 1, "x"));
  }

  @Test
  void keepsKeysAndVersionsApart() throws IOException {
    assertThat(decompress(getCompressed("/a", 2, "x"))).isEqualTo("x");
    assertThat(decompress(getCompressed("/b", 2, "y"))).isEqualTo("y");
    assertThat(decompress(getCompressed("/a", 3, "z"))).isEqualTo("z");
    assertThat(decompress(getCompressed("/a", 2, "x"))).isEqualTo("x");
  }

  private byte[] getCompressed(String key, long tick, String body) {
    return values.getCompressedBody(
        key, new Value(new Version(0, tick, 0), "text/plain", body.getBytes(UTF_8)));
  }

  private static String decompress(byte[] compressed) throws IOException {
    return new String(
        new GZIPInputStream(new ByteArrayInputStream(compressed)).readAllBytes(), UTF_8);
  }
}
