package dev.candor.core.origin;

import static dev.candor.core.page.PurgeKeys.forPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.page.PurgeKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SubtreePurgesTest {
  private SubtreePurges purges = SubtreePurges.NONE;

  @ParameterizedTest
  @CsvSource({
    "/a, /a, 5",
    "/a, /a/, 5",
    "/a, /a/b/c, 5",
    "/a, /ab, 0",
    "/a/, /a, 0",
    "/a/, /a/b, 5",
    "/, /b, 5",
    "/a%2A, /a*/b, 5"
  })
  void coversWholeSegments(String prefix, String path, long expectedTick) {
    addPurge(prefix, 5);

    assertThat(getTick(forPath(path), 0)).isEqualTo(expectedTick);
    assertThat(getTick(PurgeKeys.toOrderKey(forPath(path)), 0)).isEqualTo(expectedTick);
    assertThat(getTick(PurgeKeys.forTag(path), 0)).isZero();
  }

  @Test
  void latestPurgeDecides() {
    addPurge("/a/b", 3);
    addPurge("/a", 5);
    addPurge("/a/c", 7);

    assertThat(getTick(forPath("/a/b"), 4)).isEqualTo(5);
    assertThat(getTick(forPath("/a/b"), 6)).isEqualTo(6);
    assertThat(getTick(forPath("/a/c/d"), 6)).isEqualTo(7);
  }

  @Test
  void noVersionFallsWhenTheListOverflows() {
    int purgeCount = 2 * SubtreePurges.MAX_PURGE_COUNT;
    for (int tick = 1; tick <= purgeCount; tick++) {
      addPurge("/" + tick, tick);
    }

    for (int tick = 1; tick <= purgeCount; tick++) {
      assertThat(getTick(forPath("/" + tick), 0))
          .isEqualTo(Math.max(tick, SubtreePurges.MAX_PURGE_COUNT + 1));
    }
  }

  private void addPurge(String path, long tick) {
    purges =
        purges.withPurge(
            PurgeKeys.findSubtreeRoot(PurgeKeys.forSubtree(3, path)), new Version(3, tick, 0));
  }

  private long getTick(String key, long ownTick) {
    return purges.raiseRecord(key, new KeyRecord(0, ownTick, 0)).tick();
  }
}
