package dev.candor.cli.postgres;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.candor.cli.cluster.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A running examples/portfolio/run. The test is skipped unless its script has been compiled. */
final class ExchangeExample implements AutoCloseable {
  private static final Path EXAMPLE = Path.of("../examples/portfolio");
  private static final List<String> PORT_NAMES = List.of("PORT", "MARKET_PORT", "ACCOUNTS_PORT");

  private final PortReservation ports;
  private final Process process;

  ExchangeExample(Path directory) throws IOException {
    assumeTrue(
        Files.exists(EXAMPLE.resolve("exchange/web/target/exchange.js")),
        "needs make typescript-client");
    Path log = directory.resolve("run.log");
    var builder =
        new ProcessBuilder(EXAMPLE.resolve("run").toString(), directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    ports = PortReservation.reserve(PORT_NAMES.size());
    Map<String, String> environment = builder.environment();
    environment.put("PATH", PostgresServer.getProgramDirectory() + ":" + environment.get("PATH"));
    PORT_NAMES.forEach(name -> environment.put(name, Integer.toString(getPort(name))));
    process = builder.start();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> !process.isAlive() || Files.readString(log).contains("Heal it"));
      if (!process.isAlive()) {
        throw new IllegalStateException("the example ended: " + Files.readString(log));
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Takes the name of the script's environment variable. */
  int getPort(String name) {
    return ports.getMeshPort(PORT_NAMES.indexOf(name));
  }

  List<ProcessHandle> listChildren() {
    return process.children().toList();
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
    ports.close();
  }
}
