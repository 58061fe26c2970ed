package dev.candor.server.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.candor.client.Keys;
import dev.candor.core.cache.HeapShare;
import dev.candor.server.ProcessHeap;
import dev.candor.server.config.JwtConfig;
import dev.candor.server.http.Problem;
import dev.candor.server.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies JWTs against one JWK Set. A token's signature is checked once and its expiry on every
 * use. A changed key set gets a new verifier, so a removed key revokes its cached tokens.
 */
final class JwtVerifier {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int CLAIM_OVERHEAD_BYTES = 96;
  private static final long CACHE_BYTES =
      ProcessHeap.getSize(1).getShareBytes(HeapShare.VERIFIED_JWTS);

  /**
   * A verified token.
   *
   * @param segments the string and integer claims, each encoded as a path segment. All are kept, so
   *     that a reload of the routes does not depend on the key file
   */
  record VerifiedJwt(@Nullable String subject, Map<String, String> segments, long expiryMillis) {
    int estimateBytes() {
      return segments.entrySet().stream()
              .mapToInt(
                  claim ->
                      CLAIM_OVERHEAD_BYTES + claim.getKey().length() + claim.getValue().length())
              .sum()
          + ENTRY_OVERHEAD_BYTES;
    }
  }

  final JWKSet keys;
  final int keysHash;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final LongSupplier millisClock;
  private final String audience;
  private final Cache<String, VerifiedJwt> verifiedTokens =
      Caffeine.newBuilder()
          .maximumWeight(CACHE_BYTES)
          .<String, VerifiedJwt>weigher(
              (token, verified) -> token.length() + verified.estimateBytes())
          .executor(Runnable::run)
          .build();

  JwtVerifier(JwtConfig config, JWKSet keys, LongSupplier millisClock) {
    this.keys = keys;
    this.millisClock = millisClock;
    audience = config.audience();
    // The selector pairs each algorithm with keys of its own type only.
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    algorithms.addAll(JWSAlgorithm.Family.HMAC_SHA);
    keysHash = SettingsHashes.hashKeys(keys);
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(algorithms, new ImmutableJWKSet<>(keys)));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            new JOSEObjectType("application/jwt"),
            null));
    JWTClaimsSet exactClaims = new JWTClaimsSet.Builder().issuer(config.issuer()).build();
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<SecurityContext>(exactClaims, Set.of("exp")) {
          @Override
          protected Date currentTime() {
            return Date.from(Instant.ofEpochMilli(millisClock.getAsLong()));
          }
        });
  }

  /**
   * Returns what {@link #verify} would, or null if it has not accepted {@code authorization}
   * before.
   */
  @Nullable VerifiedJwt findVerified(String authorization) {
    VerifiedJwt verified = verifiedTokens.getIfPresent(authorization);
    return verified == null ? null : checkExpiry(verified);
  }

  /**
   * Returns the token's claims, or throws a 401 {@link ProblemException}.
   *
   * @param authorization the field value that holds {@code token}; it is the cache key, so that a
   *     hit need not extract the token
   */
  VerifiedJwt verify(String token, String authorization) {
    VerifiedJwt verified = verifySignature(token);
    verifiedTokens.put(authorization, verified);
    return checkExpiry(verified);
  }

  /**
   * Returns the {@code sub} of a token that {@link #verify} has accepted, even if it has expired.
   */
  @Nullable String findSubject(String authorization) {
    VerifiedJwt verified = verifiedTokens.getIfPresent(authorization);
    return verified == null ? null : verified.subject();
  }

  private VerifiedJwt checkExpiry(VerifiedJwt verified) {
    if (millisClock.getAsLong() >= verified.expiryMillis()) {
      throw createRejection("Expired JWT");
    }
    return verified;
  }

  private VerifiedJwt verifySignature(String token) {
    JWTClaimsSet claims;
    JsonNode payload;
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      claims = processor.process(jwt, null);
      // Nimbus rounds integers beyond 64 bits, which would merge principals.
      payload = MAPPER.readTree(jwt.getPayload().toBytes());
    } catch (IOException | ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      throw createRejection(String.valueOf(e.getMessage()));
    }
    if (claims.getAudience().isEmpty()
        ? !audience.equals(payload.path("client_id").textValue())
        : !claims.getAudience().contains(audience)) {
      throw createRejection("its aud, or without one its client_id, is not " + audience);
    }
    Map<String, String> segments = new HashMap<>();
    for (Map.Entry<String, JsonNode> property : payload.properties()) {
      JsonNode claim = property.getValue();
      if ((claim.isTextual() || claim.isIntegralNumber()) && hasOwnSegment(claim.asText())) {
        segments.put(property.getKey(), Keys.encodeSegment(claim.asText()));
      }
    }
    Date expiry = claims.getExpirationTime();
    return new VerifiedJwt(
        claims.getSubject(),
        Map.copyOf(segments),
        expiry == null ? 0 : expiry.toInstant().toEpochMilli());
  }

  /** UTF-8 encodes a lone surrogate as {@code ?}, and decodes every invalid byte as U+FFFD. */
  private static boolean hasOwnSegment(String text) {
    return !Set.of("", ".", "..").contains(text)
        && text.codePoints()
            .noneMatch(code -> code == 0xFFFD || Character.getType(code) == Character.SURROGATE);
  }

  private static ProblemException createRejection(String reason) {
    return new Problem(
            HttpResponseStatus.UNAUTHORIZED, "invalid_token", "the JWT is rejected: " + reason)
        .toException();
  }
}
