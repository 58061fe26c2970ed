package dev.candor.core.fill;

import dev.candor.client.Version;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One version of a key.
 *
 * @param contentType empty if the writer sent none, or the key is absent
 * @param body null if the key is absent at {@code version}; never modified
 */
public record Value(Version version, String contentType, byte @Nullable [] body) {
  public static final int MAX_BODY_BYTES = 1 << 20;

  /**
   * Marks a database row or a collection that cannot be served. No HTTP write can have this type.
   */
  public static final String WITHHELD_CONTENT_TYPE = "\0";

  /** Returns the value that makes reads fail with {@code reason}. */
  public static Value createMarker(Version version, String reason) {
    return new Value(version, WITHHELD_CONTENT_TYPE, reason.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns whether reads of this version must be refused. */
  public boolean isWithheld() {
    return contentType.equals(WITHHELD_CONTENT_TYPE);
  }

  /** Returns why a withheld version is refused: its body, up to the first NUL. */
  public String getWithheldReason() {
    return body == null ? "" : new String(body, StandardCharsets.UTF_8).split("\0", 2)[0];
  }

  public int getBodyLength() {
    return body == null ? 0 : body.length;
  }
}
