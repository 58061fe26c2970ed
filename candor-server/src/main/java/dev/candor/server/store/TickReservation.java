package dev.candor.server.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A tick ceiling in the name of an empty file. A rename is atomic and needs no data block, so the
 * ceiling can rise while the disk is full. Thread-safe.
 */
final class TickReservation {
  private static final String FILE_PREFIX = "reserved-tick-";

  private final DataDirectory directory;
  private volatile long tick;

  TickReservation(DataDirectory directory) throws IOException {
    this.directory = directory;
    tick =
        StoreFiles.listFileNames(directory.getRoot(), FILE_PREFIX + "(0|[1-9]\\d{0,17})").stream()
            .mapToLong(name -> Long.parseLong(name.substring(FILE_PREFIX.length())))
            .max()
            .orElse(0);
    Files.write(resolveFile(tick), new byte[0]);
  }

  /** Returns a tick at or above that of every completed {@link #raiseTick}, of any process. */
  long getTick() {
    return tick;
  }

  synchronized void raiseTick(long newTick) throws IOException {
    if (newTick > tick) {
      Files.move(resolveFile(tick), resolveFile(newTick), StandardCopyOption.ATOMIC_MOVE);
      tick = newTick;
    }
    DataDirectory.sync(directory.getRoot());
  }

  private Path resolveFile(long fileTick) {
    return directory.resolve(FILE_PREFIX + fileTick);
  }
}
