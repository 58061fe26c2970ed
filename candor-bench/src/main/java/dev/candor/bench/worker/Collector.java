package dev.candor.bench.worker;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.candor.bench.clock.ClockServer;
import dev.candor.bench.clock.RunClock;
import dev.candor.bench.summary.Acknowledgement;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.summary.Summary;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Worker 0's server for the other workers: the common clock, the barriers, the exchange of
 * acknowledgements, and the destination of their summaries. It has no authentication and belongs on
 * a private network.
 */
public final class Collector implements Barriers, AutoCloseable {
  public static final int DEFAULT_PORT = 7399;

  private static final Pattern PATH =
      Pattern.compile(
          "/workers/(\\d{1,9})/(preloading|ready|finished|downloaded|summary|acknowledgements/(\\d{1,9}))");
  private static final int MAX_UPLOAD_BYTES = 64 << 20;
  private static final int BACKLOG = 4096;

  /** The last workers of a stage get only this much longer, if the run can do without them. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofSeconds(30);

  /** How long after worker 0 another may finish its load, its downloads or its check. */
  private static final Duration STAGE_TIMEOUT = Duration.ofSeconds(150);

  private final int workerCount;
  private final Summary summary;
  private final Acknowledgements acknowledgements;
  private final Set<Integer> preloadingWorkers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> readyWorkers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> reportedWorkers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> finishedWorkers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> downloadedWorkers = ConcurrentHashMap.newKeySet();
  private final Set<URI> historyUrls = ConcurrentHashMap.newKeySet();
  private final HttpServer server;
  private final ClockServer clockServer;
  private volatile List<Integer> unreadyWorkers = List.of();
  private volatile @Nullable Start start;
  private volatile @Nullable List<URI> finalHistoryUrls;
  private volatile boolean areDownloadsFinished;

  /**
   * Listens on the TCP and UDP port of {@code address}, and merges uploads into {@code summary}.
   */
  public Collector(
      InetSocketAddress address,
      RunClock clock,
      int workerCount,
      Summary summary,
      Acknowledgements acknowledgements)
      throws IOException {
    this.workerCount = workerCount;
    this.summary = summary;
    this.acknowledgements = acknowledgements;
    server = HttpServer.create(address, BACKLOG);
    clockServer = new ClockServer(server.getAddress(), clock);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  /** Waits until all other workers have preloaded their shards; returns those that have not. */
  public List<Integer> awaitReady(Duration timeout) throws InterruptedException {
    unreadyWorkers = awaitWorkers(readyWorkers::contains, timeout, this::canStartWithout);
    return unreadyWorkers;
  }

  /**
   * A tenth of the machines may have failed to start, which fails a guard. A preload's writes are
   * not in the history, so no run may begin while one is in progress.
   */
  public boolean canStartWithout(List<Integer> workers) {
    return workers.size() <= workerCount / 10
        && workers.stream()
            .noneMatch(index -> preloadingWorkers.contains(index) && !readyWorkers.contains(index));
  }

  /** Slow machines have the worst results, so few may be left out once they take part. */
  private boolean canFinishWithout(List<Integer> workers) {
    return workers.size() <= workerCount / 100;
  }

  public void publishStart(Start start) {
    this.start = start;
  }

  @Override
  public List<URI> awaitFinished(@Nullable URI historyUrl) throws InterruptedException {
    addHistoryUrl(historyUrl);
    // Without a writer's history, every other worker would report its values as violations.
    awaitWorkers(
        index ->
            finishedWorkers.contains(index)
                || (unreadyWorkers.contains(index) && !readyWorkers.contains(index)),
        STAGE_TIMEOUT,
        missing -> Collections.disjoint(missing, preloadingWorkers) && canFinishWithout(missing));
    List<URI> urls = List.copyOf(historyUrls);
    finalHistoryUrls = urls;
    return urls;
  }

  @Override
  public void awaitDownloaded() throws InterruptedException {
    awaitFinishedWorkers(downloadedWorkers);
    areDownloadsFinished = true;
  }

  /** Waits for the summaries of all other workers; returns the missing ones. */
  public List<Integer> awaitSummaries() throws InterruptedException {
    awaitFinishedWorkers(reportedWorkers);
    return awaitWorkers(reportedWorkers::contains, Duration.ZERO);
  }

  /** A worker whose load did not finish has had its timeout. */
  private void awaitFinishedWorkers(Set<Integer> doneWorkers) throws InterruptedException {
    awaitWorkers(
        index -> doneWorkers.contains(index) || !finishedWorkers.contains(index), STAGE_TIMEOUT);
  }

  private void addHistoryUrl(@Nullable URI url) {
    if (url != null) {
      historyUrls.add(url);
    }
  }

  private List<Integer> awaitWorkers(IntPredicate isDone, Duration timeout)
      throws InterruptedException {
    return awaitWorkers(isDone, timeout, this::canFinishWithout);
  }

  private List<Integer> awaitWorkers(
      IntPredicate isDone, Duration timeout, Predicate<List<Integer>> areDispensable)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      List<Integer> missing =
          IntStream.range(1, workerCount).filter(isDone.negate()).boxed().toList();
      if (areDispensable.test(missing)) {
        deadlineNanos = Math.min(deadlineNanos, System.nanoTime() + STRAGGLER_TIMEOUT.toNanos());
      }
      if (missing.isEmpty() || System.nanoTime() > deadlineNanos) {
        return missing;
      }
      Thread.sleep(50);
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Matcher path = PATH.matcher(exchange.getRequestURI().getPath());
      if (!path.matches() || Integer.parseInt(path.group(1)) >= workerCount) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      int workerIndex = Integer.parseInt(path.group(1));
      byte[] body = exchange.getRequestBody().readNBytes(MAX_UPLOAD_BYTES);
      if (body.length == MAX_UPLOAD_BYTES) {
        exchange.sendResponseHeaders(413, -1);
        return;
      }
      byte[] response = Json.MAPPER.writeValueAsBytes(acceptUpload(workerIndex, path, body));
      exchange.sendResponseHeaders(200, response.length);
      exchange.getResponseBody().write(response);
    }
  }

  /** Returns the answer, which at a barrier is null until the workers may proceed. */
  private @Nullable Object acceptUpload(int workerIndex, Matcher path, byte[] body)
      throws IOException {
    switch (path.group(2)) {
      case "preloading" -> preloadingWorkers.add(workerIndex);
      case "ready" -> {
        readyWorkers.add(workerIndex);
        // A worker that has reported is waiting for the next run on this port.
        return reportedWorkers.contains(workerIndex) ? null : start;
      }
      case "finished" -> {
        addHistoryUrl(Json.MAPPER.readValue(body, URI.class));
        finishedWorkers.add(workerIndex);
        return finalHistoryUrls;
      }
      case "downloaded" -> {
        downloadedWorkers.add(workerIndex);
        return areDownloadsFinished ? true : null;
      }
      case "summary" -> mergeSummary(workerIndex, body);
      default -> {
        List.of(Json.MAPPER.readValue(body, Acknowledgement[].class))
            .forEach(acknowledgements::add);
        return acknowledgements.listFrom(Integer.parseInt(path.group(3)));
      }
    }
    return null;
  }

  /** Ignores a repeated upload, which follows a lost response of this run or the previous one. */
  private synchronized void mergeSummary(int workerIndex, byte[] body) throws IOException {
    if (start != null && !reportedWorkers.contains(workerIndex)) {
      summary.mergeEncoded(body);
      reportedWorkers.add(workerIndex);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    clockServer.close();
  }
}
