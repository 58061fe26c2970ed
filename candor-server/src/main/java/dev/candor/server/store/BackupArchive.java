package dev.candor.server.store;

import dev.candor.core.origin.CommitOutcome;
import dev.candor.core.origin.HiddenRecords;
import dev.candor.core.origin.StoreSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.ratis.util.FileUtils;

/** A backup of one shard: a ZIP file of the identity file and a checkpoint of the store. */
public final class BackupArchive {
  private static final Pattern ENTRY_NAME =
      Pattern.compile(
          Pattern.quote(DataDirectory.IDENTITY_FILE)
              + "|"
              + DataDirectory.STORE_DIRECTORY
              + "/\\w[\\w.-]*");

  private static final String CHECKPOINT_DIRECTORY = "backup";
  private static final String SOURCE_DIRECTORY = "backup-source";
  private static final String STAGING_DIRECTORY = "restore";

  /** Exceeds the duration of any commit that is not undone. */
  private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(9);

  private static final Duration SEAL_POLL_INTERVAL = Duration.ofMillis(10);

  private BackupArchive() {}

  /** Deletes the copies of the store that a killed process has left. */
  public static void deleteTemporaryFiles(DataDirectory directory) throws IOException {
    for (String name :
        List.of(
            CHECKPOINT_DIRECTORY,
            SOURCE_DIRECTORY,
            STAGING_DIRECTORY,
            DataDirectory.DISCARDED_RAFT_DIRECTORY)) {
      FileUtils.deleteFully(directory.resolve(name));
    }
  }

  /** Throws if a killed restore has left no store, so that the shard would start empty. */
  static void requireCompleteRestore(DataDirectory directory) throws IOException {
    if (!directory.hasStore() && Files.exists(directory.resolve(STAGING_DIRECTORY))) {
      throw new IOException(
          "the data directory "
              + directory.getRoot()
              + " holds an interrupted restore; run 'candor store restore' again, or empty the directory");
    }
  }

  /** Writes a backup of {@code store}, which keeps taking writes. One call may run at a time. */
  public static void write(ShardStore store, DataDirectory directory, OutputStream output)
      throws IOException {
    Path checkpoint = directory.resolve(CHECKPOINT_DIRECTORY);
    FileUtils.deleteFully(checkpoint);
    try {
      createCompactCheckpoint(store, directory, checkpoint);
      ZipOutputStream zip = new ZipOutputStream(output);
      zip.setLevel(Deflater.NO_COMPRESSION);
      zip.putNextEntry(new ZipEntry(DataDirectory.IDENTITY_FILE));
      Files.copy(directory.resolve(DataDirectory.IDENTITY_FILE), zip);
      try (Stream<Path> files = Files.list(checkpoint)) {
        for (Path file : files.toList()) {
          zip.putNextEntry(new ZipEntry(DataDirectory.STORE_DIRECTORY + "/" + file.getFileName()));
          Files.copy(file, zip);
        }
      }
      // Only a complete archive gets its central directory, without which restore rejects it.
      zip.close();
    } finally {
      FileUtils.deleteFully(checkpoint);
    }
  }

  /** Extracts {@code archive} into a data directory that holds no store. */
  public static void restore(Path archive, DataDirectory directory) throws IOException {
    Path store = directory.resolve(DataDirectory.STORE_DIRECTORY);
    if (directory.hasStore()) {
      throw new IOException(
          directory.getRoot() + " already holds a store; restore into a new or empty directory");
    }
    Path staging = directory.resolve(STAGING_DIRECTORY);
    FileUtils.deleteFully(staging);
    try {
      Path stagedStore = Files.createDirectories(staging.resolve(DataDirectory.STORE_DIRECTORY));
      extract(archive, staging);
      StoreFiles.loadLibrary(directory);
      StoreFiles.verifyChecksums(stagedStore);
      DataDirectory.sync(stagedStore);
      StoreIdentity.restore(staging.resolve(DataDirectory.IDENTITY_FILE), directory);
      Files.move(stagedStore, store, StandardCopyOption.ATOMIC_MOVE);
      DataDirectory.sync(directory.getRoot());
    } catch (ZipException | DamagedStoreException e) {
      throw new IOException(archive + " is not a complete Candor backup: " + e.getMessage(), e);
    } finally {
      FileUtils.deleteFully(staging);
    }
  }

  /**
   * Rewrites a checkpoint, which verifies it and leaves out deleted, replaced and hidden values.
   */
  private static void createCompactCheckpoint(
      ShardStore store, DataDirectory directory, Path target) throws IOException {
    Path source = directory.resolve(SOURCE_DIRECTORY);
    FileUtils.deleteFully(source);
    try {
      store.createCheckpoint(source);
      try (RocksStore copy = RocksStore.openDirectory(source, 0)) {
        awaitSeal(copy, store);
        try (StoreSnapshot view = copy.openSnapshot()) {
          HiddenRecords.deleteAll(
              view,
              deletes -> {
                copy.write(deletes.getEncoded());
                copy.flushIfDue(System.nanoTime());
              });
        }
        copy.compactFully();
      }
      // Reopening starts a manifest that names no key of the replaced files.
      try (RocksStore copy = RocksStore.openDirectory(source, 0)) {
        copy.createCheckpoint(target);
      }
    } finally {
      FileUtils.deleteFully(source);
    }
  }

  /** A store has each commit before its leader decides whether that was too slow to be kept. */
  private static void awaitSeal(RocksStore copy, ShardStore store) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try (StoreSnapshot copied = copy.openSnapshot();
          StoreSnapshot current = store.openSnapshot()) {
        CommitOutcome outcome = CommitOutcome.findOutcome(copied, current);
        if (outcome == CommitOutcome.SEALED) {
          return;
        }
        if (outcome == CommitOutcome.UNDONE
            || System.nanoTime() - startNanos > SEAL_TIMEOUT.toNanos()) {
          throw new IOException(
              "the store's last commit was too slow, and may not take effect; repeat the backup");
        }
      }
      LockSupport.parkNanos(SEAL_POLL_INTERVAL.toNanos());
    }
  }

  private static void extract(Path archive, Path target) throws IOException {
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      if (zip.getEntry(DataDirectory.IDENTITY_FILE) == null) {
        throw new ZipException("it has no " + DataDirectory.IDENTITY_FILE);
      }
      for (ZipEntry entry : Collections.list(zip.entries())) {
        if (!ENTRY_NAME.matcher(entry.getName()).matches()) {
          throw new ZipException("unexpected entry " + entry.getName());
        }
        Path file = target.resolve(entry.getName());
        // ZipFile does not verify checksums.
        try (var input = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
          Files.copy(input, file);
          if (input.getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("the checksum of " + entry.getName() + " is wrong");
          }
        }
        DataDirectory.sync(file);
      }
    }
  }
}
