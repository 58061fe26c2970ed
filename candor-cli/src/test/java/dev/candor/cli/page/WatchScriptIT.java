package dev.candor.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Browser;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the script of docs/browsers.md in Chromium, with scripted streams and clocks. */
@Timeout(90)
class WatchScriptIT {
  private static final String HARNESS =
      """
      const log = [], opened = [];
      let nowMs = 0, wallStepMs = 0, timers = [], renew;
      const Date = { now: () => nowMs + wallStepMs }, performance = { now: () => nowMs };
      const setTimeout = (action, delayMs = 0) => (timers.push({ action, atMs: nowMs + delayMs }), timers.at(-1));
      const clearTimeout = (timer) => (timers = timers.filter((other) => other !== timer));
      const setInterval = (action) => (renew = action), clearInterval = () => {};
      const fetch = async () => (nowMs += 700);
      class EventSource extends EventTarget {
        constructor() { super(); opened.push(this); }
        close() { log.push("close " + opened.indexOf(this)); }
      }
      const showEntries = (entries) => log.push(entries[0].version), showWarning = () => log.push("stale");
      const advanceClock = async (millis) => {
        await new Promise((resolve) => window.setTimeout(resolve));
        nowMs += millis;
        for (let due; (due = timers.find((timer) => timer.atMs <= nowMs)); due.action()) clearTimeout(due);
      };
      const sendEvent = (index, name, data) =>
        opened[index].dispatchEvent(new MessageEvent(name, { data: JSON.stringify(data) }));
      const sendSnapshot = (index, version, atMs) => {
        sendEvent(index, "snapshot", { entries: [{ version }] });
        sendEvent(index, "heartbeat", { current_at_ms: atMs, sent_at_ms: atMs });
        return advanceClock(0);
      };
      """;

  @Test
  void snapshotExpiresOneSecondAfterItsStampCountedFromTheRequest() throws IOException {
    assertThat(
            runScript(
                """
                await advanceClock(800);
                sendEvent(0, "open");
                await sendSnapshot(0, "0:1:0", 0);
                await advanceClock(199);
                log.push("999 ms");
                await advanceClock(1);
                """))
        .isEqualTo("0:1:0, 999 ms, close 0, stale");
  }

  @Test
  void backwardStepOfTheWallClockHidesNeitherADelayNorASuspend() throws IOException {
    assertThat(
            runScript(
                """
                await advanceClock(0);
                sendEvent(0, "open");
                wallStepMs = -5000;
                await advanceClock(1500);
                await sendSnapshot(0, "0:1:0", 0);
                await sendSnapshot(0, "0:2:0", 1400);
                wallStepMs += 2000;
                await sendSnapshot(0, "0:3:0", 1450);
                """))
        .isEqualTo("0:2:0");
  }

  @Test
  void successorReplacesTheStreamOnceItIsNoOlder() throws IOException {
    assertThat(
            runScript(
                """
                await advanceClock(0);
                await sendSnapshot(0, "0:10:0", 0);
                await renew();
                await sendSnapshot(1, "0:9:0", 0);
                sendEvent(1, "stale");
                await sendSnapshot(1, "0:11:0", 0);
                await advanceClock(900);
                """))
        .isEqualTo("0:10:0, close 0, 0:11:0");
  }

  @Test
  void exampleHasTheDocumentedFunction() throws IOException {
    Path example =
        Path.of("../examples/portfolio/src/main/java/dev/candor/examples/portfolio")
            .resolve("PortfolioServer.java");
    String script = readScript();
    assertThat(Files.readString(example))
        .contains(script.substring(0, script.lastIndexOf("watchKeys(")).indent(8));
  }

  private static Object runScript(String steps) throws IOException {
    try (Browser browser = new Browser(URI.create("about:blank"))) {
      return browser.evaluateExpression(
          "(async () => {" + HARNESS + readScript() + steps + "return log.join(', '); })()");
    }
  }

  private static String readScript() throws IOException {
    String page = Files.readString(Path.of("../docs/browsers.md"));
    int start = page.indexOf("function watchKeys");
    return page.substring(start, page.indexOf("```", start));
  }
}
