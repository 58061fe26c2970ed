package dev.candor.core.region;

import static dev.candor.core.region.RegionFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.fill.Copy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An owner whose cache takes seconds to copy, and a standby that has only just started. */
class LongHandoverTest {
  private static final List<String> KEYS =
      IntStream.range(0, 120_000).mapToObj(index -> "/rows/" + index).toList();

  private final RegionFixture region = new RegionFixture(1);
  private final RegionFixture.Edge owner = region.getOwner();
  private RegionFixture.Edge standby;

  @BeforeEach
  void fillCache() {
    for (int start = 0; start < KEYS.size(); start += 200) {
      KEYS.subList(start, start + 200).forEach(key -> region.startRead(owner, key));
      region.runMillis(10);
    }
    region.runMillis(2_000);
    region.fillLog.clear();
    standby = region.addEdge();
    region.runMillis(200);
  }

  @Test
  void missesDoNotWaitForTheEndOfTheCopy() {
    region.pauseEdge(owner);
    region.runMillis(3_000);
    region.resumeEdge(owner);
    region.runMillis(300);
    assertThat(region.getOwner()).isEqualTo(standby);

    region.assertReads(standby, KEY, 200);
    String uncopiedKey = KEYS.stream().filter(key -> !standby.holdsKey(key)).toList().getLast();
    region.assertReads(standby, uncopiedKey, 200);

    assertThat(region.fillLog).containsExactly("VALUE FIRST_READ");
    assertThat(region.deliveredMessages)
        .noneMatch(message -> message instanceof Copy copy && copy.progress().isHandoverEnd());
  }

  @Test
  void leavingOwnerShowsProgressUntilItHasCopiedEverything() {
    region.startLeave(owner);
    while (!owner.fills().isHandoverComplete()) {
      long copiedCount = owner.fills().getCopiedCount();
      region.runMillis(1_000);
      assertThat(owner.fills().isHandoverComplete() || owner.fills().getCopiedCount() > copiedCount)
          .isTrue();
    }
    assertThat(KEYS).allMatch(standby::holdsKey);
  }
}
