package dev.candor.cli.audit;

import static dev.candor.cli.audit.FaultScenario.DELAY_ORIGIN;
import static dev.candor.cli.audit.FaultScenario.FULL_DISK;
import static dev.candor.cli.audit.FaultScenario.OLD_DISK;
import static dev.candor.cli.audit.FaultScenario.PARTITION_REGION;
import static dev.candor.cli.audit.FaultScenario.PAUSE_EDGE;
import static dev.candor.cli.audit.FaultScenario.PAUSE_LEADER;
import static dev.candor.cli.audit.FaultScenario.REMOVE_LEADER_AND_EDGE;
import static dev.candor.cli.audit.FaultScenario.SLOW_DISK;

import dev.candor.checker.Promise;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The fault audit: the short form for single copies, and the long form. */
class FaultAuditIT {

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void keepsPromisesWithSingleCopies() throws Exception {
    FaultAudit.runAudit(
        directory,
        "--regions 2 --edges-per-region 2 --shards 2 --origin-regions 2 --round-trip 40ms",
        List.of(
            List.of(
                DELAY_ORIGIN,
                PAUSE_EDGE,
                PARTITION_REGION,
                PAUSE_LEADER,
                SLOW_DISK,
                FULL_DISK,
                OLD_DISK,
                REMOVE_LEADER_AND_EDGE)),
        EnumSet.complementOf(EnumSet.of(Promise.COMMIT_ORDER)));
  }

  @Test
  void keepsPromisesWithoutAFault() throws Exception {
    FaultAudit.runAudit(
        directory,
        "--regions 2 --edges-per-region 2 --shards 2 --origin-regions 2 --round-trip 40ms",
        List.of(List.of()),
        Set.of(Promise.CONVERGENCE),
        Set.of(Guarantees.Guarantee.WATCH_ORDER));
  }

  /** The long form: every scenario in each round, in an order that the seed determines. */
  @Test
  @EnabledIfSystemProperty(named = "audit.rounds", matches = "\\d+")
  void keepsPromisesUnderEveryFault() throws Exception {
    String selection = System.getProperty("audit.scenarios", ".*");
    List<FaultScenario> scenarios = new ArrayList<>(List.of(FaultScenario.values()));
    scenarios.removeIf(scenario -> !scenario.name().matches(selection));
    SplittableRandom random = new SplittableRandom(FaultAudit.SEED);
    List<List<FaultScenario>> phases = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("audit.rounds"); round++) {
      Collections.shuffle(scenarios, random);
      scenarios.stream().gather(Gatherers.windowFixed(6)).forEach(phases::add);
    }
    FaultAudit.runAudit(
        directory,
        "--origin-regions 2 --round-trip 80ms " + System.getProperty("audit.cluster", ""),
        phases,
        selection.equals(".*")
            ? EnumSet.complementOf(EnumSet.of(Promise.COMMIT_ORDER))
            : Set.of(Promise.CONVERGENCE),
        selection.equals(".*") && !AuditWorkload.HAS_DISTINCT_IDS
            ? EnumSet.allOf(Guarantees.Guarantee.class)
            : Set.of(Guarantees.Guarantee.CONDITIONAL_WRITE));
  }
}
