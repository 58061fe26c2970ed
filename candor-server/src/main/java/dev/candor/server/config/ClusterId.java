package dev.candor.server.config;

import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** The value of {@code cluster_id}, which every node and data directory of a cluster shares. */
public record ClusterId(String text) {
  private static final Pattern SYNTAX = Pattern.compile("[\\w.-]{1,64}");
  private static final Pattern HEXADECIMAL = Pattern.compile("\\p{XDigit}{16}");

  public ClusterId {
    ConfigException.require(
        SYNTAX.matcher(text).matches(), "", "must be 1 to 64 letters, digits or characters of _.-");
    text = text.toLowerCase(Locale.ROOT);
  }

  public static ClusterId createRandom() {
    return fromLong(new SecureRandom().nextLong());
  }

  public static ClusterId fromLong(long value) {
    return new ClusterId(HexFormat.of().toHexDigits(value));
  }

  /**
   * Returns the number that names PostgreSQL slots and seeds stored checksums: the value of 16
   * hexadecimal digits, or a hash of any other text.
   */
  public long toLong() {
    return HEXADECIMAL.matcher(text).matches()
        ? HexFormat.fromHexDigitsToLong(text)
        : Hashing.komihash5_0().hashCharsToLong(text);
  }

  @Override
  public String toString() {
    return text;
  }
}
