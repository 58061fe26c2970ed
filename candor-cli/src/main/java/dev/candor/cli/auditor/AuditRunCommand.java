package dev.candor.cli.auditor;

import dev.candor.cli.request.TargetOptions;
import dev.candor.cli.support.Foreground;
import dev.candor.client.Keys;
import dev.candor.server.config.ConfigException;
import dev.candor.server.config.Ports;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor audit run}. */
@Command(
    name = "run",
    description = {
      "Write canary keys, read them at a rotating sample of edges, and check the answers.",
      "--url names origins, and the token must be a write token."
    })
final class AuditRunCommand implements Callable<Integer> {
  private static final int MAX_SAMPLE_SIZE = 1_000;
  private static final int DEFAULT_METRICS_PORT = 7602;

  @Mixin AuditDirectoryOption directory = new AuditDirectoryOption();
  @Mixin EdgeOptions edges = new EdgeOptions();

  @Option(
      names = "--prefix",
      paramLabel = "PATH",
      description = "The path above the canary keys (default: /candor-audit).")
  String prefix = "/candor-audit";

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "The mean number of edges in each round of 2 s (default: 32).")
  int sampleSize = 32;

  @Option(
      names = "--metrics-address",
      paramLabel = "HOST[:PORT]",
      description = "Serve Prometheus metrics there, over plain HTTP (default port: 7602).")
  @Nullable String metricsAddress;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Stop after this long, and report on the run (default: run until a signal).")
  @Nullable Duration duration;

  @Mixin TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws Exception {
    ConfigException.requireRange(sampleSize, 1, MAX_SAMPLE_SIZE, "--sample");
    String parent = Keys.normalize(prefix).replaceAll("/+$", "");
    ConfigException.require(
        !Keys.isReserved(parent + "/"), "--prefix", Keys.RESERVED_PREFIX + " is reserved");
    EdgeList edgeList = new EdgeList(() -> edges.readEdges(target.getDataDirectory()));
    try (AuditMetrics metrics = new AuditMetrics();
        AuditLog log = AuditLog.open(directory.path);
        CanaryClient client = new CanaryClient(target)) {
      if (metricsAddress != null) {
        metrics.startServer(Ports.parseAddress(metricsAddress, DEFAULT_METRICS_PORT));
      }
      CanaryKeys keys =
          CanaryKeys.create(parent + "/" + log.getKeySetName() + "/", client::writeProbe);
      Auditor auditor = new Auditor(client, keys, edgeList, sampleSize, log, metrics);
      Instant start = Instant.now();
      // Each record is durable once its round has ended, so a signal needs no cleanup.
      AuditReport report =
          new Foreground(() -> {})
              .callUntilSignal(
                  () -> {
                    auditor.runRounds(duration);
                    return ReportReader.readReport(directory.path, start, Instant.now());
                  });
      target.printResult(report, report.format());
      return report.getExitCode();
    }
  }
}
