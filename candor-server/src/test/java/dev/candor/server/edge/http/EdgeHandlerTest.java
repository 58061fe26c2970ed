package dev.candor.server.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CompressedValues;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.RawClient;
import dev.candor.server.http.RawClient.Response;
import dev.candor.server.http.TestServers;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EdgeHandlerTest {
  @AutoClose private final TestServers servers = new TestServers();
  private final ScriptedReader reader = new ScriptedReader();
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private RawClient client;

  @BeforeEach
  void startEdge() throws IOException {
    reader.putValue("/a", "1:20:3", "text/plain", "\"é\"".getBytes(StandardCharsets.UTF_8));
    reader.putValue("/absent", "0:9:0", "", null);
    reader.putValue("/b+c;d%2Fe", "1:1000:0", "", new byte[] {-1, 0});
    client =
        servers.connectClient(
            new EdgeHandler(
                reader, new CompressedValues(1 << 20), 4, 0, AccessControl.OPEN, registry));
  }

  @Test
  void refusesASnapshotWhoseValuesExceedTheMemoryLimit() throws IOException {
    reader.putValue("/first", "1:21:0", "", new byte[300_000]);
    reader.putValue("/second", "1:22:0", "", new byte[300_000]);
    var options = new HttpOptions(1, 500_000, Duration.ofMinutes(1), Duration.ofMinutes(1), null);
    RawClient limited =
        servers.connectClient(
            servers.startServer(
                options,
                new EdgeHandler(
                    reader,
                    new CompressedValues(1 << 20),
                    4,
                    0,
                    AccessControl.OPEN,
                    new PrometheusRegistry())));
    limited
        .sendRequest("GET /_candor/snapshot?key=/first&key=/second")
        .assertProblem(503, "overloaded");
    assertThat(limited.sendRequest("GET /_candor/snapshot?key=/second&key=/second").status())
        .isEqualTo(200);
  }

  @Test
  void servesHitWithItsMetadata() throws IOException {
    Response response = client.sendRequest("GET /x/../%61?ignored");
    assertThat(response.body()).isEqualTo("\"é\"");
    assertThat(response.fields())
        .containsEntry("candor-version", "1:20:3")
        .containsEntry("etag", "\"1:20:3\"")
        .containsEntry("content-type", "text/plain")
        .containsEntry("cache-control", "no-cache")
        .containsEntry("cache-status", "candor; hit");
  }

  @Test
  void waitsForANewerEntityTagUnlessNoOriginKnowsIt() throws IOException {
    reader.readListener = () -> reader.putValue("/a", "1:30:0", "", new byte[0]);
    assertThat(client.sendRequest("GET /a", "If-None-Match: W/\"1:30:0\"").status()).isEqualTo(304);
    assertThat(reader.lastAfter).containsExactly(new Version(1, 30, 0));

    reader.readListener =
        () -> reader.refusal = new ReadResult.Refused(ReadResult.Cause.UNKNOWN_VERSION, 1);
    assertThat(client.sendRequest("GET /a", "If-None-Match: \"1:90:0\"").status()).isEqualTo(200);

    reader.refusal = null;
    reader.readListener =
        () -> reader.refusal = new ReadResult.Refused(ReadResult.Cause.SHARD_UNREACHABLE, 1);
    assertThat(client.sendRequest("GET /a", "If-None-Match: \"1:40:0\"").status()).isEqualTo(503);
  }

  @ParameterizedTest
  @CsvSource({"1:25:0, LOST_VERSION", "1:90:0, LOST_VERSION", "1:90:0, UNKNOWN_VERSION"})
  void refusedEntityTagDoesNotDiscardANewerValidOne(String refusedVersion, ReadResult.Cause cause)
      throws IOException {
    reader.readListener =
        () -> {
          boolean isRefused = reader.lastAfter.contains(Version.parse(refusedVersion));
          reader.refusal = isRefused ? new ReadResult.Refused(cause, 1) : null;
          if (!isRefused) {
            reader.putValue("/a", "1:30:0", "", new byte[0]);
          }
        };
    Response response =
        client.sendRequest("GET /a", "If-None-Match: \"" + refusedVersion + "\", \"1:30:0\"");
    assertThat(response.status()).isEqualTo(304);
    assertThat(response.fields()).containsEntry("candor-version", "1:30:0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /a         | Accept: */*                    | 200
          /b+c;d%2fe | Authorization: Bearer x        | 200
          /a         | If-None-Match: "1:20:2"        | 200
          /a         | If-None-Match: "x", W/"1:20:3" | 304
          /a         | If-None-Match: *               | 304
          /a         | If-Match: "1:20:3"             | 200
          /a         | If-Match: W/"1:20:3"           | 412
          /absent    | If-None-Match: *               | 404
          /_candor/snapshot?key=/a&key=/absent&key=/a | Cookie: a=b | 200
          /_candor/snapshot?key=/a&key=/b+c%3Bd%252Fe | Candor-After: 1:5:0 | 200
          /_candor/snapshot?other=/a | Accept: */*    | 400
          /a         | Candor-After: 1:2              | 400
          /a         | Candor-After: 4:0:0            | 400
          """)
  void answersAlikeOnDirectAndGeneralPath(String key, String field, int expectedStatus)
      throws IOException {
    for (ReadResult.Source source : ReadResult.Source.values()) {
      reader.source = source;
      assertAnswersAlike(key, field, expectedStatus);
    }
  }

  @Test
  void refusesAlikeOnDirectAndGeneralPath() throws IOException {
    for (ReadResult.Cause cause : ReadResult.Cause.values()) {
      reader.refusal = new ReadResult.Refused(cause, 1);
      assertAnswersAlike("/a", "Accept: */*", 503);
    }
  }

  private void assertAnswersAlike(String key, String field, int expectedStatus) throws IOException {
    Response direct = client.sendRequest("GET " + key, field);
    Response general = client.sendRequest("GET " + key, field, "Repeated: 1", "Repeated: 2");
    Response head = client.sendRequest("HEAD " + key, field);
    for (Response response : List.of(direct, general, head)) {
      assertThat(response.fields().remove("date")).endsWith(" GMT");
    }
    assertThat(direct.status()).isEqualTo(expectedStatus);
    assertThat(direct).isEqualTo(general);
    assertThat(head.fields()).isEqualTo(general.fields());
  }

  @Test
  void passesCandorAfterToReader() throws IOException {
    client.sendRequest("GET /a", "Candor-After: 0:1:0, 2:5:1");
    assertThat(reader.lastAfter).map(Version::toString).containsExactly("0:1:0", "2:5:1");
    client.sendRequest(
        "GET /_candor/snapshot?key=/a", "Candor-After: 0:2:0", "Candor-After: 3:1:1");
    assertThat(reader.lastAfter).map(Version::toString).containsExactly("0:2:0", "3:1:1");
  }

  @Test
  void reportsAndCountsEachResult() throws IOException {
    client.sendRequest("GET /absent").assertProblem(404, "key_absent");
    reader.source = ReadResult.Source.MISS;
    assertThat(client.sendRequest("GET /a").fields())
        .containsEntry("cache-status", "candor; fwd=miss");
    reader.source = ReadResult.Source.REVALIDATED;
    assertThat(client.sendRequest("GET /a").fields().get("cache-status")).contains("fwd=stale");
    reader.refusal = new ReadResult.Refused(ReadResult.Cause.SHARD_UNREACHABLE, 1);
    Response refusal = client.sendRequest("GET /a");
    refusal.assertProblem(503, "shard_unreachable");
    assertThat(refusal.fields())
        .containsKey("retry-after")
        .doesNotContainKeys("cache-status", "candor-version");

    String metrics = PrometheusTextFormatWriter.create().toDebugString(registry.scrape());
    for (String result : List.of("hit", "miss", "revalidated", "refused")) {
      assertThat(metrics).contains("candor_edge_requests_total{result=\"" + result + "\"} 1.0");
    }
  }

  @Test
  void servesSnapshotInRequestOrder() throws IOException {
    Response response =
        client.sendRequest("GET /_candor/snapshot?key=/b+c;d%252Fe&key=%2Fa&key=/absent");
    assertThat(response.body())
        .isEqualToIgnoringWhitespace(
            """
            {"entries": [{"key": "/b+c;d%2Fe", "version": "1:1000:0", "value_base64": "/wA="},
                         {"key": "/a", "version": "1:20:3", "value": "\\"é\\""},
                         {"key": "/absent", "version": "0:9:0", "value": null}]}
            """);
    assertThat(response.fields())
        .containsEntry("candor-version", "0:9:0, 1:1000:0")
        .containsEntry(
            "candor-inputs",
            "\"/b+c;d%2Fe\";v=\"1:1000:0\", \"/a\";v=\"1:20:3\", \"/absent\";v=\"0:9:0\"");
  }

  @Test
  void namesCauseOfEachBadRequest() throws IOException {
    client.sendRequest("GET /%zz").assertProblem(400, "malformed_key");
    client.sendRequest("GET /" + "k".repeat(1_024)).assertProblem(414, "key_too_long");
    client.sendRequest("PUT /a").assertProblem(405, "method_not_allowed");
    client.sendRequest("GET /_candor/other").assertProblem(404, "unknown_endpoint");
    client.sendRequest("GET /_candor/snapshot").assertProblem(400, "invalid_key_count");
    client
        .sendRequest("GET /_candor/snapshot?" + "key=/a&".repeat(257))
        .assertProblem(400, "invalid_key_count");
    client.sendRequest("GET /_candor/snapshot?key=%").assertProblem(400, "malformed_query");
    client.sendRequest("GET /_candor/snapshot?key=/a%0D%0AX:y").assertProblem(400, "malformed_key");
  }
}
