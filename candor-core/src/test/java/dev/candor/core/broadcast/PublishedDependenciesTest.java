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
    assertThat(isPublished(25)).isTrue();
    assertThat(isPublished(23)).isTrue();
    assertThat(isPublished(25)).isFalse();
    assertThat(isPublished(23)).isFalse();
    published.clear();
    assertThat(isPublished(25)).isTrue();
  }

  @Test
  void dependencyFarBehindTheOthersIsPublishedOnce() {
    long hourTicks = 3_600_000;
    assertThat(published.extractNew(Dependencies.of(new long[] {25, hourTicks})).size())
        .isEqualTo(2);
    assertThat(published.extractNew(Dependencies.of(new long[] {25, hourTicks + 10})))
        .isEqualTo(Dependencies.of(new long[] {0, hourTicks + 10}));
  }

  private boolean isPublished(long tick) {
    return published.extractNew(Dependencies.of(new long[] {tick})).size() == 1;
  }
}
