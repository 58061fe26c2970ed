package dev.candor.server.replication;

import dev.candor.core.replication.BranchList;
import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This replica's {@link BranchList}, which only grows. The store has the list too, but a restart
 * applies the log's last entries only after an election, which the list must precede. Thread-safe.
 */
final class BranchFile {
  static final String NAME = DataDirectory.RAFT_DIRECTORY + "/branches";

  private static final Logger LOGGER = LoggerFactory.getLogger(BranchFile.class);
  private static final Pattern CONTENT = Pattern.compile("(\\p{XDigit}+) \\p{XDigit}{8}\n");

  private final DataDirectory directory;
  private volatile BranchList list = BranchList.EMPTY;

  BranchFile(DataDirectory directory) throws IOException {
    this.directory = directory;
    Path file = directory.resolve(NAME);
    if (Files.exists(file)) {
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      Matcher matcher = CONTENT.matcher(text);
      if (matcher.matches() && text.equals(addChecksum(matcher.group(1)))) {
        list = BranchList.decode(HexFormat.of().parseHex(matcher.group(1)));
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
      directory.writeFile(NAME, addChecksum(HexFormat.of().formatHex(other.encode())));
      list = other;
      LOGGER.info("The log continues in {}", other.branches().getLast());
    }
  }

  private static String addChecksum(String digits) {
    CRC32C checksum = new CRC32C();
    checksum.update(digits.getBytes(StandardCharsets.ISO_8859_1));
    return "%s %08x\n".formatted(digits, checksum.getValue());
  }
}
