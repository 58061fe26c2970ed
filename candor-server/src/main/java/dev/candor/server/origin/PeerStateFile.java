package dev.candor.server.origin;

import dev.candor.server.store.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with what an origin has learned from its peers. Damage or a failed write is a problem of
 * that origin until a write succeeds. Thread-safe.
 */
final class PeerStateFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerStateFile.class);

  private final DataDirectory directory;
  private final String name;
  private volatile @Nullable String problem;

  PeerStateFile(DataDirectory directory, String name) {
    this.directory = directory;
    this.name = name;
  }

  /** Returns null if the file does not exist. */
  @Nullable String readText() throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : null;
  }

  /** Returns whether {@code text} is durable. */
  boolean writeText(String text) {
    try {
      directory.writeFile(name, text);
      problem = null;
      return true;
    } catch (IOException e) {
      reportProblem("cannot be written, so a restart would forget its changes: " + e);
      return false;
    }
  }

  void reportProblem(String description) {
    String reported = directory.resolve(name) + " " + description;
    if (!reported.equals(problem)) {
      LOGGER.error("{}", reported);
    }
    problem = reported;
  }

  @Nullable String findProblem() {
    return problem;
  }
}
