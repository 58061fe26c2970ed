package dev.candor.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.postgres.ConnectedStandbys.Sender;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectedStandbysTest {
  private final ConnectedStandbys standbys = new ConnectedStandbys(List.of());

  @Test
  void reconnectBesideItsDeadConnectionIsOneStandby() {
    standbys.recordSenders(List.of(new Sender(1, "a", 90, 100), new Sender(2, "a", 100, 100)));
    standbys.recordSenders(List.of(new Sender(1, "a", 90, 200), new Sender(2, "a", 200, 200)));

    assertThat(standbys.getExpectedNames()).containsExactly("a");
    assertThat(standbys.findMissingName(150)).isNull();
  }

  @Test
  void twoLiveStandbysWithOneNameMustBothAcknowledge() {
    standbys.recordSenders(List.of(new Sender(1, "a", 100, 100), new Sender(2, "a", 100, 100)));
    standbys.recordSenders(List.of(new Sender(1, "a", 200, 200), new Sender(2, "a", 100, 200)));

    assertThat(standbys.findMissingName(50)).isNull();
    assertThat(standbys.findMissingName(150)).isEqualTo("a");
  }

  @Test
  void renamedStandbyIsForgottenOnceItsOldConnectionHasEnded() {
    standbys.recordSenders(List.of(new Sender(1, "a", 90, 100), new Sender(2, "b", 100, 100)));
    assertThat(standbys.renameStandby("a", "b")).isFalse();
    standbys.recordSenders(List.of(new Sender(2, "b", 200, 200)));

    assertThat(standbys.renameStandby("a", "b")).isTrue();
    assertThat(standbys.getExpectedNames()).containsExactly("b");
  }

  @Test
  void newStandbyDoesNotReplaceADepartedOne() {
    standbys.recordSenders(List.of(new Sender(1, "a", 100, 100)));
    standbys.recordSenders(List.of(new Sender(2, "b", 200, 200)));

    assertThat(standbys.findMissingName(150)).isEqualTo("a");
  }
}
