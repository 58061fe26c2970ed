package dev.candor.server.edge.http;

import dev.candor.server.http.ValueForms;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * A slice of a body as the content of a JSON string, of at most 18 KiB. A slow reader of a snapshot
 * holds a few slices, and never the whole text, which can have six times the body's size.
 *
 * @param endOffset the offset in the body at which the next slice starts
 * @param isText whether the whole body is UTF-8, and so is escaped instead of encoded in Base64
 */
record ValueText(byte[] bytes, int endOffset, boolean isText) implements ValueForms.Form {
  private static final int MIN_SLICE_BYTES = 12 << 10;

  /** A multiple of 3, so that Base64 concatenates without padding, and of the escaper's word. */
  private static final int STEP_BYTES = 1_008;

  /** Encodes the slice of {@code body} that starts at {@code startOffset}. */
  static ValueText encodeSlice(byte[] body, int startOffset, boolean isText) {
    ByteBuf text =
        Unpooled.buffer(Math.min(body.length - startOffset, MIN_SLICE_BYTES) / 2 * 3 + Long.BYTES);
    int offset = startOffset;
    while (offset < body.length && text.readableBytes() < MIN_SLICE_BYTES) {
      offset = writeStep(text, body, offset, isText);
    }
    return new ValueText(ByteBufUtil.getBytes(text), offset, isText);
  }

  /** Appends the text of the whole {@code body}. */
  static void writeBody(ByteBuf target, byte[] body, boolean isText) {
    for (int offset = 0; offset < body.length; ) {
      offset = writeStep(target, body, offset, isText);
    }
  }

  private static int writeStep(ByteBuf target, byte[] body, int start, boolean isText) {
    int end = Math.min(body.length, start + STEP_BYTES);
    if (isText) {
      JsonEscaper.writeEscaped(target, body, start, end);
    } else {
      target.writeBytes(Base64.getEncoder().encode(ByteBuffer.wrap(body, start, end - start)));
    }
    return end;
  }
}
