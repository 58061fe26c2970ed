package dev.candor.server.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the text files that hold credentials. */
public final class CredentialFiles {
  private CredentialFiles() {}

  /** Returns the token that a client sends. */
  public static String readFirstToken(Path file) throws IOException {
    return readText(file)
        .lines()
        .map(String::strip)
        .filter(CredentialFiles::isTokenLine)
        .findFirst()
        .orElseThrow(() -> new IOException(file + " contains no token"));
  }

  /** Returns whether a stripped line of a token file is neither blank nor a comment. */
  public static boolean isTokenLine(String line) {
    return !line.isEmpty() && !line.startsWith("#");
  }

  /** Returns the ASCII parts of {@code file} in any common encoding, or "" if it is unreadable. */
  public static String readLeniently(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
          .replace("\0", "")
          .replaceFirst("^[\uFEFF\uFFFD]+", "");
    } catch (IOException _) {
      return "";
    }
  }

  /** Returns the UTF-8 text of {@code file} without a byte order mark. */
  public static String readText(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (IOException e) {
      throw new IOException("cannot read " + file + " as UTF-8 text: " + e, e);
    }
  }
}
