package dev.candor.bench.worker;

import com.sun.net.httpserver.HttpServer;
import dev.candor.bench.history.HistoryDirectory;
import dev.candor.bench.scenario.TaskGroup;
import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one worker's writes and faults to the others, and downloads theirs. Through the collector,
 * one machine would send every file to every worker. Like it, this port has no authentication.
 */
public final class HistoryTransfer implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(2);

  private final HistoryDirectory history;
  private final @Nullable HttpServer server;
  private final @Nullable URI ownUrl;

  /** Listens on {@code address} if the closed {@code history} has anything to share. */
  public HistoryTransfer(InetSocketAddress address, HistoryDirectory history) throws IOException {
    this.history = history;
    Path file = history.findSharedFile().orElse(null);
    if (file == null) {
      server = null;
      ownUrl = null;
      return;
    }
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(compressed)) {
      Files.copy(file, output);
    }
    byte[] body = compressed.toByteArray();
    server = HttpServer.create(address, BACKLOG);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    server.start();
    ownUrl = URI.create("http://" + NetUtil.toSocketAddressString(server.getAddress()) + "/");
  }

  public @Nullable URI getOwnUrl() {
    return ownUrl;
  }

  /** Downloads all other workers' files at once, since loss limits the rate of each connection. */
  public List<Path> downloadFiles(List<URI> urls) throws IOException, InterruptedException {
    List<Path> files = new ArrayList<>();
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .build();
    try (TaskGroup tasks = new TaskGroup()) {
      for (URI url : urls) {
        if (!url.equals(ownUrl)) {
          Path file = history.getPeerFile(files.size());
          files.add(file);
          tasks.startTask(() -> downloadFile(client, url, file));
        }
      }
      tasks.awaitTasks();
    } finally {
      client.shutdownNow();
    }
    return files;
  }

  private static void downloadFile(HttpClient client, URI url, Path file)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        byte[] body =
            client
                .sendAsync(
                    HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofByteArray())
                .get(DOWNLOAD_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .body();
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(body))) {
          Files.copy(input, file, StandardCopyOption.REPLACE_EXISTING);
        }
        return;
      } catch (ExecutionException | TimeoutException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException("cannot download the history at " + url + ": " + e, e);
        }
      }
    }
  }

  @Override
  public void close() {
    if (server != null) {
      server.stop(0);
    }
  }
}
