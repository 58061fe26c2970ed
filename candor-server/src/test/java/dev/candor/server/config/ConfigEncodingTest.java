package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigEncodingTest {
  private static final String SETTINGS =
      "routes:\r\n  - {path: '/crédit/{id}/**', access: jwt}\r\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"windows-1252, 2", "UTF-16, 1"})
  void refusesAFileThatIsNotUtf8ByItsLine(Charset charset, int expectedLine) throws IOException {
    Path file = Files.writeString(directory.resolve("candor.yaml"), SETTINGS, charset);
    assertThatThrownBy(() -> new ConfigLoader().addFile(file))
        .hasMessageContainingAll("candor.yaml:" + expectedLine, "not UTF-8");
  }

  @Test
  void readsUtf8WithAByteOrderMark() throws IOException {
    Path file = Files.writeString(directory.resolve("candor.yaml"), "\uFEFF" + SETTINGS);
    assertThat(
            new ConfigLoader()
                .addFile(file)
                .load()
                .routes()
                .getFirst()
                .path()
                .matches("/cr%C3%A9dit/7"))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(chars = {0xA0, 0x200B, 0xFFFD})
  void refusesAPatternWithAStrayCharacter(char character) {
    assertThatThrownBy(() -> parseRoute("/portfolio" + character))
        .hasMessageContaining("U+%04X", (int) character);
  }

  @Test
  void refusesADecomposedAccentUnlessItIsEscapedOrStored() {
    String path = Normalizer.normalize("/crédit", Normalizer.Form.NFD);
    assertThatThrownBy(() -> parseRoute(path)).hasMessageContainingAll("routes[0].path", "NFC");
    assertThat(parseRoute("/cre%CC%81dit").path().matches("/cre%CC%81dit")).isTrue();
    assertThat(Placement.parseRules(4, "shard 3 " + path).applyAsInt("/cre%CC%81dit")).isEqualTo(3);
  }

  private static RouteConfig parseRoute(String path) {
    return ConfigLoader.parse("routes: [{path: '" + path + "', access: public}]")
        .routes()
        .getFirst();
  }
}
