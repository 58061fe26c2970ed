package dev.candor.server.origin;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Reads JSON in UTF-8 and yields each string as a range of an array: of the input, unless the
 * string has escapes. It does not validate UTF-8; see {@link #hasNonAscii}.
 */
final class JsonCursor {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  private final byte[] input;
  private int position;

  /** The bitwise OR of the bytes of all strings, and of some that follow them. */
  private long stringBits;

  /** The decoded strings that had escapes. None is longer than its encoding. */
  private byte[] unescaped = {};

  private int unescapedSize;
  private byte[] stringArray = {};
  private int stringOffset;
  private int stringLength;

  JsonCursor(byte[] input) {
    this.input = input;
  }

  /** Skips whitespace, and returns whether any input remains. */
  boolean hasToken() {
    for (; position < input.length; position++) {
      byte next = input[position];
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return true;
      }
    }
    return false;
  }

  /** Consumes the next token if it is {@code expected}. */
  boolean skipToken(char expected) {
    if (hasToken() && input[position] == expected) {
      position++;
      return true;
    }
    return false;
  }

  /** Consumes the next bytes after any whitespace, if they equal {@code expected}. */
  boolean skipToken(byte[] expected) {
    if (!hasToken() || input.length - position < expected.length) {
      return false;
    }
    for (int index = 0; index < expected.length; index++) {
      if (input[position + index] != expected[index]) {
        return false;
      }
    }
    position += expected.length;
    return true;
  }

  /** Reads a string. Returns false if the next token is none, or has an unpaired surrogate. */
  boolean readString() {
    if (!skipToken('"')) {
      return false;
    }
    int startOffset = position;
    skipLiteralBytes();
    if (position < input.length && input[position] == '"') {
      stringArray = input;
      stringOffset = startOffset;
      stringLength = position++ - startOffset;
      return true;
    }
    return readEscapedString(startOffset);
  }

  byte[] getStringArray() {
    return stringArray;
  }

  int getStringOffset() {
    return stringOffset;
  }

  int getStringLength() {
    return stringLength;
  }

  String getText() {
    return new String(stringArray, stringOffset, stringLength, StandardCharsets.UTF_8);
  }

  boolean isStringEqualTo(byte[] other) {
    return Arrays.equals(
        stringArray, stringOffset, stringOffset + stringLength, other, 0, other.length);
  }

  /** Returns false if all strings so far are ASCII in the input. */
  boolean hasNonAscii() {
    return (stringBits & HIGH_BITS) != 0;
  }

  /** Advances to the next quote, backslash or control character, 8 bytes at a time. */
  private void skipLiteralBytes() {
    int offset = position;
    long bits = stringBits;
    for (; offset <= input.length - Long.BYTES; offset += Long.BYTES) {
      long word = (long) LONGS.get(input, offset);
      bits |= word;
      // A subtraction sets the high bit of a lower ASCII byte. Its borrow affects only later bytes.
      long matches =
          ((word - LOW_BITS * ' ')
                  | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                  | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
              & ~word
              & HIGH_BITS;
      if (matches != 0) {
        position = offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
        stringBits = bits;
        return;
      }
    }
    for (; offset < input.length && isLiteral(input[offset]); offset++) {
      bits |= input[offset];
    }
    position = offset;
    stringBits = bits;
  }

  private static boolean isLiteral(byte value) {
    return value < 0 || (value >= ' ' && value != '"' && value != '\\');
  }

  private boolean readEscapedString(int startOffset) {
    if (unescaped.length == 0) {
      unescaped = new byte[input.length - startOffset];
    }
    stringArray = unescaped;
    stringOffset = unescapedSize;
    for (int literalOffset = startOffset; position < input.length; skipLiteralBytes()) {
      appendUnescaped(input, literalOffset, position - literalOffset);
      byte next = input[position++];
      if (next == '"') {
        stringLength = unescapedSize - stringOffset;
        return true;
      }
      if (next != '\\' || !decodeEscape()) {
        return false;
      }
      literalOffset = position;
    }
    return false;
  }

  /** Decodes what follows a backslash. */
  private boolean decodeEscape() {
    int letterIndex = position < input.length ? ESCAPE_LETTERS.indexOf(input[position]) : -1;
    if (letterIndex >= 0) {
      position++;
      unescaped[unescapedSize++] = (byte) ESCAPED_CHARACTERS.charAt(letterIndex);
      return true;
    }
    int codePoint = readCodeUnit();
    if (codePoint < 0 || Character.isLowSurrogate((char) codePoint)) {
      return false;
    }
    if (Character.isHighSurrogate((char) codePoint)) {
      int low = position < input.length && input[position++] == '\\' ? readCodeUnit() : -1;
      if (low < 0 || !Character.isLowSurrogate((char) low)) {
        return false;
      }
      codePoint = Character.toCodePoint((char) codePoint, (char) low);
    }
    byte[] encoded = Character.toString(codePoint).getBytes(StandardCharsets.UTF_8);
    appendUnescaped(encoded, 0, encoded.length);
    return true;
  }

  /** Reads a {@code u} and four hexadecimal digits, or returns -1. */
  private int readCodeUnit() {
    if (input.length - position < 5 || input[position++] != 'u') {
      return -1;
    }
    int codeUnit = 0;
    for (int digitCount = 0; digitCount < 4; digitCount++) {
      int digit = input[position++] & 0xFF;
      if (!HexFormat.isHexDigit(digit)) {
        return -1;
      }
      codeUnit = 16 * codeUnit + HexFormat.fromHexDigit(digit);
    }
    return codeUnit;
  }

  private void appendUnescaped(byte[] bytes, int offset, int length) {
    System.arraycopy(bytes, offset, unescaped, unescapedSize, length);
    unescapedSize += length;
  }
}
