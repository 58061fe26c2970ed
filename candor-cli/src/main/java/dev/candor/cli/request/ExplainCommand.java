package dev.candor.cli.request;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.support.TextTable;
import dev.candor.client.Keys;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code candor explain}. */
@Command(
    name = "explain",
    description = "Say why an edge would serve or refuse a key, without reading it.")
public final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "KEY", description = "A key, such as /prices/BTC-USD.")
  String key = "";

  @Mixin TargetOptions target = new TargetOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode document =
        new AdminClient(target)
            .fetchDocument(
                "/explain?key=" + URLEncoder.encode(Keys.normalize(key), StandardCharsets.UTF_8));
    TextTable table = new TextTable("verdict", document.path("verdict").asText());
    table.addRow("reason", document.path("reason").asText());
    for (var field : document.properties()) {
      if (!Set.of("verdict", "reason").contains(field.getKey()) && !field.getValue().isNull()) {
        table.addRow(
            field.getKey().replace('_', ' '),
            field.getValue().isTextual() ? field.getValue().asText() : field.getValue());
      }
    }
    target.printResult(document, table);
    return 0;
  }
}
