package dev.candor.cli.auditor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.candor.checker.Item;
import dev.candor.checker.Read;
import dev.candor.checker.Write;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests which keys and edges the auditor's rounds cover. */
class CanaryKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 64, 1_024})
  void findsTheShardCountWhileAShardIsDownAndCoversEveryShard(int shardCount) {
    CanaryKeys keys =
        CanaryKeys.create(
            "/audit/a/",
            key ->
                Optional.of(new Version(Keys.getShard(key, shardCount), 1, 0))
                    .filter(version -> version.shard() != 1));

    assertThat(keys.shardCount()).isEqualTo(shardCount);
    assertThat(
            IntStream.range(0, Math.ceilDiv(shardCount, 2))
                .mapToObj(cycle -> keys.listKeys(7, cycle))
                .flatMap(List::stream)
                .map(key -> Keys.getShard(key, shardCount))
                .distinct())
        .hasSize(shardCount);
    assertThat(keys.listKeys(7, 0))
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(keys.listKeys(8, 0));
  }

  @Test
  void refusesARouteWithAPlacement() {
    assertThatThrownBy(() -> CanaryKeys.create("/audit/a/", _ -> Optional.of(new Version(3, 1, 0))))
        .hasMessageContaining("must have no placement");
  }

  @Test
  void groupsCoverEveryEdgeOnce() throws IOException {
    List<EdgeList.Edge> edges =
        IntStream.range(0, 40_000)
            .mapToObj(index -> new EdgeList.Edge("edge-" + index + ":7501", URI.create("http://a")))
            .toList();
    List<EdgeList.Group> groups = new EdgeList(() -> edges).listGroups(32);

    assertThat(groups).allSatisfy(group -> assertThat(group.edges()).hasSizeLessThan(96));
    assertThat(groups.stream().flatMap(group -> group.edges().stream()).distinct().count())
        .isEqualTo(edges.size());
  }

  @Test
  void edgesKeepTheirGroupsWhileOthersComeAndGo() throws IOException {
    int[] edgeCount = {64};
    var list =
        new EdgeList(
            () ->
                IntStream.range(0, edgeCount[0])
                    .mapToObj(index -> new EdgeList.Edge("edge-" + index, URI.create("http://a")))
                    .toList());
    Map<String, Integer> groupsByName = new HashMap<>();

    for (int count : List.of(64, 65, 200, 3, 201)) {
      edgeCount[0] = count;
      List<EdgeList.Group> groups = list.listGroups(8);

      assertThat(groups.stream().flatMap(group -> group.edges().stream())).hasSize(count);
      assertThat(groups).hasSizeLessThan(28);
      for (EdgeList.Group group : groups) {
        assertThat(group.edges())
            .hasSizeLessThan(24)
            .allMatch(
                edge ->
                    groupsByName.computeIfAbsent(edge.name(), _ -> group.index()) == group.index());
      }
    }
  }

  @Test
  void restartedAuditorKeepsTheGroupsOfAFleetThatHasGrown(@TempDir Path directory)
      throws IOException {
    List<EdgeList.Edge> edges =
        IntStream.range(0, 100)
            .mapToObj(index -> new EdgeList.Edge("edge-" + index, URI.create("http://a")))
            .toList();
    int[] edgeCount = {64};
    var first = new EdgeList(() -> edges.subList(0, edgeCount[0]));
    first.listGroups(8);
    edgeCount[0] = 100;
    List<EdgeList.Group> expected = first.listGroups(8);
    try (AuditLog log = AuditLog.open(directory)) {
      log.saveGrouping(first.getGrouping(8));
    }

    var restarted = new EdgeList(() -> edges);
    try (AuditLog log = AuditLog.open(directory)) {
      restarted.restoreGrouping(log.loadGrouping());
    }

    assertThat(restarted.listGroups(8)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateWriteOfAnEarlierRunIsValidOnlyIfItWasSaved(boolean isSaved) {
    var checker = new RoundChecker("/");
    if (isSaved) {
      checker.addEarlierWrite(
          new Write(
              0, 0, Write.Outcome.INDETERMINATE, List.of(new Item("/a", null, 7)), List.of()));
    }
    long readNanos = TimeUnit.SECONDS.toNanos(4);
    List<Item> late = List.of(new Item("/a", new Version(0, 3, 0), 7));

    RoundChecker.Result result =
        checker.checkRound(
            List.of("/a"),
            List.of(createWrite(2, Write.Outcome.ACKNOWLEDGED)),
            List.of(
                new Read("edge", readNanos, readNanos + 1, Read.Outcome.SERVED, late, List.of())));

    assertThat(result.report().isValid()).isEqualTo(isSaved);
  }

  @Test
  void remembersAWriteThatMayStillTakeEffectAfterALaterOne() {
    WriteMemory memory = new WriteMemory();
    Write unknown = createWrite(0, Write.Outcome.INDETERMINATE);
    Write next = createWrite(2, Write.Outcome.ACKNOWLEDGED);
    Write last = createWrite(60, Write.Outcome.ACKNOWLEDGED);
    List.of(unknown, next, createWrite(4, Write.Outcome.REJECTED)).forEach(memory::addWrite);
    assertThat(memory.listWrites(List.of("/a"))).containsExactly(unknown, next);

    memory.addWrite(last);
    assertThat(memory.listWrites(List.of("/a"))).containsExactly(last);
  }

  private static Write createWrite(int second, Write.Outcome outcome) {
    long nanos = TimeUnit.SECONDS.toNanos(second);
    return new Write(
        nanos,
        nanos + 1,
        outcome,
        List.of(new Item("/a", new Version(0, second, 0), 1)),
        List.of());
  }
}
