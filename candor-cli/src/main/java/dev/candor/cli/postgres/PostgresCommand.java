package dev.candor.cli.postgres;

import dev.candor.cli.support.ConfigOptions;
import dev.candor.server.admin.Json;
import dev.candor.server.postgres.DatabaseCheck;
import dev.candor.server.postgres.TableMapping;
import dev.candor.server.postgres.catalog.DdlTrigger;
import dev.candor.server.postgres.sql.Database;
import dev.candor.server.postgres.sql.Finding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor postgres}. */
@Command(
    name = "postgres",
    description = "Work with the PostgreSQL databases that origins follow.",
    subcommands = {PostgresCommand.Check.class, PostgresCommand.Trigger.class})
public final class PostgresCommand {
  private record ShardReport(int shard, String database, List<Finding> findings) {}

  @Command(
      name = "trigger",
      description = "Print the SQL with which a superuser installs Candor's event triggers.")
  static final class Trigger implements Runnable {
    @Override
    public void run() {
      System.out.print(DdlTrigger.INSTALL_SQL);
    }
  }

  @Command(
      name = "check",
      description =
          "Report what each database lacks and the statements that fix it. Changes nothing. Exits with 1 on an error.")
  static final class Check implements Callable<Integer> {
    @Mixin ConfigOptions options = new ConfigOptions();

    @Option(names = "--json", description = "Print JSON for scripts.")
    boolean isJson;

    @Option(names = "--strict", description = "Also exit with 1 on a warning.")
    boolean isStrict;

    @Override
    public Integer call() throws IOException {
      TableMapping mapping = options.createLoader(System.getenv()).loadPostgres(TableMapping.class);
      List<ShardReport> reports = new ArrayList<>();
      for (List<Finding> shardFindings : DatabaseCheck.checkShards(mapping)) {
        int shard = reports.size();
        reports.add(
            new ShardReport(
                shard, new Database(mapping.postgres(), shard).toString(), shardFindings));
      }
      if (isJson) {
        System.out.println(Json.MAPPER.writeValueAsString(Map.of("shards", reports)));
      } else {
        reports.forEach(Check::printReport);
      }
      List<Finding> findings =
          reports.stream().flatMap(report -> report.findings().stream()).toList();
      return (isStrict ? findings : Finding.selectErrors(findings)).isEmpty() ? 0 : 1;
    }

    private static void printReport(ShardReport report) {
      System.out.printf(
          "Shard %d (%s): %s%n",
          report.shard(),
          report.database(),
          Finding.selectErrors(report.findings()).isEmpty() ? "ready" : "NOT READY");
      for (Finding finding : report.findings()) {
        System.out.printf(
            "  %s %s: %s%n%s",
            finding.severity(), finding.cause(), finding.detail(), finding.fix().indent(4));
      }
    }
  }
}
