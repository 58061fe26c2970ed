package dev.candor.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.cluster.PortReservation;
import dev.candor.server.config.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** An edge process with its own settings file, which uses the origins of a {@link LocalCluster}. */
public final class SeparateEdge implements AutoCloseable {
  private final LocalCluster cluster;
  private final Path directory;
  private final PortReservation ports;
  private final int meshPort;
  private final Process process;

  private SeparateEdge(LocalCluster cluster, String settings, Map<String, String> environment)
      throws IOException {
    this.cluster = cluster;
    directory = Files.createTempDirectory(cluster.getDataDirectory(), "edge");
    writeSettings(settings);
    ports = PortReservation.reserve(1);
    meshPort = ports.getMeshPort(0);
    String origins =
        cluster.getOrigins().stream()
            .map(origin -> origin.meshAddress().toString())
            .collect(Collectors.joining(","));
    ProcessBuilder builder =
        Candor.createProcessBuilder(
                List.of(
                    "edge",
                    "--config=" + directory.resolve("candor.yaml"),
                    "--dev",
                    "--cluster-id=" + cluster.getClusterId(),
                    "--origins=" + origins,
                    "--mesh-port=" + meshPort,
                    "--set=admin.drain_delay=0s"))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("edge.log").toFile());
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** Returns once the edge is ready. */
  public static SeparateEdge start(LocalCluster cluster, String settings) throws IOException {
    return start(cluster, settings, Map.of());
  }

  /** Also adds {@code environment} to the variables of the process. */
  public static SeparateEdge start(
      LocalCluster cluster, String settings, Map<String, String> environment) throws IOException {
    return new SeparateEdge(cluster, settings, environment).awaitReadiness();
  }

  /** Returns as soon as the process exists. */
  public static SeparateEdge launch(LocalCluster cluster, String settings) throws IOException {
    return new SeparateEdge(cluster, settings, Map.of());
  }

  /** Returns whether the launcher script has replaced itself with the JVM. */
  public boolean isJvmStarted() {
    return process.info().command().orElse("").endsWith("/java");
  }

  public SeparateEdge awaitReadiness() {
    try {
      await()
          .atMost(Duration.ofSeconds(60))
          .failFast(() -> assertThat(isAlive()).as(readLog()).isTrue())
          .ignoreException(UncheckedIOException.class)
          .until(() -> getAdmin("/readyz").statusCode() == 200);
      return this;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public void writeSettings(String settings) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("next.yaml"), settings),
        directory.resolve("candor.yaml"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  public int getHttpPort() {
    return meshPort + Ports.HTTP_OFFSET;
  }

  public int getAdminPort() {
    return meshPort + Ports.ADMIN_OFFSET;
  }

  public HttpResponse<String> get(String target, String... headers) {
    return cluster.send(
        "GET", URI.create("http://127.0.0.1:" + getHttpPort() + target), "", headers);
  }

  public HttpResponse<String> getAdmin(String target) {
    return cluster.send("GET", URI.create("http://127.0.0.1:" + getAdminPort() + target), "");
  }

  public String readLog() throws IOException {
    return Files.readString(directory.resolve("edge.log"));
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public void sendSighup() {
    Candor.Result result = Candor.run(new ProcessBuilder("sh", "-c", "kill -HUP " + process.pid()));
    assertThat(result.exitCode()).isZero();
  }

  /** Sends SIGTERM, and returns the exit code. */
  public int stop() throws InterruptedException {
    process.destroy();
    return process.waitFor();
  }

  @Override
  public void close() {
    process.destroyForcibly();
    ports.close();
  }
}
