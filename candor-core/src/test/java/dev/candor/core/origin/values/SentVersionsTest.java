package dev.candor.core.origin.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.core.delta.Delta;
import dev.candor.core.delta.Dependencies;
import dev.candor.core.delta.KeySet;
import dev.candor.core.delta.Lineage;
import dev.candor.core.fill.FillReason;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SentVersionsTest {
  private final SentVersions versions = new SentVersions();

  @Test
  void deltaOfAWholeShardIsNotRecordedAndLaterRepeatsAreIdentified() {
    sealTick(1, KeySet.EMPTY);
    assertThat(recordFill(1, 1)).isEqualTo(FillReason.INVALIDATED);
    assertThat(recordFill(1, 1)).isEqualTo(FillReason.OWNER_CHANGED);

    sealTick(2, KeySet.of(IntStream.rangeClosed(0, SentVersions.MAX_REPLACED_COUNT).toArray()));

    assertThat(recordFill(1, 1)).as("the owner's reason").isEqualTo(FillReason.INVALIDATED);
    assertThat(recordFill(2, 2)).isEqualTo(FillReason.INVALIDATED);
    assertThat(recordFill(2, 2)).isEqualTo(FillReason.OWNER_CHANGED);
  }

  private void sealTick(long tick, KeySet keyIds) {
    versions.onSealed(
        new Delta(0, new Lineage(0, 8, 0), tick - 1, tick, keyIds, Dependencies.NONE, 0));
  }

  private FillReason recordFill(long versionTick, long currentThrough) {
    var value = new Value(new Version(0, versionTick, 0), "", new byte[1]);
    return versions.recordFill(
        "region", new ShardReader.StoredVersion(7, value, currentThrough), FillReason.INVALIDATED);
  }
}
