package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.cli.page.ScriptedApplication;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** SIGHUP, the access log and the latency histogram of an edge process. */
@Timeout(120)
class ReloadAndLogIT {
  private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static OctetSequenceKey signingKey;

  @BeforeAll
  static void startCluster() throws Exception {
    signingKey = new OctetSequenceKeyGenerator(256).generate();
    Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString(false));
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void sighupReplacesRoutesAndKeepsThemAfterAnError() throws Exception {
    cluster.put("/accounts/bob/a", "1");
    try (ScriptedApplication application = new ScriptedApplication();
        SeparateEdge edge = SeparateEdge.start(cluster, createSettings("reload", ""));
        HttpClient client = HttpClient.newHttpClient()) {
      application.addCounter("/app/page", "Cache-Control", "max-age=600");
      await().until(() -> edge.get("/accounts/bob/a").statusCode() == 200);
      assertThat(edge.get("/app/page").statusCode()).isEqualTo(404);
      URI watchUrl =
          URI.create(
              "http://127.0.0.1:"
                  + edge.getHttpPort()
                  + "/_candor/watch?checks_age&key=/accounts/bob/a");
      Stream<String> events =
          client
              .send(HttpRequest.newBuilder(watchUrl).build(), HttpResponse.BodyHandlers.ofLines())
              .body();

      String route = "{path: /app/**, access: public, upstream: '" + application.getUrl() + "'";
      reload(
          edge,
          route + ", cache_with_cookies: true}, {path: '/accounts/{id}/**', access: jwt}",
          "Reloaded 2 routes");
      assertThat(edge.get("/app/page", "Cookie", "user=a").body()).isEqualTo("1");
      assertThat(edge.get("/app/page", "Cookie", "user=b").body()).isEqualTo("1");
      assertThat(edge.get("/accounts/bob/a").statusCode()).isEqualTo(401);
      assertThat(edge.get("/accounts/bob/a", "Authorization", "Bearer " + signJwt()).body())
          .isEqualTo("1");
      try (events) {
        assertThat(CompletableFuture.supplyAsync(() -> events.toList()).handle((_, _) -> "ended"))
            .as("a watch that the new routes forbid")
            .succeedsWithin(Duration.ofSeconds(10));
      }

      reload(edge, "{path: /app/**, acces: public}", "acces");
      reload(
          edge,
          route
              + ", cache_with_cookies: true}, {path: /pinned/**, access: public, placement: {shard: 1}}",
          "placement can change only with a restart");
      assertThat(edge.getAdmin("/metrics").body()).contains("candor_reload_failed 1");
      assertThat(edge.get("/app/page").body()).isEqualTo("1");
      assertThat(edge.get("/accounts/bob/a").statusCode()).isEqualTo(401);

      reload(edge, route + "}", "Reloaded 1 routes");
      assertThat(edge.get("/app/page", "Cookie", "user=b").body()).isEqualTo("2");
      assertThat(edge.stop()).isZero();
    }
  }

  @Test
  void logsAndTimesEachReadAndReopensTheLog() throws Exception {
    String key = "/accounts/bob/balance";
    String version = cluster.put(key, "12345").headers().firstValue("Candor-Version").orElseThrow();
    String jwt = signJwt();
    Path log = directory.resolve("log.jsonl");
    try (SeparateEdge edge =
        SeparateEdge.start(
            cluster, createSettings("log", "{path: '/accounts/{id}/**', access: jwt}"))) {
      String[] headers = {
        "Authorization",
        "Bearer " + jwt,
        "Candor-After",
        version,
        "traceparent",
        "00-" + TRACE_ID + "-00f067aa0ba902b7-01"
      };
      await().until(() -> edge.get(key, headers).statusCode() == 200);
      edge.get(key + "?access_token=" + jwt, headers);
      edge.get("/_candor/snapshot?key=" + key, headers);
      edge.get(key, "Authorization", "Bearer forged-token");

      List<JsonNode> all =
          await()
              .until(
                  () -> readLines(log),
                  lines -> !lines.isEmpty() && lines.getLast().get("status").asInt() == 401);
      List<JsonNode> lines = all.subList(all.size() - 4, all.size());
      assertThat(lines.subList(0, 3))
          .allSatisfy(
              line ->
                  assertThat(
                          Stream.of("subject", "version", "after", "trace_id", "client", "status"))
                      .map(name -> line.path(name).asText())
                      .containsExactly("bob", version, version, TRACE_ID, "127.0.0.1", "200"));
      assertThat(lines.get(0).get("cache_status").asText()).isEqualTo("candor; fwd=miss");
      assertThat(lines.get(1).get("cache_status").asText()).isEqualTo("candor; hit");
      assertThat(lines.get(1).get("bytes").asInt()).isEqualTo(5);
      assertThat(lines.get(2).get("inputs").asText()).contains(key);
      assertThat(lines.subList(0, 3))
          .allSatisfy(line -> assertThat(line.path("proven_age_ms").asInt()).isBetween(1, 900));
      assertThat(lines.get(3).has("subject")).isFalse();
      assertThat(lines.get(3).has("proven_age_ms")).isFalse();
      assertThat(Files.readString(log)).doesNotContain(jwt, "forged-token");
      assertThat(edge.getAdmin("/metrics").body())
          .contains(
              "candor_edge_request_seconds_count{result=\"miss\",route=\"/accounts/{id}/**\"} 1\n",
              "candor_edge_request_seconds_count{result=\"hit\",route=\"/accounts/{id}/**\"} 1\n",
              "candor_edge_request_seconds_count{result=\"other\",route=\"/accounts/{id}/**\"} 1\n",
              "candor_edge_request_seconds_count{result=\"hit\",route=\"/_candor/snapshot\"} 1\n");

      Path rotated = Files.move(log, directory.resolve("rotated.jsonl"));
      edge.sendSighup();
      await().until(() -> Files.exists(log));
      edge.get(key, headers);
      await().until(() -> readLines(log).size() == 1);
      assertThat(readLines(rotated)).isEqualTo(all);
    }
  }

  private static void reload(SeparateEdge edge, String routes, String expectedMessage)
      throws IOException {
    int logLength = edge.readLog().length();
    edge.writeSettings(createSettings("reload", routes));
    edge.sendSighup();
    await()
        .untilAsserted(
            () -> assertThat(edge.readLog().substring(logLength)).contains(expectedMessage));
  }

  private static String createSettings(String name, String routes) {
    return """
        region: %s
        http: {access_log: %s}
        access: {jwt: {jwks_file: %s, issuer: login, audience: candor}}
        routes: [%s]
        """
        .formatted(
            name, directory.resolve(name + ".jsonl"), directory.resolve("jwks.json"), routes);
  }

  private static List<JsonNode> readLines(Path file) throws IOException {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(Files.readString(file))
        .readAll();
  }

  private static String signJwt() throws JOSEException {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject("bob")
            .issuer("login")
            .audience("candor")
            .expirationTime(Date.from(Instant.now().plusSeconds(600)))
            .build();
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
    jwt.sign(new MACSigner(signingKey));
    return jwt.serialize();
  }
}
