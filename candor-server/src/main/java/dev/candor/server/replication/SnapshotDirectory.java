package dev.candor.server.replication;

import dev.candor.core.origin.StoreKeys;
import dev.candor.server.store.DamagedStoreException;
import dev.candor.server.store.DataDirectory;
import dev.candor.server.store.StoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The replica's one Raft snapshot: a RocksDB checkpoint in a directory named {@code TERM_INDEX}.
 * Table files are immutable, so the checkpoint and the live store share them as hard links.
 */
final class SnapshotDirectory {
  private static final Pattern NAME = Pattern.compile("(\\d+)_(\\d+)");

  private final Path root;
  private volatile @Nullable SnapshotInfo latest;

  SnapshotDirectory(Path root) {
    this.root = root;
  }

  @Nullable SnapshotInfo getLatest() {
    return latest;
  }

  /** Returns the log position that names {@code directory}, or null if it is no snapshot. */
  static @Nullable TermIndex parsePosition(Path directory) {
    Matcher name = NAME.matcher(directory.getFileName().toString());
    return name.matches()
        ? TermIndex.valueOf(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
        : null;
  }

  static String formatName(TermIndex position) {
    return position.getTerm() + "_" + position.getIndex();
  }

  /** Finds the latest snapshot on the disk, and deletes the others. */
  void refresh() throws IOException {
    NavigableMap<TermIndex, Path> directories = new TreeMap<>();
    for (Path directory : listFiles(Files.createDirectories(root))) {
      TermIndex position = parsePosition(directory);
      if (position != null) {
        directories.put(position, directory);
      }
    }
    Map.Entry<TermIndex, Path> newest = directories.pollLastEntry();
    if (newest != null) {
      List<FileInfo> files =
          listFiles(newest.getValue()).stream().map(file -> new FileInfo(file, null)).toList();
      latest = new FileListSnapshotInfo(files, newest.getKey());
    }
    for (Path older : directories.values()) {
      FileUtils.deleteFully(older);
    }
  }

  /** Verifies the checksums of {@code snapshot}, and throws if it is no longer the latest. */
  void verifyLatest(SnapshotInfo snapshot) throws IOException {
    if (!snapshot.equals(latest)) {
      throw new IOException("the snapshot at log index " + snapshot.getIndex() + " was replaced");
    }
    StoreFiles.verifyChecksums(resolveDirectory(snapshot.getTermIndex()));
  }

  /** Moves a durable checkpoint into this directory. */
  void add(Path checkpoint) throws IOException {
    Files.move(
        checkpoint, resolveDirectory(readPosition(checkpoint)), StandardCopyOption.ATOMIC_MOVE);
    DataDirectory.sync(root);
    refresh();
  }

  /**
   * Replaces {@code store} with the latest snapshot. Syncs it, which Ratis omits when it receives
   * one.
   *
   * @throws DamagedStoreException if the snapshot does not end at the entry that names it
   */
  void restoreLatest(Path store) throws IOException {
    SnapshotInfo snapshot = Objects.requireNonNull(latest);
    Path directory = resolveDirectory(snapshot.getTermIndex());
    TermIndex position = readPosition(directory);
    if (!position.equals(snapshot.getTermIndex())) {
      throw new DamagedStoreException(directory, "it ends at the log entry " + position);
    }
    FileUtils.deleteFully(store);
    Files.createDirectory(store);
    List<FileInfo> files = snapshot.getFiles();
    for (FileInfo file : files) {
      Path source = file.getPath();
      DataDirectory.sync(source);
      if (source.toString().endsWith(".sst")) {
        Files.createLink(store.resolve(source.getFileName()), source);
      } else {
        Files.copy(source, store.resolve(source.getFileName()));
      }
    }
    for (Path parent = files.getFirst().getPath().getParent();
        parent != null && !store.startsWith(parent);
        parent = parent.getParent()) {
      DataDirectory.sync(parent);
    }
  }

  private static TermIndex readPosition(Path checkpoint) throws IOException {
    byte[] encoded = StoreFiles.readKey(checkpoint, StoreKeys.forAppliedEntry());
    if (encoded == null) {
      throw new DamagedStoreException(checkpoint, "it lacks the position of its last log entry");
    }
    ByteBuffer position = ByteBuffer.wrap(encoded);
    return TermIndex.valueOf(position.getLong(), position.getLong());
  }

  private Path resolveDirectory(TermIndex position) {
    return root.resolve(formatName(position));
  }

  /** Omits the checksum files that Ratis adds to a received snapshot. */
  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.toString().endsWith(".md5")).toList();
    }
  }
}
