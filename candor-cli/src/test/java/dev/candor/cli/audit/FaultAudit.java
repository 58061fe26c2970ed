package dev.candor.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.checker.Promise;
import dev.candor.cli.Candor;
import dev.candor.cli.LocalCluster;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Injects faults into real processes under load; {@code candor check} judges the history. */
final class FaultAudit {
  static final long SEED = Long.getLong("audit.seed", 1);
  private static final int DATABASE_COUNT = Integer.getInteger("audit.databases", 0);

  private FaultAudit() {}

  /** Runs the phases, each followed by a period without faults that tests convergence. */
  static void runAudit(
      Path directory,
      String clusterFlags,
      List<List<FaultScenario>> phases,
      Set<Promise> exercisedPromises)
      throws Exception {
    runAudit(directory, clusterFlags, phases, exercisedPromises, Set.of());
  }

  /** Also runs the {@link SessionWorkload}, unless {@code exercisedGuarantees} is empty. */
  static void runAudit(
      Path directory,
      String clusterFlags,
      List<List<FaultScenario>> phases,
      Set<Promise> exercisedPromises,
      Set<Guarantees.Guarantee> exercisedGuarantees)
      throws Exception {
    Guarantees guarantees = new Guarantees();
    System.out.println("Auditing with audit.seed=" + SEED + " in " + directory);
    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var backends =
        new AuditTraffic.Backends(
            anyPort,
            DATABASE_COUNT == 0 ? null : anyPort,
            UUID.randomUUID().toString(),
            DATABASE_COUNT);
    try (var traffic = new AuditTraffic(backends)) {
      Path config = Files.writeString(directory.resolve("audit.yaml"), traffic.formatConfig());
      String[] flags =
          Stream.concat(
                  Stream.of("--fill-logs", "--config=" + config),
                  Stream.of(clusterFlags.strip().split(" +", -1)))
              .toArray(String[]::new);
      try (var cluster = LocalCluster.start(directory, flags)) {
        traffic.recordHistory(
            cluster,
            directory.resolve("history"),
            guarantees,
            !exercisedGuarantees.isEmpty(),
            (context, sessions) -> {
              for (List<FaultScenario> phase : phases) {
                runPhase(context, sessions, phase);
              }
            });
      }
    }
    checkHistory(directory, exercisedPromises);
    assertThat(guarantees.getExamples()).isEmpty();
    exercisedGuarantees.forEach(
        guarantee -> assertThat(guarantees.getCheckedGuarantees()).contains(guarantee));
  }

  private static void runPhase(
      FaultContext context, SessionWorkload sessions, List<FaultScenario> phase) throws Exception {
    for (FaultScenario scenario : phase) {
      boolean isSupported = scenario.isSupported(context);
      System.out.println(
          Instant.now()
              + " "
              + scenario
              + (isSupported ? "" : " SKIPPED: not possible on this machine or cluster"));
      if (scenario.acceptsLoss(context)) {
        sessions.runSuspended(() -> scenario.run(context));
      } else if (isSupported) {
        scenario.run(context);
      }
    }
    NetworkFaults.stallReaders(context, context::awaitConvergence);
  }

  /** Requires no violation in the files under {@code directory}, and a case of each promise. */
  static void checkHistory(Path directory, Set<Promise> exercisedPromises) {
    Candor.Result result = Candor.run("check", directory);
    System.out.println(result.stdout());
    assertThat(result.exitCode()).as("candor check %s %s", directory, result.stderr()).isZero();
    for (Promise promise : exercisedPromises) {
      assertThat(result.stdout())
          .as("cases checked")
          .containsPattern(promise.getLabel() + " +[1-9]");
    }
  }
}
