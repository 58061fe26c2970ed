package dev.candor.server.page;

import dev.candor.core.page.Page;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;

/**
 * Finds a port number in a response, such as in an absolute URL that the application built from
 * Host.
 */
final class PortReferences {
  private PortReferences() {}

  /** Returns whether a field or the body contains {@code port}, or the body cannot be decoded. */
  static boolean mayContainPort(HttpHeaders headers, byte[] body, int port) {
    Pattern number = Pattern.compile(port + "(?![0-9])");
    String coding = String.join(",", headers.getAll(HttpHeaderNames.CONTENT_ENCODING));
    if (headers.entries().stream().anyMatch(field -> number.matcher(field.getValue()).find())) {
      return true;
    }
    if (coding.isEmpty()) {
      return number.matcher(new String(body, StandardCharsets.ISO_8859_1)).find();
    }
    try (var gzip = new GZIPInputStream(new ByteArrayInputStream(body))) {
      byte[] decoded = gzip.readNBytes(Page.MAX_BODY_BYTES);
      return gzip.read() >= 0
          || number.matcher(new String(decoded, StandardCharsets.ISO_8859_1)).find();
    } catch (IOException e) {
      return true;
    }
  }
}
