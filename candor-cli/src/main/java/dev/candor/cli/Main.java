package dev.candor.cli;

import dev.candor.cli.auditor.AuditCommand;
import dev.candor.cli.bench.BenchCommand;
import dev.candor.cli.bench.DemoCommand;
import dev.candor.cli.bench.FleetCommand;
import dev.candor.cli.certs.CertsCommand;
import dev.candor.cli.cluster.ClusterCommand;
import dev.candor.cli.node.ConfigCommand;
import dev.candor.cli.node.EdgeCommand;
import dev.candor.cli.node.OriginCommand;
import dev.candor.cli.postgres.PostgresCommand;
import dev.candor.cli.request.DeleteCommand;
import dev.candor.cli.request.ExplainCommand;
import dev.candor.cli.request.GetCommand;
import dev.candor.cli.request.PurgeCommand;
import dev.candor.cli.request.PutCommand;
import dev.candor.cli.request.StatusCommand;
import dev.candor.cli.store.ShardCommand;
import dev.candor.cli.store.StoreCommand;
import dev.candor.cli.support.Converters;
import dev.candor.cli.support.Failures;
import dev.candor.simulator.SimulateCommand;
import java.util.List;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/**
 * The {@code candor} command. It exits with 0 on success, 1 on failure and 2 on invalid flags or
 * settings.
 */
@Command(
    name = "candor",
    description = "A mesh that keeps edge caches fresh and causally ordered.",
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  /** Suppliers, because building the model of a command costs more than running most of them. */
  private static final List<Subcommand> SUBCOMMANDS =
      List.of(
          new Subcommand("origin", () -> new OriginCommand()),
          new Subcommand("edge", () -> new EdgeCommand()),
          new Subcommand("cluster", () -> new ClusterCommand()),
          new Subcommand("get", () -> new GetCommand()),
          new Subcommand("put", () -> new PutCommand()),
          new Subcommand("delete", () -> new DeleteCommand()),
          new Subcommand("purge", () -> new PurgeCommand()),
          new Subcommand("status", () -> new StatusCommand()),
          new Subcommand("explain", () -> new ExplainCommand()),
          new Subcommand("audit", () -> new AuditCommand()),
          new Subcommand("config", () -> new ConfigCommand()),
          new Subcommand("certs", () -> new CertsCommand()),
          new Subcommand("store", () -> new StoreCommand()),
          new Subcommand("shard", () -> new ShardCommand()),
          new Subcommand("postgres", () -> new PostgresCommand()),
          new Subcommand("demo", () -> new DemoCommand()),
          new Subcommand("bench", () -> new BenchCommand()),
          new Subcommand("fleet", () -> new FleetCommand(Main::execute)),
          new Subcommand("check", () -> new CheckCommand()),
          new Subcommand("simulate", () -> new SimulateCommand()),
          new Subcommand("aot-cache", () -> new AotCacheCommand()));

  private record Subcommand(String name, Supplier<Object> factory) {}

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    // Otherwise picocli loads classes that no flag uses, and opens every jar in search of Groovy
    // and Jansi.
    System.setProperty("picocli.converters.excludes", "java\\.(sql|time)\\..*");
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.ansi", "false");
    System.exit(execute(arguments));
  }

  private static int execute(String[] arguments) {
    for (int index = 0; index < arguments.length; index++) {
      // The JVM substitutes this character for bytes that the locale cannot decode.
      if (arguments[index].indexOf('\uFFFD') >= 0) {
        System.err.printf(
            "candor: argument %d is not text in this locale; use a UTF-8 locale such as"
                + " LC_ALL=C.UTF-8, percent-encode a key, or pass a value with --file%n",
            index + 1);
        return CommandLine.ExitCode.USAGE;
      }
    }
    int exitCode = createCommandLine(arguments.length == 0 ? "" : arguments[0]).execute(arguments);
    if (System.out.checkError()) {
      System.err.println("candor: the command ran, but writing to standard output failed");
      return CommandLine.ExitCode.SOFTWARE;
    }
    return exitCode;
  }

  /** Registers only the subcommand {@code name}, or all of them if none has that name. */
  public static CommandLine createCommandLine(String name) {
    CommandLine commandLine = new CommandLine(new Main());
    commandLine
        .getCommandSpec()
        .version("candor " + Main.class.getPackage().getImplementationVersion());
    List<Subcommand> named =
        SUBCOMMANDS.stream().filter(subcommand -> subcommand.name().equals(name)).toList();
    for (Subcommand subcommand : named.isEmpty() ? SUBCOMMANDS : named) {
      commandLine.addSubcommand(subcommand.name(), subcommand.factory().get());
    }
    return Converters.register(commandLine)
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Main::executeParsed)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(30)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler((failure, _, _) -> reportFailure(failure));
  }

  /** A key, value or tag that resembles --help must not let a command succeed without running. */
  private static int executeParsed(CommandLine.ParseResult parsed) {
    CommandLine command = parsed.asCommandLineList().getLast();
    CommandLine.ParseResult arguments = command.getParseResult();
    if (command.isUsageHelpRequested()
        && !(arguments.matchedPositionals().isEmpty() && arguments.unmatched().isEmpty())) {
      throw new ParameterException(
          command,
          "-h and --help take no arguments; put -- before the arguments if one starts with -");
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static int reportUsageError(ParameterException error) {
    System.err.println("candor: " + error.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(error, System.err);
    if (error.getCommandLine().getSubcommands().isEmpty()) {
      System.err.println(
          "See '" + error.getCommandLine().getCommandSpec().qualifiedName() + " --help'.");
    } else {
      error.getCommandLine().usage(System.err);
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception failure) {
    System.err.println("candor: " + Failures.describe(failure));
    if (!Failures.isExpected(failure)) {
      failure.printStackTrace();
    }
    return failure instanceof IllegalArgumentException
        ? CommandLine.ExitCode.USAGE
        : CommandLine.ExitCode.SOFTWARE;
  }
}
