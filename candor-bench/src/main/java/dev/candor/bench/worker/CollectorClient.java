package dev.candor.bench.worker;

import dev.candor.bench.clock.ClockClient;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Summary;
import dev.candor.server.admin.Json;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A worker's connection to the {@link Collector}. */
public final class CollectorClient implements Barriers, AutoCloseable {
  /** Worker 0 listens before it preloads, but not before the previous run's stragglers time out. */
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofMinutes(4);

  private static final Duration EXCHANGE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final InetSocketAddress address;
  private final int workerIndex;
  private final Duration timeout;
  private final ClockClient clockClient;
  private final Acknowledgements acknowledgements;
  private final Set<Acknowledgement> receivedAcknowledgements = new HashSet<>();
  private final Thread exchangeThread = Thread.ofVirtual().unstarted(this::exchangePeriodically);
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Synchronizes {@code clock}; {@code timeout} limits this and each later wait for worker 0. */
  public CollectorClient(
      InetSocketAddress address,
      RunClock clock,
      int workerIndex,
      Duration timeout,
      Acknowledgements acknowledgements)
      throws IOException, InterruptedException {
    this.acknowledgements = acknowledgements;
    this.address = address;
    this.workerIndex = workerIndex;
    this.timeout = timeout;
    clockClient =
        new ClockClient(address, clock, Collections.min(List.of(timeout, FIRST_CONTACT_TIMEOUT)));
  }

  public long getClockErrorNanos() {
    return clockClient.getMaxErrorNanos();
  }

  /** Returns this machine's address on the path to the collector. */
  public InetAddress getLocalAddress() {
    return clockClient.getLocalAddress();
  }

  /** Makes the collector wait for this worker, however many others are ready. */
  public void reportPreloading() throws IOException, InterruptedException {
    putWithRetries("preloading", new byte[0]);
  }

  /**
   * Reports that this worker is ready, waits until all are, and starts to exchange
   * acknowledgements.
   */
  public Start awaitStart() throws IOException, InterruptedException {
    Start start = awaitBarrier("ready", null, Start.class);
    exchangeThread.start();
    return start;
  }

  @Override
  public List<URI> awaitFinished(@Nullable URI historyUrl)
      throws IOException, InterruptedException {
    exchangeAcknowledgements(this::putWithRetries);
    List<URI> urls = List.of(awaitBarrier("finished", historyUrl, URI[].class));
    exchangeThread.interrupt();
    exchangeAcknowledgements(this::putWithRetries);
    return urls;
  }

  @Override
  public void awaitDownloaded() throws IOException, InterruptedException {
    var _ = awaitBarrier("downloaded", null, Boolean.class);
  }

  public void uploadSummary(Summary summary) throws IOException, InterruptedException {
    putWithRetries("summary", summary.encode());
  }

  private <T> T awaitBarrier(String name, @Nullable Object argument, Class<T> resultType)
      throws IOException, InterruptedException {
    while (true) {
      T result =
          Json.MAPPER.readValue(
              putWithRetries(name, Json.MAPPER.writeValueAsBytes(argument)), resultType);
      if (result != null) {
        return result;
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private void exchangePeriodically() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(EXCHANGE_INTERVAL);
        exchangeAcknowledgements((name, body) -> putResource(name, body, EXCHANGE_TIMEOUT));
      } catch (IOException _) {
        // A partition can cut this worker off. The next exchange includes what this one missed.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private interface Upload {
    byte[] put(String name, byte[] body) throws IOException, InterruptedException;
  }

  /** Sends the acknowledgements that the collector has not returned yet, and adds its new ones. */
  private synchronized void exchangeAcknowledgements(Upload upload)
      throws IOException, InterruptedException {
    List<Acknowledgement> unsent = new ArrayList<>(acknowledgements.listFrom(0));
    unsent.removeAll(receivedAcknowledgements);
    byte[] response =
        upload.put(
            "acknowledgements/" + receivedAcknowledgements.size(),
            Json.MAPPER.writeValueAsBytes(unsent));
    for (Acknowledgement received : Json.MAPPER.readValue(response, Acknowledgement[].class)) {
      receivedAcknowledgements.add(received);
      acknowledgements.add(received);
    }
  }

  private byte[] putWithRetries(String name, byte[] body) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return putResource(name, body, timeout);
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException(
              "worker 0 at " + address + " did not accept '" + name + "': " + e, e);
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private byte[] putResource(String name, byte[] body, Duration requestTimeout)
      throws IOException, InterruptedException {
    URI url =
        URI.create(
            "http://%s/workers/%d/%s"
                .formatted(NetUtil.toSocketAddressString(address), workerIndex, name));
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .timeout(requestTimeout)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    HttpResponse<byte[]> response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw new IOException("status " + response.statusCode());
    }
    return response.body();
  }

  @Override
  public void close() {
    exchangeThread.interrupt();
    clockClient.close();
    client.shutdownNow();
  }
}
