package dev.candor.server.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Role;
import dev.candor.core.read.ReadResult;
import dev.candor.server.access.AccessControl;
import dev.candor.server.http.CompressedValues;
import dev.candor.server.http.DirectRequest;
import dev.candor.server.http.DirectResponse;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.HttpHandler;
import dev.candor.server.http.HttpOptions;
import dev.candor.server.http.HttpServer;
import dev.candor.server.http.TestServers;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.HttpsCertificate;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads over HTTP/2 get the same answers with and without an exchange. */
@Timeout(60)
class Http2ReadsTest implements HttpHandler {
  private record Response(int status, Map<String, List<String>> fields, String body) {}

  @AutoClose private final TestServers servers = new TestServers();
  private final ScriptedReader reader = new ScriptedReader();
  private final EdgeHandler edge =
      new EdgeHandler(
          reader,
          new CompressedValues(1 << 20),
          4,
          0,
          AccessControl.OPEN,
          new PrometheusRegistry());
  private final AtomicInteger exchangeCount = new AtomicInteger();
  @AutoClose private HttpsCertificate certificate;
  @AutoClose private Credentials credentials;
  @AutoClose private HttpClient client;
  private HttpServer server;

  @BeforeEach
  void startEdge(@TempDir Path directory) throws IOException, InterruptedException {
    reader.answersAtOnce = true;
    reader.putValue("/a", "1:20:3", "text/plain", "\"é\"".repeat(10_000).getBytes(UTF_8));
    reader.putValue("/empty", "1:20:4", "", new byte[0]);
    reader.putValue("/large", "1:20:5", "", new byte[100_000]);
    reader.putValue("/small", "2:7:0", "", "\"b\"".repeat(1_000).getBytes(UTF_8));
    reader.putValue("/absent", "0:9:0", "", null);
    CertificateAuthority.openOrCreate(directory)
        .issue("origin", Role.ORIGIN, List.of("127.0.0.1"), Duration.ofDays(1), directory);
    Path certificateFile = directory.resolve("origin.crt");
    Path keyFile = directory.resolve("origin.key");
    certificate = HttpsCertificate.load(certificateFile, keyFile);
    credentials = Credentials.load(certificateFile, keyFile, directory.resolve("ca.crt"));
    server =
        servers.startServer(HttpOptions.createDefault().withTls(certificate::newHandler), this);
    client = HttpClient.newBuilder().sslContext(credentials.getClientContext()).build();
    // The client has extended its connection window by the second request.
    sendGet("/empty", "Accept", "*/*");
    exchangeCount.set(0);
  }

  @Override
  public void handle(HttpExchange exchange) {
    exchangeCount.incrementAndGet();
    edge.handle(exchange);
  }

  @Override
  public void respondDirectly(DirectRequest request, DirectResponse response) {
    edge.respondDirectly(request, response);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /a      | Accept          | */*      | 200 | true
          /a      | Accept-Encoding | gzip     | 200 | true
          /a      | Cookie          | a=1; b=2 | 200 | true
          /a      | If-None-Match   | "1:20:3" | 304 | true
          /empty  | Accept          | */*      | 200 | true
          /absent | Accept          | */*      | 404 | true
          /large  | Accept          | */*      | 200 | false
          /a      | Candor-After    | 4:0:0    | 400 | false
          /_candor/snapshot?key=/small&key=/absent | Cookie | a=1 | 200 | true
          /_candor/snapshot?key=/small&key=/large  | Accept | */* | 200 | false
          """)
  void hitIsAnsweredAlikeOnBothPaths(
      String target, String name, String value, int expectedStatus, boolean isDirect)
      throws IOException, InterruptedException {
    Response response = sendGet(target, name, value);
    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(exchangeCount).hasValue(isDirect ? 0 : 1);
    assertThat(sendGet(target, name, value, "Repeated", "1", "Repeated", "2")).isEqualTo(response);
    assertThat(exchangeCount).hasValue(isDirect ? 1 : 2);
  }

  @Test
  void missesAndRefusalsGetAnExchange() throws IOException, InterruptedException {
    for (String target : List.of("/small", "/_candor/snapshot?key=/small")) {
      reader.source = ReadResult.Source.MISS;
      reader.refusal = null;
      assertThat(sendGet(target, "Accept", "*/*").fields())
          .containsEntry("cache-status", List.of("candor; fwd=miss"));
      reader.refusal = new ReadResult.Refused(ReadResult.Cause.SHARD_UNREACHABLE, 2);
      assertThat(sendGet(target, "Accept", "*/*").status()).isEqualTo(503);
    }
    assertThat(exchangeCount).hasValue(4);
  }

  @Test
  void snapshotOfHitsNeedsTheReadRule() throws IOException, InterruptedException {
    reader.readListener =
        () -> reader.refusal = new ReadResult.Refused(ReadResult.Cause.SHARD_UNREACHABLE, 2);
    assertThat(sendGet("/_candor/snapshot?key=/small", "Accept", "*/*").status()).isEqualTo(503);
  }

  private Response sendGet(String target, String... namesAndValues)
      throws IOException, InterruptedException {
    URI url = URI.create("https://127.0.0.1:" + server.getAddress().getPort() + target);
    HttpResponse<String> response =
        client.send(
            HttpRequest.newBuilder(url).headers(namesAndValues).build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_2);
    Map<String, List<String>> fields = new TreeMap<>(response.headers().map());
    assertThat(fields.remove("date")).hasSize(1);
    return new Response(response.statusCode(), fields, response.body());
  }
}
