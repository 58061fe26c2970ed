package dev.candor.core.region;

import org.junit.jupiter.api.Test;

class UnreadableKeyTest {
  @Test
  void failedStoreReadDoesNotBlockTheOtherKeysOfItsBatch() {
    RegionFixture region = new RegionFixture(1);
    region.unreadableKeys.add(RegionFixture.OTHER_KEY);
    region.startRead(region.getOwner(), RegionFixture.OTHER_KEY);

    region.assertReads(region.getOwner(), RegionFixture.KEY, 1_800);
  }
}
