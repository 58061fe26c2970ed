package dev.candor.server.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerCheckTest {
  @Test
  void version14IsRefused() {
    assertThat(ServerCheck.findVersionError(140_022).detail())
        .contains("PostgreSQL 14", "15 or later");
  }

  @ParameterizedTest
  @CsvSource({"150012, 15.13", "160008, 16.9", "170004, 17.5"})
  void lastMinorVersionThatLosesChangesIsRefused(int versionNumber, String expectedVersion) {
    assertThat(ServerCheck.findVersionError(versionNumber).fix()).contains(expectedVersion);
    assertThat(ServerCheck.findVersionError(versionNumber + 1)).isNull();
  }
}
