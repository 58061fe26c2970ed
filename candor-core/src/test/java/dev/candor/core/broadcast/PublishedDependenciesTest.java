package dev.candor.core.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.delta.Dependencies;
import org.junit.jupiter.api.Test;

class PublishedDependenciesTest {
  private final PublishedDependencies published = new PublishedDependencies(_ -> 20);

  @Test
  void dependencyCoversLowerTicksOnlyIfTheyAreSealed() {
    assertThat(isPublished(45)).isTrue();
    assertThat(isPublished(20)).isFalse();
    assertThat(isPublished(25)).isTrue();
  }

  @Test
  void dependencyOnTheLastTicksOfADeadShardIsPublishedOnceAnEpoch() {
    published.recordSealedTick(0, 25);
    assertThat(isPublished(25)).isTrue();
    assertThat(isPublished(25)).isFalse();
    assertThat(isPublished(23)).isFalse();
    published.clear();
    assertThat(isPublished(25)).isTrue();
  }

  @Test
  void dependencyFarBehindTheOthersIsPublishedOnce() {
    long hourTicks = 3_600_000;
    published.recordSealedTick(0, 25);
    assertThat(published.extractNew(Dependencies.of(new long[] {25, hourTicks})).size())
        .isEqualTo(2);
    assertThat(published.extractNew(Dependencies.of(new long[] {25, hourTicks + 10})))
        .isEqualTo(Dependencies.of(new long[] {0, hourTicks + 10}));
  }

  @Test
  void onlySilentShardsWithAnUnsealedDependencyAreUnconfirmed() {
    published.extractNew(Dependencies.of(new long[] {20, 25}));
    assertThat(published.listUnconfirmedShards(1_000)).isEmpty();
    assertThat(published.listUnconfirmedShards(3_000)).containsExactly(1);
    published.recordSealedTick(1, 25);
    assertThat(published.listUnconfirmedShards(3_000)).isEmpty();
  }

  private boolean isPublished(long tick) {
    return published.extractNew(Dependencies.of(new long[] {tick})).size() == 1;
  }
}
