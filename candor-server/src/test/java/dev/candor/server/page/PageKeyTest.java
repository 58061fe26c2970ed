package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.access.AccessControl;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cache keys of one request at two edges of a region whose settings differ. */
class PageKeyTest {
  @Test
  void keyHasTheSchemeOfTheClientPort() {
    assertThat(createKey("http: {certificate_file: a.crt, key_file: a.key}", "www.test"))
        .isNotEqualTo(createKey("", "www.test"));
  }

  @Test
  void keyHasTheEdgesOwnPortUnlessTheHostIsLoopback() {
    assertThat(createKey("listen: {http_port: 8001}", "www.test:8001"))
        .isNotEqualTo(createKey("listen: {http_port: 8002}", "www.test:8002"));
    assertThat(createKey("listen: {http_port: 8001}", "127.0.0.1:8001"))
        .isEqualTo(createKey("listen: {http_port: 8002}", "127.0.0.1:8002"));
  }

  @Test
  void keyHasTheIssuerAndAudienceOfThePrincipal() {
    assertThat(
            List.of("issuer: a, audience: b", "issuer: c, audience: b", "issuer: a, audience: c"))
        .map(
            settings -> createKey("access: {jwt: {jwks_file: keys, " + settings + "}}", "www.test"))
        .doesNotHaveDuplicates();
  }

  private static String createKey(String settings, String host) {
    NodeConfig config =
        ConfigLoader.parse(
            "routes: [{path: /**, access: jwt, upstream: 'http://localhost:1'}]\n" + settings);
    return new PageRouter(config, AccessControl.OPEN)
        .createKey(config.routes().getFirst(), "/page", "sub#7", null, host);
  }
}
