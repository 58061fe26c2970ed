package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Address;
import dev.candor.core.origin.OriginMessage.HostsReport;
import dev.candor.server.config.ConfigLoader;
import dev.candor.server.config.PostgresConfig;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostAgreementTest {
  private static final Address PEER = new Address("10.0.0.2", 7000);

  private PostgresConfig applied;

  @Test
  void hostThatOnlyAnotherReplicaListsAppliesUntilThatReplicaIsSilent() {
    HostAgreement agreement = createAgreement("[standby, archive]");

    agreement.recordReport(
        PEER, new HostsReport(List.of("first", "second"), List.of("archive")), 0);

    assertThat(applied.shards()).containsExactly("jdbc:postgresql://first,second/db?user=candor");
    assertThat(applied.ignoredStandbys()).containsExactly("archive");
    assertThat(agreement.findProblem()).contains("10.0.0.2", "second", "SIGHUP");

    agreement.sendReports(_ -> {}, TimeUnit.SECONDS.toNanos(6));

    assertThat(applied.shards()).containsExactly("jdbc:postgresql://first/db?user=candor");
    assertThat(applied.ignoredStandbys()).containsExactly("standby", "archive");
    assertThat(agreement.findProblem()).isNull();
  }

  @Test
  void wildcardIgnoresOnlyWhatTheOtherReplicaIgnores() {
    createAgreement("['*']")
        .recordReport(PEER, new HostsReport(List.of("first"), List.of("archive")), 0);
    assertThat(applied.ignoredStandbys()).containsExactly("archive");

    createAgreement("[archive]")
        .recordReport(PEER, new HostsReport(List.of("first"), List.of("*")), 0);
    assertThat(applied.ignoredStandbys()).containsExactly("archive");
  }

  @Test
  void hostsOfAReplicaWithoutACommonHostDoNotApply() {
    HostAgreement agreement = createAgreement("[]");

    agreement.recordReport(PEER, new HostsReport(List.of("proxy"), List.of()), 0);

    assertThat(applied.shards()).containsExactly("jdbc:postgresql://first/db?user=candor");
    assertThat(agreement.findProblem()).isNull();
  }

  private HostAgreement createAgreement(String ignoredStandbys) {
    PostgresConfig config =
        ConfigLoader.parse(
                "postgres: {shards: ['jdbc:postgresql://first/db?user=candor'], tables: [], ignored_standbys: %s}"
                    .formatted(ignoredStandbys))
            .postgres();
    return new HostAgreement(config, 0, updated -> applied = updated);
  }
}
