package dev.candor.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.zip.CRC32;

/** The one normalization and the default sharding of keys, shared by clients and servers. */
public final class Keys {
  /** The maximum length of a normalized key, which is ASCII, in bytes. */
  public static final int MAX_LENGTH = 1_024;

  /** The prefix of Candor's own endpoints. */
  public static final String RESERVED_PREFIX = "/_candor/";

  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final String UNRESERVED =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~";
  private static final boolean[] IS_PATH_CHARACTER = new boolean[128];

  static {
    (UNRESERVED + "!$&'()*+,;=:@/").chars().forEach(code -> IS_PATH_CHARACTER[code] = true);
  }

  private Keys() {}

  /**
   * Returns {@link #normalizePath} of a key that a user may read or write.
   *
   * @throws InvalidKeyException if the key is malformed, too long or reserved
   */
  public static String normalize(String key) {
    String normalized = normalizePath(key);
    if (isReserved(normalized)) {
      throw createSyntaxError(key, "is under the reserved prefix " + RESERVED_PREFIX);
    }
    return normalized;
  }

  /**
   * Normalizes a URL path as in RFC 3986 section 6.2.2: upper-case escapes, decoded unreserved
   * characters, no dot segments. Printable characters that a path cannot hold are escaped as UTF-8.
   * A path that is already normal is returned without allocation.
   *
   * @throws InvalidKeyException if the path is malformed or too long
   */
  public static String normalizePath(String path) {
    String normalized = normalizeUrlPath(path);
    if (normalized.length() > MAX_LENGTH) {
      throw new InvalidKeyException(
          "key has " + normalized.length() + " bytes; the limit is " + MAX_LENGTH, true);
    }
    return normalized;
  }

  /** As {@link #normalizePath}, for a path that is no key and so may have any length. */
  public static String normalizeUrlPath(String path) {
    if (!path.startsWith("/")) {
      throw createSyntaxError(path, "does not start with /");
    }
    return isNormal(path) ? path : removeDotSegments(normalizeEscapes(path));
  }

  /** Returns whether a normalized path is under {@link #RESERVED_PREFIX}. */
  public static boolean isReserved(String normalizedPath) {
    return normalizedPath.startsWith(RESERVED_PREFIX);
  }

  /** Returns {@code crc32(normalizedKey) % shardCount}. */
  public static int getShard(String normalizedKey, int shardCount) {
    CRC32 checksum = new CRC32();
    checksum.update(normalizedKey.getBytes(StandardCharsets.UTF_8));
    return (int) (checksum.getValue() % shardCount);
  }

  /**
   * Escapes arbitrary text as one normalized path segment.
   *
   * @throws InvalidKeyException for {@code .} and {@code ..}, which no URL can hold as a segment,
   *     and for an unpaired surrogate, which UTF-8 cannot hold
   */
  public static String encodeSegment(String text) {
    if (isDotSegment(text, 0, text.length())) {
      throw createSyntaxError(text, "is a dot segment");
    }
    int literalCount = 0;
    while (literalCount < text.length()
        && text.charAt(literalCount) != '/'
        && isPathCharacter(text.charAt(literalCount))) {
      literalCount++;
    }
    if (literalCount == text.length()) {
      return text;
    } else if (hasUnpairedSurrogate(text)) {
      throw createSyntaxError(text, "has an unpaired surrogate");
    }
    StringBuilder output = new StringBuilder();
    for (byte octet : text.getBytes(StandardCharsets.UTF_8)) {
      appendOctet(output, octet, octet != '/' && isPathCharacter(octet));
    }
    return output.toString();
  }

  /** {@link String#getBytes} would replace such a character with {@code ?}. */
  static boolean hasUnpairedSurrogate(String text) {
    return text.codePoints().anyMatch(code -> Character.getType(code) == Character.SURROGATE);
  }

  private static boolean isNormal(String path) {
    int segmentStart = 1;
    for (int index = 1; index < path.length(); index++) {
      char character = path.charAt(index);
      if (character == '/') {
        if (isDotSegment(path, segmentStart, index)) {
          return false;
        }
        segmentStart = index + 1;
      } else if (!isPathCharacter(character) && !isNormalEscape(path, index)) {
        return false;
      }
    }
    return !isDotSegment(path, segmentStart, path.length());
  }

  private static boolean isNormalEscape(String path, int index) {
    return path.charAt(index) == '%'
        && UNRESERVED.indexOf(decodeEscape(path, index)) < 0
        && path.charAt(index + 1) < 'a'
        && path.charAt(index + 2) < 'a';
  }

  private static boolean isDotSegment(String path, int start, int end) {
    int length = end - start;
    return (length == 1 || length == 2) && path.charAt(start) == '.' && path.charAt(end - 1) == '.';
  }

  private static boolean isPathCharacter(int code) {
    return code >= 0 && code < IS_PATH_CHARACTER.length && IS_PATH_CHARACTER[code];
  }

  private static int decodeEscape(String path, int index) {
    if (index + 2 >= path.length()
        || !HexFormat.isHexDigit(path.charAt(index + 1))
        || !HexFormat.isHexDigit(path.charAt(index + 2))) {
      throw createSyntaxError(path, "has a % without two hexadecimal digits at index " + index);
    }
    return HexFormat.fromHexDigits(path, index + 1, index + 3);
  }

  private static String normalizeEscapes(String path) {
    StringBuilder output = new StringBuilder(path.length());
    int index = 0;
    while (index < path.length()) {
      int code = path.codePointAt(index);
      if (code == '%') {
        int decoded = decodeEscape(path, index);
        appendOctet(output, (byte) decoded, UNRESERVED.indexOf(decoded) >= 0);
        index += 2;
      } else if (isPathCharacter(code)) {
        output.append((char) code);
      } else if (" ?#".indexOf(code) >= 0
          || Character.isISOControl(code)
          || Character.getType(code) == Character.SURROGATE) {
        throw createSyntaxError(
            path, "has the unescaped character U+%04X at index %d".formatted(code, index));
      } else {
        for (byte octet : Character.toString(code).getBytes(StandardCharsets.UTF_8)) {
          appendOctet(output, octet, false);
        }
      }
      index += Character.charCount(code);
    }
    return output.toString();
  }

  private static void appendOctet(StringBuilder output, byte octet, boolean isLiteral) {
    if (isLiteral) {
      output.append((char) octet);
    } else {
      output.append('%').append(HEX.toHexDigits(octet));
    }
  }

  /** RFC 3986 section 5.2.4. {@code URI.normalize} differs: it merges empty segments. */
  private static String removeDotSegments(String path) {
    String[] segments = path.substring(1).split("/", -1);
    Deque<String> output = new ArrayDeque<>();
    for (int index = 0; index < segments.length; index++) {
      String segment = segments[index];
      if (segment.equals("..")) {
        output.pollLast();
      }
      if (!isDotSegment(segment, 0, segment.length())) {
        output.add(segment);
      } else if (index == segments.length - 1) {
        output.add("");
      }
    }
    return "/" + String.join("/", output);
  }

  private static InvalidKeyException createSyntaxError(String key, String problem) {
    String excerpt = key.length() > 80 ? key.substring(0, 80) + "..." : key;
    return new InvalidKeyException(
        "key \"" + excerpt.replaceAll("\\p{Cc}", "?") + "\" " + problem, false);
  }
}
