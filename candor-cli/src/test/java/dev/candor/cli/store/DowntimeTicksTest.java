package dev.candor.cli.store;

import static dev.candor.cli.store.Deployment.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.TickRange;
import dev.candor.client.Version;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A single copy whose ticks lead its wall clock restarts. Clients have extrapolated those ticks.
 */
class DowntimeTicksTest {
  private static final long LEAD_TICKS = Duration.ofHours(1).toMillis();

  @TempDir private Path root;
  private Deployment nodes;
  private Path offsetsFile;
  private long lastTick;

  @BeforeEach
  void runOriginWithALead() throws IOException {
    nodes = new Deployment(root);
    offsetsFile = root.resolve("origin/clock-offsets");
    long firstTick = startOriginAndWrite();
    waitUntilAsserted(() -> assertThat(offsetsFile).exists());
    nodes.stopNode(0);
    shiftOffsets(LEAD_TICKS, 0);
    lastTick = startOriginAndWrite();
    assertThat(lastTick).isGreaterThan(firstTick + LEAD_TICKS);
    nodes.stopNode(0);
  }

  @AfterEach
  void closeDeployment() {
    nodes.close();
  }

  @Test
  void ticksCountADowntimeThatBothClocksMeasured() throws Exception {
    Thread.sleep(2_000);

    assertThat(startOriginAndWrite())
        .isBetween(lastTick + 2_000, lastTick + TickRange.MAX_EXTRAPOLATED_TICKS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-30_000, 30_000})
  void ticksPassEveryExtrapolationIfTheClocksDisagree(long stepMillis) throws IOException {
    shiftOffsets(0, stepMillis);

    long tick = startOriginAndWrite();

    long skippedTicks = TickRange.MAX_EXTRAPOLATED_TICKS;
    assertThat(tick).isBetween(lastTick + skippedTicks, lastTick + 2 * skippedTicks);
    waitUntilAsserted(() -> assertThat(offsetsFile).isNotEmptyFile());
    nodes.stopNode(0);
    assertThat(startOriginAndWrite()).isLessThan(tick + skippedTicks);
  }

  @Test
  void ticksPassEveryExtrapolationAfterAReboot() throws IOException {
    Files.writeString(offsetsFile, Files.readString(offsetsFile).replace("\n", "-earlier-boot\n"));

    assertThat(startOriginAndWrite()).isGreaterThan(lastTick + TickRange.MAX_EXTRAPOLATED_TICKS);
  }

  @Test
  void ticksCountTheDowntimeIfTheirLeadWasNotSaved() throws Exception {
    shiftOffsets(-LEAD_TICKS, 0);
    Thread.sleep(2_000);

    assertThat(startOriginAndWrite()).isGreaterThan(lastTick + 2_000);
  }

  private long startOriginAndWrite() throws IOException {
    nodes.startOrigin(0, "origin", "shards: [" + nodes.formatAddresses(0) + "]");
    AtomicLong tick = new AtomicLong();
    waitUntilAsserted(
        () -> {
          HttpResponse<String> response = nodes.put(0, "/a", "1");
          assertThat(response.statusCode()).isEqualTo(204);
          tick.set(
              Version.parse(response.headers().firstValue("Candor-Version").orElseThrow()).tick());
        });
    return tick.get();
  }

  private void shiftOffsets(long tickMillis, long wallMillis) throws IOException {
    FileTime comparedTime = Files.getLastModifiedTime(offsetsFile);
    String[] offsets = Files.readString(offsetsFile).split(" ", 3);
    Files.writeString(
        offsetsFile,
        "%d %d %s"
            .formatted(
                Long.parseLong(offsets[0]) + tickMillis,
                Long.parseLong(offsets[1]) + wallMillis,
                offsets[2]));
    Files.setLastModifiedTime(offsetsFile, comparedTime);
  }
}
