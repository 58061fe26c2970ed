package dev.candor.bench.serving;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.candor.bench.http.Credentials;
import dev.candor.core.node.Role;
import dev.candor.server.security.CertificateAuthority;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The certificates, write token and readers' JWTs of a secure run. */
final class Secrets {
  private static final Duration VALIDITY = Duration.ofDays(1);

  private final Path directory;
  private final String writeToken = UUID.randomUUID().toString();
  private final Map<String, String> jwtByAccount = new HashMap<>();

  Secrets(Path directory, int keyCount) throws IOException {
    this.directory = directory;
    CertificateAuthority authority = CertificateAuthority.openOrCreate(directory);
    authority.issue("origin", Role.ORIGIN, List.of(Sandbox.HOST), VALIDITY, directory);
    authority.issue("edge", Role.EDGE, List.of(Sandbox.HOST), VALIDITY, directory);
    Files.writeString(directory.resolve("token"), writeToken);
    try {
      RSAKey key = new RSAKeyGenerator(2_048).generate();
      Files.writeString(directory.resolve("jwks.json"), new JWKSet(key).toString());
      for (String account :
          IntStream.range(0, keyCount).mapToObj(Corpus::getAccount).distinct().toList()) {
        jwtByAccount.put(account, signJwt(key, account));
      }
    } catch (JOSEException e) {
      throw new IOException("cannot sign JWTs", e);
    }
  }

  String getJwt(int keyIndex) {
    return Objects.requireNonNull(jwtByAccount.get(Corpus.getAccount(keyIndex)));
  }

  Credentials getCredentials(boolean includesWriteToken) {
    return new Credentials(includesWriteToken ? writeToken : null, directory.resolve("ca.crt"));
  }

  String formatSettings(String role, boolean requiresJwt, @Nullable URI upstream) {
    return """
        security: {ca_file: %1$s/ca.crt, certificate_file: %1$s/%2$s.crt, key_file: %1$s/%2$s.key}
        access:
          write_token_file: %1$s/token
          admin_token_file: %1$s/token
          jwt: {jwks_file: %1$s/jwks.json, issuer: bench, audience: candor}
        routes: [{path: "/inputs/**", access: public}, {path: "/*/{id}/**", access: %3$s%4$s}]
        """
        .formatted(
            directory,
            role,
            requiresJwt ? "jwt" : "public",
            upstream == null ? "" : ", upstream: '" + upstream + "'");
  }

  private static String signJwt(RSAKey key, String account) throws JOSEException {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject(account)
            .issuer("bench")
            .audience("candor")
            .expirationTime(Date.from(Instant.now().plus(VALIDITY)))
            .build();
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims);
    jwt.sign(new RSASSASigner(key));
    return jwt.serialize();
  }
}
