package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import dev.candor.core.page.PurgeKeys;
import dev.candor.server.upstream.ProxyHeaders;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.provider.ValueSource;

class PageHeadersFuzzTest {
  private static final String BODY = "0123456789";
  private static final String ENTITY_TAG = "\"1\"";

  @ValueSource(
      strings = {
        "max-age=60, private=\"a\\\"b\"",
        "\"group\", tag;a=:YQ==:, (1.5 ?0)",
        "bytes=2-30",
        "bytes=-3",
        "W/\"1\"",
        "Sunday, 06-Nov-94 08:49:37 GMT",
        "Sun, 06 Nov 1994 08:49:37 GMT",
        "99999999999999999999"
      })
  @FuzzTest(maxDuration = "30s")
  void fieldIsRejectedOrParsedWithinLimits(@NotNull String value) {
    assertThat(HttpTimes.parseDurationMillis(value)).isNotNegative();
    HttpTimes.parseDateMillis(createHeaders("date", value), "date")
        .ifPresent(_ -> assertThat(value).containsPattern("\\d\\d:\\d\\d:\\d\\d"));
    assertThat(ProxyHeaders.parseNames(createHeaders("vary", value), "vary"))
        .noneMatch(name -> name.isEmpty() || name.contains(","));
    for (String name : List.of("cache-control", "cdn-cache-control", "surrogate-control")) {
      assertThat(CacheDirectives.select(createHeaders(name, value)).values()).doesNotContainKey("");
    }
    for (String name : Tags.FIELD_NAMES) {
      try {
        assertThat(Tags.parse(createHeaders(name, value)))
            .hasSizeLessThanOrEqualTo(Tags.MAX_COUNT)
            .allMatch(tag -> !tag.isEmpty() && tag.length() <= Tags.MAX_LENGTH);
      } catch (IllegalArgumentException exception) {
        assertThat(exception.getMessage()).isNotBlank();
      }
    }
    assertThat(Tags.listInvalidations(createHeaders("cache-group-invalidation", value)))
        .allMatch(tag -> !tag.contains(",") && PurgeKeys.isPurgeKey(PurgeKeys.forTag(tag)));
    for (String name : List.of("range", "if-none-match", "if-modified-since")) {
      checkCondition(name, value);
    }
  }

  private static void checkCondition(String name, String value) {
    var whole =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(BODY.getBytes(StandardCharsets.UTF_8)));
    whole.headers().set("etag", ENTITY_TAG);
    FullHttpResponse response = Conditions.apply(createHeaders(name, value), whole);
    String body = response.content().toString(StandardCharsets.UTF_8);
    switch (response.status().code()) {
      case 206 ->
          assertThat(response.headers().get("content-range"))
              .isEqualTo("bytes %c-%c/10", body.charAt(0), body.charAt(body.length() - 1));
      case 304 -> assertThat(value.equals("*") || value.contains(ENTITY_TAG)).isTrue();
      case 416 -> assertThat(name).isEqualTo("range");
      default -> assertThat(body).isEqualTo(BODY);
    }
  }

  private static HttpHeaders createHeaders(String name, String value) {
    return DefaultHttpHeadersFactory.headersFactory()
        .withValidation(false)
        .newHeaders()
        .add(name, value);
  }
}
