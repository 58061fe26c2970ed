package dev.candor.server.access;

import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The static bearer tokens of one file: one per line, with blank lines and # comments ignored. */
public final class TokenSet {
  /** The b64token of RFC 6750, long enough not to be guessed. */
  private static final Pattern SYNTAX = Pattern.compile("[\\w.~+/-]{16,}=*");

  static final TokenSet EMPTY = new TokenSet(new byte[0][]);

  private final byte[][] tokens;

  private TokenSet(byte[][] tokens) {
    this.tokens = tokens;
  }

  public static TokenSet load(Path file) throws IOException {
    List<String> lines = CredentialFiles.readText(file).lines().map(String::strip).toList();
    List<byte[]> tokens = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (SYNTAX.matcher(line).matches()) {
        tokens.add(line.getBytes(StandardCharsets.UTF_8));
      } else if (CredentialFiles.isTokenLine(line)) {
        throw new IOException(
            "%s:%d: a token needs at least 16 letters, digits or characters of -._~+/; `openssl rand -hex 32` creates one"
                .formatted(file, index + 1));
      }
    }
    return new TokenSet(tokens.toArray(byte[][]::new));
  }

  /** Returns the tokens on the valid lines of a file that {@link #load} refuses. */
  static TokenSet loadValidLines(Path file) {
    return new TokenSet(
        CredentialFiles.readLeniently(file)
            .lines()
            .map(String::strip)
            .filter(SYNTAX.asMatchPredicate())
            .map(line -> line.getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new));
  }

  /** Compares in a time that is independent of the stored tokens' contents. */
  boolean contains(String candidate) {
    byte[] candidateBytes = candidate.getBytes(StandardCharsets.UTF_8);
    boolean found = false;
    for (byte[] token : tokens) {
      found |= MessageDigest.isEqual(token, candidateBytes);
    }
    return found;
  }
}
