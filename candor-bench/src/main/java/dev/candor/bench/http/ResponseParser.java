package dev.candor.bench.http;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses the responses of one HTTP/1.1 connection in a byte array. Unlike Netty's decoder, it
 * creates no objects for the fields that measurements do not use. A body needs a length or chunked
 * coding.
 */
final class ResponseParser {
  private static final int RETAINED_BUFFER_BYTES = 4096;
  private static final int INCOMPLETE = -1;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private byte[] buffer = new byte[0];
  private int startOffset;
  private int endOffset;
  private int valueOffset;
  private boolean isLastResponse;

  void appendBytes(ByteBuf input) {
    int length = endOffset - startOffset;
    int totalLength = length + input.readableBytes();
    byte[] target = buffer;
    if (totalLength > buffer.length || (length == 0 && buffer.length > RETAINED_BUFFER_BYTES)) {
      target = new byte[totalLength + length];
    }
    System.arraycopy(buffer, startOffset, target, 0, length);
    input.readBytes(target, length, totalLength - length);
    buffer = target;
    startOffset = 0;
    endOffset = totalLength;
  }

  /** Returns whether the response that was parsed last has {@code Connection: close}. */
  boolean isLastResponse() {
    return isLastResponse;
  }

  /**
   * Removes and returns the next response, or null if it is incomplete.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  @Nullable Response parseResponse() {
    int lineEnd = findLineEnd(startOffset);
    if (lineEnd == INCOMPLETE) {
      return null;
    }
    if (!hasPrefix("http/1.1 ", startOffset, lineEnd - 3)) {
      throw new IllegalArgumentException(
          "invalid status line: " + decodeText(startOffset, lineEnd));
    }
    int status = Integer.parseUnsignedInt(decodeText(valueOffset, valueOffset + 3));
    String versions = null;
    String location = null;
    boolean isHit = false;
    boolean isChunked = false;
    int bodyLength = 0;
    isLastResponse = false;
    int offset = lineEnd + 2;
    for (; (lineEnd = findLineEnd(offset)) > offset; offset = lineEnd + 2) {
      if (hasPrefix("content-length:", offset, lineEnd)) {
        bodyLength = Integer.parseUnsignedInt(decodeText(valueOffset, lineEnd));
      } else if (hasPrefix("candor-version:", offset, lineEnd)) {
        versions = decodeText(valueOffset, lineEnd);
      } else if (hasPrefix("cache-status:", offset, lineEnd)) {
        isHit = decodeText(valueOffset, lineEnd).contains("hit");
      } else if (hasPrefix("connection:", offset, lineEnd)) {
        isLastResponse = decodeText(valueOffset, lineEnd).equalsIgnoreCase("close");
      } else if (hasPrefix("location:", offset, lineEnd)) {
        location = decodeText(valueOffset, lineEnd);
      } else {
        isChunked |= hasPrefix("transfer-encoding:", offset, lineEnd);
      }
    }
    if (lineEnd == INCOMPLETE) {
      return null;
    }
    byte[] body = isChunked ? takeChunks(offset + 2) : takeBytes(offset + 2, bodyLength);
    return body == null ? null : new Response(status, versions, isHit, body, location);
  }

  private byte @Nullable [] takeBytes(int offset, int length) {
    if (endOffset - offset < length) {
      return null;
    }
    startOffset = offset + length;
    return Arrays.copyOfRange(buffer, offset, startOffset);
  }

  private byte @Nullable [] takeChunks(int offset) {
    int bodyLength = copyChunks(offset, null);
    if (bodyLength == INCOMPLETE) {
      return null;
    }
    byte[] body = new byte[bodyLength];
    copyChunks(offset, body);
    return body;
  }

  /**
   * Returns the length of a chunked body. Unless {@code body} is null, it moves the chunks there.
   */
  private int copyChunks(int firstOffset, byte @Nullable [] body) {
    int offset = firstOffset;
    int bodyLength = 0;
    int chunkLength;
    do {
      int lineEnd = findLineEnd(offset);
      if (lineEnd == INCOMPLETE) {
        return INCOMPLETE;
      }
      chunkLength = Integer.parseUnsignedInt(decodeText(offset, lineEnd), 16);
      offset = lineEnd + 2 + chunkLength + 2;
      if (offset > endOffset) {
        return INCOMPLETE;
      }
      if (body != null) {
        System.arraycopy(buffer, lineEnd + 2, body, bodyLength, chunkLength);
        startOffset = offset;
      }
      bodyLength += chunkLength;
    } while (chunkLength > 0);
    return bodyLength;
  }

  /** Returns the offset of the CRLF that ends the line at {@code lineStart}. */
  private int findLineEnd(int lineStart) {
    byte[] bytes = buffer;
    int limit = endOffset;
    int offset = lineStart + 1;
    for (; offset <= limit - Long.BYTES; offset += Long.BYTES) {
      // A line feed becomes a zero byte, and the first zero byte sets the lowest bit of matches.
      long word = (long) WORDS.get(bytes, offset) ^ ('\n' * LOW_BITS);
      long matches = (word - LOW_BITS) & ~word & (LOW_BITS << 7);
      if (matches != 0) {
        return offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE - 1;
      }
    }
    for (; offset < limit; offset++) {
      if (bytes[offset] == '\n') {
        return offset - 1;
      }
    }
    return INCOMPLETE;
  }

  /** Compares the start of a line in any case, and moves {@link #valueOffset} behind the prefix. */
  private boolean hasPrefix(String lowerCasePrefix, int lineStart, int lineEnd) {
    valueOffset = lineStart + lowerCasePrefix.length();
    int offset = valueOffset - 1;
    while (offset >= lineStart
        && offset < lineEnd
        && (buffer[offset] | 0x20) == lowerCasePrefix.charAt(offset - lineStart)) {
      offset--;
    }
    return offset < lineStart;
  }

  private String decodeText(int start, int end) {
    return new String(buffer, start, end - start, StandardCharsets.ISO_8859_1).trim();
  }
}
