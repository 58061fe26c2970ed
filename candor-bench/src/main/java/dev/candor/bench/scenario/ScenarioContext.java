package dev.candor.bench.scenario;

import dev.candor.bench.clock.RunClock;
import dev.candor.bench.summary.Acknowledgements;
import dev.candor.bench.workload.ClientThread;
import dev.candor.bench.workload.RunPlan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** What a scenario can use in one worker. */
public record ScenarioContext(
    RunPlan plan,
    RunClock clock,
    ClientThread thread,
    ClientThreadFactory threadFactory,
    Acknowledgements acknowledgements,
    Consumer<String> progress) {
  /** Creates threads for load that would otherwise delay the measurements on {@code thread}. */
  public interface ClientThreadFactory {
    /** Returns {@code neededCount} new threads, or as many as the run's options allow. */
    List<ClientThread> createThreads(int neededCount) throws IOException;
  }

  /** Returns the time {@code offset} after the start of the measured interval. */
  public long getTimeAt(Duration offset) {
    return plan.measured().startNanos() + offset.toNanos();
  }
}
