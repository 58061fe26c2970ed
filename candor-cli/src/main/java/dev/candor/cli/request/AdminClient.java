package dev.candor.cli.request;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.support.CommandException;
import dev.candor.server.admin.Json;
import dev.candor.server.origin.ReplicaAdmin;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLHandshakeException;

/** Sends requests to admin ports. */
public final class AdminClient {
  private final TargetOptions target;
  private final HttpClient client;

  public AdminClient(TargetOptions target) throws IOException {
    this.target = target;
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(target.timeout);
    target.createSslContext().ifPresent(builder::sslContext);
    client = builder.build();
  }

  /** Returns the document at {@code pathAndQuery} from the first node that answers. */
  public JsonNode fetchDocument(String pathAndQuery) throws IOException, InterruptedException {
    for (Iterator<URI> urls = target.resolveUrls(TargetOptions.Port.ADMIN).iterator(); ; ) {
      try {
        return readDocument(
            openResponse(
                HttpRequest.newBuilder(urls.next().resolve(pathAndQuery)).timeout(target.timeout)));
      } catch (IOException e) {
        if (!urls.hasNext()) {
          throw e;
        }
      }
    }
  }

  /**
   * Sends {@code builder}'s request with the token, and returns its JSON answer.
   *
   * @throws CommandException if the node answers with an error
   */
  public JsonNode sendRequest(HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    return runUntilSilence(
        builder.build().uri(), () -> readDocument(openResponse(builder)), () -> 0);
  }

  /**
   * Streams the body at {@code url} into the existing, empty {@code file}, for as long as it grows.
   */
  public void downloadFile(URI url, Path file) throws IOException, InterruptedException {
    var _ = runUntilSilence(url, () -> copyBody(url, file), file.toFile()::length);
  }

  /**
   * Runs a request of any duration. Within each timeout, {@code receivedBytes} must grow, or while
   * it is 0, the node must answer a health check.
   */
  private <T> T runUntilSilence(URI url, Callable<T> request, LongSupplier receivedBytes)
      throws IOException, InterruptedException {
    FutureTask<T> task = new FutureTask<>(request);
    Thread.startVirtualThread(task);
    try {
      for (long previousBytes = 0; ; ) {
        try {
          return task.get(target.timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          long byteCount = receivedBytes.getAsLong();
          if ((byteCount == 0 ? !isAnswering(url) : byteCount == previousBytes) && !task.isDone()) {
            throw new IOException(url + " did not answer for " + target.timeout.toMillis() + " ms");
          }
          previousBytes = byteCount;
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      task.cancel(true);
    }
  }

  private boolean isAnswering(URI url) throws InterruptedException {
    try {
      client.send(
          HttpRequest.newBuilder(url.resolve("/healthz")).HEAD().timeout(target.timeout).build(),
          HttpResponse.BodyHandlers.discarding());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private long copyBody(URI url, Path file) throws IOException, InterruptedException {
    HttpResponse<InputStream> response = openResponse(HttpRequest.newBuilder(url));
    if (response.statusCode() != 200) {
      throw new CommandException(url + " sent no file: " + readDocument(response));
    }
    try (InputStream body = response.body();
        OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
      return body.transferTo(output);
    }
  }

  private HttpResponse<InputStream> openResponse(HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    target.readToken().ifPresent(token -> builder.header("Authorization", "Bearer " + token));
    HttpRequest request = builder.build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.ofInputStream());
    } catch (ConnectException e) {
      throw new IOException(
          "cannot connect to " + request.uri() + "; name a running node with --url or --data-dir",
          e);
    } catch (SSLHandshakeException e) {
      throw new IOException(
          "TLS with " + request.uri() + " failed; check --ca-file: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new IOException(request.uri() + " did not answer: " + e.getMessage(), e);
    }
  }

  private static JsonNode readDocument(HttpResponse<InputStream> response) throws IOException {
    try (InputStream body = response.body()) {
      boolean isJson = response.headers().firstValue("Content-Type").orElse("").contains("json");
      if (response.headers().firstValue("Candor-Version").isPresent()
          || (!isJson && response.statusCode() != 204)) {
        throw new CommandException(
            response.uri() + " is not on an admin port, which by default is the HTTP port + 1");
      }
      JsonNode document = Json.MAPPER.readTree(body);
      if (response.statusCode() / 100 != 2) {
        String message =
            response.uri()
                + " answered "
                + response.statusCode()
                + ": "
                + document.path("detail").asText()
                + (response.statusCode() == 401 ? "; pass the admin token with --token-file" : "");
        if (document.path("cause").asText().equals(ReplicaAdmin.NOT_MEMBER_CAUSE)) {
          throw new IOException(message);
        }
        throw new CommandException(message);
      }
      return document;
    }
  }
}
