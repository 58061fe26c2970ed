package dev.candor.server.access;

import com.dynatrace.hash4j.hashing.Hashing;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import dev.candor.server.config.AccessConfig;
import dev.candor.server.config.JwtConfig;
import dev.candor.server.config.RouteConfig;
import java.net.URI;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Hashes of the settings on which edges must agree. They omit the paths of files, which may differ
 * between hosts, and every secret, because {@code /metrics} shows them without a token.
 *
 * @param routesHash covers the routes without their upstreams' addresses
 * @param upstreamsHash covers those addresses
 * @param accessHash covers {@code access} and the keys of its JWK Set
 */
public record SettingsHashes(int routesHash, int upstreamsHash, int accessHash) {
  static int hashRoutes(List<RouteConfig> routes) {
    return hashLines(routes.stream().map(SettingsHashes::formatWithoutAddress));
  }

  static int hashUpstreams(List<RouteConfig> routes) {
    return hashLines(routes.stream().map(RouteConfig::upstream));
  }

  static int hashAccess(AccessConfig access) {
    JwtConfig jwt = access.jwt();
    return hashLines(
        Stream.concat(
            Stream.of(
                access.allowAnonymous(),
                access.writeTokenFile() != null,
                access.adminTokenFile() != null),
            jwt == null ? Stream.empty() : Stream.of(jwt.issuer(), jwt.audience(), jwt.cookie())));
  }

  /** A symmetric key has no public part, so only its ID counts. */
  static int hashKeys(JWKSet keys) {
    return hashLines(keys.getKeys().stream().map(SettingsHashes::formatPublicPart).sorted());
  }

  private static String formatPublicPart(JWK key) {
    JWK publicKey = key.toPublicJWK();
    return key.getKeyID() + (publicKey == null ? "" : new TreeMap<>(publicKey.getRequiredParams()));
  }

  private static String formatWithoutAddress(RouteConfig route) {
    URI upstream = route.upstream();
    return upstream == null
        ? route.toString()
        : route.toString().replace(upstream.toString(), upstream.getRawPath());
  }

  private static int hashLines(Stream<?> values) {
    return Hashing.komihash5_0()
        .hashCharsToInt(values.map(String::valueOf).collect(Collectors.joining("\n")));
  }
}
