package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.client.Keys;
import dev.candor.core.node.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static final String SHARDS = "shards: [a, b, c, d, e]\n";
  private static final String ROUTES =
      """
      routes:
        - {path: /accounts/shared/**, access: public}
        - {path: "/accounts/{id}/**", access: public, placement: {modulo: id}}
        - {path: "/markets/{symbol}/*", access: public, placement: {hash: symbol}}
        - {path: /fees/**, access: public, placement: {shard: 3}}
      """;

  private final Topology topology = ConfigLoader.parse(SHARDS + ROUTES).toTopology();

  @ParameterizedTest
  @CsvSource({
    "/fees, 3",
    "/fees/a/b, 3",
    "/accounts/12/balance, 2",
    "/accounts/0012, 2",
    "/accounts/123456789012345678901234/x, 4"
  })
  void followsFixedAndModuloRules(String key, int expectedShard) {
    assertThat(topology.getShard(key)).isEqualTo(expectedShard);
  }

  @ParameterizedTest
  @CsvSource({
    "/markets/BTC/book, BTC",
    "/markets/ETH/price, ETH",
    "/accounts/alice/x, alice",
    "/accounts/shared/7, /accounts/shared/7",
    "/other, /other",
    "/feesx, /feesx"
  })
  void hashesTheSegmentOrElseTheKey(String key, String hashedText) {
    assertThat(topology.getShard(key)).isEqualTo(Keys.getShard(hashedText, 5));
  }

  @Test
  void routeWithoutARuleChangesOnlyIfItCanShadowOne() {
    Placement placement =
        Placement.parseRules(
            2, "default 0 /keys/**\ndefault 0 /orders/old/**\nshard 1 /orders/**\n");

    assertThat(placement.listChangedPrefixes(Placement.parseRules(2, "shard 1 /orders/**\n")))
        .singleElement()
        .asString()
        .startsWith("/orders/old");
  }

  @Test
  void fingerprintCoversOnlyWhatMovesKeys() {
    long fingerprint = computeFingerprint(SHARDS + ROUTES);

    assertThat(computeFingerprint("shards: [a, b, c, d]\n" + ROUTES)).isNotEqualTo(fingerprint);
    assertThat(computeFingerprint(SHARDS + ROUTES.replace("modulo", "hash")))
        .isNotEqualTo(fingerprint);
    assertThat(computeFingerprint(SHARDS + ROUTES.replace("shared", "common")))
        .isNotEqualTo(fingerprint);
    assertThat(
            computeFingerprint(
                "shards: [v, w, x, y, z]\n" + ROUTES + "  - {path: /**, access: public}"))
        .isEqualTo(fingerprint);
    assertThat(computeFingerprint(SHARDS + ROUTES.replace("symbol", "pair")))
        .isEqualTo(fingerprint);
  }

  @Test
  void refusesRulesThatNameNoShardOrSegment() {
    assertThatThrownBy(() -> ConfigLoader.parse(SHARDS + ROUTES.replace("shard: 3", "shard: 5")))
        .hasMessageContaining(":6: routes[3].placement.shard: must be from 0 to 4");
    assertThatThrownBy(
            () -> ConfigLoader.parse(SHARDS + ROUTES.replace("modulo: id", "modulo: user")))
        .hasMessageContaining("has no segment {user}");
  }

  private static long computeFingerprint(String yaml) {
    return ConfigLoader.parse(yaml).computePlacementFingerprint();
  }
}
