package dev.candor.server.origin;

import dev.candor.core.origin.OriginNode;
import dev.candor.server.admin.NodeContext;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.transport.MeshTransport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores the offsets of the ticks and of the wall clock from the host's monotonic clock, so that
 * the ticks count an origin's downtime even if they lead the wall clock.
 *
 * <p>If the wall clock's offset is the same at the next start, both clocks have measured the same
 * downtime. After a reboot, a suspend or a step, neither is trusted.
 *
 * <p>The file's modification time says when the offsets were last compared, so that a later jump of
 * the ticks shows in the stored ceiling.
 */
final class ClockOffsetFile implements AutoCloseable {
  private static final long TOLERANCE_MILLIS = 1_000;
  private static final Pattern FORMAT = Pattern.compile("(-?\\d{1,18}) (-?\\d{1,18}) (.*)\n");

  /** Reveals the reboot of a host whose wall clock always starts at the same time. Linux only. */
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private record Offsets(long tickMillis, long wallMillis) {
    static Offsets measure(long tick) {
      long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      return new Offsets(tick - monotonicMillis, System.currentTimeMillis() - monotonicMillis);
    }

    boolean hasWallOffsetOf(Offsets other) {
      return Math.abs(wallMillis - other.wallMillis) <= TOLERANCE_MILLIS;
    }
  }

  private final String bootId;
  private final PeerStateFile file;
  private final Path path;
  private final OriginNode node;
  private final MeshTransport transport;
  private final PeriodicSaver saver;
  private @Nullable Offsets savedOffsets;

  /** Resumes the clock of {@code node}. Must precede the start of the transport. */
  ClockOffsetFile(DataDirectory directory, NodeContext context, OriginNode node)
      throws IOException {
    bootId = Files.exists(BOOT_ID_FILE) ? Files.readAllLines(BOOT_ID_FILE).getFirst() : "";
    this.node = node;
    transport = context.transport();
    file = new PeerStateFile(directory, DataDirectory.CLOCK_OFFSETS_FILE);
    path = directory.resolve(DataDirectory.CLOCK_OFFSETS_FILE);
    node.setUncountedNanosSource(context.clock()::getUncountedNanos);
    String text = file.readText();
    if (text != null) {
      Offsets stored = parseOffsets(text);
      Offsets current = Offsets.measure(0);
      if (stored != null && stored.hasWallOffsetOf(current)) {
        savedOffsets = stored;
        long comparedMillis = Files.getLastModifiedTime(path).toMillis() - stored.wallMillis;
        node.resumeClock(
            stored.tickMillis - current.tickMillis,
            stored.tickMillis + comparedMillis,
            context.clock().readNanos());
      } else {
        node.recordUnknownDowntime();
        // This run's ticks invalidate the offsets, even if the wall clock returns to them.
        var _ = file.writeText("");
      }
    }
    saver = new PeriodicSaver(DataDirectory.CLOCK_OFFSETS_FILE, this::saveOffsets);
  }

  @Nullable String findProblem() {
    return file.findProblem();
  }

  @Override
  public void close() {
    saver.close();
  }

  private void saveOffsets() throws InterruptedException, ExecutionException {
    long startMillis = System.currentTimeMillis();
    Offsets offsets = transport.submit(this::measureOffsets).get();
    if (offsets == null) {
      return;
    }
    boolean isSaved =
        savedOffsets != null
            && offsets.hasWallOffsetOf(savedOffsets)
            && offsets.tickMillis - savedOffsets.tickMillis <= TOLERANCE_MILLIS;
    if (isSaved
        || file.writeText(offsets.tickMillis + " " + offsets.wallMillis + " " + bootId + "\n")) {
      savedOffsets = isSaved ? savedOffsets : offsets;
      // After a failure, the next start at most skips more ticks.
      var _ = path.toFile().setLastModified(startMillis);
    }
  }

  private @Nullable Offsets measureOffsets(long nowNanos) {
    long tick = node.getClockTick(nowNanos);
    // Until a replica has served, the clock may lack a jump that only the file's time reveals.
    return tick == 0 || node.isColdStart() ? null : Offsets.measure(tick);
  }

  /** Returns null if {@code text} is damaged, or of another boot. */
  private @Nullable Offsets parseOffsets(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches() && matcher.group(3).equals(bootId)
        ? new Offsets(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }
}
