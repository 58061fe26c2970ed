package dev.candor.bench.worker;

import dev.candor.bench.clock.ClockClient;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.summary.Summary;
import dev.candor.server.admin.Json;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** A worker's connection to the {@link Collector}. */
public final class CollectorClient implements AutoCloseable {
  /** Worker 0 listens before it preloads, so a longer silence means that it has failed. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(90);

  private static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final InetSocketAddress address;
  private final int workerIndex;
  private final Duration timeout;
  private final ClockClient clockClient;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Synchronizes {@code clock}; {@code timeout} limits this and each later wait for worker 0. */
  public CollectorClient(
      InetSocketAddress address, RunClock clock, int workerIndex, Duration timeout)
      throws IOException, InterruptedException {
    this.address = address;
    this.workerIndex = workerIndex;
    this.timeout = timeout;
    clockClient =
        new ClockClient(address, clock, Collections.min(List.of(timeout, FIRST_CONTACT_TIMEOUT)));
  }

  public long getClockErrorNanos() {
    return clockClient.getMaxErrorNanos();
  }

  /** Makes the collector wait for this worker, however many others are ready. */
  public void reportPreloading() throws IOException, InterruptedException {
    putResource("preloading", new byte[0]);
  }

  /** Reports that this worker is ready, and waits until all are. */
  public Start awaitStart() throws IOException, InterruptedException {
    while (true) {
      Start start = Json.MAPPER.readValue(putResource("ready", new byte[0]), Start.class);
      if (start != null) {
        return start;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  /** Sends the summary last, because it marks this worker as complete. */
  public void uploadResults(List<Path> historyFiles, Summary summary)
      throws IOException, InterruptedException {
    for (int i = 0; i < historyFiles.size(); i++) {
      putResource("history/" + i, Files.readAllBytes(historyFiles.get(i)));
    }
    putResource("summary", summary.encode());
  }

  private byte[] putResource(String name, byte[] body) throws IOException, InterruptedException {
    URI url =
        URI.create(
            "http://"
                + NetUtil.toSocketAddressString(address)
                + "/workers/"
                + workerIndex
                + "/"
                + name);
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(timeout)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    for (int attempt = 1; ; attempt++) {
      try {
        HttpResponse<byte[]> response =
            client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
          throw new IOException("status " + response.statusCode());
        }
        return response.body();
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException("worker 0 did not accept PUT " + url + ": " + e, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  @Override
  public void close() {
    clockClient.close();
    client.close();
  }
}
