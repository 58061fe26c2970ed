package dev.candor.cli.page;

import static dev.candor.cli.page.WebApplicationIT.writeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.LocalCluster;
import dev.candor.cli.cluster.ClusterManifest.Node;
import dev.candor.server.admin.ResourceStack;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of watches on slow links. */
@Timeout(120)
class OpenWatchBugsIT {
  @TempDir static Path directory;
  @AutoClose private static LocalCluster cluster;
  private static Node edge;

  @AutoClose private final ResourceStack sockets = new ResourceStack();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.start(directory, "--regions=1", "--edges-per-region=1", "--shards=1");
    edge = cluster.getEdges().getFirst();
  }

  @Test
  @ExpectedToFail(
      value = "The edge counts from the end of the request, and the clients from its start",
      withExceptions = AssertionError.class)
  void heartbeatsCountTheUploadOfTheKeys() throws Exception {
    String form = formatForm(List.of("/uploaded"));
    Socket client = sendHead(form);
    Thread.sleep(1_000);
    long uploadNanos = System.nanoTime();
    writeText(client, form);

    String heartbeat = readUntil(createReader(client), line -> line.contains("sent_at_ms"));
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - uploadNanos);

    assertThat(Long.parseLong(heartbeat.replaceAll(".*\"sent_at_ms\":(\\d+).*", "$1")))
        .isGreaterThan(elapsedMillis + 500);
  }

  @Test
  @ExpectedToFail(
      value = "A snapshot that expires while it is being sent is no base for changes",
      withExceptions = AssertionError.class)
  void snapshotThatTakesSecondsToSendIsFollowedByChanges() throws Exception {
    writeValue("/slow/large", "x".repeat(1_000_000));
    writeValue("/slow/price", "1");
    BufferedReader events = openWatch(List.of("/slow/large", "/slow/price"));
    readUntil(events, "event: snapshot"::equals);
    writeValue("/slow/price", "2");
    Thread.sleep(3_000);

    assertThat(readUntil(events, line -> line.matches("event: (snapshot|changes)")))
        .isEqualTo("event: changes");
  }

  /** Returns once the edge serves the value. */
  private static void writeValue(String key, String value) {
    ConditionFactory setup = await().atMost(Duration.ofSeconds(30)).pollDelay(Duration.ZERO);
    setup.until(() -> cluster.put(key, value).statusCode() == 204);
    setup.until(() -> cluster.get(edge, key).body().equals(value));
  }

  private BufferedReader openWatch(List<String> keys) throws IOException {
    String form = formatForm(keys);
    Socket client = sendHead(form);
    writeText(client, form);
    return createReader(client);
  }

  /** The response to HTTP/1.0 has no chunks. */
  private Socket sendHead(String form) throws IOException {
    Socket client = sockets.push(new Socket());
    client.setReceiveBufferSize(16 << 10);
    client.setSoTimeout(30_000);
    client.connect(new InetSocketAddress(edge.url().getHost(), edge.url().getPort()));
    writeText(
        client,
        "POST /_candor/watch?checks_age&changes HTTP/1.0\r\nContent-Length: "
            + form.length()
            + "\r\n\r\n");
    return client;
  }

  private static String formatForm(List<String> keys) {
    return keys.stream().map(key -> "key=" + key).collect(Collectors.joining("&"));
  }

  private static BufferedReader createReader(Socket client) throws IOException {
    return new BufferedReader(
        new InputStreamReader(client.getInputStream(), StandardCharsets.UTF_8));
  }

  private static String readUntil(BufferedReader events, Predicate<String> condition) {
    return events.lines().filter(condition).findFirst().orElseThrow();
  }
}
