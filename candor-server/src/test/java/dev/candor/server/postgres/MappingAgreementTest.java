package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.origin.MemoryStore;
import dev.candor.core.origin.Mutations;
import dev.candor.core.origin.OriginMessage;
import dev.candor.core.origin.StoreKeys;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.NodeConfig;
import dev.candor.server.postgres.failover.Members;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappingAgreementTest {
  private static final String PRICES = "{table: prices, key: '/prices/{id}'}";
  private static final String USERS = "{table: users, key: '/users/{id}', columns: [id, name]}";
  private static final Address PEER = new Address("127.0.0.1", 7110);

  private final MemoryStore store = new MemoryStore();

  @BeforeEach
  void storeMapping() {
    Mutations mutations = new Mutations();
    mutations.put(
        StoreKeys.forSourcePosition(),
        new Checkpoint(
                new Checkpoint.Source("system", 1, 1),
                List.of("/prices/{id}", "/users/{id}"),
                List.of(),
                createReport(PRICES + ", " + USERS).fingerprint(),
                Map.of(),
                Members.NONE,
                null)
            .encode());
    store.apply(mutations);
  }

  @Test
  void storedTablesInAnotherOrderNeedNoOtherReplica() {
    assertThat(
            createAgreement(parseConfig(USERS + ", " + PRICES)).findConflict(store.openSnapshot()))
        .isNull();
  }

  @Test
  void storedTablesYieldToAMajorityWithOthers() {
    var agreement = createAgreement(parseConfig(PRICES + ", " + USERS));
    assertThat(agreement.recordReport(PEER, createReport(PRICES), 0)).isFalse();
    assertThat(agreement.recordReport(new Address("127.0.0.1", 7120), createReport(PRICES), 0))
        .isTrue();
    assertThat(agreement.findConflict(store.openSnapshot())).contains("no majority");
  }

  @Test
  void storedTablesLeadAgainOnceTheOthersConflictWithTheStore() {
    var agreement = createAgreement(parseConfig(PRICES + ", " + USERS));
    agreement.recordReport(PEER, createReport(PRICES), 0);
    agreement.recordReport(new Address("127.0.0.1", 7120), createReport(PRICES), 0);
    assertThat(agreement.findConflict(store.openSnapshot())).isNotNull();

    assertThat(agreement.recordReport(PEER, new OriginMessage.MappingReport(0), 1)).isTrue();
    assertThat(agreement.findConflict(store.openSnapshot())).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PRICES,
        PRICES + ", {table: users, key: '/users/{id}'}",
        PRICES + ", " + USERS + ", {table: added, key: '/added/{id}'}"
      })
  void changedTablesNeedAMajority(String tables) {
    var agreement = createAgreement(parseConfig(tables));
    assertThat(agreement.findConflict(store.openSnapshot())).contains("no majority");
    agreement.recordReport(PEER, createReport(tables), 0);
    assertThat(agreement.findConflict(store.openSnapshot())).isNull();
    agreement.recordReport(PEER, createReport(PRICES + ", " + USERS), 1);
    assertThat(agreement.findConflict(store.openSnapshot())).contains("no majority");
  }

  @Test
  void tableOfAnotherShardConflictsWithAnHttpKey() {
    MemoryStore httpStore = createHttpStore();

    assertThat(createAgreement(parseOtherShardConfig(1)).findConflict(httpStore.openSnapshot()))
        .contains("from an HTTP write");
  }

  @Test
  void earlierReleasesStoreWithSuchAKeyOpensUntilItsShardFollowsTheTable() {
    MemoryStore httpStore = createHttpStore();
    Mutations mutations = new Mutations();
    mutations.put(
        StoreKeys.forSourcePosition(),
        new Checkpoint(
                new Checkpoint.Source("system", 1, 1),
                List.of(),
                null,
                1,
                Map.of(),
                Members.NONE,
                null)
            .encode());
    httpStore.apply(mutations);

    assertThat(createAgreement(parseOtherShardConfig(1)).findConflict(httpStore.openSnapshot()))
        .isNull();
    assertThat(createAgreement(parseOtherShardConfig(0)).findConflict(httpStore.openSnapshot()))
        .contains("from an HTTP write");
  }

  @Test
  void tableOfAnotherShardChangesTheFingerprint() {
    assertThat(
            new TableMapping(parseOtherShardConfig(1).postgres(), List.of()).computeFingerprint(0))
        .isNotEqualTo(createReport("").fingerprint());
  }

  private static MemoryStore createHttpStore() {
    MemoryStore httpStore = new MemoryStore();
    Mutations mutations = new Mutations();
    mutations.put("v/prices/1".getBytes(StandardCharsets.UTF_8), new byte[] {1, 1, 0, 0});
    httpStore.apply(mutations);
    return httpStore;
  }

  private static NodeConfig parseOtherShardConfig(int tableShard) {
    return ConfigLoader.parse(
        """
        shards: [['127.0.0.1:7100'], ['127.0.0.1:7110']]
        postgres:
          shards: ['jdbc:postgresql://127.0.0.1/a', 'jdbc:postgresql://127.0.0.1/b']
          tables: [{table: prices, key: '/prices/{id}', shards: [%d]}]
        """
            .formatted(tableShard));
  }

  private static OriginMessage.MappingReport createReport(String tables) {
    return new OriginMessage.MappingReport(
        new TableMapping(parseConfig(tables).postgres(), List.of()).computeFingerprint(0));
  }

  private static MappingAgreement createAgreement(NodeConfig config) {
    return new MappingAgreement(config, config.toTopology().replicas());
  }

  private static NodeConfig parseConfig(String tables) {
    return ConfigLoader.parse(
        """
        shards: [['127.0.0.1:7100', '127.0.0.1:7110', '127.0.0.1:7120']]
        postgres: {shards: ['jdbc:postgresql://127.0.0.1/a'], tables: [%s]}
        """
            .formatted(tables));
  }
}
