package dev.candor.server.page;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.cache.HeapSize;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.page.CachedPage;
import dev.candor.core.page.Page;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageExpiryTest {
  private long wallMillis = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"25000, false", "7001, false", "5000, true", "-25000, true"})
  void pageOutlastsOnlyAClockStepThatItsAgeCovers(long stepMillis, boolean isKept) {
    var clock = new LeaseClock(() -> 0, () -> wallMillis);
    var cache = new CaffeinePageCache(1 << 20, HeapSize.DEFAULT, clock, _ -> true);
    var page = new Page("/a", List.of(), List.of(), 15_000, 200, List.of(), new byte[0], true);
    var cached = new CachedPage(page, 0, clock.readNanos());
    cache.put("/a", cached);
    wallMillis += stepMillis;
    assertThat(cached.getAgeMillis(clock.readNanos()) >= stepMillis).isEqualTo(isKept);
    assertThat(cache.get("/a")).isEqualTo(isKept ? cached : null);
    cache.put("/b", cached);
    assertThat(cache.get("/b")).isEqualTo(cached);
  }
}
