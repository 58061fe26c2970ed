package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An HTTP/1.1 client that sends exactly the bytes that a test gives it. */
public final class RawClient implements AutoCloseable {
  /** A response whose field names are in lower case and whose body is decoded as UTF-8. */
  public record Response(int status, Map<String, String> fields, String body) {
    /** Asserts that this is a problem document with the given status and cause. */
    public void assertProblem(int expectedStatus, String expectedCause) {
      assertThat(status).as(body).isEqualTo(expectedStatus);
      assertThat(fields).containsEntry("content-type", "application/problem+json");
      assertThat(body).contains("\"cause\":\"" + expectedCause + "\"");
    }
  }

  private final Socket socket = new Socket();
  private final InputStream input;

  public RawClient(InetSocketAddress address) throws IOException {
    this(address, null);
  }

  /** Connects from {@code localAddress}, or from any if that is null. */
  public RawClient(InetSocketAddress address, InetSocketAddress localAddress) throws IOException {
    socket.bind(localAddress);
    socket.setSoTimeout(10_000);
    socket.setTcpNoDelay(true);
    socket.connect(address);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Returns a request head, given for example {@code "GET /a"} and {@code "Accept: x"}. */
  public static String formatHead(String methodAndTarget, String... fields) {
    return Stream.concat(Stream.of(methodAndTarget + " HTTP/1.1", "Host: test"), Stream.of(fields))
        .collect(Collectors.joining("\r\n", "", "\r\n\r\n"));
  }

  public Response sendRequest(String methodAndTarget, String... fields) throws IOException {
    sendText(formatHead(methodAndTarget, fields));
    return methodAndTarget.startsWith("HEAD") ? readHead() : readResponse();
  }

  public void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
  }

  public void shutDownOutput() throws IOException {
    socket.shutdownOutput();
  }

  public Response readHead() throws IOException {
    int status = Integer.parseInt(readLine().substring(9, 12));
    Map<String, String> fields = new TreeMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(":", 2);
      fields.put(parts[0].toLowerCase(Locale.ROOT), parts[1].strip());
    }
    return new Response(status, fields, "");
  }

  public Response readResponse() throws IOException {
    Response head = readHead();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (head.fields().containsKey("transfer-encoding")) {
      int length;
      do {
        length = Integer.parseInt(readLine(), 16);
        body.writeBytes(input.readNBytes(length));
        assertThat(readLine()).isEmpty();
      } while (length > 0);
    } else {
      body.writeBytes(
          input.readNBytes(Integer.parseInt(head.fields().getOrDefault("content-length", "0"))));
    }
    return new Response(head.status(), head.fields(), body.toString(StandardCharsets.UTF_8));
  }

  /** Returns everything that arrives before the server closes the connection. */
  public String readUntilClosed() throws IOException {
    return new String(input.readAllBytes(), StandardCharsets.UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int code = input.read(); code != '\n'; code = input.read()) {
      if (code < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.append((char) code);
    }
    return line.toString().strip();
  }
}
