package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the commands of docs/tutorial.md, each of which must print the lines that follow it. */
class TutorialIT {
  private static final String SEPARATOR = "--- next command ---";

  private record Command(String text, List<String> expectedOutput) {}

  @Test
  void everyCommandPrintsItsOutput() throws IOException {
    Browser.findProgram("curl");
    Browser.findProgram("jq");
    List<Command> commands = parseCommands(Path.of("../docs/tutorial.md"));
    // The traps end the cluster if a command fails or never ends.
    var script =
        new StringBuilder(
            "set -e; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT; trap exit TERM\n");
    commands.forEach(command -> script.append(command.text + "\necho '" + SEPARATOR + "'\n"));
    ProcessBuilder builder =
        Candor.createProcessBuilder(List.of())
            .command("timeout", "170", "bash", "-c", script.toString())
            .directory(Path.of("..").toFile());
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      builder.environment().put("PORT", Integer.toString(socket.getLocalPort()));
    }

    Candor.Result result = Candor.run(builder);

    assertThat(result.exitCode()).as(result.toString()).isZero();
    String[] outputs = result.stdout().split(SEPARATOR, -1);
    assertThat(commands).anyMatch(command -> !command.expectedOutput.isEmpty());
    for (int index = 0; index < commands.size(); index++) {
      for (String line : commands.get(index).expectedOutput) {
        assertThat(outputs[index]).as(commands.get(index).text).contains(line);
      }
    }
  }

  private static List<Command> parseCommands(Path page) throws IOException {
    List<Command> commands = new ArrayList<>();
    boolean isInBlock = false;
    for (String line : Files.readAllLines(page)) {
      if (line.startsWith("```")) {
        isInBlock = !isInBlock;
      } else if (isInBlock && line.startsWith("$ ")) {
        commands.add(new Command(line.substring(2), new ArrayList<>()));
      } else if (isInBlock) {
        commands.getLast().expectedOutput.add(line);
      }
    }
    return commands;
  }
}
