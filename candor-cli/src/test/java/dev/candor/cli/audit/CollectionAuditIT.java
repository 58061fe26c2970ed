package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.bench.clock.RunClock;
import dev.candor.checker.HistoryWriter;
import dev.candor.checker.Node;
import dev.candor.checker.Promise;
import dev.candor.cli.LocalCluster;
import dev.candor.cli.postgres.MarketDatabases;
import dev.candor.cli.postgres.MarketDatabases.Disruption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares collections with their databases' own history and with the writes of their members.
 * Before each fault, a statement starts a table copy or a large transaction on every shard.
 */
class CollectionAuditIT {
  private static final String LONG_FORM_SCENARIOS =
      "(KILL|STOP|PAUSE|ISOLATE)_(LEADER|EDGE)|KILL_ALL.*|.*PARTITION.*|SPLIT.*|CUT_ONE.*|DELAY.*|STALE.*";

  private static final Set<Promise> SAFETY_PROMISES =
      EnumSet.of(
          Promise.INTEGRITY,
          Promise.DURABILITY,
          Promise.FRESHNESS,
          Promise.CAUSAL_ORDER,
          Promise.CONSISTENT_PAGE,
          Promise.COMMIT_ORDER,
          Promise.NO_RESURRECTION);

  private final SplittableRandom random = new SplittableRandom(FaultAudit.SEED);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsPromisesThroughCopiesALeaderChangeAndAPartition() throws Exception {
    runAudit(1, List.of(FaultScenario.KILL_LEADER, FaultScenario.PARTITION_REGION), false);
  }

  @Test
  @EnabledIfSystemProperty(named = "audit.rounds", matches = "\\d+")
  void keepsPromisesUnderEveryFault() throws Exception {
    String selection = System.getProperty("audit.scenarios", LONG_FORM_SCENARIOS);
    List<FaultScenario> scenarios = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("audit.rounds"); round++) {
      Stream.of(FaultScenario.values())
          .filter(scenario -> scenario.name().matches(selection))
          .forEach(scenarios::add);
    }
    Collections.shuffle(scenarios, random);
    runAudit(2, scenarios, true);
  }

  private void runAudit(
      int edgesPerRegion, List<FaultScenario> scenarios, boolean checksConvergence)
      throws Exception {
    System.out.println("Auditing with audit.seed=" + FaultAudit.SEED + " in " + directory);
    RunClock clock = RunClock.createSystemClock();
    Guarantees guarantees = new Guarantees();
    try (var history = new HistoryWriter(directory.resolve("collections.history"));
        var databases = new MarketDatabases(history, clock);
        var cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                "--config=" + databases.writeConfig(directory, ListWriter.ROUTES),
                "--shards=" + MarketDatabases.SHARD_COUNT,
                "--replicas=3",
                "--regions=2",
                "--edges-per-region=" + edgesPerRegion,
                "--round-trip=40ms",
                "--origin-heap=256MiB",
                "--edge-heap=256MiB")) {
      cluster
          .getManifest()
          .listNodes()
          .forEach(node -> history.accept(new Node(node.name(), node.region(), node.shard())));
      var context = new FaultContext(cluster, clock, history, random.split(), guarantees, null);
      try (var workload = new CollectionWorkload(context, databases)) {
        workload.awaitAllKeys();
        workload.startLoops(random.split());
        runFaults(context, workload, scenarios);
        if (checksConvergence) {
          context.awaitConvergence();
        }
        workload.sweepKeys();
      }
    }
    Set<Promise> promises = EnumSet.copyOf(SAFETY_PROMISES);
    if (checksConvergence) {
      promises.add(Promise.CONVERGENCE);
    }
    System.out.println(guarantees.formatTable());
    FaultAudit.checkHistory(directory, promises);
    assertThat(guarantees.getExamples()).isEmpty();
  }

  private void runFaults(
      FaultContext context, CollectionWorkload workload, List<FaultScenario> scenarios)
      throws Exception {
    List<Disruption> disruptions = List.of(Disruption.values());
    int disruptionCount = 0;
    for (FaultScenario scenario : scenarios) {
      for (int shard = 0; shard < MarketDatabases.SHARD_COUNT; shard++) {
        Disruption disruption = disruptions.get(disruptionCount++ % disruptions.size());
        System.out.println(Instant.now() + " " + disruption + " on shard " + shard);
        workload.commitDisruption(shard, disruption);
      }
      Thread.sleep(random.nextLong(300));
      System.out.println(Instant.now() + " " + scenario);
      scenario.run(context);
      workload.awaitAllKeys();
      context.holdFault();
    }
  }
}
