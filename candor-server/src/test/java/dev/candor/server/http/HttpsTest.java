package dev.candor.server.http;

import static dev.candor.server.http.TestHandler.LARGE_BODY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.core.node.Role;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.HttpsCertificate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs the same exchanges over TLS with each protocol that ALPN offers. */
@Timeout(20)
@ParameterizedClass
@EnumSource(HttpClient.Version.class)
class HttpsTest {
  @AutoClose private static HttpsCertificate certificate;
  @AutoClose private static Credentials credentials;

  @Parameter HttpClient.Version version;
  @AutoClose private final TestServers servers = new TestServers();
  private HttpClient client;
  private final TestHandler handler = new TestHandler();
  private HttpServer server;

  @BeforeAll
  static void issueCertificate(@TempDir Path directory) throws IOException {
    CertificateAuthority.openOrCreate(directory)
        .issue("origin", Role.ORIGIN, List.of("127.0.0.1"), Duration.ofDays(1), directory);
    Path certificateFile = directory.resolve("origin.crt");
    Path keyFile = directory.resolve("origin.key");
    certificate = HttpsCertificate.load(certificateFile, keyFile);
    credentials = Credentials.load(certificateFile, keyFile, directory.resolve("ca.crt"));
  }

  @BeforeEach
  void startServer() {
    server =
        servers.startServer(HttpOptions.createDefault().withTls(certificate::newHandler), handler);
    client =
        HttpClient.newBuilder().version(version).sslContext(credentials.getClientContext()).build();
  }

  @AfterEach
  void stopClient() {
    client.shutdownNow();
  }

  @Test
  void newConnectionReplacesIdleOneButNotBusyOne() throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    server =
        servers.startServer(
            new HttpOptions(1, 1 << 20, timeout, timeout, certificate::newHandler), handler);
    var heldResponse = client.sendAsync(createRequest("/held").build(), BodyHandlers.ofString());
    HttpExchange held = handler.heldExchanges.take();
    Thread.sleep(1_500);
    assertThat(getStatusOnNewConnection()).isEqualTo(503);
    held.respond(TestHandler.createText(""));
    assertThat(heldResponse.get().statusCode()).isEqualTo(200);

    await().until(() -> getStatusOnNewConnection() == 200);
  }

  private int getStatusOnNewConnection() throws Exception {
    try (HttpClient other =
        HttpClient.newBuilder()
            .version(version)
            .sslContext(credentials.getClientContext())
            .build()) {
      return other.send(createRequest("/").build(), BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void negotiatesVersionAndAnswersGetAndHead() throws Exception {
    HttpResponse<String> response = sendRequest(createRequest("/a?b"));
    assertThat(response.version()).isEqualTo(version);
    assertThat(response.body()).isEqualTo("GET /a?b");

    HttpResponse<String> head = sendRequest(createRequest("/large").HEAD());
    assertThat(head.headers().firstValue("content-length")).hasValue("1048576");
    assertThat(head.body()).isEmpty();
  }

  @Test
  void transfersBodiesLargerThanFlowControlWindow() throws Exception {
    byte[] body = LARGE_BODY.getBytes(StandardCharsets.UTF_8);
    HttpRequest.Builder buffered =
        createRequest("/echo").expectContinue(true).PUT(BodyPublishers.ofByteArray(body));
    assertThat(sendRequest(buffered).body()).isEqualTo(LARGE_BODY);

    HttpRequest.Builder streamed =
        createRequest("/stream")
            .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body, 0, 100_000)));
    assertThat(sendRequest(streamed).body()).isEqualTo(LARGE_BODY.substring(0, 100_000));
  }

  @Test
  void reportsExceededLimitsAsProblems() throws Exception {
    String filler = "x".repeat(40_000);
    assertThat(
            sendRequest(createRequest("/echo").PUT(BodyPublishers.ofString(LARGE_BODY + "x")))
                .body())
        .contains("body_too_large");
    assertThat(sendRequest(createRequest("/" + filler)).body()).contains("target_too_long");
    assertThat(sendRequest(createRequest("/").header("a", filler)).body())
        .contains("headers_too_large");
  }

  @Test
  void tellsCleartextClientToUseTls() throws IOException {
    servers.connectClient(server).sendRequest("GET /a").assertProblem(400, "tls_required");
  }

  @Test
  void drainFinishesConcurrentRequests() throws Exception {
    var pending = client.sendAsync(createRequest("/held").build(), BodyHandlers.ofString());
    HttpExchange held = handler.heldExchanges.take();
    assertThat(sendRequest(createRequest("/other")).body()).isEqualTo("GET /other");

    Thread drainer = Thread.startVirtualThread(() -> server.drain(Duration.ofMinutes(1), () -> {}));
    assertThat(drainer.join(Duration.ofMillis(400))).isFalse();
    held.respond(TestHandler.createText("finished"));
    assertThat(pending.get().body()).isEqualTo("finished");
    drainer.join();
  }

  private HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(
        URI.create("https://127.0.0.1:" + server.getAddress().getPort() + target));
  }

  private HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
    return client.send(request.build(), BodyHandlers.ofString());
  }
}
