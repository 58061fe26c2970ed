package dev.candor.cli.auditor;

import dev.candor.checker.Item;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.cli.auditor.EdgeList.Edge;
import dev.candor.cli.request.TargetOptions;
import dev.candor.cli.support.CommandException;
import dev.candor.client.CandorClient;
import dev.candor.client.CandorException;
import dev.candor.client.Entry;
import dev.candor.client.Keys;
import dev.candor.client.OutcomeUnknownException;
import dev.candor.client.Snapshot;
import dev.candor.client.UnavailableException;
import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the auditor's requests, and returns them as events of a history. A read is one attempt
 * without {@code Candor-After}, since a retry or that field would hide a stale answer. Thread-safe.
 */
final class CanaryClient implements AutoCloseable {
  /** Exceeds the 1.8 s within which an edge answers or refuses. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(2_500);

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Logger LOGGER = LoggerFactory.getLogger(CanaryClient.class);

  private final long unixOffsetNanos =
      TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();
  private final CandorClient writer;
  private final HttpClient reader;
  private final Duration startTimeout;
  private final AtomicLong nextWarningNanos = new AtomicLong();
  private long probedNanos = readNanos();

  CanaryClient(TargetOptions target) throws IOException {
    startTimeout = target.getTimeout();
    CandorClient.Builder writerBuilder =
        CandorClient.builder()
            .origins(target.resolveUrls(TargetOptions.Port.ORIGIN))
            .timeout(REQUEST_TIMEOUT);
    target.readToken().ifPresent(writerBuilder::bearerToken);
    HttpClient.Builder readerBuilder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(REQUEST_TIMEOUT);
    target
        .createSslContext()
        .ifPresent(
            context -> {
              writerBuilder.sslContext(context);
              readerBuilder.sslContext(context);
            });
    writer = writerBuilder.build();
    reader = readerBuilder.build();
  }

  /** Returns a monotonic time, which was the Unix time when this client was created. */
  long readNanos() {
    return unixOffsetNanos + System.nanoTime();
  }

  /**
   * Writes a key before the first round, and returns empty if its shard is unavailable.
   *
   * @throws CommandException if the write is denied, or none has succeeded for {@code --timeout}
   */
  Optional<Version> writeProbe(String key) {
    try {
      Version version = writer.openSession().put(key, "");
      probedNanos = readNanos();
      return Optional.of(version);
    } catch (CandorException e) {
      boolean isTransient =
          e instanceof UnavailableException || e instanceof OutcomeUnknownException;
      if (isTransient && readNanos() - probedNanos < startTimeout.toNanos()) {
        return Optional.empty();
      }
      throw new CommandException(
          "cannot write canary keys: "
              + e.getMessage()
              + (isTransient ? "" : "; they need a write token, and a route for stored keys"),
          e);
    }
  }

  /** Returns {@code write} of an earlier run as an event that has just ended without an answer. */
  Write describeUnknown(Progress.PlannedWrite write) {
    long nowNanos = readNanos();
    Item item = Item.of(write.key(), null, write.body().getBytes(StandardCharsets.UTF_8));
    return new Write(nowNanos, nowNanos, Write.Outcome.INDETERMINATE, List.of(item), List.of());
  }

  Write writeKey(Progress.PlannedWrite write, List<Version> after) {
    String key = write.key();
    byte[] body = write.body().getBytes(StandardCharsets.UTF_8);
    long invokedNanos = readNanos();
    Version version = null;
    Write.Outcome outcome = Write.Outcome.ACKNOWLEDGED;
    try {
      version = writer.openSession(new VersionVector(after)).put(key, body, "text/plain");
    } catch (CandorException e) {
      outcome =
          e instanceof OutcomeUnknownException
              ? Write.Outcome.INDETERMINATE
              : Write.Outcome.REJECTED;
      logFailure("Cannot write " + key, e.getMessage());
    }
    return new Write(
        invokedNanos, readNanos(), outcome, List.of(Item.of(key, version, body)), after);
  }

  /** Reads one key, or a snapshot of several. It sends no token, with which an edge could write. */
  Read readKeys(Edge edge, List<String> keys) throws InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(edge.url().resolve(formatTarget(keys)));
    long invokedNanos = readNanos();
    CompletableFuture<HttpResponse<byte[]>> pending =
        reader.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    Read.Outcome outcome = Read.Outcome.FAILED;
    List<Item> items = keys.stream().map(key -> Item.of(key, null, null)).toList();
    try {
      HttpResponse<byte[]> response = pending.get(REQUEST_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
      if (response.statusCode() == 503) {
        outcome = Read.Outcome.REFUSED;
      } else {
        items = parseItems(keys, response);
        outcome = Read.Outcome.SERVED;
      }
    } catch (ExecutionException | TimeoutException | IllegalArgumentException | CandorException e) {
      pending.cancel(true);
      logFailure(
          "Cannot read at " + edge.name(), e instanceof ExecutionException ? e.getCause() : e);
    }
    return new Read(edge.name(), invokedNanos, readNanos(), outcome, items, List.of());
  }

  @Override
  public void close() {
    reader.shutdownNow();
    writer.close();
  }

  private static String formatTarget(List<String> keys) {
    return keys.size() == 1
        ? keys.getFirst()
        : keys.stream()
            .map(key -> "key=" + URLEncoder.encode(key, StandardCharsets.UTF_8))
            .collect(Collectors.joining("&", Keys.RESERVED_PREFIX + "snapshot?", ""));
  }

  /** Pairs the answer with the requested keys, so that another key's value is a violation. */
  private static List<Item> parseItems(List<String> keys, HttpResponse<byte[]> response) {
    int status = response.statusCode();
    String version = response.headers().firstValue("Candor-Version").orElse("");
    if ((status != 200 && status != 404) || version.isEmpty()) {
      throw new IllegalArgumentException(
          "expected status 200 or 404 with Candor-Version, but got status "
              + status
              + (status == 401 || status == 403 ? "; canary keys need a public route" : ""));
    }
    if (keys.size() == 1) {
      return List.of(
          Item.of(keys.getFirst(), Version.parse(version), status == 404 ? null : response.body()));
    }
    List<Entry> entries = Snapshot.parse(response.body(), "").entries();
    if (entries.size() != keys.size()) {
      throw new IllegalArgumentException(
          "expected " + keys.size() + " snapshot entries, but got " + entries.size());
    }
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                Item.of(keys.get(index), entries.get(index).version(), entries.get(index).body()))
        .toList();
  }

  private void logFailure(String subject, @Nullable Object cause) {
    long dueNanos = nextWarningNanos.get();
    long nowNanos = readNanos();
    if (nowNanos >= dueNanos
        && nextWarningNanos.compareAndSet(dueNanos, nowNanos + WARNING_INTERVAL_NANOS)) {
      LOGGER.warn("{}: {}", subject, String.valueOf(cause));
    }
  }
}
