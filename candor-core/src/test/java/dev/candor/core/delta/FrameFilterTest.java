package dev.candor.core.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameFilterTest {
  private static final int SHARD_COUNT = 4;

  @Property(seed = "1", tries = 200)
  void filteredShardHasTheMergeOfItsRowsWithExactlyTheListedIds(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int idLimit = 1 << random.nextInt(10, 25);
    List<List<Delta>> deltasByShard =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                shard ->
                    IntStream.rangeClosed(1, random.nextInt(1, 4))
                        .mapToObj(
                            index ->
                                createDelta(shard, 10L * index, drawIds(random, idLimit))
                                    .withDependencies(
                                        Dependencies.of(random.longs(3, 0, 10).toArray())))
                        .toList())
            .toList();
    FrameFilter filter =
        new FrameFilter(
            deltasByShard.stream().flatMap(List::stream).map(FrameBuilder::createFrame).toList(),
            SHARD_COUNT);

    for (int subscriber = 0; subscriber < 3; subscriber++) {
      int[][] keyIdsByShard = new int[SHARD_COUNT][];
      List<Delta> expected = new ArrayList<>(deltasByShard.getFirst());
      long[] expectedCounts = new long[SHARD_COUNT];
      for (int shard = 1; shard < SHARD_COUNT; shard++) {
        Delta merged = Delta.merge(deltasByShard.get(shard));
        int[] changedIds = merged.keyIds().toArray();
        int[] listedIds = drawIds(random, idLimit).toArray();
        for (int index = 0; index < Math.min(listedIds.length, changedIds.length); index += 5) {
          listedIds[index] = changedIds[random.nextInt(changedIds.length)];
        }
        keyIdsByShard[shard] = KeySet.of(listedIds).toArray();
        KeySet kept =
            KeySet.of(Arrays.stream(listedIds).filter(merged.keyIds()::contains).toArray());
        expected.add(DeltaRow.of(merged).toDelta(kept));
        expectedCounts[shard] =
            deltasByShard.get(shard).stream().mapToLong(delta -> delta.keyIds().size()).sum()
                - kept.size();
      }
      long[] omittedCounts = new long[SHARD_COUNT];
      DeltaFrame filtered = copyFrame(filter.filterRows(keyIdsByShard, omittedCounts));

      assertThat(filtered.listRows()).map(DeltaRow::toDelta).isEqualTo(expected);
      assertThat(omittedCounts).isEqualTo(expectedCounts);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void rowOfADatabaseKeepsOneIdToShowThatItHasChanges(int idCount) {
    Delta delta =
        createDelta(0, 10, KeySet.of(IntStream.range(0, idCount).map(id -> 5 + 90 * id).toArray()))
            .withCommitTimes(new CommitTimes(1, ClockOffset.ZERO, List.of()));

    DeltaFrame filtered =
        new FrameFilter(List.of(FrameBuilder.createFrame(delta)), 1)
            .filterRows(new int[][] {{1}}, new long[1]);

    assertThat(filtered.getRow(0).parseKeySet().toArray()).containsExactly(5);
  }

  private static KeySet drawIds(SplittableRandom random, int idLimit) {
    return KeySet.of(random.ints(random.nextInt(1 << random.nextInt(14)), 0, idLimit).toArray());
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
