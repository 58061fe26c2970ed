package dev.candor.cli.bench;

import dev.candor.server.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that Candor's load scenarios share with the NATS baseline. */
final class LoadOptions {
  @Option(
      names = "--keys",
      paramLabel = "N",
      description = "Keys; a Candor cluster stores missing ones first (default: 100000).")
  int keyCount = 100_000;

  @Option(
      names = "--writes",
      paramLabel = "N",
      description = "Writes a second over all workers (default: 2000).")
  double writesPerSecond = 2000;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      description = "Load before the measurement (default: 10s).")
  Duration warmUp = Duration.ofSeconds(10);

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write the JSON report to FILE.")
  @Nullable Path outputFile;

  /** Runs before the load, so that an invalid {@code --output} does not lose a measurement. */
  void createOutputDirectory() throws IOException {
    if (outputFile != null) {
      Files.createDirectories(Objects.requireNonNull(outputFile.toAbsolutePath().getParent()));
    }
  }

  /** Writes {@code report} to {@code --output}, if that is given. */
  void saveReport(Object report) throws IOException {
    if (outputFile != null) {
      Files.writeString(outputFile, formatJson(report));
    }
  }

  static String formatJson(Object report) throws IOException {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n";
  }
}
