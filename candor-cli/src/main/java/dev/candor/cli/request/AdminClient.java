package dev.candor.cli.request;

import com.fasterxml.jackson.databind.JsonNode;
import dev.candor.cli.support.CommandException;
import dev.candor.server.admin.Json;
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
        return sendRequest(
            HttpRequest.newBuilder(urls.next().resolve(pathAndQuery)).timeout(target.timeout));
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
    return readDocument(openResponse(builder));
  }

  /** Streams the body at {@code url} into the existing {@code file}, however long that takes. */
  public void downloadFile(URI url, Path file) throws IOException, InterruptedException {
    HttpResponse<InputStream> response = openResponse(HttpRequest.newBuilder(url));
    if (response.statusCode() != 200) {
      throw new CommandException(url + " sent no file: " + readDocument(response));
    }
    try (InputStream body = response.body();
        OutputStream output = Files.newOutputStream(file, StandardOpenOption.WRITE)) {
      body.transferTo(output);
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
        throw new CommandException(
            response.uri()
                + " answered "
                + response.statusCode()
                + ": "
                + document.path("detail").asText()
                + (response.statusCode() == 401 ? "; pass the admin token with --token-file" : ""));
      }
      return document;
    }
  }
}
