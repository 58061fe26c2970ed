package dev.candor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
  @ParameterizedTest
  @CsvSource({
    "/a/b/c/./../../g, /a/g",
    "/%7euser/%41, /~user/A",
    "/a%2fb, /a%2Fb",
    "/public/%2e%2E/private, /private",
    "/../../a, /a",
    "/a/b/.., /a/",
    "/a//../b, /a/b",
    "/%2541/., /%2541/",
    "/café/[1], /caf%C3%A9/%5B1%5D"
  })
  void normalizesKey(String key, String expected) {
    assertThat(Keys.normalize(key)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/", "//a//", "/prices/BTC-USD", "/a%2Fb%20", "/.a/.../b.", "/_candor"})
  void returnsNormalKeyItself(String key) {
    assertThat(Keys.normalize(key)).isSameAs(key);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "a",
        "/a b",
        "/a?b",
        "/a#b",
        "/a\nb",
        "/%",
        "/%4",
        "/%zz",
        "/\uD800",
        "/a/../%5Fcandor/x"
      })
  void rejectsMalformedOrReservedKey(String key) {
    assertThatThrownBy(() -> Keys.normalize(key))
        .isInstanceOfSatisfying(
            InvalidKeyException.class, error -> assertThat(error.isTooLong()).isFalse());
  }

  @Test
  void limitsNormalizedLength() {
    assertThat(Keys.normalize("/" + "%61".repeat(1_023))).hasSize(Keys.MAX_LENGTH);
    assertThatThrownBy(() -> Keys.normalize("/" + "a".repeat(1_024)))
        .isInstanceOfSatisfying(
            InvalidKeyException.class, error -> assertThat(error.isTooLong()).isTrue());
  }

  @Test
  void shardsByUnsignedCrc32() {
    assertThat(Keys.getShard("123456789", 1_000)).isEqualTo(0xCBF43926L % 1_000);
  }

  @Property(seed = "1")
  void leavesNoDotSegment(@ForAll @Chars({'/', '.', 'a'}) @StringLength(max = 12) String path) {
    assertThat(Keys.normalize("/" + path) + "/").doesNotContain("/./", "/../");
  }

  @Test
  void unpairedSurrogateIsNotEncodedAsAnotherCharacter() {
    assertThatThrownBy(() -> Keys.encodeSegment("bob\uD800"))
        .isInstanceOf(InvalidKeyException.class)
        .hasMessageContaining("unpaired surrogate");
  }

  @Property(seed = "1")
  void encodesAnyTextAsOneNormalSegment(@ForAll @StringLength(max = 80) String text) {
    String key = "/" + Keys.encodeSegment("x" + text);
    assertThat(Keys.normalize(key)).isSameAs(key).containsOnlyOnce("/");
    assertThat(URI.create(key).getPath()).isEqualTo("/x" + text);
  }
}
