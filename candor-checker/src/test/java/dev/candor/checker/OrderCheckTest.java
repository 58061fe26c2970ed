package dev.candor.checker;

import static dev.candor.checker.Promise.CAUSAL_ORDER;
import static dev.candor.checker.Promise.CONSISTENT_PAGE;
import static dev.candor.checker.Promise.NO_RESURRECTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.client.Version;
import dev.candor.client.VersionVector;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class OrderCheckTest {
  private static final String OLD_PRICE = "/price 0:1:0 old";
  private static final String NEW_PRICE = "/price 0:10:0 new";
  private static final String TOTAL = "/total 2:30:0 t";

  /** The total depends on the balance, which depends on the new price. */
  private final HistoryBuilder history =
      new HistoryBuilder()
          .addWrite(1, OLD_PRICE)
          .addWrite(10, NEW_PRICE)
          .addWrite(20, "/balance 1:20:0 b", "0:10:0")
          .addWrite(30, TOTAL, "1:20:0");

  @Test
  void rejectsCauseOlderThanTransitivePast() {
    history.addRead(40, "edge", TOTAL).addRead(50, "edge", OLD_PRICE).assertViolates(CAUSAL_ORDER);
  }

  @Test
  void countsACaseAsDecisiveOnlyIfNoOtherPromiseImpliesIt() {
    history
        .addRead(40, "edge", TOTAL)
        .addRead(50, "edge", NEW_PRICE)
        .addRead(60, "edge", NEW_PRICE)
        .addRead(40, "late", TOTAL)
        .addRead(2000, "late", NEW_PRICE)
        .addRead(50, "without-effect", NEW_PRICE);

    assertThat(history.check().decisiveCausalCaseCount()).isOne();
  }

  @Test
  void allowsOldCauseOnAnotherEdgeAndInConcurrentRead() {
    history
        .addRead(40, "edge", TOTAL)
        .addRead(41, "edge", OLD_PRICE)
        .addRead(50, "other", OLD_PRICE)
        .assertValid();
  }

  @Test
  void followsDependenciesWhoseTicksAreOutOfOrder() {
    history
        .addWrite(35, "/early 3:2:0 e", "2:30:0")
        .addRead(40, "edge", "/early 3:2:0 e, " + OLD_PRICE)
        .assertViolates(CONSISTENT_PAGE);
  }

  @Test
  void followsDependenciesOfServedTimedOutWrite() {
    history
        .addWrite(35, Write.Outcome.INDETERMINATE, "/x ? x", "2:30:0")
        .addRead(40, "edge", "/x 3:36:0 x")
        .addRead(50, "edge", OLD_PRICE)
        .assertViolates(CAUSAL_ORDER);
  }

  @Test
  void followsDependencyOnCommitThatNobodyRead() {
    history
        .addWrite(35, Write.Outcome.COMMITTED, "/price 0:38:0 newest")
        .addWrite(40, Write.Outcome.COMMITTED, "/x ? x", "0:38:0")
        .addRead(50, "edge", "/x 3:42:0 x")
        .addRead(60, "edge", NEW_PRICE)
        .assertViolates(CAUSAL_ORDER);
  }

  @Test
  void rejectsAnswerBelowPastOfCandorAfter() {
    history
        .addRead(40, "edge", NEW_PRICE, "2:30:0")
        .assertValid()
        .addRead(40, "other", OLD_PRICE, "2:30:0")
        .assertViolates(CAUSAL_ORDER);
  }

  @Test
  void rejectsPageWithEffectAndStaleCause() {
    history
        .addRead(40, "edge", NEW_PRICE + ", /total 2:0:0 -")
        .assertValid()
        .addRead(40, "other", OLD_PRICE + ", " + TOTAL)
        .assertViolates(CONSISTENT_PAGE);
  }

  @Test
  void rejectsPageWithHalfOfBatch() {
    history
        .addWrite(35, "/x 3:35:0 x, /y 3:35:0 y")
        .addRead(40, "edge", "/x 3:35:0 x, /y 3:0:0 -")
        .assertViolates(CONSISTENT_PAGE);
  }

  @Test
  void rejectsValueServedAfterItsDelete() {
    history
        .addWrite(35, "/price 0:35:0 -")
        .addRead(40, "edge", "/price 0:35:0 -")
        .addRead(50, "edge", NEW_PRICE)
        .assertViolates(NO_RESURRECTION);
  }

  @Test
  void rejectsAbsenceWhoseVersionGoesBack() {
    history
        .addRead(40, "edge", "/none 3:9:0 -")
        .addRead(50, "edge", "/none 3:8:0 -")
        .assertViolates(NO_RESURRECTION);
  }

  /** Compares the reduced and pruned graph with a closure computed from the definition. */
  @Property(seed = "1", tries = 200)
  void computesSamePastAsNaiveClosure(@ForAll long seed, @ForAll boolean isTickOrdered) {
    SplittableRandom random = new SplittableRandom(seed);
    Supplier<Version> versions =
        () -> new Version(random.nextInt(6), random.nextInt(1, 12), random.nextInt(3));
    DependencyGraph graph = new DependencyGraph(6);
    List<Map.Entry<Version, Version>> dependencies =
        Stream.generate(() -> Map.entry(versions.get(), versions.get()))
            .filter(pair -> !isTickOrdered || pair.getValue().tick() <= pair.getKey().tick())
            .limit(12)
            .toList();
    dependencies.forEach(
        pair ->
            graph.addDependencies(
                pair.getKey().shard(),
                PackedVersions.pack(pair.getKey()),
                List.of(pair.getValue())));
    graph.buildIndex();
    Version served = versions.get();
    VersionVector expected = VersionVector.of(served);
    for (int round = 0; round < dependencies.size(); round++) {
      for (Map.Entry<Version, Version> pair : dependencies) {
        if (expected.merge(VersionVector.of(pair.getKey())).equals(expected)) {
          expected = expected.merge(VersionVector.of(pair.getValue()));
        }
      }
    }
    for (Version query : Stream.generate(versions).limit(50).toList()) {
      Past past = new Past(graph, PackedVersions.pack(query));
      past.addVersion(served.shard(), PackedVersions.pack(served), 0);
      assertThat(past.containsVersion(query.shard(), PackedVersions.pack(query)))
          .isEqualTo(expected.merge(VersionVector.of(query)).equals(expected));
    }
  }
}
