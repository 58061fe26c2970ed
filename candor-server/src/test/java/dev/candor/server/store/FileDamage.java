package dev.candor.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Damages files as a failing disk does. */
public final class FileDamage {
  private FileDamage() {}

  /** Lists the files below {@code directory} whose names match and that contain {@code text}. */
  public static List<Path> findFiles(Path directory, String namePattern, String text)
      throws IOException {
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (file.getFileName().toString().matches(namePattern) && findOffset(file, text) >= 0) {
          matches.add(file);
        }
      }
    }
    return matches;
  }

  /** Runs the daily compaction of {@code store}. */
  public static void compactStore(RocksStore store) {
    store.compactFully();
  }

  /** Makes every attempt to create {@code file} fail, until the result is closed. */
  public static Closeable blockFile(Path file) throws IOException {
    Files.createDirectories(file.resolve("entry"));
    return () -> FileUtils.deleteFully(file);
  }

  /** Makes the flushes of the store in {@code dataDirectory} fail, until the result is closed. */
  public static Closeable blockFlushes(Path dataDirectory) throws IOException {
    return blockFile(
        dataDirectory.resolve(DataDirectory.STORE_DIRECTORY).resolve(RocksDatabase.NEW_TABLE_FILE));
  }

  /**
   * Makes the calling thread's syncs of {@code file} fail with {@code error}, from sync number
   * {@code firstNumber} until the result is closed. The file keeps the written bytes.
   */
  static Closeable failSyncs(Path file, String error, int firstNumber) throws IOException {
    return injectErrors(file, "fsync,fdatasync:error=%s:when=%d+".formatted(error, firstNumber));
  }

  /** Makes the calling thread's reads of {@code file} fail with EIO, until the result is closed. */
  public static Closeable failReads(Path file) throws IOException {
    return injectErrors(file, "pread64:error=EIO");
  }

  private static Closeable injectErrors(Path file, String injection) throws IOException {
    Process tracer =
        new ProcessBuilder(
                "strace",
                "--output=/dev/null",
                "--trace-path=" + file.toRealPath(),
                "--inject=" + injection,
                "--attach=" + Path.of("/proc/thread-self").toRealPath().getFileName())
            .start();
    assertThat(tracer.errorReader().readLine()).endsWith("attached");
    return () -> {
      tracer.destroy();
      tracer.onExit().join();
    };
  }

  public static int findOffset(Path file, String text) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).indexOf(text);
  }

  /** Returns the offset after the last record of a single copy's log, where its zeros begin. */
  static int findLogEnd(Path segment) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
    int offset = 0;
    while (offset + Long.BYTES <= bytes.limit() && bytes.getLong(offset) != 0) {
      offset += Long.BYTES + bytes.getInt(offset + Integer.BYTES);
    }
    return offset;
  }

  public static void flipBit(Path file, long offset) throws IOException {
    try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
      access.seek(offset);
      int value = access.read();
      access.seek(offset);
      access.write(value ^ 0x40);
    }
  }
}
