package dev.candor.server.replication;

import dev.candor.core.replication.BranchList;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This replica's {@link BranchList}, which only grows. The store has the list too, but a restart
 * applies the log's last entries only after an election, which the list must precede. Thread-safe.
 */
final class BranchFile {
  static final String NAME = DataDirectory.RAFT_DIRECTORY + "/branches";

  private static final Logger LOGGER = LoggerFactory.getLogger(BranchFile.class);

  private final DataDirectory directory;
  private volatile BranchList list = BranchList.EMPTY;

  BranchFile(DataDirectory directory) throws IOException {
    this.directory = directory;
    Path file = directory.resolve(NAME);
    if (Files.exists(file)) {
      String digits =
          DataDirectory.removeChecksum(Files.readString(file, StandardCharsets.ISO_8859_1).strip());
      if (digits != null) {
        list = BranchList.decode(HexFormat.of().parseHex(digits));
      } else {
        LOGGER.warn("{} has a wrong checksum, and is rebuilt from the store", file);
      }
    }
  }

  BranchList getList() {
    return list;
  }

  /** Stores the committed list {@code other} durably, if it extends this replica's. */
  synchronized void extendList(BranchList other) throws IOException {
    if (other.isExtensionOf(list)) {
      directory.writeFile(
          NAME, DataDirectory.addChecksum(HexFormat.of().formatHex(other.encode())) + "\n");
      list = other;
      LOGGER.info("The log continues in {}", other.branches().getLast());
    }
  }
}
