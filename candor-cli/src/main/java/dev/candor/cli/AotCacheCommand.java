package dev.candor.cli;

import dev.candor.cli.cluster.ControlServer;
import dev.candor.cli.cluster.Supervisor;
import dev.candor.cli.node.ScratchCluster;
import dev.candor.cli.node.WarmUp;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The training runs for the JVM's class caches, which {@code bin/candor} records: one of the
 * everyday commands, and one of nodes under load.
 */
@Command(
    name = "aot-cache",
    description =
        "Create the JVM cache that speeds up every start. Run it after installing or changing the JDK.")
final class AotCacheCommand implements Callable<Integer> {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(3);

  @Option(names = "--nodes", hidden = true)
  boolean trainsNodes;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (trainsNodes) {
      runCommand("edge", "--help");
      runCommand("origin", "--help");
      try (var cluster = new ScratchCluster(true, 3)) {
        System.out.println("Served " + WarmUp.sendLoad(cluster, LOAD_DURATION) + " requests");
      }
      return 0;
    }
    runCommand("--help");
    runCommands(false);
    runCommands(true);
    return 0;
  }

  private static void runCommands(boolean secure) throws IOException {
    try (var cluster = new ScratchCluster(secure, 1);
        var _ = ControlServer.start(cluster.getDirectory(), new Supervisor(List.of()))) {
      runCommand(
          "cluster", "link", "a", "b", "--delay=1ms", "--data-dir=" + cluster.getDirectory());
      String origin = "--url=" + cluster.listReplicaUrls(0).getFirst();
      String edge = "--url=" + cluster.listEdgeUrls(Ports.HTTP_OFFSET).getFirst();
      String admin = "--url=" + cluster.listEdgeUrls(Ports.ADMIN_OFFSET).getFirst();
      String caFile = "--ca-file=" + cluster.getCredentials().getCaFile();
      String tokenFile = "--token-file=" + cluster.getCredentials().getTokenFile();
      runCommand("put", "/a", "1", "--json", origin, caFile, tokenFile);
      runCommand("get", "/a", edge, caFile);
      runCommand("get", "/a", "/b", "--json", edge, caFile);
      runCommand("status", admin, caFile, tokenFile);
      runCommand("explain", "/a", admin, caFile, tokenFile);
    }
  }

  /** Ignores the exit code: a command that fails has still loaded its classes. */
  private static void runCommand(String... arguments) {
    var _ = Main.createCommandLine(arguments[0]).execute(arguments);
  }
}
