package dev.candor.cli.auditor;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flag that both audit commands have. */
final class AuditDirectoryOption {
  @Option(
      names = "--audit-dir",
      paramLabel = "DIR",
      description = "The directory of the auditor's records (default: candor-audit).")
  Path path = Path.of("candor-audit");
}
