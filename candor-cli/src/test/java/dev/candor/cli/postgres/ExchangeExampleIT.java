package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Browser;
import dev.candor.cli.Candor;
import dev.candor.cli.cluster.ClusterManifest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/portfolio/run, and uses its page on a phone's screen. */
class ExchangeExampleIT {
  @TempDir private Path directory;

  @Test
  @Timeout(240)
  void pageTradesTurnsStaleAndRecoversAfterOpeningInAPartition() throws Exception {
    List<ProcessHandle> children;
    try (var example = new ExchangeExample(directory)) {
      usePage(directory.resolve("cluster"));
      children = example.listChildren();
    }
    assertThat(children).hasSize(4).noneMatch(ProcessHandle::isAlive);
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
  static void clickWhenLive(Browser browser, String selector) {
    String script =
        "(button => button.matches(':enabled') && (button.click(), true))(document.querySelector('%s'))"
            .formatted(selector);
    await().until(() -> browser.evaluateExpression(script).equals(true));
  }
}
