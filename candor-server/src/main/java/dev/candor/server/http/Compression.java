package dev.candor.server.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Decides which responses are sent with gzip, and compresses them. Thread-safe. */
public final class Compression {
  /** A smaller body fits one packet as it is. */
  private static final int MIN_BODY_BYTES = 1_025;

  private static final Pattern TEXT_TYPE =
      Pattern.compile("(?i)(?:text/|[^;]*[/+-](?:json|ndjson|xml|javascript|yaml)\\s*(?:;|$))");
  private static final Pattern GZIP = createCodingPattern("(?:x-)?gzip");
  private static final Pattern ANY_CODING = createCodingPattern("\\*");

  private Compression() {}

  /** Returns whether a response with this body depends on Accept-Encoding. */
  public static boolean isCompressible(String contentType, int bodyLength) {
    return bodyLength >= MIN_BODY_BYTES
        && switch (contentType) {
          case "", "application/octet-stream" -> false;
          case "application/json", "text/plain" -> true;
          default ->
              contentType.startsWith("application/json;")
                  || TEXT_TYPE.matcher(contentType).lookingAt();
        };
  }

  public static boolean acceptsGzip(@Nullable String acceptEncoding) {
    if (acceptEncoding == null) {
      return false;
    }
    if (acceptEncoding.equals("gzip") || acceptEncoding.startsWith("gzip,")) {
      return true;
    }
    Matcher coding = GZIP.matcher(acceptEncoding);
    return (coding.find() || coding.usePattern(ANY_CODING).find(0)) && coding.group(1) == null;
  }

  /** Matches a member of Accept-Encoding. Group 1 is present if its weight is 0. */
  private static Pattern createCodingPattern(String name) {
    return Pattern.compile(
        "(?i)(?:^|,)\\s*+" + name + "\\s*+(?:(;\\s*+q=0(?:\\.0*+)?\\s*+)|;[^,]*+)?(?:,|$)");
  }

  public static byte[] compressBody(byte[] body) {
    var output = new ByteArrayOutputStream(body.length / 4);
    // This runs on an event loop, so speed matters more than size.
    try (var gzip = new FastGzipStream(output)) {
      gzip.write(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, 8 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
