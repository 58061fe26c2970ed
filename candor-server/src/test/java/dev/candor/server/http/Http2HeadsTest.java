package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.List;
import org.junit.jupiter.api.Test;

class Http2HeadsTest {
  private final DirectBuffers buffers = new DirectBuffers();

  @Test
  void parsesTargetAuthorityAndJoinedCookies() {
    Http2Headers headers = createGet().add("cookie", "a=1", "b=2").add("accept", "*/*");
    assertThat(Http2Heads.tryParseRequest(headers, buffers)).isTrue();
    assertThat(buffers.request.getTarget()).isEqualTo("/a?b");
    assertThat(buffers.request.getField(HttpHeaderNames.HOST)).isEqualTo("edge");
    assertThat(buffers.request.getField(HttpHeaderNames.COOKIE)).isEqualTo("a=1; b=2");
    assertThat(buffers.request.getField(HttpHeaderNames.ACCEPT)).isEqualTo("*/*");
  }

  @Test
  void leavesRequestsThatHttp1WouldReadDifferentlyToAnExchange() {
    assertThat(
            List.of(
                createGet().method("HEAD"),
                createGet().path("/a HTTP/1.1\r\nreferer: /b"),
                createGet().path("/a HTTP/1.1"),
                createGet().path("/é"),
                createGet().authority("edge\r\nauthorization: Bearer x"),
                createGet().add(":protocol", "websocket"),
                createGet().add("host", "other"),
                createGet().add("accept", "a\r\nauthorization: Bearer x"),
                createGet().add("accept", "a\nauthorization: Bearer x"),
                createGet().add("accept", "a\0"),
                createGet().add("accept", " a"),
                createGet().add("accept", "a", "b"),
                createGet().add("authorization:Bearer x", "y"),
                createGet().add("cookie", "a=1").add("accept", "a").add("cookie", "b=2"),
                createGet().add("content-length", "1"),
                createGet().add("accept", "a".repeat(DirectBuffers.MAX_INPUT_BYTES))))
        .noneMatch(headers -> Http2Heads.tryParseRequest(headers, buffers));
  }

  @Test
  void convertsAResponseHeadToLowerCaseNames() {
    byte[] head =
        DirectResponse.encodeFragment(
            "HTTP/1.1 304 Not Modified\r\nETag: \"1:A\"\r\nEmpty: \r\nVary: a\r\nVary: b\r\n");
    assertThat(Http2Heads.convertResponse(head, head.length))
        .map(field -> field.getKey() + "=" + field.getValue())
        .containsExactly(":status=304", "etag=\"1:A\"", "empty=", "vary=a", "vary=b");
  }

  private static Http2Headers createGet() {
    return new DefaultHttp2Headers(/* validate= */ false)
        .method("GET")
        .scheme("https")
        .path("/a?b")
        .authority("edge");
  }
}
