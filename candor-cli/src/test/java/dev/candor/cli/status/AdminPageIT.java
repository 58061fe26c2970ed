package dev.candor.cli.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.SeparateEdge;
import dev.candor.cli.cluster.ClusterControl;
import dev.candor.server.admin.Json;
import dev.candor.server.transport.LinkRule;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Provokes each incident in a real cluster, and reads the admin page and {@code candor status}. */
class AdminPageIT {
  private static final String SINCE = "since \\d\\d:\\d\\d:\\d\\d";

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ClusterControl control;
  private static Browser browser;
  private static long startNanos;

  @BeforeAll
  static void startCluster() throws IOException {
    browser = new Browser(URI.create("about:blank"));
    cluster =
        LocalCluster.start(
            directory,
            "--regions=3",
            "--edges-per-region=4",
            "--edges-per-process=4",
            "--shards=2");
    control = cluster.getControl();
    startNanos = System.nanoTime();
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      browser.close();
      cluster.close();
    }
  }

  @BeforeEach
  void waitUntilHealthy() {
    openPage("origin-0");
    browser.awaitText("#health", "Healthy");
  }

  @AfterEach
  void healLinks() {
    control.healLinks();
  }

  @Test
  void namesARegionThatWasCutOffBeforeThePageOpened() {
    control.partitionRegion("region-2");
    openPage("edge-1-3");
    browser.awaitText("#health", "Failing: no answer from region-2");
    browser.awaitPattern("#findings", "region-2 is cut off or down: no edge answers \\(" + SINCE);
    browser.awaitText("#summary", "Regions: 3 · Edges: 8 of 12");
    browser.awaitText("#regions tr:first-child", "region-2 no answer");
    browser.saveScreenshot("cut-off");
    assertThat(runStatus("edge-0-3")).startsWith("Failing: no answer from region-2");

    openPage("edge-2-0");
    browser.awaitText("#health", "Failing: region-2 is cut off");
    browser.saveScreenshot("cut-off-inside");
    control.healLinks();
    browser.awaitText("#health", "Healthy");
  }

  @Test
  void namesACutOffRegionThatHasTheOrigins() throws InterruptedException {
    // Edges copy the list of regions every 5 s.
    Thread.sleep(Duration.ofSeconds(11).minusNanos(System.nanoTime() - startNanos));
    control.partitionRegion("region-0");
    openPage("edge-1-2");
    browser.awaitText("#regions", "region-0 no answer");

    openPage("edge-0-3");
    browser.awaitText("#health", "Failing: region-0 is cut off");
    browser.awaitText("#regions tr:first-child", "region-0 cut off 4 up");
    browser.awaitText("#summary", "Edges: 4 of 12");
    browser.saveScreenshot("cut-off-with-origins");
  }

  @Test
  void tellsABrokenLinkFromADeadRegion() {
    var cut = new LinkRule(true, Duration.ZERO, 0, 0);
    control.shapeLink("region-0", "region-2", cut);
    control.shapeLink("region-2", "region-0", cut);
    browser.awaitText("#health", "Degraded: broken link between region-0 and region-2");
    browser.awaitText("#regions", "region-2 healthy 4 up");
  }

  @Test
  void putsTheSlowestEdgeFirst() throws IOException {
    var delay = new LinkRule(false, Duration.ofMillis(620), 0, 0);
    List.of("region-0", "region-1", "region-2")
        .forEach(region -> control.shapeLink(region, "edge-1-3", delay));
    browser.awaitPattern("#staleness", "12 edges: median \\d+ ms, worst \\d+ ms at edge-1-3");
    // On a busy machine, the delay lets the lease lapse.
    browser.awaitPattern(
        "#health", "(Degraded: high lease age|Failing: reads refused) in region-1");
    browser.awaitText("#edges tr:first-child", "edge-1-3 region-1");
    browser.saveScreenshot("slow-edge");
    browser.emulateScreen(375, 667);
    browser.saveScreenshot("slow-edge-phone");
    browser.emulateScreen(1280, 900);
    JsonNode fleet =
        Json.MAPPER
            .readTree(Candor.run("status", "--data-dir", directory, "--json").stdout())
            .get("fleet");
    assertThat(fleet.get("edge_count").asInt()).isEqualTo(12);
    assertThat(fleet.at("/slowest_edges/0/lease_age_ms").asDouble()).isGreaterThan(600);
    assertThat(fleet.get("releases").fieldNames().next()).matches("\\d+\\.\\d+\\.\\d+.*");
  }

  @Test
  void keepsSelectedTextWhileTheRestIsUpdated() {
    openPage("edge-0-0");
    browser.awaitText("#health", "Healthy");
    Object outcomes =
        browser.evaluateExpression(
            """
            (async () => {
              // Fixes the headline, since a new one redraws the whole page.
              const send = fetch;
              const report = await (await send("cluster")).json();
              let reportCount = 0;
              fetch = async (path, options) => {
                if (path !== "cluster") return new Response();
                report.regions[0].edges[0].lag_millis = ++reportCount;
                return Response.json({ ...report, staleness: "report " + reportCount });
              };
              const waitForReport = async () => {
                const expected = "report " + (reportCount + 1);
                while (staleness.textContent !== expected) await new Promise((done) => setTimeout(done, 20));
              };
              await waitForReport();
              const outcomes = [];
              for (const selector of ["#health", "#edges td", "#origins tr"]) {
                getSelection().selectAllChildren(document.querySelector(selector));
                const selected = String(getSelection());
                await waitForReport();
                outcomes.push(selected !== "" && selected === String(getSelection()));
              }
              return outcomes;
            })()""");
    assertThat(outcomes).isEqualTo(List.of(true, true, true));
  }

  @Test
  void namesAnEdgeThatMissedARouteChange() throws Exception {
    try (SeparateEdge edge =
        SeparateEdge.start(
            cluster, "{name: late, region: Region-1, routes: [{path: /a, access: public}]}")) {
      browser.awaitText(
          "#health", "differing routes; regions Region-1 and region-1 differ only in case");
      browser.awaitPattern("#findings", "The routes differ: \\w{8} at 1 edge \\(late\\)");
      edge.writeSettings("{name: late, region: Region-1}");
      edge.sendSighup();
      browser.awaitText("#health", "Degraded: regions Region-1 and region-1");
      assertThat(edge.stop()).isZero();
    }
  }

  @Test
  void keepsDeadEdgesAndFindsARegionWhoseSeedsAreDown() {
    List<String> names = List.of("edge-1-3", "edge-2-0", "edge-2-1", "edge-2-2");
    names.forEach(control::killHostedNode);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> countMembers("edge-1-0") == 3 && countMembers("edge-2-3") == 1);

    openPage("edge-0-2");
    browser.awaitText("#health", "Degraded: edges down in region-2, region-1");
    browser.awaitPattern("#unreachable", "edge-1-3 no answer " + SINCE);
    browser.awaitText("#regions", "region-2 edges down 1 up, 3 silent");
    browser.saveScreenshot("dead-edges");
    assertThat(runStatus("edge-0-1")).contains("region-1: no answer from 1 edge: edge-1-3 (since ");
    names.forEach(control::startNode);
    browser.awaitText("#health", "Healthy");
  }

  @Test
  void findsARegionWithoutSeedsAndForgetsItAfterItsShutdown() throws Exception {
    try (SeparateEdge edge = SeparateEdge.start(cluster, "region: unlisted")) {
      browser.awaitText("#regions", "unlisted healthy 1 up");
      browser.awaitText("#health", "Healthy");
      assertThat(edge.stop()).isZero();
    }
    browser.awaitText("#summary", "Regions: 3");
    browser.awaitText("#health", "Healthy");
  }

  @Test
  void regionThatWasDrainedIsNoFailure() {
    control.stopNode("edge-2-0");
    browser.awaitText("#health", "Degraded: no answer from 3 seeds");
    browser.awaitText("#summary", "Regions: 2 · Edges: 8 ·");
    control.startNode("edge-2-0");
  }

  @Test
  void showsADeadOriginAndTheEdgesWithoutItsLease() {
    control.killNode("origin-1");
    browser.awaitText("#health", "Failing: no leader of shard 1");
    browser.awaitPattern("#origins tr:first-child", "1 origin-1 region-0 no answer " + SINCE);
    browser.awaitText("#shards tr:first-child", "1 no answer none 0/1 12");
    browser.awaitText("#edges tr:first-child", "partly refusing 1/2 no lease ?");
    browser.saveScreenshot("dead-origin");
    assertThat(runStatus("edge-0-0"))
        .containsPattern("edge-0-0 +partly refusing +4 +1/2 +no lease")
        .containsPattern("\n1 +origin-1 +region-0 +no answer");
    assertThat(Stream.of("", "?shard=0", "?shard=1", "?shard=2", "?shard=x"))
        .map(query -> cluster.getAdmin(cluster.getNode("edge-1-0"), "/readyz" + query).statusCode())
        .containsExactly(200, 200, 503, 400, 400);
    control.startNode("origin-1");
    browser.awaitText("#health", "Healthy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saysThatItsOwnNodeDoesNotAnswer(boolean isKilled) {
    if (isKilled) {
      control.killNode("origin-0");
    } else {
      control.pauseNode("origin-0");
    }
    browser.awaitPattern("#health", "origin-0: no answer " + SINCE);
    assertThat((String) browser.evaluateExpression("document.body.innerText"))
        .doesNotContain("ready", "healthy");
    if (isKilled) {
      control.startNode("origin-0");
    } else {
      control.resumeNode("origin-0");
    }
    browser.awaitText("#health", "Healthy");
    browser.awaitElementCount("#regions rect.silent", 0);
  }

  @Test
  void datesAnExplanationAndDropsAReportFromBeforeASilence() {
    openPage("edge-0-0");
    browser.awaitText("#legend", "square-root scale");
    browser.evaluateExpression("key.value = '/a', explain.requestSubmit()");
    browser.awaitPattern("#explanation", "^At \\d\\d:\\d\\d:\\d\\d, miss: ");

    // Holds one report until a heartbeat has failed and a later one has succeeded.
    Object summary =
        browser.evaluateExpression(
            """
            new Promise((resolve) => {
              const send = fetch;
              const resumed = Promise.withResolvers();
              let reportCount = 0, heartbeatCount = 0;
              fetch = async (path, options) => {
                if (path === "healthz" && reportCount > 0 && ++heartbeatCount === 1) throw new Error();
                if (heartbeatCount === 3) resumed.resolve();
                if (path === "cluster" && ++reportCount === 1) {
                  const report = await (await send(path)).json();
                  await resumed.promise;
                  return Response.json({ ...report, summary: "outdated" });
                }
                if (reportCount === 2) resolve(health.textContent);
                return send(path, options);
              };
            })""");
    assertThat(summary).isNotEqualTo("outdated");
    browser.awaitText("#health", "Healthy");
  }

  private static int countMembers(String edge) throws IOException {
    String status = cluster.getAdmin(cluster.getNode(edge), "/status").body();
    return Json.MAPPER.readTree(status).get("member_count").asInt();
  }

  private static void openPage(String node) {
    browser.open(cluster.getNode(node).adminUrl());
  }

  private static String runStatus(String node) {
    return Candor.run("status", "--data-dir", directory, "--node", node).stdout();
  }
}
