package dev.candor.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.PortReservation;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BlockedOutputIT {
  @AutoClose private final HttpClient client = HttpClient.newHttpClient();

  /** The JVM's class log fills standard error, and the access log fills standard output. */
  @Test
  void edgeStartsServesAndStopsWhileNothingReadsItsOutput() throws Exception {
    try (PortReservation ports = PortReservation.reserve(2)) {
      int meshPort = ports.getMeshPort(0);
      Process process = startEdge(ports);
      try {
        waitUntilHealthy(meshPort);
        for (int index = 0; index < 200; index++) {
          String path = "/_candor/" + "x".repeat(900);
          assertThat(sendGet(meshPort + Ports.HTTP_OFFSET, path).statusCode()).isEqualTo(404);
        }
        assertThat(sendGet(meshPort + Ports.ADMIN_OFFSET, "/metrics").body())
            .contains("candor_log_dropped_lines_total 0");

        await().until(() -> process.getInputStream().available() > 0);

        // Process.destroy would also close the pipes.
        process.toHandle().destroy();

        assertThat(process.waitFor(30, TimeUnit.SECONDS)).as("the edge has exited").isTrue();
        assertThat(process.exitValue()).isZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void edgeServesAfterAThreadDumpThatNothingReads() throws Exception {
    try (PortReservation ports = PortReservation.reserve(2)) {
      int meshPort = ports.getMeshPort(0);
      Process process = startEdge(ports);
      try {
        waitUntilHealthy(meshPort);
        Candor.run(new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid()));

        assertThatCode(
                () -> {
                  for (int index = 0; index < 100; index++) {
                    sendGet(meshPort + Ports.ADMIN_OFFSET, "/healthz");
                    Thread.sleep(50);
                  }
                })
            .doesNotThrowAnyException();
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void crashedEdgeExitsWhileNothingReadsItsReport() throws Exception {
    try (PortReservation ports = PortReservation.reserve(2)) {
      int meshPort = ports.getMeshPort(0);
      Process process = startEdge(ports);
      try {
        waitUntilHealthy(meshPort);
        // The access log fills standard output, where the JVM reports a crash.
        for (int index = 0; index < 2_000; index++) {
          sendGet(meshPort + Ports.HTTP_OFFSET, "/_candor/x");
        }

        Candor.run(new ProcessBuilder("sh", "-c", "kill -SEGV " + process.pid()));

        assertThat(process.waitFor(25, TimeUnit.SECONDS)).as("the edge has exited").isTrue();
      } finally {
        process.destroyForcibly();
      }
    }
  }

  private static Process startEdge(PortReservation ports) throws IOException {
    ProcessBuilder builder =
        Candor.createProcessBuilder(
            List.of(
                "edge",
                "--dev",
                "--origins=127.0.0.1:" + ports.getMeshPort(1),
                "--mesh-port=" + ports.getMeshPort(0),
                "--set=http.access_log=-",
                "--set=admin.drain_delay=0s"));
    builder
        .environment()
        .put(
            "CANDOR_JAVA_OPTS",
            "-Xmx256m -Xlog:class+load:stderr -XX:-CreateCoredumpOnCrash -XX:+ErrorFileToStdout");
    return builder.start();
  }

  private void waitUntilHealthy(int meshPort) {
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> sendGet(meshPort + Ports.ADMIN_OFFSET, "/healthz").statusCode() == 200);
  }

  private HttpResponse<String> sendGet(int port, String path)
      throws IOException, InterruptedException {
    return client.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .timeout(Duration.ofSeconds(10))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
