package dev.candor.server.access;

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
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.http.ProblemException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invalid file neither keeps a credential that it lacks nor drops one that it has. */
class RevocationTest {
  private static final String REMOVED_TOKEN = "removed-token-0123456789";
  private static final String KEPT_TOKEN = "kept-token-0123456789";

  @TempDir private Path directory;
  private OctetSequenceKey removedKey;
  private OctetSequenceKey keptKey;
  private AccessControl access;

  @BeforeEach
  void loadCredentials() throws Exception {
    removedKey = new OctetSequenceKeyGenerator(256).generate();
    keptKey = new OctetSequenceKeyGenerator(256).generate();
    Files.writeString(directory.resolve("tokens"), REMOVED_TOKEN + "\n" + KEPT_TOKEN);
    Files.writeString(
        directory.resolve("keys"), new JWKSet(List.of(removedKey, keptKey)).toString(false));
    access =
        AccessControl.create(
            ConfigLoader.parse(
                """
                access:
                  write_token_file: DIR/tokens
                  jwt: {jwks_file: DIR/keys, issuer: login, audience: candor}
                routes: [{path: '/accounts/{id}', access: jwt}]
                """
                    .replace("DIR", directory.toString())));
    assertThat(acceptsToken(REMOVED_TOKEN) && acceptsKey(removedKey)).isTrue();
  }

  @AfterEach
  void closeAccess() {
    access.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1", "UTF-16"})
  void invalidLineKeepsOnlyTheListedTokens(String charset) throws IOException {
    replaceFile("tokens", (KEPT_TOKEN + "\nshort # café\n").getBytes(Charset.forName(charset)));
    await().until(() -> !acceptsToken(REMOVED_TOKEN));
    assertThat(acceptsToken(KEPT_TOKEN)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"keys\": [{\"kty\": \"RSA\", \"n\": \"AQAB\"}, KEPT]}",
        "{\"keys\": [KEPT,]",
        "{\"keys\": [\n  // REMOVED,\n  KEPT]}",
        "{\"keys\": [/* REMOVED, */ KEPT]}"
      })
  void invalidEntryKeepsOnlyTheListedKeys(String template) throws Exception {
    String text =
        template
            .replace("KEPT", keptKey.toJSONString())
            .replace("REMOVED", removedKey.toJSONString());
    replaceFile("keys", text.getBytes(StandardCharsets.UTF_8));
    await().until(() -> !acceptsKey(removedKey));
    assertThat(acceptsKey(keptKey)).isTrue();
  }

  @Test
  void unreadableFileRevokesEverythingUntilItIsRestored() throws Exception {
    byte[] keys = Files.readAllBytes(directory.resolve("keys"));
    Files.delete(directory.resolve("tokens"));
    // Unlike a file mode, this also stops root.
    Files.createDirectory(directory.resolve("tokens"));
    replaceFile("keys", new byte[0]);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !acceptsToken(KEPT_TOKEN) && !acceptsKey(keptKey));

    replaceFile("keys", keys);
    await().until(() -> acceptsKey(keptKey));
  }

  @Test
  void routeClosesWhileTheKeyFileIsMissing() throws IOException {
    Files.delete(directory.resolve("keys"));
    access.replaceRoutes(
        ConfigLoader.parse("routes: [{path: '/a/{id}', access: jwt, claim: team}]").routes(),
        null,
        Runnable::run);
    assertThat(access.findRoute("/a/b")).isNotNull();
  }

  private void replaceFile(String name, byte[] content) throws IOException {
    Files.move(
        Files.write(directory.resolve("next"), content),
        directory.resolve(name),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private boolean acceptsToken(String token) {
    return isAccepted(access::checkWrite, token);
  }

  private boolean acceptsKey(OctetSequenceKey key) throws JOSEException {
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .subject("alice")
                .issuer("login")
                .audience("candor")
                .expirationTime(Date.from(Instant.now().plusSeconds(600)))
                .build());
    jwt.sign(new MACSigner(key));
    return isAccepted(headers -> access.checkRead("/accounts/alice", headers), jwt.serialize());
  }

  private static boolean isAccepted(Consumer<HttpHeaders> check, String token) {
    try {
      check.accept(new DefaultHttpHeaders().set("Authorization", "Bearer " + token));
      return true;
    } catch (ProblemException _) {
      return false;
    }
  }
}
