package dev.candor.server.http;

import dev.candor.core.fill.Value;
import java.util.Objects;

/** The gzip form of the last version that was served of each key. Thread-safe. */
public final class CompressedValues {
  private record Gzip(byte[] bytes) implements ValueForms.Form {}

  private final ValueForms forms;

  public CompressedValues(long capacityBytes) {
    forms = new ValueForms(capacityBytes);
  }

  /** Returns the gzip form of the body of {@code value}, a version of {@code key}. */
  public byte[] getCompressedBody(String key, Value value) {
    return forms.getForm(
            Gzip.class,
            key,
            value.version(),
            /* bodyOffset= */ 0,
            () -> new Gzip(Compression.compressBody(Objects.requireNonNull(value.body()))))
        .bytes;
  }

  /** Returns the cache behind this one, in which other forms share its capacity. */
  public ValueForms getForms() {
    return forms;
  }

  /** Returns the approximate heap size of all {@link #getForms forms} after the last addition. */
  public long getByteCount() {
    return forms.getByteCount();
  }
}
