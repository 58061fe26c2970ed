package dev.candor.server.edge.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes UTF-8 text as the content of a JSON string, eight bytes at a time and without decoding it.
 * Values are often JSON themselves, with a quote every few bytes (journal/snapshot-texts.md).
 */
final class JsonEscaper {
  static final int MAX_INPUT_BYTES = 3 << 10;

  private static final int MAX_ESCAPE_BYTES = 6;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * For each byte, its JSON form in little-endian order, and that form's length in the top byte.
   */
  private static final long[] FORMS = new long[1 << Byte.SIZE];

  private static final FastThreadLocal<byte[]> OUTPUT =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[MAX_INPUT_BYTES * MAX_ESCAPE_BYTES + Long.BYTES];
        }
      };

  static {
    Arrays.setAll(FORMS, JsonEscaper::encodeForm);
  }

  private JsonEscaper() {}

  static boolean isUtf8(byte[] body) {
    long bits = 0;
    int offset = 0;
    for (; offset <= body.length - Long.BYTES; offset += Long.BYTES) {
      bits |= (long) WORD.get(body, offset);
    }
    for (; offset < body.length; offset++) {
      bits |= body[offset];
    }
    return (bits & HIGH_BITS) == 0
        || ByteBufUtil.isText(Unpooled.wrappedBuffer(body), StandardCharsets.UTF_8);
  }

  /**
   * Appends the bytes of {@code text} from {@code start} to {@code end}, at most {@link
   * #MAX_INPUT_BYTES}. The range may split a character, since only ASCII bytes are escaped.
   */
  static void writeEscaped(ByteBuf target, byte[] text, int start, int end) {
    byte[] output = OUTPUT.get();
    int length = 0;
    int offset = start;
    // The stride is fixed, so that no load waits for the scan of the previous word.
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      long word = (long) WORD.get(text, offset);
      WORD.set(output, length, word);
      for (long marks = markEscapedBytes(word); marks != 0; marks &= marks - 1) {
        int index = Long.numberOfTrailingZeros(marks) >>> 3;
        long remainder = word >>> (index * Byte.SIZE);
        length += writeForm(output, length + index, (byte) remainder) - 1;
        WORD.set(output, length + index + 1, remainder >>> Byte.SIZE);
      }
      length += Long.BYTES;
    }
    for (; offset < end; offset++) {
      length += writeForm(output, length, text[offset]);
    }
    target.writeBytes(output, 0, length);
  }

  /** Writes the JSON form of {@code octet} and some padding, and returns the form's length. */
  private static int writeForm(byte[] output, int offset, byte octet) {
    long form = FORMS[Byte.toUnsignedInt(octet)];
    WORD.set(output, offset, form);
    return (int) (form >>> (Long.SIZE - Byte.SIZE));
  }

  /** Returns the high bit of each control character, quote and backslash in {@code word}. */
  private static long markEscapedBytes(long word) {
    // Each sum sets the high bit of a byte that passes its test, and carries into no other byte.
    long ascii = word & ~HIGH_BITS;
    long plainBits =
        (ascii + (0x80 - ' ') * LOW_BITS)
            & ((ascii ^ ('"' * LOW_BITS)) + ~HIGH_BITS)
            & ((ascii ^ ('\\' * LOW_BITS)) + ~HIGH_BITS);
    return ~(plainBits | word) & HIGH_BITS;
  }

  private static long encodeForm(int octet) {
    byte[] form =
        octet <= Byte.MAX_VALUE
            ? JsonStringEncoder.getInstance().quoteAsUTF8(Character.toString(octet))
            : new byte[] {(byte) octet};
    byte[] word = Arrays.copyOf(form, Long.BYTES);
    word[Long.BYTES - 1] = (byte) form.length;
    return (long) WORD.get(word, 0);
  }
}
