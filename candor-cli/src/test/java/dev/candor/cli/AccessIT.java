package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.candor.cli.cluster.ClusterCredentials;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.security.CredentialFiles;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Credentials on a secured cluster, with the private key already in the edge's cache. */
class AccessIT {
  private static final String KEY = "/accounts/bob/balance";
  private static final String BODY = "private-amount";

  private static OctetSequenceKey signingKey;
  private static LocalCluster cluster;
  private static Node edge;
  private static Node origin;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    signingKey = new OctetSequenceKeyGenerator(256).generate();
    Path keyFile =
        Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString(false));
    String settings =
        """
        access: {jwt: {jwks_file: %s, issuer: login, audience: candor}}
        routes: [{path: "/accounts/{id}/**", access: jwt}, {path: /public, access: public}]
        """
            .formatted(keyFile);
    Path configFile = Files.writeString(directory.resolve("candor.yaml"), settings);
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--secure",
            "--config=" + configFile);
    edge = cluster.getEdges().getFirst();
    origin = cluster.getOrigin(0);
    String token =
        CredentialFiles.readFirstToken(
            new ClusterCredentials(cluster.getDataDirectory()).getTokenFile());
    assertThat(sendRequest("PUT", origin.url(), KEY, token).statusCode()).isEqualTo(204);
    String jwt = signJwt("bob", 600);
    await()
        .until(
            () ->
                sendRequest("GET", edge.url(), KEY, jwt)
                    .headers()
                    .allValues("Cache-Status")
                    .contains("candor; hit"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesOnlyOwnerAtEdgeAndOrigin() throws Exception {
    assertOnlyOwnerReads(edge, KEY);
    assertOnlyOwnerReads(origin, KEY);
    assertOnlyOwnerReads(edge, "/_candor/snapshot?key=/public&key=" + KEY);
  }

  @Test
  void refusesAKeyWithoutARouteOnLoopback() throws Exception {
    assertThat(sendRequest("GET", edge.url(), "/unrouted", null).body()).contains("no_route");
  }

  @Test
  void refusesIndirectPathsToAnotherAccount() throws Exception {
    String jwt = signJwt("alice", 600);
    for (String infix : List.of("/../", "/%2E%2e/", "%2F..%2F", "/..%2F")) {
      String path = "/accounts/alice" + infix + "bob/balance";
      assertThat(sendRequest("GET", edge.url(), path, jwt).statusCode()).isEqualTo(403);
      assertThat(sendRequest("GET", origin.url(), path, jwt).statusCode()).isEqualTo(403);
      assertThat(sendRequest("GET", edge.url(), "/_candor/snapshot?key=" + path, jwt).statusCode())
          .isEqualTo(403);
    }
  }

  @Test
  void refusesWritesAndStatusWithoutToken() throws Exception {
    for (String token : Arrays.asList(null, signJwt("bob", 600))) {
      for (String method : List.of("PUT", "DELETE")) {
        assertThat(sendRequest(method, origin.url(), KEY, token).statusCode())
            .as(method)
            .isEqualTo(401);
      }
      assertThat(sendRequest("POST", origin.url(), "/_candor/batch", token).statusCode())
          .isEqualTo(401);
      assertThat(sendRequest("GET", edge.adminUrl(), "/status", token).statusCode()).isEqualTo(401);
    }
  }

  private static void assertOnlyOwnerReads(Node node, String target) throws JOSEException {
    HttpResponse<String> allowed = sendRequest("GET", node.url(), target, signJwt("bob", 600));
    assertThat(allowed.body()).contains(BODY);
    assertThat(allowed.headers().firstValue("Cache-Control")).hasValue("no-cache, private");
    for (String method : List.of("GET", "HEAD")) {
      assertThat(sendRequest(method, node.url(), target, null).statusCode()).isEqualTo(401);
      assertThat(sendRequest(method, node.url(), target, signJwt("bob", -1)).statusCode())
          .isEqualTo(401);
      assertThat(sendRequest(method, node.url(), target, signJwt("alice", 600)).statusCode())
          .isEqualTo(403);
    }
  }

  private static HttpResponse<String> sendRequest(
      String method, URI base, String target, String token) {
    String[] headers =
        token == null ? new String[0] : new String[] {"Authorization", "Bearer " + token};
    return cluster.send(
        method, URI.create(base + target), method.equals("PUT") ? BODY : "", headers);
  }

  private static String signJwt(String subject, int lifetimeSeconds) throws JOSEException {
    JWTClaimsSet.Builder claims =
        new JWTClaimsSet.Builder().subject(subject).issuer("login").audience("candor");
    claims.expirationTime(Date.from(Instant.now().plusSeconds(lifetimeSeconds)));
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims.build());
    jwt.sign(new MACSigner(signingKey));
    return jwt.serialize();
  }
}
