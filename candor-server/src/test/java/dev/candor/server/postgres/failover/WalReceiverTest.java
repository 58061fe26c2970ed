package dev.candor.server.postgres.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WalReceiverTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "port=1 application_name=my name fallback_application_name=x | my name",
        "port=1 fallback_application_name=x sslmode=prefer | default",
        "application_name=c host=db | c",
        "application_name=b application_name = 'c' | c",
        "postgresql://db/?application_name=c&user=u | c",
        "postgresql://db/?application_name=c%20d |",
        "host=db application_name='my name' |"
      })
  void receiverHasItsExactNameOrNone(String conninfo, String expectedName) {
    assertThat(WalReceiver.parseName(conninfo, "default")).isEqualTo(expectedName);
  }

  /** The receiver is at 10.0.0.1:5433, and the primary at db:5432. */
  @ParameterizedTest
  @CsvSource({
    "db, 5432, 10.0.0.1, true",
    "db, 5432, 10.0.0.2, true",
    "alias, 5433, 10.0.0.1, true",
    "unlisted, 5433, 10.0.0.2, false",
    "10.0.0.1, 5432, 10.0.0.1, false",
    "127.0.0.1, 5432, 10.0.0.1, false"
  })
  void upstreamIsListedOnlyIfTheReceiverCannotCascadeFromTheSender(
      String senderHost, int senderPort, String senderAddress, boolean isListed) {
    assertThat(
            new WalReceiver("a", "10.0.0.1", 5433, senderHost, senderPort, "")
                .hasListedUpstream(
                    Set.of("db:5432", "127.0.0.1:5432"),
                    List.of(new WalSender("1", "a", senderAddress, "", 1, 1))))
        .isEqualTo(isListed);
  }

  @ParameterizedTest
  @CsvSource({"localhost, 5432, true", "alias, 5433, false"})
  void loopbackAddressProvesNoUpstream(String senderHost, int senderPort, boolean isListed) {
    assertThat(
            new WalReceiver("a", "127.0.0.1", 5433, senderHost, senderPort, "")
                .hasListedUpstream(
                    Set.of("127.0.0.1:5432"),
                    List.of(new WalSender("1", "a", "127.0.0.1", "", 1, 1))))
        .isEqualTo(isListed);
  }
}
