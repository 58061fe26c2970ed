package dev.candor.server.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The locked data directory of one replica. */
public final class DataDirectory implements AutoCloseable {
  public static final String IDENTITY_FILE = "shard.properties";
  public static final String SEEN_POSITIONS_FILE = "seen-positions";
  public static final String CLOCK_OFFSETS_FILE = "clock-offsets";
  public static final String STORE_DIRECTORY = "store";
  public static final String RAFT_DIRECTORY = "raft";
  public static final String DISCARDED_RAFT_DIRECTORY = "raft.tmp";

  private static final String LOCK_FILE = "lock";

  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates {@code root} if necessary, for its owner only, and locks it against other processes.
   */
  public static DataDirectory lock(Path root) throws IOException {
    FileChannel channel;
    try {
      Files.createDirectories(
          root, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      channel =
          FileChannel.open(
              root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new IOException(
          "cannot write to the data directory %s as the user %s, who must own it: %s"
              .formatted(root, System.getProperty("user.name"), e),
          e);
    }
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("another process is using the data directory " + root);
    }
    return new DataDirectory(root.toAbsolutePath(), channel);
  }

  /** Flushes a file's contents or a directory's entries to the disk. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Appends a space and the CRC-32C of {@code text}. */
  public static String addChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(StandardCharsets.ISO_8859_1));
    return "%s %08x".formatted(text, checksum.getValue());
  }

  /** Reverses {@link #addChecksum}, or returns null if the checksum is wrong. */
  public static @Nullable String removeChecksum(String line) {
    String text = line.substring(0, Math.max(0, line.lastIndexOf(' ')));
    return line.equals(addChecksum(text)) ? text : null;
  }

  public Path resolve(String name) {
    return root.resolve(name);
  }

  public Path getRoot() {
    return root;
  }

  /** Returns the lock file's birth time, or its modification time on a file system without. */
  long readLockCreationMillis() throws IOException {
    return Files.readAttributes(resolve(LOCK_FILE), BasicFileAttributes.class)
        .creationTime()
        .toMillis();
  }

  boolean hasStore() {
    return Files.exists(resolve(STORE_DIRECTORY)) || Files.exists(resolve(RAFT_DIRECTORY));
  }

  public IOException createReplicaCountError(int replicaCount) {
    return new IOException(
        "the data directory %s belongs to a shard with a replica count other than %d; start it with its former 'shards', and change the count with 'candor shard add-replica' or 'remove-replica'"
            .formatted(root, replicaCount));
  }

  /** Replaces a file atomically and durably. */
  public void writeFile(String name, String text) throws IOException {
    replaceFile(resolve(name), text);
  }

  static void replaceFile(Path file, String text) throws IOException {
    Path temporary = Files.writeString(file.resolveSibling(file.getFileName() + ".tmp"), text);
    sync(temporary);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    sync(Objects.requireNonNull(file.getParent()));
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
