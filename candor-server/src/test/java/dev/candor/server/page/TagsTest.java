package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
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
}
