package dev.candor.server.config;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.OptionalInt;

/** Checks text that a lenient decoder would change silently, by substituting U+FFFD. */
public final class StrictText {
  private StrictText() {}

  /** Returns the number of the first line of {@code bytes} that is not valid in {@code charset}. */
  public static OptionalInt findMalformedLine(byte[] bytes, Charset charset) {
    CharsetDecoder decoder = charset.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    CharBuffer output = CharBuffer.allocate(1_024);
    CoderResult result;
    do {
      result = decoder.decode(input, output.clear(), true);
    } while (result.isOverflow());
    if (result.isUnderflow()) {
      return OptionalInt.empty();
    }
    String validText = new String(bytes, 0, input.position(), charset);
    return OptionalInt.of((int) (validText + '?').lines().count());
  }
}
