package dev.candor.server.config;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The issuer of readers' JWTs.
 *
 * @param jwksFile the verification keys, as a JWK Set (RFC 7517)
 * @param issuer the required {@code iss} claim
 * @param audience the value that the {@code aud} claim must contain, or that {@code client_id} must
 *     equal in a JWT without {@code aud}
 * @param cookie the name of a cookie that may carry the JWT of a read
 */
public record JwtConfig(Path jwksFile, String issuer, String audience, @Nullable String cookie) {
  public JwtConfig {
    ConfigException.require(
        cookie == null || cookie.matches("[\\w!#$%&'*+.^`|~-]+"),
        "cookie",
        "'" + cookie + "' is not a cookie name");
  }
}
