package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.core.node.Role;
import dev.candor.server.admin.Json;
import dev.candor.server.security.CertificateAuthority;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Evaluates the shipped dashboard and alerts with promtool, on scrapes of a real cluster. A scrape
 * is extended to 20 minutes, in which gauges keep their values and counters their rates.
 */
class MonitoringIT {
  private static final Path PACKAGING = Path.of("../packaging").toAbsolutePath();
  private static final Pattern COUNTER = Pattern.compile("\\w+_(total|bucket|count|sum)\\b.*");
  private static final Pattern METRIC_NAME = Pattern.compile("\\bcandor_\\w+");

  @TempDir static Path directory;
  private static File promtool;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    promtool = Browser.findProgram("promtool");
    issueClientCertificate(Duration.ofDays(60));
    cluster =
        LocalCluster.start(
            directory,
            "--secure",
            "--regions=1",
            "--edges-per-region=1",
            "--shards=1",
            "--replicas=3",
            "--set=routes=[{path: /**, access: public}]",
            "--set=http.certificate_file=" + directory.resolve("site.crt"),
            "--set=http.key_file=" + directory.resolve("site.key"));
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void everyQueryOfTheDashboardHasAResult() throws IOException {
    Map<String, Double> before = scrapeNodes();
    assertThat(Candor.run("put", "/a", "1", "--data-dir", directory).exitCode()).isZero();
    await().until(() -> cluster.get(cluster.getEdges().getFirst(), "/a").statusCode() == 200);
    List<String> queries =
        Json.MAPPER
            .readTree(PACKAGING.resolve("grafana/candor.json").toFile())
            .findValuesAsText("expr");
    assertThat(queries).isNotEmpty();
    Map<String, Integer> expectations = new LinkedHashMap<>();
    for (String query : queries) {
      String expression = query.replace("$job", "candor").replace("$__rate_interval", "1m");
      expectations.put("count((" + expression + ") >= 0) > bool 0", 1);
    }
    assertQueries(before, expectations);
  }

  /** The PostgreSQL metrics exist only with a database, and AuditorIT checks the auditor's. */
  @Test
  void everyAlertHasItsOwnTestAndUsesMetricsThatExist() throws IOException {
    String rules = Files.readString(PACKAGING.resolve("prometheus/alerts.yaml"));
    List<String> alerts =
        Pattern.compile("alert: (\\w+)")
            .matcher(rules)
            .results()
            .map(match -> match.group(1))
            .toList();
    for (String file : List.of("prometheus/alerts-test.yaml", "../docs/operations.md")) {
      assertThat(Files.readString(PACKAGING.resolve(file))).as(file).contains(alerts);
    }
    assertThat(scrapeNodes().keySet().stream().map(series -> series.split("\\{", 2)[0]))
        .containsAll(
            METRIC_NAME
                .matcher(rules)
                .results()
                .map(match -> match.group())
                .filter(name -> !name.matches("candor_(postgres|audit)_.*"))
                .toList());
  }

  @Test
  void alertsFireForAnIsolatedReplicaAndAnExpiringCertificate() throws IOException {
    assertAlerts(
        Map.of(
            "CandorReplicaIsolated",
            0,
            "CandorCertificateExpiring",
            0,
            "CandorShardUnavailable",
            0));
    List<Node> origins = cluster.getOrigins();
    Node edge = cluster.getEdges().getFirst();
    issueClientCertificate(Duration.ofDays(5));
    origins.subList(1, 3).forEach(origin -> cluster.getControl().pauseNode(origin.name()));
    try {
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () ->
                  assertAlerts(
                      Map.of(
                          "CandorReplicaIsolated", 1,
                          "CandorCertificateExpiring", 2,
                          "CandorShardUnavailable", 1,
                          "CandorEdgeCutOff", 1,
                          "CandorNodeDown", 2)));
    } finally {
      origins.subList(1, 3).forEach(origin -> cluster.getControl().resumeNode(origin.name()));
    }
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> cluster.getAdmin(edge, "/readyz").statusCode() == 200);
  }

  private static void issueClientCertificate(Duration validity) throws IOException {
    CertificateAuthority.openOrCreate(Files.createDirectories(directory.resolve("credentials")))
        .issue("site", Role.ORIGIN, List.of("127.0.0.1"), validity, directory);
  }

  private static void assertAlerts(Map<String, Integer> expectedCounts) throws IOException {
    Map<String, Integer> expectations = new LinkedHashMap<>();
    expectedCounts.forEach(
        (name, count) ->
            expectations.put(
                "count(ALERTS{alertstate='firing', alertname='" + name + "'}) or vector(0)",
                count));
    assertQueries(scrapeNodes(), expectations);
  }

  private static void assertQueries(Map<String, Double> before, Map<String, Integer> expectations)
      throws IOException {
    List<Object> series = new ArrayList<>();
    scrapeNodes()
        .forEach(
            (name, value) ->
                series.add(
                    Map.of(
                        "series",
                        name,
                        "values",
                        COUNTER.matcher(name).matches()
                            ? String.format(
                                Locale.ROOT, "0+%fx80", value - before.getOrDefault(name, 0.0))
                            : String.format(Locale.ROOT, "%fx80", value))));
    List<Object> checks = new ArrayList<>();
    expectations.forEach(
        (expression, value) ->
            checks.add(
                Map.of(
                    "expr",
                    expression,
                    "eval_time",
                    "20m",
                    "exp_samples",
                    List.of(Map.of("labels", "{}", "value", value)))));
    Path file = directory.resolve("promtool.json");
    Json.MAPPER.writeValue(
        file.toFile(),
        Map.of(
            "rule_files",
            List.of(PACKAGING.resolve("prometheus/alerts.yaml").toString()),
            "tests",
            List.of(
                Map.of("interval", "15s", "input_series", series, "promql_expr_test", checks))));
    Candor.Result result =
        Candor.run(new ProcessBuilder(promtool.getPath(), "test", "rules", file.toString()));
    assertThat(result.exitCode()).as(result.stdout() + result.stderr()).isZero();
  }

  /** Returns the series as Prometheus would label them. promtool's clock starts at 0. */
  private static Map<String, Double> scrapeNodes() {
    Map<String, Double> values = new LinkedHashMap<>();
    for (Node node :
        Stream.concat(cluster.getOrigins().stream(), cluster.getEdges().stream()).toList()) {
      String labels = "{job=\"candor\",instance=\"" + node.name() + "\"";
      boolean isUp = node.state().equals("running");
      values.put("up" + labels + "}", isUp ? 1.0 : 0.0);
      String text = isUp ? cluster.getAdmin(node, "/metrics").body() : "";
      for (String line : text.lines().filter(line -> !line.startsWith("#")).toList()) {
        String name = line.substring(0, line.lastIndexOf(' '));
        double value =
            Double.parseDouble(line.substring(name.length() + 1).replace("Inf", "Infinity"));
        values.put(
            name.contains("{") ? name.replaceFirst("\\{", labels + ",") : name + labels + "}",
            Math.min(
                1e15,
                name.contains("_timestamp_") ? value - Instant.now().getEpochSecond() : value));
      }
    }
    return values;
  }
}
