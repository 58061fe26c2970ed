package dev.candor.cli.page;

import static dev.candor.cli.page.PageCluster.getField;
import static dev.candor.cli.page.ScriptedApplication.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.page.PurgeKeys;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The order of a page against purges and against the client's entity tags, on real processes. */
@ExtendWith(PageCluster.Resolver.class)
@Timeout(60)
class PageOrderIT {

  private final PageCluster pages;
  private final LocalCluster cluster;

  PageOrderIT(PageCluster pages) {
    this.pages = pages;
    cluster = pages.cluster;
  }

  @ParameterizedTest
  @CsvSource({"public, 0", "public, 1", "private, 0", "private, 1"})
  void pageShowsNoInputWithoutThePurgeInItsPast(String cacheControl, int inputShard) {
    String tag = "price-" + cacheControl + inputShard;
    String key = cluster.findKey("/balances/" + tag + "/", inputShard);
    AtomicInteger price = new AtomicInteger(1);
    String firstVersion =
        getField(cluster.put(key, "1", "Candor-After", pages.purgeTags(tag)), "Candor-Version");
    await().until(() -> pages.get(key, "Candor-After", firstVersion).statusCode() == 200);
    pages.application.addPath(
        "/pages/" + tag,
        (exchange, number) -> {
          int renderedPrice = price.get();
          String after = exchange.getRequestHeaders().getFirst("Candor-After");
          if (number == 1) {
            price.set(2);
            after +=
                ", "
                    + getField(
                        cluster.put(key, "2", "Candor-After", pages.purgeTags(tag)),
                        "Candor-Version");
          }
          String inputs =
              getField(
                  pages.get("/_candor/snapshot?key=" + key, "Candor-After", after),
                  "Candor-Inputs");
          send(
              exchange,
              200,
              "price " + renderedPrice,
              "Candor-Inputs",
              inputs,
              "Surrogate-Key",
              tag,
              "Cache-Control",
              cacheControl);
        });
    assertThat(pages.get("/pages/" + tag).body()).isEqualTo("price 2");
  }

  @Test
  @ExpectedToFail(
      value = "An edge knows only an upper bound of a write's past",
      withExceptions = AssertionError.class)
  void pageIsServedAlthoughAnUnrelatedPurgePrecedesAWriteInEveryRender() {
    String key = cluster.findKey("/busy/", 1 - Keys.getShard(PurgeKeys.forTag("busy"), 2));
    pages.application.addPath(
        "/pages/busy",
        (exchange, _) -> {
          String purged = pages.purgeTags("busy");
          await()
              .pollInSameThread()
              .pollDelay(Duration.ZERO)
              .until(() -> pages.get(key, "Candor-After", purged).statusCode() != 503);
          String after = purged + ", " + getField(cluster.put(key, "1"), "Candor-Version");
          String inputs =
              getField(
                  pages.get("/_candor/snapshot?key=" + key, "Candor-After", after),
                  "Candor-Inputs");
          send(exchange, 200, "page", "Candor-Inputs", inputs, "Surrogate-Key", "busy");
        });
    assertThat(pages.get("/pages/busy").statusCode()).isEqualTo(200);
  }

  @Test
  void lostEntityTagDoesNotDiscardAValidOne() throws Exception {
    String key = cluster.findKey("/tagged/", 1);
    pages.application.addCounter("/pages/two-tags", "Surrogate-Key", "two-tags");
    var lagging = pages.edges.getLast();
    String lostVersion = createLostVersion();
    String oldBody = pages.readEverywhere("/pages/two-tags").getLast();
    try {
      cluster.getControl().partitionRegion(lagging.region());
      pages.purgeTags("two-tags");
      String version = getField(cluster.put(key, "1"), "Candor-Version");
      String tags = formatTag(lostVersion) + ", " + formatTag(version);
      assertThat(cluster.get(lagging, "/pages/two-tags", "If-None-Match", tags).body())
          .isNotEqualTo(oldBody);
    } finally {
      pages.healLinks();
    }
  }

  @Test
  void entityTagDoesNotHideALostCandorAfter() {
    pages.application.addCounter("/pages/lost", "Surrogate-Key", "lost");
    String lostVersion = createLostVersion();
    String tag =
        formatTag(getField(cluster.put(cluster.findKey("/tagged/", 0), "1"), "Candor-Version"));
    assertThat(pages.get("/pages/lost", "If-None-Match", tag, "Candor-After", lostVersion).body())
        .contains("lost_version");
    assertThat(pages.get("/pages/lost", "If-None-Match", formatTag(lostVersion)).statusCode())
        .isEqualTo(200);
  }

  /** Returns a version of shard 0 that every edge knows to be from another start of its store. */
  private String createLostVersion() {
    String key = cluster.findKey("/lost/", 0);
    Version written = Version.parse(getField(cluster.put(key, "1"), "Candor-Version"));
    pages.readEverywhere("/_candor/snapshot?key=" + key, "Candor-After", written.toString());
    int otherTag = written.index() / Version.MAX_WRITES_PER_TICK == 1 ? 2 : 1;
    return new Version(0, written.tick(), otherTag * Version.MAX_WRITES_PER_TICK).toString();
  }

  private static String formatTag(String version) {
    return "\"-candor-at_" + version + "\"";
  }
}
