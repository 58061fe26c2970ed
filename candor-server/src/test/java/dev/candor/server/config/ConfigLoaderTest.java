package dev.candor.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.core.node.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigLoaderTest {
  @Test
  void defaultsConnectOneOriginAndOneEdgeOnLoopback() {
    NodeConfig edge = ConfigLoader.parse("");
    NodeConfig origin = ConfigLoader.parse("role: origin");

    assertThat(edge.isLoopbackOnly() && origin.isLoopbackOnly()).isTrue();
    assertThat(edge.toTopology().origins()).containsExactly(List.of(origin.getAdvertisedAddress()));
    assertThat(origin.getHttpBindAddress().getPort()).isEqualTo(7401);
    assertThat(edge.getHttpBindAddress().getPort()).isEqualTo(7501);
  }

  @Test
  void flagsOverrideVariablesWhichOverrideTheFile() {
    NodeConfig config =
        new ConfigLoader()
            .addYaml("name: file\nregion: file\nlisten: {mesh_port: 9000}", "candor.yaml")
            .addEnvironment(
                Map.of(
                    "CANDOR_NAME",
                    "variable",
                    "CANDOR_REGION",
                    "variable",
                    "CANDOR_LISTEN_HTTP_PORT",
                    "80",
                    "CANDOR_SEEDS",
                    "a, [::1]:9"))
            .set("name", "flag", "--name")
            .load();

    assertThat(config.name()).isEqualTo("flag");
    assertThat(config.region()).isEqualTo("variable");
    assertThat(config.getMeshBindAddress().getPort()).isEqualTo(9000);
    assertThat(config.getHttpBindAddress().getPort()).isEqualTo(80);
    assertThat(config.seeds()).containsExactly(new Address("a", 7500), new Address("::1", 9));
  }

  @Test
  void readsByteOrderMarksAndCarriageReturns() {
    assertThat(ConfigLoader.parse("\uFEFFregion: eu\r\n\r\nedge:\r\n  cache_size: 1.5 GiB\r\n"))
        .isEqualTo(ConfigLoader.parse("{region: eu, edge: {cache_size: 1536MiB}}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"no", "010", "1.10", "1e3"})
  void keepsTextThatResemblesAnotherType(String region) {
    assertThat(ConfigLoader.parse("region: " + region).region()).isEqualTo(region);
  }

  @Test
  void acceptsShortAndLongFormsOfReplicas() {
    NodeConfig config =
        ConfigLoader.parse(
            "shards:\n- a:8000\n- [b, c, {host: d, http_port: 443, url: 'https://d.example'}]");

    assertThat(config.getOriginUrl(0, config.toReplicaSet(0).findByIndex(0)))
        .hasToString("http://a:8001");
    assertThat(config.getOriginUrl(1, config.toReplicaSet(1).findByIndex(2)))
        .hasToString("https://d.example");
    assertThat(config.shards().get(1).get(1).getReplicationAddress())
        .isEqualTo(new Address("c", 7403));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      region: eu;regoin: us                  | 2: regoin: unknown setting
      listen:;  host: a;  mesh_port: many    | 3: listen.mesh_port: expected an integer
      listen:;  http_port: 70000             | 2: listen.http_port: port 70000 is not from 1
      admin:;  drain_delay: 5                | 2: admin.drain_delay: expected a non-negative number with a unit
      edge: 7                                | 1: edge: expected a mapping
      shards:;- a;- [b, c]                   | 3: shards[1]: must list 1, 3 or 5 replicas
      shards:;- a;- a                        | 3: shards[1]: a:7400 is listed twice
      seeds:;- a;- http://b                  | 3: seeds[1]: expected HOST or HOST:PORT
      routes:;- path: /a/**                  | 2: routes[0].access: is required
      routes:;- path: /a;  access: open      | 3: routes[0].access: expected one of [public, jwt]
      region: eu;region: us                  | 2: invalid YAML: Duplicate field 'region'
      listen:;  host: a; mesh_port: 1        | 3: invalid YAML
      name: &a x;region: *a                  | 2: YAML aliases are not supported
      name: a;---;name: b                    | 3: expected one YAML document
      """)
  void errorsNameTheLineAndTheSetting(String lines, String expected) {
    assertThatThrownBy(
            () -> new ConfigLoader().addYaml(lines.replace(';', '\n'), "candor.yaml").load())
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("candor.yaml:" + expected);
  }

  @Test
  void errorsNameTheVariableThatOverrodeTheFile() {
    ConfigLoader loader =
        new ConfigLoader()
            .addYaml("seeds: [a]", "candor.yaml")
            .addEnvironment(Map.of("CANDOR_SEEDS", "a:0"));

    assertThatThrownBy(loader::load).hasMessageStartingWith("CANDOR_SEEDS: seeds[0]: port 0");
  }
}
