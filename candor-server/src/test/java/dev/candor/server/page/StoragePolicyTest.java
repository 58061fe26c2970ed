package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoragePolicyTest {
  private static final long NOW_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final long DEFAULT_MILLIS = 77_000;

  /** Parses fields that are separated by {@code &}. */
  private static HttpHeaders parseFields(String text) {
    HttpHeaders headers = new DefaultHttpHeaders();
    Stream.of(text.split(" & ", -1))
        .map(line -> line.split(": ", 2))
        .forEach(field -> headers.add(field[0], field[1]));
    return headers;
  }

  /** A lifetime of -1 stands for a response that is not stored. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      77 | 200 | Server: any
      -1 | 500 | Server: any
       9 | 500 | Cache-Control: max-age=9
      -1 | 429 | Cache-Control: max-age=9
       1 | 200 | Cache-Control: max-age=9 & Cache-Control: S-MaxAge=1
       1 | 200 | Cache-Control: extension="a, max-age=9", max-age=001
       0 | 200 | Cache-Control: max-age=-9
       0 | 200 | Cache-Control: max-age=9, no-cache
      -1 | 200 | Cache-Control: max-age=9, private="x-user"
      60 | 200 | Expires: Tue, 01 Jan 2030 00:01:00 GMT
      60 | 200 | Expires: Tuesday, 01-Jan-30 00:01:00 GMT
      60 | 200 | Expires: Tue Jan  1 00:01:00 2030
       0 | 200 | Expires: Tue, 01 Jan 2030 00:01:00 UTC
      -1 | 200 | CDN-Cache-Control: max-age=9 & Cache-Control: no-store
      -1 | 200 | Surrogate-Control: max-age=9 & Cache-Control: no-store
      -1 | 200 | CDN-Cache-Control: max-age=9 & Surrogate-Control: no-store
      -1 | 200 | CDN-Cache-Control: Private & Cache-Control: max-age=9
       9 | 200 | CDN-Cache-Control: max-age=9 & Cache-Control: max-age=1
       1 | 200 | CDN-Cache-Control: stale-if-error=9 & Cache-Control: max-age=1
       0 | 200 | CDN-Cache-Control: public & Cache-Control: no-cache
       2 | 200 | CDN-Cache-Control: public & Surrogate-Control: max-age=2
      77 | 200 | CDN-Cache-Control: public & Cache-Control: max-age=99
      -1 | 200 | CDN-Cache-Control: max-age="9" & Cache-Control: no-store
      -1 | 200 | CDN-Cache-Control: max-age=9 & Cache-Control: private
       9 | 200 | Surrogate-Control: max-age=9 & Cache-Control: no-cache
      -1 | 200 | Surrogate-Control: content="ESI/1.0" & Cache-Control: no-store
      -1 | 200 | Vary: accept, X-Forwarded-For
      """)
  void lifetimeFollowsTheResponse(long expectedSeconds, int status, String fields) {
    HttpResponse response =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), parseFields(fields));

    assertThat(
            StoragePolicy.findLifetimeMillis(response, DEFAULT_MILLIS, NOW_MILLIS).orElse(-1_000))
        .isEqualTo(expectedSeconds * 1_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
        200 | Age: abc
      30200 | Age: 30, 0
      60000 | Age: 30 & Date: Mon, 31 Dec 2029 23:59:00 GMT
        200 | Date: Tue, 01 Jan 2030 00:01:00 GMT
      """)
  void ageIncludesTheResponseDelay(long expectedMillis, String fields) {
    assertThat(StoragePolicy.computeAgeMillis(parseFields(fields), 200, NOW_MILLIS))
        .isEqualTo(expectedMillis);
  }
}
