package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FrameFilterTest {
  private static final int SHARD_COUNT = 4;

  @Property(seed = "1", tries = 200)
  void rowKeepsExactlyTheListedIdsOrElseAll(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int idLimit = 1 << random.nextInt(10, 25);
    List<Delta> deltas =
        IntStream.range(0, 2 * SHARD_COUNT)
            .mapToObj(
                index -> createDelta(index / 2, 10L * (1 + index), drawIds(random, 6_000, idLimit)))
            .toList();
    FrameFilter filter =
        new FrameFilter(
            FrameBuilder.packRows(deltas.stream().map(DeltaRow::of).toList()).getFirst());

    for (int subscriber = 0; subscriber < 3; subscriber++) {
      int[][] keyIdsByShard = new int[SHARD_COUNT][];
      for (int shard = 1; shard < SHARD_COUNT; shard++) {
        int[] changedIds = deltas.get(2 * shard).keyIds().toArray();
        int[] listedIds = drawIds(random, 2_000, idLimit).toArray();
        for (int index = 0; index < Math.min(listedIds.length, changedIds.length); index += 5) {
          listedIds[index] = changedIds[random.nextInt(changedIds.length)];
        }
        keyIdsByShard[shard] = KeySet.of(listedIds).toArray();
      }
      long[] omittedCounts = new long[SHARD_COUNT];
      DeltaFrame filtered = copyFrame(filter.filterRows(keyIdsByShard, omittedCounts));

      for (DeltaRow row : filtered.listRows()) {
        KeySet all = deltas.get(row.index()).keyIds();
        int[] listedIds = keyIdsByShard[row.shard()];
        boolean isWhole =
            listedIds == null
                || all.size() <= Math.max(listedIds.length, DeltaRow.MAX_PACKED_ID_COUNT);
        KeySet expected =
            isWhole ? all : KeySet.of(Arrays.stream(listedIds).filter(all::contains).toArray());
        assertThat(row.toDelta()).isEqualTo(createDelta(row.shard(), row.toTick(), expected));
        omittedCounts[row.shard()] -= all.size() - expected.size();
      }
      assertThat(omittedCounts).containsOnly(0);
    }
  }

  @Test
  void rowOfADatabaseKeepsOneIdToShowThatItHasChanges() {
    Delta delta =
        createDelta(0, 10, KeySet.of(IntStream.range(0, 300).map(id -> 5 + 90 * id).toArray()))
            .withCommitTimes(new CommitTimes(1, ClockOffset.ZERO, List.of()));

    DeltaFrame filtered =
        new FrameFilter(FrameBuilder.createFrame(delta)).filterRows(new int[][] {{1}}, new long[1]);

    assertThat(filtered.getRow(0).parseKeySet().toArray()).containsExactly(5);
  }

  private static KeySet drawIds(SplittableRandom random, int maxCount, int idLimit) {
    return KeySet.of(
        random.ints(random.nextInt(1 + random.nextInt(maxCount)), 0, idLimit).toArray());
  }

  private static Delta createDelta(int shard, long toTick, KeySet keyIds) {
    return new Delta(
        shard, new Lineage(1, 1, 0), toTick - 10, toTick, keyIds, Dependencies.NONE, 0);
  }

  private static DeltaFrame copyFrame(DeltaFrame frame) {
    WireWriter writer = new WireWriter();
    frame.encode(writer);
    return DeltaFrame.decode(new WireReader(writer.toByteArray()));
  }
}
