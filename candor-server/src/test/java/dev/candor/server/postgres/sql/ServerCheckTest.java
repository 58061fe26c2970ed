package dev.candor.server.postgres.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerCheckTest {
  @ParameterizedTest
  @CsvSource({"140017, 14.18", "150012, 15.13", "160008, 16.9", "170004, 17.5"})
  void lastMinorVersionThatLosesChangesIsRefused(int versionNumber, String expectedVersion) {
    assertThat(ServerCheck.findVersionError(versionNumber).fix()).contains(expectedVersion);
    assertThat(ServerCheck.findVersionError(versionNumber + 1)).isNull();
  }
}
