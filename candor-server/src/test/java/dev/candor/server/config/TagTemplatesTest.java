package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagTemplatesTest {
  @Test
  void variableIsExpandedAsSentAndDecoded() {
    var pattern = new PathPattern("/{market}/{id}/**");

    assertThat(TagTemplates.expandVariables("{id}-{market}", pattern, "/a%2Fb/$1/orders"))
        .containsExactly("$1-a%2Fb", "$1-a/b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "user-{user}|has no {user}",
        "a b|expected one tag",
        "a,b|expected one tag",
        "account-*|expected one tag",
        "account-{id|expected one tag"
      })
  void templateThatNamesNoTagIsRefused(String template, String expectedMessage) {
    String settings =
        "routes: [{path: '/accounts/{id}', access: public, upstream: 'http://127.0.0.1:1', purged_tags: ['%s']}]"
            .formatted(template);

    assertThatThrownBy(() -> ConfigLoader.parse(settings))
        .hasMessageContainingAll("purged_tags", expectedMessage);
  }
}
