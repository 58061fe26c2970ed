package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import dev.candor.cli.cluster.PortReservation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/portfolio/run, and uses its page on a phone's screen. */
class ExchangeExampleIT {
  private static final Path EXAMPLE = Path.of("../examples/portfolio");

  @TempDir private Path directory;

  @Test
  @Timeout(240)
  void pageTradesTurnsStaleAndRecoversAfterOpeningInAPartition() throws Exception {
    assumeTrue(
        Files.exists(EXAMPLE.resolve("exchange/web/target/exchange.js")),
        "needs make typescript-client");
    Path log = directory.resolve("run.log");
    var builder =
        new ProcessBuilder(EXAMPLE.resolve("run").toString(), directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    try (PortReservation ports = PortReservation.reserve(3)) {
      Map<String, String> environment = builder.environment();
      environment.put("PATH", PostgresServer.getProgramDirectory() + ":" + environment.get("PATH"));
      List<String> names = List.of("PORT", "MARKET_PORT", "ACCOUNTS_PORT");
      names.forEach(
          name -> environment.put(name, Integer.toString(ports.getMeshPort(names.indexOf(name)))));
      Process process = builder.start();
      List<ProcessHandle> children;
      try {
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> !process.isAlive() || Files.readString(log).contains("Heal it"));
        assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        usePage(directory.resolve("cluster"));
      } finally {
        children = process.children().toList();
        process.destroy();
        process.waitFor();
      }
      assertThat(children).hasSize(4).noneMatch(ProcessHandle::isAlive);
    }
  }

  private static void usePage(Path dataDirectory) {
    ClusterManifest.Node edge = ClusterManifest.read(dataDirectory).edges().getLast();
    try (Browser browser = new Browser(edge.url().resolve("/exchange/"))) {
      browser.emulateScreen(390, 844);
      browser.awaitText("#status", "Live");
      browser.awaitText("#positions", "USD 10000");
      browser.awaitPattern("#sell", "[0-9]");
      clickWhenLive(browser, "#submit");
      browser.awaitText("#positions", "ACME 1 ");

      browser.evaluateExpression("document.forms[0].price.value = '1.5'");
      clickWhenLive(browser, "#submit");
      browser.awaitText("#orders", "buy 1.50 1");
      browser.saveScreenshot("exchange-live");
      clickWhenLive(browser, "#orders button");
      browser.awaitElementCount("#orders tr", 0);

      assertThat(
              Candor.run("cluster", "partition", edge.region(), "--data-dir", dataDirectory)
                  .exitCode())
          .isZero();
      browser.awaitText("#status", "Stale");
      assertThat(
              browser.evaluateExpression("document.querySelector('#submit').matches(':disabled')"))
          .isEqualTo(true);
      assertThat(browser.evaluateExpression("document.documentElement.scrollWidth"))
          .isEqualTo(390L);
      browser.saveScreenshot("exchange-stale");
    }
    // A new browser has no cached files.
    try (Browser browser = new Browser(edge.url().resolve("/exchange/"))) {
      browser.awaitText("#status", "Stale");
      assertThat(Candor.run("cluster", "heal", "--data-dir", dataDirectory).exitCode()).isZero();
      browser.awaitText("#status", "Live");
      browser.awaitText("#positions", "ACME 1 ");
    }
  }

  /** A busy machine can make the page stale for a moment, which disables its buttons. */
  private static void clickWhenLive(Browser browser, String selector) {
    String script =
        "(button => button.matches(':enabled') && (button.click(), true))(document.querySelector('%s'))"
            .formatted(selector);
    await().until(() -> browser.evaluateExpression(script).equals(true));
  }
}
