package dev.candor.server.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Damage to the files that list a database's tables. */
public enum ManifestDamage {
  LENGTH_BIT,
  TRUNCATED,
  MISSING,
  CURRENT_BIT,
  CURRENT_MISSING;

  /** A record's header is a checksum of 4 bytes, a little-endian length of 2, and a type. */
  private static final int HEADER_BYTES = 7;

  /** Damages the database in {@code directory}, at the last record with {@code text} if at one. */
  public void applyTo(Path directory, String text) throws IOException {
    Path current = directory.resolve("CURRENT");
    Path manifest = directory.resolve(Files.readString(current).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    int recordOffset = findRecord(bytes, text);
    switch (this) {
      case LENGTH_BIT -> FileDamage.flipBit(manifest, recordOffset + 5L);
      case TRUNCATED -> Files.write(manifest, Arrays.copyOf(bytes, recordOffset));
      case MISSING -> Files.delete(manifest);
      case CURRENT_BIT -> FileDamage.flipBit(current, 10);
      case CURRENT_MISSING -> Files.delete(current);
    }
  }

  private static int findRecord(byte[] manifest, String text) {
    int textOffset = new String(manifest, StandardCharsets.ISO_8859_1).lastIndexOf(text);
    Objects.checkIndex(textOffset, manifest.length);
    ByteBuffer buffer = ByteBuffer.wrap(manifest).order(ByteOrder.LITTLE_ENDIAN);
    int recordOffset = 0;
    for (int next = 0; next <= textOffset; next += HEADER_BYTES + buffer.getShort(next + 4)) {
      recordOffset = next;
    }
    return recordOffset;
  }
}
