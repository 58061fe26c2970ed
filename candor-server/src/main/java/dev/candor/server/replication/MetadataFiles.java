package dev.candor.server.replication;

import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the files beside the Raft log before Ratis opens them. They have no checksums, and Ratis
 * replaces one with an empty file if a write fails, as on a full disk.
 *
 * <p>None holds anything that is needed: the voters come from the {@link ShardMembers}, and the
 * {@link RecoveryGate} allows no vote in a term in which one may have been lost.
 */
final class MetadataFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataFiles.class);
  private static final Pattern TERM_AND_VOTE =
      Pattern.compile("(#[ -~]*\n)*term=\\d{1,18}\nvotedFor=\\d?\n");

  private MetadataFiles() {}

  static boolean hasElectionTerm(Path groupDirectory) throws IOException {
    Path file = groupDirectory.resolve("current/raft-meta");
    return Files.exists(file)
        && Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
            .anyMatch(line -> line.startsWith("term=") && !line.matches("term=[01]"));
  }

  static void repairFiles(DataDirectory directory, Path groupDirectory) throws IOException {
    if (Files.notExists(groupDirectory)) {
      return;
    }
    Path logDirectory = Files.createDirectories(groupDirectory.resolve("current"));
    Files.deleteIfExists(logDirectory.resolve("raft-meta.conf"));
    Files.deleteIfExists(logDirectory.resolve("raft-meta.bootstrap"));
    Path file = logDirectory.resolve("raft-meta");
    if (Files.notExists(file)
        || !TERM_AND_VOTE.matcher(Files.readString(file, StandardCharsets.ISO_8859_1)).matches()) {
      LOGGER.warn("Replacing {}, which holds no valid term and vote", file);
      directory.writeFile(directory.getRoot().relativize(file).toString(), "term=0\nvotedFor=\n");
    }
  }
}
