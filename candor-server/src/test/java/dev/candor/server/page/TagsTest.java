package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Surrogate-Key | a, b,c",
        "Surrogate-Key | a b c",
        "xkey | a, b c",
        "Cache-Tag | a,b,c",
        "Cache-Groups | \"a, b\", \"c\""
      })
  void commaSeparatesTagsInEveryField(String name, String value) {
    assertThat(Tags.parse(new DefaultHttpHeaders().set(name, value)))
        .containsExactly("a", "b", "c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "a, b | b",
        "a b | b",
        "a user[7] | user[7]",
        "a o'neil | o'neil",
        "the list, b | the list",
        "\"a\" \"the list\" | the list",
        "\"a, \"the list\" | the list",
        "\"a\",, \"b\" | b",
        "\"say \\\"a\\\"\", b | say \"a\"",
        "\"café\" | café",
        "['a', 'b'] | b",
        "(\"a\" \"b\");c | b"
      })
  void tagInAMalformedInvalidationIsRecognized(String value, String expectedTag) {
    var headers = new DefaultHttpHeaders().set("Cache-Group-Invalidation", value);
    assertThat(Tags.listInvalidations(headers)).contains(expectedTag);
    assertThat(Tags.findInvalidationError(headers)).isNotBlank();
  }

  @Test
  void overlongTagDoesNotHideTheOtherInvalidations() {
    var headers =
        new DefaultHttpHeaders()
            .set("Cache-Group-Invalidation", '"' + "x".repeat(Tags.MAX_LENGTH + 1) + "\", \"a\";b");
    assertThat(Tags.listInvalidations(headers)).containsExactly("a");
    assertThat(Tags.findInvalidationError(headers)).contains("1024 bytes");
  }
}
