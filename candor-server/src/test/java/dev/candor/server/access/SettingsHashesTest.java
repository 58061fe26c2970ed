package dev.candor.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import dev.candor.server.config.ConfigLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsHashesTest {
  @TempDir Path directory;

  @Test
  void addressOfAnUpstreamChangesOnlyItsOwnHash() {
    SettingsHashes eu = hashSettings("routes: [{path: /a, access: public, upstream: 'http://eu'}]");
    SettingsHashes us = hashSettings("routes: [{path: /a, access: public, upstream: 'http://us'}]");

    assertThat(us.routesHash()).isEqualTo(eu.routesHash());
    assertThat(us.upstreamsHash()).isNotEqualTo(eu.upstreamsHash());
    assertThat(
            Stream.of(
                "{path: /a, access: public, upstream: 'http://eu'}",
                "{path: /a, access: public}",
                "{path: /b, access: public}",
                "{path: /b, access: public, cors_origins: ['*']}"))
        .map(route -> hashSettings("routes: [" + route + "]").routesHash())
        .doesNotHaveDuplicates();
  }

  @Test
  void accessHashCoversThePublicKeysButNoPathOrSecret() throws IOException, JOSEException {
    JWK first = new ECKeyGenerator(Curve.P_256).keyID("a").generate();
    JWK second = new ECKeyGenerator(Curve.P_256).keyID("a").generate();
    var secrets = new OctetSequenceKeyGenerator(256).keyID("s");

    assertThat(hashAccess("api", first, secrets.generate()))
        .isEqualTo(hashAccess("api", secrets.generate(), first));
    assertThat(
            List.of(
                hashAccess("api", first),
                hashAccess("api", second),
                hashAccess("other", first),
                hashSettings("access: {allow_anonymous: true}").accessHash(),
                hashSettings("access: {allow_anonymous: false}").accessHash()))
        .doesNotHaveDuplicates();
  }

  private int hashAccess(String audience, JWK... keys) throws IOException {
    Path file = Files.createTempFile(directory, "keys", ".json");
    Files.writeString(file, new JWKSet(List.of(keys)).toString(false));
    return hashSettings(
            "access: {jwt: {jwks_file: '%s', issuer: i, audience: %s}}".formatted(file, audience))
        .accessHash();
  }

  private static SettingsHashes hashSettings(String settings) {
    try (AccessControl access = AccessControl.create(ConfigLoader.parse(settings))) {
      return access.getHashes();
    }
  }
}
