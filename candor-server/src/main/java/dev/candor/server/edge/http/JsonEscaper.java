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
 * Values are often JSON themselves, with a quote every few bytes (journal/read-loops.md).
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
    for (int offset = start; offset < end; ) {
      if (offset <= end - Long.BYTES) {
        long word = (long) WORD.get(text, offset);
        int plainCount = countPlainBytes(word);
        WORD.set(output, length, word);
        offset += plainCount;
        length += plainCount;
        if (plainCount == Long.BYTES) {
          continue;
        }
      }
      long form = FORMS[Byte.toUnsignedInt(text[offset++])];
      WORD.set(output, length, form);
      length += (int) (form >>> (Long.SIZE - Byte.SIZE));
    }
    target.writeBytes(output, 0, length);
  }

  /** Returns the number of bytes before the first control character, quote or backslash. */
  private static int countPlainBytes(long word) {
    // A subtraction sets the high bit of a byte below its operand. Borrows affect only later bytes.
    long borrows =
        (word - ' ' * LOW_BITS)
            | ((word ^ ('"' * LOW_BITS)) - LOW_BITS)
            | ((word ^ ('\\' * LOW_BITS)) - LOW_BITS);
    return Long.numberOfTrailingZeros(borrows & ~word & HIGH_BITS) >>> 3;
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
