package dev.candor.server.access;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import dev.candor.server.security.CredentialFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.regex.Pattern;

/** Reads the JWK Set of {@code access.jwt.jwks_file}. */
final class KeySets {
  /** JSON has no comments, but people disable a key with one. */
  private static final Pattern COMMENT =
      Pattern.compile("(?s:/\\*.*?\\*/)|(?m:(?:^|[\\s,\\[])(?://|#).*)");

  private KeySets() {}

  /** A deleted file has no keys. */
  static JWKSet loadKeys(Path file) throws IOException {
    try {
      return Files.exists(file) ? JWKSet.parse(CredentialFiles.readText(file)) : new JWKSet();
    } catch (ParseException e) {
      throw new IOException(file + " is not a JWK Set: " + e.getMessage(), e);
    }
  }

  /** Returns the keys of {@code previous} that an invalid {@code file} has outside comments. */
  static JWKSet retainListedKeys(JWKSet previous, Path file) {
    String text = COMMENT.matcher(CredentialFiles.readLeniently(file)).replaceAll("");
    return new JWKSet(previous.getKeys().stream().filter(key -> isListed(key, text)).toList());
  }

  private static boolean isListed(JWK key, String text) {
    return key.getRequiredParams().values().stream()
        .allMatch(value -> text.contains("\"" + value + "\""));
  }
}
