package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.candor.core.page.Page;
import dev.candor.server.http.Responses;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;

class ResponseFieldsFuzzTest {
  private static final List<String> NAMES =
      List.of(
          "cache-control",
          "cdn-cache-control",
          "surrogate-control",
          "expires",
          "date",
          "age",
          "vary",
          "surrogate-key",
          "cache-groups",
          "range",
          "if-modified-since");

  @FuzzTest(maxDuration = "20s")
  void anyValueGivesALifetimeAnAgeAndARange(FuzzedDataProvider data) {
    FullHttpResponse response = Responses.create(HttpResponseStatus.OK, "text/plain", new byte[10]);
    HttpHeaders headers = response.headers().clear();
    try {
      headers.add(data.pickValue(NAMES), data.consumeRemainingAsString());
      assertThat(Tags.parse(headers)).hasSizeLessThanOrEqualTo(Tags.MAX_COUNT).doesNotContain("");
    } catch (IllegalArgumentException e) {
      return;
    }

    assertThat(StoragePolicy.findLifetimeMillis(response, 1, 0).orElse(0))
        .isBetween(0L, Page.UNLIMITED_LIFETIME_MILLIS);
    assertThat(StoragePolicy.computeAgeMillis(headers, 1, 0))
        .isBetween(1L, Page.UNLIMITED_LIFETIME_MILLIS);
    assertThat(Conditions.apply(headers.copy(), response).status().code()).isIn(200, 206, 416);
  }
}
