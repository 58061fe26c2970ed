package dev.candor.cli.request;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.server.admin.Json;
import dev.candor.server.status.ClusterReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code candor status}. */
@Command(
    name = "status",
    description =
        "Say whether the cluster is healthy, and list its worst regions, shards and edges.")
public final class StatusCommand implements Callable<Integer> {
  @Option(names = "--all", description = "List every row, not only the worst 20 of each table.")
  boolean showsAll;

  @Mixin TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode document = new AdminClient(target).fetchDocument("/cluster");
    target.printResult(
        document,
        new StatusText(Json.MAPPER.treeToValue(document, ClusterReport.class), showsAll).format());
    return 0;
  }
}
