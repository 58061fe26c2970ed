package dev.candor.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.core.node.Address;
import dev.candor.core.node.Topology;
import dev.candor.core.status.Configuration;
import dev.candor.core.status.EdgeSample;
import dev.candor.core.status.EdgeSummary;
import dev.candor.core.status.SummaryTree;
import dev.candor.server.admin.Json;
import dev.candor.server.admin.NodeHost;
import dev.candor.server.status.ClusterReport;
import dev.candor.server.status.ClusterReport.Unreachable;
import dev.candor.server.status.NodeSummary;
import dev.candor.server.status.Release;
import dev.candor.server.status.ReportBuilder;
import dev.candor.server.status.StatusRound;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Shows 30 regions, 40,000 edges and 64 shards with several incidents at once. The nodes' answers
 * are synthetic; the report, the page and the command are the real ones.
 */
class LargeClusterStatusIT {
  private static final int REGION_COUNT = 30;
  private static final int REGION_SIZE = 1_334;
  private static final int SHARD_COUNT = 64;
  private static final String SUMMARY =
      "Failing: no answer from region-17; reads refused in region-23";

  private static HttpServer server;
  private static URI url;

  @BeforeAll
  static void startServer() throws IOException {
    byte[] report = Json.MAPPER.writeValueAsBytes(createReport());
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    serveBytes("/cluster", "application/json", report);
    serveBytes("/healthz", "text/plain", new byte[1]);
    serveBytes("/", "text/html", readAsset("index.html"));
    serveBytes("/page.js", "text/javascript", readAsset("page.js"));
    serveBytes("/page.css", "text/css", readAsset("page.css"));
    server.start();
    url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  @AfterAll
  static void stopServer() {
    server.stop(0);
  }

  @Test
  void pageShowsTheWorstFirstOnADesktopAndOnAPhone() {
    try (Browser browser = new Browser(url)) {
      browser.awaitText("#health", SUMMARY);
      browser.awaitText("#regions tr:nth-child(1)", "region-17 no answer");
      browser.awaitText("#regions tr:nth-child(2)", "region-23 partly refusing 1,334 up");
      browser.awaitText("#shards tr:nth-child(1)", "40 leases lapsed");
      browser.awaitText("#shards tr:nth-child(2)", "51 replica down");
      browser.awaitText("#staleness", "38,686 edges: median 159 ms, worst 5000 ms at edge-23-1332");
      browser.awaitText(
          "#edges tr:first-child", "edge-23-1332 region-23 partly refusing 63/64 no lease ?");
      browser.awaitText("#edges tr:nth-child(3)", "edge-29-1333");
      browser.awaitText("#edge-scope", "worst first, of all 38,686");
      browser.awaitText("#origins", "51 origin-51-2 region-0 no answer");
      browser.awaitPattern(
          "#regions tr:nth-child(3) .plot", "900 ms\\s+225 ms\\s+0 ms\\s+peak\\s+103 ms");
      browser.awaitPattern(".time-axis", "2 min ago\\s+1 min ago\\s+now");
      browser.awaitText("#unnamed", "19 more edges");
      browser.awaitText("#summary", "Edges: 38,686 of 40,040");
      browser.awaitElementCount("#regions tr", 8);
      browser.evaluateExpression("document.querySelector('#regions-more').click()");
      browser.awaitElementCount("#regions tr svg", REGION_COUNT);
      browser.saveScreenshot("30-regions");

      browser.emulateScreen(375, 667);
      browser.saveScreenshot("30-regions-phone");
      assertThat(
              browser.evaluateExpression(
                  """
                  [...document.querySelectorAll('html, body *')].filter(element =>
                    parseFloat(getComputedStyle(element).fontSize) < 12
                    || element.matches('svg text')
                    || (element.matches('html, section') && element.scrollWidth > element.clientWidth)
                  ).map(element => element.outerHTML.slice(0, 100))"""))
          .as("elements that are too small to read, or wider than the screen")
          .isEqualTo(List.of());
    }
  }

  @Test
  void commandListsTheWorstAndSaysWhatItLeavesOut() {
    assertThat(Candor.run("status", "--url", url).stdout())
        .startsWith(SUMMARY)
        .contains(
            "- region-23: no lease of shard 40 at 2 of 1,334 edges: edge-23-1332, edge-23-1333",
            "- Shard 51 runs on 2 of 3 replicas. No answer from origin-51-2",
            "(241 more; --all lists them)",
            "no answer from 20 edges: edge-8-911 and 19 more",
            "19 more edges are not listed",
            "Edges: 38686 of 40040",
            "the slowest of each region, out of 38686 reporting edges");
    assertThat(Candor.run("status", "--all", "--url", url).stdout()).contains("edge-0-1333");
  }

  private static ClusterReport createReport() {
    long sinceMillis = System.currentTimeMillis() - 90_000;
    List<NodeSummary> answers = new ArrayList<>();
    for (int region = 0; region < REGION_COUNT; region++) {
      if (region != 17) {
        answers.add(createGateway(region));
      }
    }
    List<List<Address>> origins = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      origins.add(new ArrayList<>());
      for (int replica = 0; replica < 3; replica++) {
        Address address = new Address("origin-" + shard + "-" + replica, 7400);
        origins.getLast().add(address);
        var origin =
            new ClusterReport.Origin(
                address.host(),
                address.toString(),
                "region-0",
                "ready",
                shard,
                replica == 0,
                1,
                "",
                false);
        if (shard != 51 || replica != 2) {
          answers.add(
              new NodeSummary(
                  origin.name(),
                  origin.region(),
                  address,
                  Release.NAME,
                  null,
                  null,
                  origin,
                  null,
                  List.of(),
                  0,
                  0,
                  0,
                  List.of(),
                  List.of()));
        }
      }
    }
    List<Unreachable> unreachable =
        List.of(
            new Unreachable("origin-51-2:7400", "origin-51-2", "region-0", 51, sinceMillis),
            new Unreachable("edge-17-0:7500", "edge-17-0", "region-17", null, sinceMillis),
            new Unreachable("edge-8-911:7500", "edge-8-911", "region-8", null, sinceMillis));
    return ReportBuilder.buildReport(
        new Topology(origins, List.of(), _ -> 0),
        new StatusRound.Result(answers, unreachable, Map.of("region-17", REGION_SIZE), Map.of()));
  }

  private static NodeSummary createGateway(int region) {
    var configuration = new Configuration(Release.NAME, 1, 2, 3);
    List<EdgeSample> edges =
        IntStream.range(0, REGION_SIZE).mapToObj(index -> createEdge(region, index)).toList();
    EdgeSummary summary =
        EdgeSummary.merge(
            edges.stream().map(edge -> EdgeSummary.create(edge, configuration)).toList());
    return NodeSummary.createForEdge(
        "region-" + region,
        SHARD_COUNT,
        new SummaryTree.Report(edges.getFirst(), List.of(edges.getFirst().address()), summary, 0),
        new NodeSummary.MemberCounts(REGION_SIZE, 0, region == 8 ? 20 : 0),
        List.of(),
        List.of());
  }

  private static EdgeSample createEdge(int region, int index) {
    boolean isLapsed = region == 23 && index >= REGION_SIZE - 2;
    Address address = new Address("edge-" + region + "-" + index, 7500);
    return new EdgeSample(
        address.host(),
        address,
        EdgeSample.Phase.RUNNING,
        REGION_SIZE,
        isLapsed ? List.of(40) : List.of(),
        isLapsed ? 5_000_000 : 30_000 + 9_000L * region + index,
        10);
  }

  private static byte[] readAsset(String name) throws IOException {
    try (InputStream input = NodeHost.class.getResourceAsStream(name)) {
      return input.readAllBytes();
    }
  }

  private static void serveBytes(String path, String contentType, byte[] body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }
}
