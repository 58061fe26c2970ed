package dev.candor.cli.auditor;

import picocli.CommandLine.Command;

/** {@code candor audit}. */
@Command(
    name = "audit",
    description = "Check the promises continuously, as a client of a running cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {AuditRunCommand.class, AuditReportCommand.class})
public final class AuditCommand {}
