package dev.candor.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.Interval;
import dev.candor.bench.clock.ManualScheduler;
import dev.candor.bench.cluster.Assignment;
import dev.candor.bench.cluster.Cluster;
import dev.candor.bench.cluster.Node;
import dev.candor.bench.cluster.Nodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final long SECOND = 1_000_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void stallDelaysNoScheduledTime() {
    List<List<Long>> schedules = new ArrayList<>();
    for (long stallNanos : new long[] {0, SECOND / 2}) {
      ManualScheduler scheduler = new ManualScheduler();
      schedules.add(new ArrayList<>());
      scheduler.scheduleAt(SECOND / 4, () -> scheduler.advanceClock(stallNanos));
      new ArrivalProcess(
              scheduler,
              10_000,
              new Interval(0, SECOND),
              new SplittableRandom(1),
              schedules.getLast()::add)
          .start();
      scheduler.runAllTasks();
    }
    assertThat(schedules.getLast()).hasSizeBetween(9700, 10_300).isEqualTo(schedules.getFirst());
  }

  @Test
  void workloadKeysAreAPermutationOfTheLastStoredKeys() {
    for (int keyCount : new int[] {20, 1023, 1024, 50_000}) {
      KeySpace keySpace = new KeySpace(keyCount);
      Set<String> expected =
          IntStream.rangeClosed(1, keyCount)
              .mapToObj(i -> KeySpace.formatKey(keySpace.getStoredKeyCount() - i))
              .collect(Collectors.toSet());
      assertThat(
              IntStream.range(0, keyCount).mapToObj(keySpace::getKey).collect(Collectors.toSet()))
          .isEqualTo(expected);
    }
  }

  @Test
  void hottestKeyHasItsZipfShareAndMoves() {
    KeySampler sampler = new KeySampler(100_000, 1, random);
    int hottestIndex = KeySampler.getIndex(1, 100_000, 0);
    // The harmonic number of 100,000 is 12.09.
    assertThat(
            IntStream.range(0, 100_000).filter(_ -> sampler.sampleIndex(0) == hottestIndex).count())
        .isBetween(8000L, 8550L);
    assertThat(
            IntStream.range(0, 100_000)
                .filter(_ -> sampler.sampleIndex(10 * SECOND) == hottestIndex)
                .count())
        .isLessThan(50);
  }

  @Test
  void valuesHaveTheReferenceMeanAndTail() {
    var lengths =
        IntStream.range(0, 200_000)
            .map(_ -> Values.generateValue(random).length)
            .summaryStatistics();
    assertThat(lengths.getAverage()).isBetween(140.0, 160.0);
    assertThat(lengths.getMax()).isBetween(40_000, 50_000);
  }

  @Test
  void readIsRecentExactlyIfItsRegionReadEachKeyInTheLastMinute() {
    List<RegionSchedule> schedules =
        IntStream.range(0, 2)
            .mapToObj(worker -> new RegionSchedule(createPlan(worker, 200), "east"))
            .toList();
    Map<Long, Long> lastReadMillis = new HashMap<>();
    for (int i = 0; i < 40_000; i++) {
      ScheduledRead read = schedules.getFirst().generateRead();
      assertThat(schedules.getLast().generateRead().numbers()).isEqualTo(read.numbers());
      if (read.kind() != ScheduledRead.Kind.STABLE_KEY) {
        long nowMillis = read.timeNanos() / 1_000_000;
        boolean isRecent = true;
        for (long index : read.numbers()) {
          Long previousMillis = lastReadMillis.put(index, nowMillis);
          isRecent &= previousMillis != null && nowMillis - previousMillis <= 60_000;
        }
        assertThat(read.isRecent()).as("read %d", i).isEqualTo(isRecent);
      }
    }
  }

  @Test
  void eachThreadGetsItsEdgesReadsInOrderWhicheverRunsAhead() {
    RunPlan plan = createPlan(0, 200);
    RegionSchedule schedule = new RegionSchedule(plan, "east");
    List<ScheduledRead> expected = Stream.generate(schedule::generateRead).limit(1000).toList();
    RegionReads reads = new RegionReads(plan, "east");
    List<Queue<ScheduledRead>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    for (int index = 0; index < queues.size(); index++) {
      reads.addEdge(plan.cluster().edges().get(index), queues.get(index));
    }
    for (ScheduledRead read :
        expected.stream().sorted(Comparator.comparingInt(ScheduledRead::edgeIndex)).toList()) {
      if (read.edgeIndex() < queues.size()) {
        assertThat(reads.takeRead(queues.get(read.edgeIndex())))
            .usingRecursiveComparison()
            .isEqualTo(read);
      }
    }
  }

  @Test
  void edgeWithFewReadsRepeatsItsStableKeys() {
    RegionSchedule schedule = new RegionSchedule(createPlan(0, 3), "east");
    List<Long> numbers =
        Stream.generate(schedule::generateRead)
            .limit(600)
            .filter(read -> read.edgeIndex() == 0 && read.kind() == ScheduledRead.Kind.STABLE_KEY)
            .map(read -> read.numbers()[0])
            .toList();
    assertThat(numbers).hasSizeGreaterThan(2).containsOnly(numbers.getFirst());
  }

  @Test
  void ordersAreReadFromTheirCreationUntilTwoSecondsAfterTheirDeletion() {
    Orders orders = new Orders(10, 40 * SECOND, 0);
    var numbers =
        LongStream.generate(() -> orders.sampleNumber(100 * SECOND, random))
            .limit(20_000)
            .summaryStatistics();
    assertThat(orders.getCreateNanos(numbers.getMax())).isEqualTo(100 * SECOND);
    assertThat(orders.getDeleteNanos(numbers.getMin())).isEqualTo(98 * SECOND + SECOND / 10);
  }

  private static RunPlan createPlan(int workerIndex, double readsPerSecond) {
    List<Node> nodes =
        Stream.of("a", "b", "c").map(name -> Nodes.createNode(name, "host")).toList();
    Cluster cluster = new Cluster(nodes, nodes, 0, null, null, null, null);
    Interval load = new Interval(0, 200 * SECOND);
    return new RunPlan(
        cluster,
        Assignment.selectByIndex(cluster, workerIndex, 2),
        List.of(),
        new Workload(100_000, 0, readsPerSecond, 1, false, 0, 0),
        7,
        load,
        load,
        List.of());
  }
}
