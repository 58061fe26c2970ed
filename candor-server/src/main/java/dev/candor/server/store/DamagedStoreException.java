package dev.candor.server.store;

import java.io.IOException;
import java.nio.file.Path;

/** A file no longer holds what was written to it, so a retry or a restart cannot succeed. */
public final class DamagedStoreException extends IOException {
  public DamagedStoreException(Path path, String cause) {
    super(path + " is damaged: " + cause);
  }
}
