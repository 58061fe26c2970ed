package dev.candor.server.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.candor.core.node.Address;
import dev.candor.core.node.Role;
import dev.candor.core.routes.RouteVotes;
import dev.candor.core.routes.RuleSet;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.RouteConfig;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AccessControlTest {
  private static final String WRITE_TOKEN = "write-token-0123456789";
  private static final String ADMIN_TOKEN = "admin-token-0123456789";
  private static final String ALICE_KEY = "/accounts/alice/balance";

  @TempDir private Path directory;
  private Instant now = Instant.parse("2030-01-01T00:00:00Z");
  private ECKey signingKey;
  private AccessControl access;

  @BeforeEach
  void loadCredentials() throws Exception {
    rotateSigningKey();
    Files.writeString(directory.resolve("write"), "\uFEFF# feed\r\n\r\n " + WRITE_TOKEN + " \r\n");
    Files.writeString(directory.resolve("admin"), ADMIN_TOKEN);
    access =
        createAccess(
            """
            listen: {host: 0.0.0.0, advertised_host: localhost}
            security: {ca_file: DIR/write, certificate_file: DIR/write, key_file: DIR/write}
            access:
              write_token_file: DIR/write
              admin_token_file: DIR/admin
              jwt: {jwks_file: DIR/jwks.json, issuer: login, audience: candor, cookie: session}
            routes:
              - {path: "/accounts/{id}/**", access: jwt}
              - {path: "/équipes/{team}/{id}", access: jwt, claim: team, variable: team}
              - {path: "/prices/{symbol}", access: public}
              - {path: "/pages/**", access: public, upstream: "http://localhost:1"}
              - {path: /portfolio, access: jwt, upstream: "http://localhost:1"}
            """);
  }

  @AfterEach
  void closeAccess() {
    access.close();
  }

  @Test
  void allowsPublicKeysAndOwnAccount() throws Exception {
    assertThat(getReadVerdict("/prices/BTC%2FUSD", null)).isEqualTo("allowed");
    String authorization = "Bearer " + signJwt(createClaims());
    assertThat(List.of(ALICE_KEY, "/accounts/alice/orders/BTC%2FUSD", "/portfolio"))
        .map(path -> access.checkPath(path, path, authorization))
        .containsOnly("sub#alice");
  }

  @Test
  void matchesNamedClaimAgainstNamedVariable() throws Exception {
    assertThat(getReadVerdict("/équipes/7/8", signJwt(createClaims().claim("team", 7))))
        .isEqualTo("allowed");
    assertThat(getReadVerdict("/équipes/a%7cb/8", signJwt(createClaims().claim("team", "a|b"))))
        .isEqualTo("allowed");
    assertThat(getReadVerdict("/équipes/7/8", signJwt(createClaims().claim("team", 8))))
        .isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict("/équipes/alice/8", signJwt(createClaims())))
        .isEqualTo("403 claim_mismatch");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/accounts/bob/balance",
        "/accounts/alice2/balance",
        "/accounts/alice/../bob/balance",
        "/accounts/alice/%2e%2E/bob/balance",
        "/accounts/alice%2F..%2Fbob/balance",
        "/accounts/alice/..%2fbob/balance",
        "/accounts/alice/..%5Cbob/balance",
        "/accounts/alice/..;x/bob/balance",
        "/prices/../accounts/bob/balance",
        "/%61ccounts/bob/balance"
      })
  void refusesAnotherAccount(String path) throws Exception {
    assertThat(getReadVerdict(path, signJwt(createClaims()))).isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict(path, null)).isEqualTo("401 missing_token");
  }

  @Test
  void refusesAnotherAccountsPageOnTheSameRoute() throws Exception {
    reloadRoutes("{path: '/{id}/**', access: jwt, upstream: 'http://localhost:1'}");
    String token = signJwt(createClaims());
    assertThat(getReadVerdict("/alice/x/..%2F..%2Fbob/x", token)).isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict("/alice/x/..%2Fy", token)).isEqualTo("allowed");
  }

  @Test
  void refusesAnAliasWithAnotherClaim() throws Exception {
    reloadRoutes(
        "{path: /team, access: jwt, claim: team, upstream: 'http://localhost:1'}, {path: /**, access: jwt, upstream: 'http://localhost:1'}");
    assertThat(getReadVerdict("/team/", signJwt(createClaims().claim("team", 7))))
        .isEqualTo("400 ambiguous_path");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/pages/..%2Faccounts/bob/balance",
        "/pages/x%5Cy%2F..%2F..%2Faccounts/bob/balance",
        "/pages/x%2Fy%5C..%5C..%5Caccounts/bob/balance",
        "/pages/..%3Bx/accounts/bob/balance",
        "/pages/%252e%252e%252faccounts/bob/balance"
      })
  void refusesAPageThatLeadsToAnAccount(String path) throws Exception {
    assertThat(getReadVerdict(path, signJwt(createClaims()))).isEqualTo("400 ambiguous_path");
    assertThat(getReadVerdict(path, null)).isEqualTo("400 ambiguous_path");
  }

  @Test
  void refusesCachedJwtOnceItExpires() throws Exception {
    String token = signJwt(createClaims());
    assertThat(getReadVerdict(ALICE_KEY, token)).isEqualTo("allowed");
    now = now.plusSeconds(60);
    assertThat(getReadVerdict(ALICE_KEY, token)).isEqualTo("401 invalid_token");
  }

  @Test
  void refusesInvalidJwts() throws Exception {
    SignedJWT signedWithPublicKey =
        new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), createClaims().build());
    signedWithPublicKey.sign(new MACSigner(signingKey.toPublicKey().getEncoded()));
    List<String> tokens =
        new ArrayList<>(
            List.of(
                "not.a.jwt",
                ADMIN_TOKEN,
                new PlainJWT(createClaims().build()).serialize(),
                signedWithPublicKey.serialize(),
                signJwt(createClaims().issuer("other")),
                signJwt(createClaims().audience("other")),
                signJwt(createClaims().expirationTime(null)),
                signJwt(createClaims().expirationTime(Date.from(now.minusSeconds(1)))),
                signJwt(createClaims().notBeforeTime(Date.from(now.plusSeconds(3_600))))));
    signingKey = new ECKeyGenerator(Curve.P_256).generate();
    tokens.add(signJwt(createClaims()));

    assertThat(tokens)
        .map(token -> getReadVerdict(ALICE_KEY, token))
        .containsOnly("401 invalid_token");
  }

  @Test
  void separatesWriteAndAdminTokens() {
    assertThat(getVerdict(access::checkWrite, WRITE_TOKEN)).isEqualTo("allowed");
    assertThat(getVerdict(access::checkAdmin, ADMIN_TOKEN)).isEqualTo("allowed");
    assertThat(getVerdict(access::checkWrite, null)).isEqualTo("401 missing_token");
    assertThat(getVerdict(access::checkWrite, ADMIN_TOKEN)).isEqualTo("401 invalid_token");
    assertThat(getVerdict(access::checkAdmin, WRITE_TOKEN)).isEqualTo("401 invalid_token");
    assertThat(getReadVerdict(ALICE_KEY, WRITE_TOKEN)).isEqualTo("allowed");
    assertThat(getReadVerdict("/portfolio", WRITE_TOKEN)).isEqualTo("401 invalid_token");
  }

  @Test
  void revokesCredentialsWhenTheirFilesChange() throws Exception {
    String token = signJwt(createClaims());
    assertThat(getReadVerdict(ALICE_KEY, token)).isEqualTo("allowed");
    rotateSigningKey();
    Files.writeString(directory.resolve("write"), WRITE_TOKEN + "-next");

    await().until(() -> getReadVerdict(ALICE_KEY, token).equals("401 invalid_token"));
    await().until(() -> getVerdict(access::checkWrite, WRITE_TOKEN + "-next").equals("allowed"));
    assertThat(getVerdict(access::checkWrite, WRITE_TOKEN)).isEqualTo("401 invalid_token");
  }

  @Test
  void deniesWhatIsNotConfiguredUnlessAnonymousAccessIsAllowed() {
    assertThat(getReadVerdict("/other", WRITE_TOKEN)).isEqualTo("403 no_route");
    assertThat(getReadVerdict("/pages/..%2Fother", null)).isEqualTo("400 ambiguous_path");
    assertThat(getVerdict(_ -> access.checkRouted("/other"), null)).isEqualTo("403 no_route");
    assertThat(getVerdict(headers -> AccessControl.OPEN.checkRead("/other", headers), null))
        .isEqualTo("allowed");
    assertThat(getVerdict(AccessControl.OPEN::checkWrite, null)).isEqualTo("allowed");
    assertThat(getVerdict(createAccess("listen: {admin_host: 0.0.0.0}")::checkAdmin, ADMIN_TOKEN))
        .isEqualTo("403 no_tokens_configured");
  }

  @Test
  void loopbackPortWithPrivateRoutesServesUnroutedKeysOnlyToLocalSenders() {
    try (AccessControl local =
        createAccess(
            """
            access:
              allow_anonymous: true
              jwt: {jwks_file: DIR/jwks.json, issuer: login, audience: candor}
            routes:
              - {path: "/accounts/{id}/**", access: jwt}
              - {path: "/pages/**", access: public, upstream: "http://localhost:1"}
            """)) {
      assertThat(getVerdict(headers -> local.checkRead("/orders/7", headers), null))
          .isEqualTo("allowed");
      assertThat(
              getVerdict(
                  headers ->
                      checkGet(local, "/pages/7", headers.set("Origin", "https://a.example")),
                  null))
          .isEqualTo("allowed");
      assertThat(
              getVerdict(
                  headers ->
                      local.checkRead("/orders/7", headers.set("Origin", "https://a.example")),
                  null))
          .isEqualTo("403 no_route");
      assertThat(getVerdict(headers -> checkGet(local, "/pages/..%2Forders", headers), null))
          .isEqualTo("400 ambiguous_path");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", "admin_host"})
  void refusesAnonymousAccessBeyondLoopback(String setting) {
    assertThatThrownBy(
            () ->
                createAccess(
                    "{access: {allow_anonymous: true}, listen: {" + setting + ": 0.0.0.0}}"))
        .hasMessageContaining("access.allow_anonymous: needs");
  }

  @Test
  void namesMissingOrWeakCredentialsAtStart() throws IOException {
    assertThatThrownBy(() -> createAccess("{role: origin, listen: {host: 0.0.0.0}}"))
        .hasMessageContaining("access.write_token_file");
    assertThatThrownBy(() -> createAccess("routes: [{path: '/a/{id}', access: jwt}]"))
        .hasMessageContaining("access.jwt");
    assertThatThrownBy(() -> createAccess("routes: [{path: '/a/**', access: jwt}]"))
        .hasMessageContaining("needs a variable");
    Files.writeString(directory.resolve("weak"), "\nsecret\n");
    assertThatThrownBy(() -> createAccess("access: {write_token_file: DIR/weak}"))
        .hasMessageContaining("weak:2")
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/%40admin/x",
        "/@ADMIN",
        "/Accounts/7",
        "/accounts/7/",
        "/account%C5%BF/7",
        "/Accounts%2F7/"
      })
  void publicCatchAllExposesNoReadingOfAPrivateRoute(String path) throws Exception {
    access.close();
    access =
        createAccess(
            """
            access: {jwt: {jwks_file: DIR/jwks.json, issuer: login, audience: candor}}
            routes:
              - {path: "/@admin/**", access: jwt, upstream: "http://localhost:1"}
              - {path: "/accounts/{id}", access: jwt, upstream: "http://localhost:1"}
              - {path: "/**", access: public, upstream: "http://localhost:1"}
            """);
    assertThat(getReadVerdict(path, null)).isEqualTo("401 missing_token");
    assertThat(access.checkPath(path, path, "Bearer " + signJwt(createClaims().subject("7"))))
        .isEqualTo("sub#7");
    assertThat(List.of("//host/accounts/7", "/accounts/7%3F/x"))
        .map(other -> getReadVerdict(other, null))
        .containsOnly("400 ambiguous_path");
    assertThat(getReadVerdict("/images/https%3A%2F%2Fa.example%2Fb%2520c%3Fd;e", null))
        .isEqualTo("allowed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"7", "9223372036854775809", "9223372036854775810"})
  void keepsEveryDigitOfAnIntegerSubject(String digits) throws Exception {
    JWSObject token =
        new JWSObject(
            new JWSHeader(JWSAlgorithm.ES256),
            new Payload(createClaims().build().toString().replace("\"alice\"", digits)));
    token.sign(new ECDSASigner(signingKey));
    assertThat(access.checkPath("/portfolio", "/portfolio", "Bearer " + token.serialize()))
        .isEqualTo("sub#" + digits);
  }

  @ParameterizedTest
  @CsvSource({
    "at+jwt, allowed",
    "application/at+jwt, allowed",
    "JWT, allowed",
    "logout+jwt, 401 invalid_token"
  })
  void acceptsOnlyAccessTokenTypes(String type, String expectedVerdict) throws Exception {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).type(new JOSEObjectType(type)).build(),
            createClaims().build());
    token.sign(new ECDSASigner(signingKey));
    assertThat(getReadVerdict(ALICE_KEY, token.serialize())).isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @CsvSource({
    ", candor, allowed",
    ", other, 401 invalid_token",
    "other, candor, 401 invalid_token",
    ", , 401 invalid_token"
  })
  void clientIdReplacesOnlyAMissingAudience(
      String audience, String clientId, String expectedVerdict) throws Exception {
    assertThat(
            getReadVerdict(
                ALICE_KEY, signJwt(createClaims().audience(audience).claim("client_id", clientId))))
        .isEqualTo(expectedVerdict);
  }

  @Test
  void comparesTheClaimWithTheDecodedSegment() throws Exception {
    String token = signJwt(createClaims().subject("a+b@example.com"));
    assertThat(getReadVerdict("/accounts/a%2Bb%40example.com/", token)).isEqualTo("allowed");
    assertThat(getReadVerdict("/accounts/a+b@example.com/", token)).isEqualTo("allowed");
    assertThat(getReadVerdict("/accounts/a%20b@example.com/", token))
        .isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict("/accounts/a+b%2540example.com/", token))
        .isEqualTo("403 claim_mismatch");
  }

  @Test
  void acceptsOneJwtCookie() throws Exception {
    String cookies = "theme=dark; session=" + signJwt(createClaims());
    HttpHeaders headers = new DefaultHttpHeaders().set("Cookie", cookies);
    assertThat(access.checkRead(ALICE_KEY, headers)).isEqualTo("sub#alice");
    headers.add("Cookie", "session=" + signJwt(createClaims().subject("bob")));
    assertThatThrownBy(() -> checkGet(access, "/portfolio", headers))
        .isInstanceOf(ProblemException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "Origin, null, 403 no_tokens_configured",
    "Origin, https://localhost.example, 403 no_tokens_configured",
    "Origin, http://127.0.0.1:7402, allowed"
  })
  void loopbackPortIsOpenOnlyToLocalSenders(String name, String value, String expectedVerdict) {
    assertThat(getVerdict(headers -> AccessControl.OPEN.checkWrite(headers.set(name, value)), null))
        .isEqualTo(expectedVerdict);
  }

  @Test
  void revokesCredentialsWhenTheirFilesAreDeleted() throws Exception {
    String token = signJwt(createClaims());
    assertThat(getReadVerdict(ALICE_KEY, token)).isEqualTo("allowed");
    Files.delete(directory.resolve("jwks.json"));
    Files.delete(directory.resolve("write"));
    await().until(() -> getReadVerdict(ALICE_KEY, token).equals("401 invalid_token"));
    await().until(() -> getVerdict(access::checkWrite, WRITE_TOKEN).equals("401 invalid_token"));
  }

  @ParameterizedTest
  @CsvSource({
    "/..%2Fapp/accounts/bob/portfolio, 400 ambiguous_path",
    "/..;/internal, 400 ambiguous_path",
    "/a/%252e%252e%5C..%2Fprefix/b, 400 ambiguous_path",
    "/a/..%2Fb, allowed"
  })
  void refusesAReadingThatLeavesTheUpstreamsPrefix(String path, String expectedVerdict) {
    reloadRoutes("{path: /**, access: public, upstream: 'http://localhost:1/app'}");
    assertThat(getReadVerdict(path, null)).isEqualTo(expectedVerdict);
  }

  @Test
  void privateRouteCoversItsPagesUnderAnotherPrefixOfTheServer() throws Exception {
    reloadRoutes(
        "{path: '/accounts/{id}/**', access: jwt, upstream: 'http://localhost:1/app/'}, {path: /**, access: public, upstream: 'http://localhost:1'}");
    String token = signJwt(createClaims());
    assertThat(getReadVerdict("/app/accounts/bob/x", null)).isEqualTo("401 missing_token");
    assertThat(getReadVerdict("/app%2Faccounts/bob/x", token)).isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict("/app/accounts/alice/x", token)).isEqualTo("allowed");
    assertThat(getReadVerdict("/app/news", null)).isEqualTo("allowed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"http://127.0.0.1:1", "https://balancer.test"})
  void privateRouteCoversItsPagesUnderAnotherNameOfTheServer(String otherUpstream) {
    reloadRoutes(
        "{path: '/accounts/{id}/**', access: jwt, upstream: 'http://localhost:1/app'}, {path: /**, access: public, upstream: '"
            + otherUpstream
            + "'}");
    assertThat(getReadVerdict("/app/accounts/bob/x", null)).isEqualTo("401 missing_token");
    assertThat(getReadVerdict("/app/news", null)).isEqualTo("allowed");
  }

  @ParameterizedTest
  @CsvSource({
    "/portfolio%20HTTP/1.0%0D%0AX:, 400 ambiguous_path",
    "/news%250aX:, 400 ambiguous_path",
    "/port%09folio, 400 ambiguous_path",
    "/portfolio%20, 400 ambiguous_path",
    "/portfolio%A0%85%20, 400 ambiguous_path",
    "/portfolio%2520, 400 ambiguous_path",
    "/portfolio%20%20HTTP%2F1.1, 400 ambiguous_path",
    "/portfolio%20tips, allowed",
    "/menu/x/voil%C3%A0, allowed",
    "/menu/x/%E2%A0%85, allowed"
  })
  void pathIsAuthorizedAsAProxyDecodesItIntoARequestLine(String path, String expectedVerdict) {
    reloadRoutes(
        "{path: /portfolio, access: jwt, upstream: 'http://localhost:1'}, {path: /menu/x/voilà, access: public, upstream: 'http://localhost:1'}, {path: /menu/x/⠅, access: public, upstream: 'http://localhost:1'}, {path: /*, access: public, upstream: 'http://localhost:1'}, {path: '/{name}/{version}', access: public, upstream: 'http://localhost:1'}");
    assertThat(getReadVerdict(path, null)).isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @CsvSource({
    "www.example.com:7402, false, false",
    "www.example.com., false, false",
    "localhost.example.com, false, false",
    "127.0.0.1.example.com, false, false",
    "www.test.example.com, false, false",
    "www.contest, false, false",
    "www.test:7402, false, true",
    "localhost.test, false, true",
    "127.0.0.1.test, false, true",
    "edge, false, true",
    "LOCALHOST:7402, true, true",
    "app.localhost, true, true",
    "127.0.0.1, true, true",
    "[::1]:7402, true, true",
    "origin.example.com:7402, true, true"
  })
  void loopbackPortsAreOpenOnlyUnderTheirOwnNames(String host, boolean isLocal, boolean mayRead) {
    try (AccessControl local =
        createAccess(
            "{access: {allow_anonymous: true}, shards: [[origin.example.com]], routes: [{path: /open, access: public}, {path: /pages/**, access: public, upstream: 'http://localhost:1'}]}")) {
      assertThat(getVerdict(headers -> local.checkAdmin(headers.set("Host", host)), null))
          .isEqualTo(isLocal ? "allowed" : "403 no_tokens_configured");
      assertThat(
              getVerdict(headers -> local.checkRead("/unrouted", headers.set("Host", host)), null))
          .isEqualTo(mayRead ? "allowed" : "403 no_route");
      assertThat(
              getVerdict(
                  headers -> local.checkRead("/pages/stored", headers.set("Host", host)), null))
          .isEqualTo("403 no_route");

      assertThat(getVerdict(headers -> local.checkRead("/open", headers.set("Host", host)), null))
          .isEqualTo("allowed");
      assertThat(getVerdict(headers -> local.checkWrite(headers.set("Host", host)), null))
          .isEqualTo("allowed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/pages/7", "/portfolio"})
  void upstreamRouteGrantsAStoredKeyOnlyToAWriteToken(String key) throws Exception {
    Consumer<HttpHeaders> read = headers -> access.checkRead(key, headers);
    assertThat(getVerdict(read, null)).isEqualTo("403 no_route");
    assertThat(getVerdict(read, signJwt(createClaims()))).isEqualTo("403 no_route");
    assertThat(getVerdict(read, WRITE_TOKEN)).isEqualTo("allowed");
  }

  @Test
  void publicUpstreamRouteWithoutTokensGrantsAStoredKeyToNobody() {
    try (AccessControl local =
        createAccess(
            "access: {allow_anonymous: true}\nroutes: [{path: /**, access: public, upstream: 'http://localhost:1'}]")) {
      assertThat(getVerdict(headers -> local.checkRead("/a", headers), null))
          .isEqualTo("403 no_route");
    }
  }

  @Test
  void principalNamesTheClaimOfTheRouteThatGovernsAReading() throws Exception {
    String routes =
        "{path: /portfolio, access: jwt, claim: CLAIM, upstream: 'http://localhost:1'}, {path: /**, access: public, upstream: 'http://localhost:1'}";
    List<String> principals = new ArrayList<>();
    for (String claim : List.of("user_id", "account_id")) {
      reloadRoutes(routes.replace("CLAIM", claim));
      principals.add(
          access.checkPath(
              "/portfolio/", "/portfolio/", "Bearer " + signJwt(createClaims().claim(claim, 7))));
    }
    assertThat(principals).doesNotContainNull().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "https://a.example, allowed",
    "https://b.example, 403 origin_not_allowed",
    "*, 403 origin_not_allowed"
  })
  void watchEndsWhenAReloadRemovesItsOrigin(String newOrigin, String expectedVerdict) {
    String routes = "{path: /**, access: public, cors_origins: ['ORIGIN']}";
    reloadRoutes(routes.replace("ORIGIN", "https://a.example"));
    Runnable check =
        access.authorizeWatch(
            List.of("/a"), new DefaultHttpHeaders().set("Origin", "https://a.example"));
    reloadRoutes(routes.replace("ORIGIN", newOrigin));
    assertThat(getVerdict(_ -> check.run(), null)).isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @CsvSource({
    "/app@v2, /app%40v2",
    ":80/app, /APP",
    "/my%2Dapp, /my-app",
    "/bücher, /b%C3%BCcher",
    "/a//b/./, /a/b"
  })
  void privateRouteCoversEverySpellingOfItsServerAndPrefix(String suffix, String requestedPrefix) {
    reloadRoutes(
        "{path: '/accounts/{id}/**', access: jwt, upstream: 'http://localhost"
            + suffix
            + "'}, {path: /**, access: public, upstream: 'http://LOCALHOST'}");
    assertThat(getReadVerdict(requestedPrefix + "/accounts/bob/x", null))
        .isEqualTo("401 missing_token");
    assertThat(getReadVerdict(requestedPrefix, null)).isEqualTo("allowed");
  }

  @Test
  void requestMustPassTheAppliedAndThePendingRoutes() throws Exception {
    String routes =
        "{path: '/a/{id}', access: FIRST}, {path: '/b/{id}', access: SECOND}, {path: /page, access: FIRST, upstream: 'http://localhost:1'}, {path: /static, access: public, upstream: 'http://localhost:1', cache_with_cookies: SHARED}, {path: /open, access: public, cors_origins: [ORIGIN]}";
    reloadRoutes(
        routes
            .replace("FIRST", "public")
            .replace("SECOND", "jwt")
            .replace("SHARED", "true")
            .replace("ORIGIN", "'https://a.example'"));
    Runnable watchCheck = access.authorizeWatch(List.of("/a/alice"), new DefaultHttpHeaders());
    String next =
        routes
            .replace("FIRST", "jwt")
            .replace("SECOND", "public")
            .replace("SHARED", "false")
            .replace("ORIGIN", "");
    access.setPendingRoutes(ConfigLoader.parse("routes: [" + next + "]").routes(), null);

    String token = signJwt(createClaims());
    assertThat(List.of("/a/alice", "/b/alice", "/page"))
        .map(path -> getReadVerdict(path, null))
        .containsOnly("401 missing_token");
    assertThat(List.of("/a/alice", "/b/alice", "/open"))
        .map(path -> getReadVerdict(path, token))
        .containsOnly("allowed");
    assertThat(List.of("/page", "/static"))
        .map(path -> getReadVerdict(path, token))
        .containsOnly("503 reload_pending");
    assertThat(access.getCorsOrigins("/open")).isEmpty();
    assertThat(getVerdict(_ -> watchCheck.run(), null)).isEqualTo("401 missing_token");

    reloadRoutes(next);
    assertThat(List.of("/b/alice", "/static"))
        .map(path -> getReadVerdict(path, null))
        .containsOnly("allowed");
  }

  @Test
  void refusesAPageWhosePendingRouteHasNoUpstream() {
    String catchAll = "{path: /**, access: public, upstream: 'http://localhost:1'}";
    reloadRoutes(catchAll);
    access.setPendingRoutes(
        ConfigLoader.parse("routes: [{path: /internal/**, access: public}, " + catchAll + "]")
            .routes(),
        null);

    assertThat(getReadVerdict("/internal/report", null)).isEqualTo("503 reload_pending");
    assertThat(getReadVerdict("/news", null)).isEqualTo("allowed");
  }

  @Test
  void routeThatHalfOfTheOriginsHaveMadePrivateNeedsItsJwt() throws Exception {
    String routes =
        "{path: '/a/{id}', access: ACCESS}, {path: '/page/{id}', access: ACCESS, upstream: 'http://localhost:1'}, {path: /**, access: public, upstream: 'http://localhost:1'}";
    RuleSet closed = createPeerRules(routes.replace("ACCESS", "jwt"));
    reloadRoutes(routes.replace("ACCESS", "public"));
    RuleSet open = access.getRuleSet();
    Runnable watchCheck = access.authorizeWatch(List.of("/a/alice"), new DefaultHttpHeaders());
    List<String> paths = List.of("/a/alice", "/page/alice", "/PAGE/alice");
    String token = signJwt(createClaims());

    setVotes(Map.of(closed, 1, open, 2), Map.of(closed, 1));
    assertThat(paths).map(path -> getReadVerdict(path, null)).containsOnly("allowed");

    setVotes(Map.of(closed, 1, open, 1), Map.of());
    assertThat(paths).map(path -> getReadVerdict(path, null)).containsOnly("401 missing_token");
    assertThat(paths).map(path -> getReadVerdict(path, token)).containsOnly("allowed");
    assertThat(getReadVerdict("/a/bob", token)).isEqualTo("403 claim_mismatch");
    assertThat(getReadVerdict("/news", null)).isEqualTo("allowed");
    assertThat(access.checkPath("/page/alice", "/page/alice", "Bearer " + token))
        .isEqualTo("sub#alice");
    assertThat(getVerdict(_ -> watchCheck.run(), null)).isEqualTo("401 missing_token");

    setVotes(Map.of(open, 1), Map.of(closed, 2, open, 1));
    assertThat(paths).map(path -> getReadVerdict(path, null)).containsOnly("401 missing_token");

    setVotes(Map.of(open, 1), Map.of(closed, 2, open, 2));
    assertThat(paths).map(path -> getReadVerdict(path, null)).containsOnly("allowed");
  }

  @Test
  void nodesWithDifferentRoutesFormOneQuorumForThePathThatAllRestrict() {
    String closed = "{path: '/a/{id}', access: jwt}, {path: '/%s/{id}', access: jwt}";
    RuleSet first = createPeerRules(closed.formatted("b"));
    RuleSet second = createPeerRules(closed.formatted("c"));
    reloadRoutes("{path: /**, access: public}");
    setVotes(Map.of(first, 1, second, 1, access.getRuleSet(), 1), Map.of());

    assertThat(List.of("/a/alice", "/b/alice", "/c/alice"))
        .map(path -> getReadVerdict(path, null))
        .containsExactly("401 missing_token", "allowed", "allowed");
  }

  @Test
  void routeThatOthersHaveRemovedIsRefusedAndOneThatTheyLackIsServed() {
    String pages = "{path: /app/**, access: public, upstream: 'http://localhost:1'}";
    String removed =
        "{path: /old, access: public}, {path: /app/key, access: public}, {path: /page, access: public, upstream: 'http://localhost:1'}, ";
    RuleSet peer = createPeerRules(removed + pages, pages);
    reloadRoutes(
        "{path: /new, access: public}, {path: /app/new, access: public}, " + removed + pages);
    setVotes(Map.of(peer, 1), Map.of());

    assertThat(List.of("/old", "/app/key", "/page"))
        .map(path -> getReadVerdict(path, null))
        .containsOnly("403 no_route");
    assertThat(List.of("/new", "/app/new", "/app/page"))
        .map(path -> getReadVerdict(path, null))
        .containsOnly("allowed");
  }

  @Test
  @ExpectedToFail(
      value = "One edge with stricter routes may have the only wrong file",
      withExceptions = AssertionError.class)
  void routeThatOnlyOneEdgeHasMadePrivateNeedsItsJwt() {
    RuleSet closed = createPeerRules("{path: '/a/{id}', access: jwt}");
    reloadRoutes("{path: '/a/{id}', access: public}");
    setVotes(Map.of(access.getRuleSet(), 1), Map.of(closed, 1, access.getRuleSet(), 2));
    assertThat(getReadVerdict("/a/alice", null)).isNotEqualTo("allowed");
  }

  @Test
  @ExpectedToFail(
      value = "An origin forgets its removed routes when it stops",
      withExceptions = AssertionError.class)
  void routeThatOriginsHaveRemovedStaysRefusedAfterTheirRestart() {
    String kept = "{path: /news, access: public}";
    String former = "{path: /old, access: public}, " + kept;
    reloadRoutes(former);
    setVotes(Map.of(createPeerRules(former, kept), 1), Map.of());
    setVotes(Map.of(createPeerRules(kept), 1), Map.of());
    assertThat(getReadVerdict("/old", null)).isNotEqualTo("allowed");
  }

  /** Returns the rules of a node that has started with the first routes and reloaded the others. */
  private RuleSet createPeerRules(String... history) {
    String jwt = "access: {jwt: {jwks_file: DIR/jwks.json, issuer: login, audience: candor}}\n";
    try (AccessControl peer = createAccess(jwt + "routes: [" + history[0] + "]")) {
      for (String routes : history) {
        peer.replaceRoutes(
            ConfigLoader.parse("routes: [" + routes + "]").routes(), null, Runnable::run);
      }
      return peer.getRuleSet();
    }
  }

  private void setVotes(Map<RuleSet, Integer> originCounts, Map<RuleSet, Integer> edgeCounts) {
    access.applyRouteVotes(
        new Address("edge", 1), RouteVotes.create(originCounts, edgeCounts, Role.EDGE));
  }

  private AccessControl createAccess(String yaml) {
    return new AccessControl(
        ConfigLoader.parse(yaml.replace("DIR", directory.toString())), () -> now);
  }

  private void rotateSigningKey() throws JOSEException, IOException {
    signingKey = new ECKeyGenerator(Curve.P_256).generate();
    Files.writeString(directory.resolve("jwks.json"), new JWKSet(signingKey).toString());
  }

  private JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .subject("alice")
        .issuer("login")
        .audience("candor")
        .expirationTime(Date.from(now.plusSeconds(60)));
  }

  private String signJwt(JWTClaimsSet.Builder claims) throws JOSEException {
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
    jwt.sign(new ECDSASigner(signingKey));
    return jwt.serialize();
  }

  private String getReadVerdict(String path, String token) {
    return getVerdict(headers -> checkGet(access, Requests.parseKey(path), headers), token);
  }

  /** Authorizes a GET at an edge: of a page on an upstream route, and otherwise of a stored key. */
  private static void checkGet(AccessControl access, String path, HttpHeaders headers) {
    RouteConfig route = access.findRoute(path);
    if (route == null || route.upstream() == null) {
      access.checkRead(path, headers);
    } else {
      access.checkPath(path, path, access.getAuthorization(headers));
    }
  }

  private void reloadRoutes(String routes) {
    access.replaceRoutes(
        ConfigLoader.parse("routes: [" + routes + "]").routes(), null, Runnable::run);
  }

  private static String getVerdict(Consumer<HttpHeaders> check, String token) {
    HttpHeaders headers = new DefaultHttpHeaders();
    if (token != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, "bearer " + token);
    }
    try {
      check.accept(headers);
      return "allowed";
    } catch (ProblemException e) {
      return e.getProblem().status().code() + " " + e.getProblem().cause();
    }
  }
}
