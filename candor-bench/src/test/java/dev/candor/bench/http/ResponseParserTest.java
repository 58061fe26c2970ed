package dev.candor.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseParserTest {
  private final ResponseParser parser = new ResponseParser();

  @Test
  void redirectHasItsLocation() {
    String input = "HTTP/1.1 307 Temporary Redirect\r\nLocation: http://leader:1/key\r\n\r\n";
    parser.appendBytes(Unpooled.wrappedBuffer(input.getBytes(US_ASCII)));

    assertThat(parser.parseResponse())
        .extracting(Response::location)
        .isEqualTo("http://leader:1/key");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 100, 5_000, 100_000})
  void pipelinedResponsesAreParsedAtAnyReadSize(int readBytes) {
    String largeBody = "\r\n".repeat(10_000);
    byte[] input =
        ("HTTP/1.1 200 OK\r\nCache-Status: candor; hit\r\nCandor-Version: 1:2:3\r\nContent-Length: 2\r\n\r\nab"
                + "HTTP/1.1 204 No Content\r\ncandor-version:4:5:6\r\n\r\n"
                + "HTTP/1.1 200 OK\r\ncache-status: candor; fwd=miss\r\ncontent-length: 20000\r\n\r\n"
                + largeBody
                + "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\na\r\n0123456789\r\n1\r\nx\r\n0\r\n\r\n"
                + "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length: 1\r\n\r\n!")
            .getBytes(US_ASCII);
    List<String> responses = new ArrayList<>();

    for (int offset = 0; offset < input.length; offset += readBytes) {
      parser.appendBytes(
          Unpooled.wrappedBuffer(input, offset, Math.min(readBytes, input.length - offset)));
      for (Response response = parser.parseResponse();
          response != null;
          response = parser.parseResponse()) {
        responses.add(
            "%d %s %b %b %s"
                .formatted(
                    response.status(),
                    response.versions(),
                    response.isHit(),
                    parser.isLastResponse(),
                    response.getText()));
      }
    }

    assertThat(responses)
        .containsExactly(
            "200 1:2:3 true false ab",
            "204 4:5:6 false false ",
            "200 null false false " + largeBody,
            "200 null false false 0123456789x",
            "503 null false true !");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SSH-2.0\r\n",
        "HTTP/1.1 2\r\n",
        "HTTP/1.1 200 OK\r\ncontent-length: -1\r\n\r\n",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nz\r\n"
      })
  void malformedResponseIsRejected(String input) {
    parser.appendBytes(Unpooled.copiedBuffer(input, US_ASCII));

    assertThatIllegalArgumentException().isThrownBy(parser::parseResponse);
  }
}
