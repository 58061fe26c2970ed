package dev.candor.server.edge.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.Value;
import dev.candor.server.http.HttpExchange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of a snapshot, encoded one bounded chunk at a time. The whole document can reach
 * hundreds of megabytes, which a slow reader must not pin.
 */
final class SnapshotBody implements Iterator<ByteBuf> {
  private static final int MIN_CHUNK_BYTES = 48 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 80;

  /** A multiple of 3, so that Base64 slices concatenate without padding. */
  private static final int VALUE_SLICE_BYTES = JsonEscaper.MAX_INPUT_BYTES / 3 * 3;

  /** The JSON text of each large body, by identity, for as long as an event holds it. */
  private static final Cache<byte[], byte[]> TEXTS_BY_BODY =
      Caffeine.newBuilder().weakKeys().weakValues().build();

  private final List<String> keys;
  private final List<Value> values;
  private int entryIndex;
  private int valueOffset;
  private boolean isText;

  /** Creates the body for at least one normalized key, which needs no JSON escaping. */
  SnapshotBody(List<String> keys, List<Value> values) {
    this.keys = keys;
    this.values = values;
  }

  @Override
  public boolean hasNext() {
    return entryIndex < keys.size();
  }

  @Override
  public ByteBuf next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    // The extra quarter is for escapes and for the last slice, so that the buffer seldom grows.
    ByteBuf chunk = Unpooled.buffer(Math.min(estimateRemainingBytes(), MIN_CHUNK_BYTES) / 4 * 5);
    while (hasNext() && chunk.readableBytes() < MIN_CHUNK_BYTES) {
      Value value = values.get(entryIndex);
      if (valueOffset == 0) {
        writeEntryStart(chunk, value, /* namesCollection= */ false);
      }
      if (value.body() != null) {
        writeValueSlice(chunk, value.body());
      }
      if (valueOffset == value.getBodyLength()) {
        writeEntryEnd(chunk, value);
      }
    }
    return chunk;
  }

  /** Returns the whole document, or null if it needs more than one chunk. */
  byte @Nullable [] encodeIfSmall() {
    if (estimateRemainingBytes() > MIN_CHUNK_BYTES) {
      return null;
    }
    ByteBuf chunk = next();
    return hasNext() ? null : ByteBufUtil.getBytes(chunk);
  }

  /**
   * Returns the whole document between {@code prefix} and {@code suffix}, or null if that exceeds
   * {@code maxBytes}. Each large body is a part of its own, which all documents with it share.
   * Collections have their content type.
   */
  byte @Nullable [][] encodeParts(String prefix, String suffix, int maxBytes) {
    List<byte[]> parts = new ArrayList<>();
    int partByteCount = 0;
    ByteBuf text = Unpooled.buffer();
    ByteBufUtil.writeAscii(text, prefix);
    while (hasNext()) {
      Value value = values.get(entryIndex);
      byte[] body = value.body();
      writeEntryStart(text, value, CollectionType.isCollection(value.contentType()));
      if (body != null && body.length > HttpExchange.SLICE_BYTES) {
        parts.add(ByteBufUtil.getBytes(text));
        parts.add(TEXTS_BY_BODY.get(body, this::encodeValue));
        partByteCount += text.readableBytes() + parts.getLast().length;
        text.clear();
      } else if (body != null) {
        writeValue(text, body);
      }
      writeEntryEnd(text, value);
      if (partByteCount + text.readableBytes() > maxBytes) {
        return null;
      }
    }
    ByteBufUtil.writeAscii(text, suffix);
    parts.add(ByteBufUtil.getBytes(text));
    return parts.toArray(byte[][]::new);
  }

  /** Stops counting above the size of a chunk. */
  private int estimateRemainingBytes() {
    int byteCount = -valueOffset;
    for (int index = entryIndex; index < keys.size() && byteCount <= MIN_CHUNK_BYTES; index++) {
      byteCount +=
          ENTRY_OVERHEAD_BYTES + keys.get(index).length() + values.get(index).getBodyLength();
    }
    return byteCount;
  }

  private byte[] encodeValue(byte[] body) {
    ByteBuf text = Unpooled.buffer(body.length);
    writeValue(text, body);
    return ByteBufUtil.getBytes(text);
  }

  private void writeValue(ByteBuf chunk, byte[] body) {
    while (valueOffset < body.length) {
      writeValueSlice(chunk, body);
    }
  }

  private void writeEntryEnd(ByteBuf chunk, Value value) {
    entryIndex++;
    valueOffset = 0;
    ByteBufUtil.writeAscii(chunk, value.body() == null ? "}" : "\"}");
    ByteBufUtil.writeAscii(chunk, hasNext() ? "," : "]}");
  }

  private void writeEntryStart(ByteBuf chunk, Value value, boolean namesCollection) {
    byte[] body = value.body();
    isText = body == null || JsonEscaper.isUtf8(body);
    ByteBufUtil.writeAscii(chunk, entryIndex == 0 ? "{\"entries\":[{\"key\":\"" : "{\"key\":\"");
    ByteBufUtil.writeAscii(chunk, keys.get(entryIndex));
    ByteBufUtil.writeAscii(chunk, "\",\"version\":\"");
    ByteBufUtil.writeAscii(chunk, value.version().toString());
    if (namesCollection) {
      ByteBufUtil.writeAscii(chunk, "\",\"content_type\":\"" + CollectionType.PUBLIC_TYPE);
    }
    ByteBufUtil.writeAscii(chunk, isText ? "\",\"value\":" : "\",\"value_base64\":");
    ByteBufUtil.writeAscii(chunk, body == null ? "null" : "\"");
  }

  private void writeValueSlice(ByteBuf chunk, byte[] body) {
    int end = Math.min(body.length, valueOffset + VALUE_SLICE_BYTES);
    if (isText) {
      JsonEscaper.writeEscaped(chunk, body, valueOffset, end);
    } else {
      chunk.writeBytes(
          Base64.getEncoder().encode(ByteBuffer.wrap(body, valueOffset, end - valueOffset)));
    }
    valueOffset = end;
  }
}
