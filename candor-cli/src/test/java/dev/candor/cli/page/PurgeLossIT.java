package dev.candor.cli.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class PurgeLossIT {
  @Test
  @ExpectedToFail(
      value = "Only the forwarding edge's memory records that a purge is due",
      withExceptions = AssertionError.class)
  void pageIsPurgedAlthoughTheEdgeOfItsPostIsKilled(@TempDir Path directory) throws Exception {
    try (var application = new ScriptedApplication();
        LocalCluster cluster =
            LocalCluster.start(
                directory,
                "--regions=2",
                "--edges-per-region=1",
                "--shards=1",
                "--set=routes=[{path: /**, access: public, upstream: '"
                    + application.getUrl()
                    + "'}]")) {
      Node reader = cluster.getEdges().getFirst();
      Node forwarder = cluster.getEdges().getLast();
      AtomicReference<String> content = new AtomicReference<>("old");
      application.addPath(
          "/article",
          (exchange, _) -> {
            if (exchange.getRequestMethod().equals("POST")) {
              cluster.getControl().killNode(forwarder.name());
              content.set("new");
            }
            ScriptedApplication.send(exchange, 200, content.get(), "Cache-Control", "max-age=600");
          });
      await()
          .until(
              () ->
                  PageCluster.getField(cluster.get(reader, "/article"), "Cache-Status")
                      .equals("candor; hit"));
      await()
          .ignoreException(UncheckedIOException.class)
          .until(
              () ->
                  content.get().equals("new")
                      || cluster
                              .send("POST", URI.create(forwarder.url() + "/article"), "")
                              .statusCode()
                          == 200);
      Thread.sleep(1_100);

      assertThat(cluster.get(reader, "/article").body()).isEqualTo("new");
    }
  }
}
