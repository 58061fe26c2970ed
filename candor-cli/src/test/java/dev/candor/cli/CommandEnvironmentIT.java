package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands whose locale or standard output is unusable. */
class CommandEnvironmentIT {
  @ParameterizedTest
  @ValueSource(strings = {"get", "delete", "purge", "explain", "put --file /dev/null"})
  void rejectsAKeyThatTheLocaleCannotDecode(String command) {
    ProcessBuilder builder = Candor.createProcessBuilder(List.of());
    builder.environment().put("LC_ALL", "C");
    // The shell passes the bytes, whatever the locale of this JVM.
    String script = "exec \"$0\" " + command + " $'/balances/jos\\xc3\\xa9' --data-dir /dev/null";
    Candor.Result result =
        Candor.run(builder.command("bash", "-c", script, builder.command().getFirst()));
    assertThat(result.stderr()).contains("is not text in this locale");
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @Test
  void failsIfItsOutputIsNotWritten() {
    Candor.Result result =
        Candor.run(
            Candor.createProcessBuilder(List.of("--version"))
                .redirectOutput(new File("/dev/full")));
    assertThat(result.stderr()).contains("standard output");
    assertThat(result.exitCode()).isEqualTo(1);
  }
}
