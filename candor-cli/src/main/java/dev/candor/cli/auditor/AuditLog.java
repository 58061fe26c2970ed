package dev.candor.cli.auditor;

import dev.candor.checker.Event;
import dev.candor.checker.HistoryWriter;
import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.JsonFiles;
import dev.candor.server.admin.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes an audit directory. Each day and run has its own file of {@link RoundRecord}s, so a crash
 * can tear only a file's last line.
 */
final class AuditLog implements AutoCloseable {
  static final String ROUNDS_DIRECTORY = "rounds";

  private static final String PROGRESS_FILE = "progress.json";
  private static final String GROUPING_FILE = "groups.json";

  /** Bounds the disk space that a lasting violation takes. */
  private static final long HISTORY_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private record Identity(String auditorId, int runNumber) {}

  private final Path directory;
  private final FileChannel lock;
  private final Identity identity;
  private long savedMillis;

  private AuditLog(Path directory, FileChannel lock) throws IOException {
    this.directory = directory;
    this.lock = lock;
    if (lock.tryLock() == null) {
      throw new CommandException(
          "another auditor uses " + directory + "; pass another --audit-dir");
    }
    Path file = directory.resolve("auditor.json");
    Identity previous =
        Files.exists(file)
            ? JsonFiles.read(file, Identity.class)
            : new Identity(UUID.randomUUID().toString().substring(0, 8), 0);
    identity = new Identity(previous.auditorId, previous.runNumber + 1);
    JsonFiles.write(file, identity);
  }

  static AuditLog open(Path directory) throws IOException {
    Files.createDirectories(directory.resolve(ROUNDS_DIRECTORY));
    return new AuditLog(
        directory,
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
  }

  static LocalDate getDate(long unixMillis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(unixMillis), ZoneOffset.UTC);
  }

  /** Returns a path segment that no other auditor has. */
  String getKeySetName() {
    return identity.auditorId;
  }

  @Nullable Progress loadProgress() {
    return loadFile(PROGRESS_FILE, Progress.class);
  }

  void saveProgress(Progress progress) {
    JsonFiles.write(directory.resolve(PROGRESS_FILE), progress);
  }

  EdgeList.@Nullable Grouping loadGrouping() {
    return loadFile(GROUPING_FILE, EdgeList.Grouping.class);
  }

  void saveGrouping(EdgeList.Grouping grouping) {
    JsonFiles.write(directory.resolve(GROUPING_FILE), grouping);
  }

  /** Returns null if the file is missing, or empty as after a power loss. */
  private <T> @Nullable T loadFile(String name, Class<T> type) {
    Path file = directory.resolve(name);
    return file.toFile().length() == 0 ? null : JsonFiles.read(file, type);
  }

  void appendRecord(RoundRecord round) throws IOException {
    Files.writeString(
        directory
            .resolve(ROUNDS_DIRECTORY)
            .resolve(getDate(round.timeMillis()) + ".run-" + identity.runNumber + ".jsonl"),
        Json.MAPPER.writeValueAsString(round) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND,
        StandardOpenOption.DSYNC);
  }

  /** Saves a history for {@code candor check}, and returns its relative path or null. */
  @Nullable String saveHistory(long timeMillis, List<Event> history) throws IOException {
    if (Math.abs(timeMillis - savedMillis) < HISTORY_INTERVAL_MILLIS) {
      return null;
    }
    savedMillis = timeMillis;
    Path file =
        Files.createDirectories(directory.resolve("violations")).resolve(timeMillis + ".jsonl");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      history.forEach(writer);
    }
    return directory.relativize(file).toString();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
