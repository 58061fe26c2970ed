package dev.candor.cli.bench;

import dev.candor.cli.cluster.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToIntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code candor fleet}. */
@Command(
    name = "fleet",
    description = "Run a benchmark cluster on many machines.",
    subcommands = {FleetCommand.Init.class, FleetUpCommand.class, FleetRunCommand.class})
public final class FleetCommand {
  private final ToIntFunction<String[]> commandRunner;

  /** Creates the command. {@code commandRunner} runs any {@code candor} command in this JVM. */
  public FleetCommand(ToIntFunction<String[]> commandRunner) {
    this.commandRunner = commandRunner;
  }

  int execute(String[] arguments) {
    return commandRunner.applyAsInt(arguments);
  }

  @Command(
      name = "init",
      description = "Create DIR/credentials, which every machine needs a copy of.")
  static final class Init implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "The parent of the new directory.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
      ClusterCredentials credentials = new ClusterCredentials(directory);
      credentials.createFiles(List.of("localhost"));
      System.out.println(credentials.getCaFile().getParent());
      return 0;
    }
  }
}
