package dev.candor.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.examples.portfolio.PortfolioServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Two regions of two edges in front of a {@link ScriptedApplication}, for the page tests. */
final class PageCluster implements AutoCloseable {
  static final int REGION_COUNT = 2;

  /** Starts a cluster for each test class. An idle one would take CPU time from later tests. */
  static final class Resolver extends TypeBasedParameterResolver<PageCluster> {
    @Override
    public PageCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context.getStore(ExtensionContext.Namespace.GLOBAL).computeIfAbsent(PageCluster.class);
    }
  }

  final ScriptedApplication application = new ScriptedApplication();

  /** The upstream of {@code /raw/**}, whose connections a test accepts itself. */
  final ServerSocket rawApplication = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());

  final PortfolioServer portfolio = new PortfolioServer(0);
  final LocalCluster cluster;
  final List<Node> edges;
  private final Path directory = Files.createTempDirectory("candor-pages");
  private final ECKey signingKey = new ECKeyGenerator(Curve.P_256).generate();

  PageCluster() throws Exception {
    Path keys =
        Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString());
    String settings =
        """
        routes:
          - {path: "/pages/portfolio/**", upstream: "%4$s", access: public}
          - {path: "/pages/**", upstream: "%1$s", access: public}
          - {path: "/static/**", upstream: "%1$s", access: public, consistency: ttl}
          - {path: "/members/**", upstream: "%1$s", access: jwt, cors_origins: ["%1$s"]}
          - {path: "/accounts/{id}/**", access: jwt, cors_origins: ["%1$s"]}
          - {path: "/polls/**", upstream: "%1$s", access: public, response_timeout: 30s, cache_with_cookies: true}
          - {path: "/raw/members/**", upstream: "http://127.0.0.1:%3$d", access: jwt}
          - {path: "/raw/**", upstream: "http://127.0.0.1:%3$d", access: public}
        pages: {response_timeout: 4s, max_requests: 32}
        access:
          jwt: {jwks_file: "%2$s", issuer: test, audience: candor, cookie: session}
        """
            .formatted(
                application.getUrl(), keys, rawApplication.getLocalPort(), portfolio.getUrl());
    Path config = Files.writeString(directory.resolve("pages.yaml"), settings);
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            "--regions=" + REGION_COUNT,
            "--edges-per-region=2",
            "--shards=2",
            "--round-trip=20ms",
            "--edge-heap=192MiB",
            "--config=" + config);
    edges = cluster.getEdges();
  }

  /** Reads at the first edge. */
  HttpResponse<String> get(String target, String... headers) {
    return cluster.get(edges.getFirst(), target, headers);
  }

  URI getUrl(String target) {
    return URI.create(edges.getFirst().url() + target);
  }

  /** Returns the body that each edge serves, asking one after another. */
  List<String> readEverywhere(String target, String... headers) {
    return edges.stream().map(edge -> cluster.get(edge, target, headers).body()).toList();
  }

  /** Sends {@code count} requests at once, spread over the edges. */
  List<HttpResponse<String>> readConcurrently(
      String target, int count, IntFunction<String[]> headers) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                CompletableFuture.supplyAsync(
                    () ->
                        cluster.get(edges.get(index % edges.size()), target, headers.apply(index)),
                    Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Ends every partition, and waits until each edge serves each shard. */
  void healLinks() throws Exception {
    cluster.getControl().healLinks();
    String everyShard =
        "/_candor/snapshot?key="
            + cluster.findKey("/any/", 0)
            + "&key="
            + cluster.findKey("/any/", 1);
    await()
        .until(
            () ->
                edges.stream().allMatch(edge -> cluster.get(edge, everyShard).statusCode() == 200));
  }

  /** Purges at the first origin, and returns the version. */
  String purgeTags(String tags) {
    HttpResponse<String> response = sendToOrigin("POST", "/_candor/purge", "Surrogate-Key", tags);
    assertThat(response.statusCode()).isEqualTo(204);
    return getField(response, "Candor-Version");
  }

  HttpResponse<String> sendToOrigin(String method, String target, String... headers) {
    return cluster.send(method, URI.create(cluster.getOrigin(0).url() + target), "", headers);
  }

  String createAuthorization(String subject) throws Exception {
    return createAuthorization(subject, 600);
  }

  String createAuthorization(String subject, int lifetimeSeconds) throws Exception {
    return createAuthorization(signingKey, subject, lifetimeSeconds);
  }

  static String createAuthorization(ECKey signingKey, String subject, int lifetimeSeconds)
      throws Exception {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer("test")
            .audience("candor")
            .subject(subject)
            .claim("exp", Instant.now().getEpochSecond() + lifetimeSeconds)
            .build();
    SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    token.sign(new ECDSASigner(signingKey));
    return "Bearer " + token.serialize();
  }

  static String getField(HttpResponse<?> response, String name) {
    return String.join(", ", response.headers().allValues(name));
  }

  @Override
  public void close() throws IOException {
    rawApplication.close();
    portfolio.close();
    cluster.close();
    application.close();
    IoUtil.delete(directory.toFile(), true);
  }
}
