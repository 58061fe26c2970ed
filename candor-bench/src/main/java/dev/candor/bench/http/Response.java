package dev.candor.bench.http;

import dev.candor.client.Version;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parts of an HTTP response that measurements use.
 *
 * @param status the status code, or 0 if the request timed out or its connection failed
 * @param versions the value of {@code Candor-Version}
 * @param location the value of {@code Location}
 */
public record Response(
    int status, @Nullable String versions, boolean isHit, byte[] body, @Nullable String location) {
  public static final Response FAILED = new Response(0, null, false, new byte[0]);

  /** A failure before any byte of the request was sent. */
  static final Response UNSENT =
      new Response(0, null, false, "unsent".getBytes(StandardCharsets.US_ASCII));

  public Response(int status, @Nullable String versions, boolean isHit, byte[] body) {
    this(status, versions, isHit, body, null);
  }

  /** Returns whether a read was answered with a version; a 404 is a served version. */
  public boolean isServed() {
    return status == 200 || (status == 404 && versions != null);
  }

  public boolean isAcknowledged() {
    return (status == 204 || status == 200) && versions != null;
  }

  /** Returns the only version of a served read or an acknowledged write. */
  public Version getVersion() {
    return Version.parse(Objects.requireNonNull(versions, "the response has no Candor-Version"));
  }

  public String getText() {
    return new String(body, StandardCharsets.UTF_8);
  }

  public String describeStatus() {
    return status == 0 ? "no response" : "status " + status + " " + getText().strip();
  }

  /** Returns whether the status of a write promises that nothing was written. */
  public boolean isRejected() {
    return status == 503 || status == 307 || status / 100 == 4;
  }
}
