package dev.candor.simulator.scenario;

import static dev.candor.simulator.engine.Scheduler.SECOND;

import dev.candor.checker.CheckReport;
import dev.candor.checker.Event;
import dev.candor.checker.HistoryChecker;
import dev.candor.checker.Promise;
import dev.candor.checker.Violation;
import dev.candor.core.fill.PushPolicy;
import dev.candor.simulator.cluster.Cluster;
import dev.candor.simulator.cluster.Invariant;
import dev.candor.simulator.engine.Host;
import dev.candor.simulator.engine.Scheduler;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run: start, load, faults, 10 s to converge, full load again, and the checks. */
public final class ScenarioRun {
  private final Scenario scenario;
  private final Choices choices;
  private final Profile profile;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final HistoryChecker checker = new HistoryChecker();
  private final Consumer<Event> history;
  private final RecordingClient client;
  private final FaultLog faultLog;

  private ScenarioRun(Scenario scenario, Consumer<Event> observer) {
    this.scenario = scenario;
    choices = new Choices(new SplittableRandom(scenario.seed()));
    Profile drawn = Objects.requireNonNullElse(scenario.profile(), Profile.drawProfile(choices));
    // The model of a database has no snapshot with which to refill a lost store.
    profile = scenario.hasDatabases() && drawn == Profile.ROLLBACK ? Profile.FAILOVER : drawn;
    cluster = new Cluster(scenario.drawClusterSpec(choices, profile), choices.random().split());
    scheduler = cluster.getScheduler();
    history = observer.andThen(checker);
    client = new RecordingClient(cluster, history);
    faultLog = new FaultLog(scheduler, history);
  }

  public static ScenarioReport runScenario(Scenario scenario) {
    return runScenario(scenario, _ -> {}, null);
  }

  /** Passes the history to {@code observer}, and prints each message to {@code trace} if given. */
  public static ScenarioReport runScenario(
      Scenario scenario, Consumer<Event> observer, @Nullable PrintStream trace) {
    ScenarioRun run = new ScenarioRun(scenario, observer);
    run.cluster.getNetwork().setTrace(trace);
    return run.runAndCheck();
  }

  private ScenarioReport runAndCheck() {
    List<String> failures = new ArrayList<>();
    catchFailure(this::runPhases).ifPresent(failures::add);
    client.completeHistory();
    CheckReport report = checker.check();
    for (Violation violation : report.violations()) {
      failures.add(violation.promise().getLabel() + ": " + violation.description());
    }
    return new ScenarioReport(
        scenario.seed(),
        failures.isEmpty(),
        profile,
        cluster.getSpec(),
        scheduler.getNowNanos() / Scheduler.MILLISECOND,
        Long.toHexString(cluster.getNetwork().getTraceHash()),
        faultLog.getLines(),
        report,
        failures,
        scenario.formatCommand());
  }

  private void runPhases() {
    long maxSkewNanos = choices.drawElement(List.of(1L, SECOND / 4, 60 * SECOND));
    for (Host host : cluster.listHosts()) {
      host.getHostClock().stepWallClock(choices.random().nextLong(maxSkewNanos));
    }
    cluster.setPushPolicy(
        choices.drawElement(
            List.of(PushPolicy.RECENT, PushPolicy.RECENT, PushPolicy.ALWAYS, PushPolicy.NEVER)));
    if (scenario.hasDatabases()) {
      cluster.getShards().forEach(shard -> shard.createDatabase(choices.drawNanos(1, 40)));
    }
    cluster.startOrigins();
    cluster.startEdges();
    scheduler.runFor(SECOND);
    Workload workload = new Workload(cluster, client, choices.splitChoices());
    workload.startClients();
    if (scenario.hasDatabases()) {
      workload.startPlainWriters();
    }
    if (scenario.hasStorms()) {
      workload.startStorms();
    }
    if (scenario.hasPages()) {
      workload.startPageClients(profile == Profile.NONE);
    }
    boolean isFaultFree = profile.listFaultKinds().isEmpty();
    if (isFaultFree) {
      client.requireAvailability();
    }
    scheduler.runFor(SECOND);

    Duration duration = scenario.duration();
    long durationNanos = duration == null ? choices.drawNanos(3_000, 12_000) : duration.toNanos();
    long endNanos = scheduler.getNowNanos() + durationNanos;
    new FaultPlan(cluster, choices.splitChoices(), faultLog)
        .runProfile(profile, durationNanos, workload, client);
    if (!isFaultFree) {
      scheduler.runFor(Math.max(0, endNanos - scheduler.getNowNanos()) + SECOND);
      workload.setIntensity(0.03);
      scheduler.runFor(
          Math.max(
              0, faultLog.getHealNanos() + Promise.CONVERGENCE_NANOS - scheduler.getNowNanos()));
      client.requireAvailability();
      workload.setIntensity(1);
    }
    Invariant.VIEW_CONVERGENCE.require(
        cluster.hasCompleteViews(), () -> "a view differs from the running edges of its region");
    scheduler.runFor(SECOND / 2);
    workload.setIntensity(0);
    workload.readAllKeys();
    scheduler.runFor(10 * Scheduler.MILLISECOND);
    Invariant.AVAILABILITY.require(
        scheduler.runUntil(client::isIdle, 3 * SECOND),
        () -> "an operation has no answer after 3 s");
  }

  /** Describes the exception that ends {@code phases}, from an invariant or from a node. */
  private Optional<String> catchFailure(Runnable phases) {
    try {
      phases.run();
      return Optional.empty();
    } catch (RuntimeException | StackOverflowError failure) {
      String description =
          failure instanceof Invariant.ViolatedException violated
              ? violated.getInvariant().name().toLowerCase(Locale.ROOT)
                  + ": "
                  + failure.getMessage()
              : "no exception: "
                  + failure
                  + " "
                  + Stream.of(failure.getStackTrace()).limit(6).toList();
      return Optional.of(
          description + " at " + scheduler.getNowNanos() / Scheduler.MILLISECOND + " ms");
    }
  }
}
