package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.cli.Candor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes that resolve names from a private hosts file, which is wrong when they start. */
class UnresolvedNameIT {
  private static final int ORIGIN = 0;
  private static final int EDGE = 1;

  private final List<Process> processes = new ArrayList<>();
  @TempDir Path root;

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void nodesServeOnceTheNamesOfTheOriginAndTheSeedResolve() throws Exception {
    Path hosts = Files.writeString(root.resolve("hosts"), "127.0.0.1 localhost\n");
    try (Deployment nodes = new Deployment(root)) {
      String origin = nodes.getAddress(ORIGIN).replace("127.0.0.1", "origin.test");
      String seed = nodes.getAddress(EDGE).replace("127.0.0.1", "seed.test");
      Files.writeString(
          root.resolve("config.yaml"), "{shards: [['%s']], seeds: ['%s']}".formatted(origin, seed));
      startProcess("origin", origin, "--host=origin.test", "--data-dir=" + root.resolve("data"));
      startProcess("edge", seed);
      waitUntilAsserted(
          () -> {
            assertThat(root.resolve("origin.log")).content().contains("Cannot resolve");
            assertThat(nodes.getAdmin(EDGE, "/metrics").body())
                .containsPattern("unknown_host\"} [1-9]");
          });

      Files.writeString(hosts, "127.0.0.1 localhost origin.test seed.test\n");

      waitUntilAsserted(() -> assertThat(nodes.put(ORIGIN, "/a", "1").statusCode()).isEqualTo(204));
      waitUntilAsserted(() -> assertThat(nodes.get(EDGE, "/a").body()).isEqualTo("1"));
    }
  }

  /** The edge's pings keep arriving while the origin's datagrams go to the outdated address. */
  @Test
  void sessionAcceptedDuringAStaleAnswerResolvesItsPeerAgain() throws Exception {
    Path hosts = Files.writeString(root.resolve("hosts"), "127.0.0.9 edge.test\n");
    try (Deployment nodes = new Deployment(root)) {
      String origin = nodes.getAddress(ORIGIN);
      Files.writeString(root.resolve("config.yaml"), "{shards: [['%s']]}".formatted(origin));
      startProcess("origin", origin, "--data-dir=" + root.resolve("data"));
      startProcess("edge", nodes.getAddress(EDGE), "--set=listen.advertised_host=edge.test");
      waitUntilAsserted(
          () -> assertThat(root.resolve("origin.log")).content().contains("UDP is blocked"));

      Files.writeString(hosts, "127.0.0.1 edge.test\n");

      waitUntilAsserted(
          () ->
              assertThat(root.resolve("origin.log"))
                  .content()
                  .contains("no longer resolves to 127.0.0.9"));
      waitUntilAsserted(() -> assertThat(nodes.put(ORIGIN, "/a", "1").statusCode()).isEqualTo(204));
      waitUntilAsserted(() -> assertThat(nodes.get(EDGE, "/a").body()).isEqualTo("1"));
    }
  }

  private void startProcess(String role, String address, String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(role));
    arguments.add("--config=" + root.resolve("config.yaml"));
    arguments.add("--mesh-port=" + address.substring(address.indexOf(':') + 1));
    arguments.addAll(List.of("--cluster-id=test", "--set=access.allow_anonymous=true"));
    arguments.addAll(List.of(options));
    if (role.equals("origin")) {
      assertThat(
              Candor.run(
                      Stream.concat(Stream.of("store", "init"), arguments.stream().skip(1))
                          .toArray())
                  .exitCode())
          .isZero();
    }
    ProcessBuilder builder = Candor.createProcessBuilder(arguments);
    builder
        .environment()
        .put("CANDOR_JAVA_OPTS", "-Xmx512m -Djdk.net.hosts.file=" + root.resolve("hosts"));
    builder.redirectErrorStream(true).redirectOutput(root.resolve(role + ".log").toFile());
    processes.add(builder.start());
  }
}
