package dev.candor.server.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.FillObserver;
import dev.candor.core.fill.FillReason;
import dev.candor.server.log.JsonLinesFile;
import dev.candor.server.metrics.Meters;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** Appends one JSON line for each fill of one key in {@code samplingPeriod}. */
public record FillLog(JsonLinesFile file, int samplingPeriod) implements FillObserver {
  private static final int MAX_QUEUED_COUNT = 1 << 18;

  /** Spreads the hash codes of similar keys over all 32 bits. */
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  static JsonLinesFile openFile(Path path) throws IOException {
    return new JsonLinesFile(path, MAX_QUEUED_COUNT, 0, Duration.ZERO);
  }

  /**
   * Returns whether {@code key} is in a sample of one key in {@code samplingPeriod}. Every process
   * selects the same keys, and the sample of a longer period is part of that of a shorter one.
   */
  public static boolean isSampled(String key, int samplingPeriod) {
    return Integer.toUnsignedLong(key.hashCode() * GOLDEN_RATIO) * samplingPeriod
        < 1L << Integer.SIZE;
  }

  @Override
  public void onFill(String region, String key, Version version, Result result, FillReason reason) {
    if (!isSampled(key, samplingPeriod)) {
      return;
    }
    Instant time = Instant.now();
    file.append(
        generator -> {
          generator.writeStringField("time", time.toString());
          generator.writeStringField("region", region);
          generator.writeStringField("key", key);
          generator.writeStringField("version", version.toString());
          generator.writeStringField("result", Meters.formatLabel(result));
          generator.writeStringField("reason", Meters.formatLabel(reason));
        });
  }
}
