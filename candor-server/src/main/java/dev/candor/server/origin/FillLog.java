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

/** Appends one JSON line for each fill. */
record FillLog(JsonLinesFile file) implements FillObserver {
  private static final int MAX_QUEUED_COUNT = 1 << 18;

  static JsonLinesFile openFile(Path path) throws IOException {
    return new JsonLinesFile(path, MAX_QUEUED_COUNT, Duration.ZERO);
  }

  @Override
  public void onFill(String region, String key, Version version, Result result, FillReason reason) {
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
