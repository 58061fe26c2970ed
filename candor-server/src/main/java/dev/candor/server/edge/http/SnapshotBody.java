package dev.candor.server.edge.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.Value;
import dev.candor.server.http.HttpExchange;
import dev.candor.server.http.ValueForms;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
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

  /** The text of a longer body is cached (journal/snapshot-texts.md). */
  private static final int MAX_UNCACHED_BYTES = 2 << 10;

  /** The JSON text of each large body, by identity, for as long as an event holds it. */
  private static final Cache<byte[], byte[]> TEXTS_BY_BODY =
      Caffeine.newBuilder().weakKeys().weakValues().build();

  private static final ValueForms NO_FORMS = new ValueForms(0);

  private final List<String> keys;
  private final List<Value> values;
  private final ValueForms forms;
  private int entryIndex;
  private int valueOffset;
  private boolean isText;

  /** Creates the body for at least one normalized key, which needs no JSON escaping. */
  SnapshotBody(List<String> keys, List<Value> values, ValueForms forms) {
    this.keys = keys;
    this.values = values;
    this.forms = forms;
  }

  /** Creates a body that caches no text, for {@link #encodeParts}. */
  SnapshotBody(List<String> keys, List<Value> values) {
    this(keys, values, NO_FORMS);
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
    // The extra quarter is for escapes and for the last entry, so that the buffer seldom grows.
    ByteBuf text = Unpooled.buffer(estimateRemainingBytes(MAX_UNCACHED_BYTES) / 4 * 5);
    List<ByteBuf> parts = new ArrayList<>();
    int cachedByteCount = 0;
    while (hasNext() && text.writerIndex() + cachedByteCount < MIN_CHUNK_BYTES) {
      Value value = values.get(entryIndex);
      byte[] body = value.body();
      if (body == null || body.length <= MAX_UNCACHED_BYTES) {
        writeEntry(text, value, /* namesCollection= */ false);
        continue;
      }
      ValueText slice = getSlice(value, body);
      isText = slice.isText();
      if (valueOffset == 0) {
        writeEntryStart(text, value, /* namesCollection= */ false);
      }
      parts.add(text.readRetainedSlice(text.readableBytes()));
      parts.add(Unpooled.wrappedBuffer(slice.bytes()));
      cachedByteCount += slice.bytes().length;
      valueOffset = slice.endOffset();
      if (valueOffset == body.length) {
        writeEntryEnd(text, value);
      }
    }
    parts.add(text);
    return parts.size() == 1 ? text : Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
  }

  /** Returns the whole document, or null if it needs more than one chunk. */
  byte @Nullable [] encodeIfSmall() {
    if (estimateRemainingBytes(Integer.MAX_VALUE) >= MIN_CHUNK_BYTES) {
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
      boolean isCollection = CollectionType.isCollection(value.contentType());
      if (body != null && body.length > HttpExchange.SLICE_BYTES) {
        isText = JsonEscaper.isUtf8(body);
        writeEntryStart(text, value, isCollection);
        parts.add(ByteBufUtil.getBytes(text));
        parts.add(TEXTS_BY_BODY.get(body, this::encodeValue));
        partByteCount += text.readableBytes() + parts.getLast().length;
        writeEntryEnd(text.clear(), value);
      } else {
        writeEntry(text, value, isCollection);
      }
      if (partByteCount + text.readableBytes() > maxBytes) {
        return null;
      }
    }
    ByteBufUtil.writeAscii(text, suffix);
    parts.add(ByteBufUtil.getBytes(text));
    return parts.toArray(byte[][]::new);
  }

  /**
   * Returns the size of the next chunk, without escapes and without the bodies above {@code
   * maxBodyBytes}.
   */
  private int estimateRemainingBytes(int maxBodyBytes) {
    int byteCount = 0;
    int omittedByteCount = -valueOffset;
    for (int index = entryIndex;
        index < keys.size() && byteCount + omittedByteCount < MIN_CHUNK_BYTES;
        index++) {
      int bodyLength = values.get(index).getBodyLength();
      byteCount += ENTRY_OVERHEAD_BYTES + keys.get(index).length();
      if (bodyLength > maxBodyBytes) {
        omittedByteCount += bodyLength;
      } else {
        byteCount += bodyLength;
      }
    }
    return byteCount;
  }

  private ValueText getSlice(Value value, byte[] body) {
    return forms.getForm(
        ValueText.class,
        keys.get(entryIndex),
        value.version(),
        valueOffset,
        () ->
            ValueText.encodeSlice(
                body, valueOffset, valueOffset == 0 ? JsonEscaper.isUtf8(body) : isText));
  }

  private byte[] encodeValue(byte[] body) {
    ByteBuf text = Unpooled.buffer(body.length / 4 * 5);
    ValueText.writeBody(text, body, isText);
    return ByteBufUtil.getBytes(text);
  }

  private void writeEntry(ByteBuf chunk, Value value, boolean namesCollection) {
    byte[] body = value.body();
    isText = body == null || JsonEscaper.isUtf8(body);
    writeEntryStart(chunk, value, namesCollection);
    if (body != null) {
      ValueText.writeBody(chunk, body, isText);
    }
    writeEntryEnd(chunk, value);
  }

  private void writeEntryEnd(ByteBuf chunk, Value value) {
    entryIndex++;
    valueOffset = 0;
    ByteBufUtil.writeAscii(chunk, value.body() == null ? "}" : "\"}");
    ByteBufUtil.writeAscii(chunk, hasNext() ? "," : "]}");
  }

  private void writeEntryStart(ByteBuf chunk, Value value, boolean namesCollection) {
    ByteBufUtil.writeAscii(chunk, entryIndex == 0 ? "{\"entries\":[{\"key\":\"" : "{\"key\":\"");
    ByteBufUtil.writeAscii(chunk, keys.get(entryIndex));
    ByteBufUtil.writeAscii(chunk, "\",\"version\":\"");
    ByteBufUtil.writeAscii(chunk, value.version().toString());
    if (namesCollection) {
      ByteBufUtil.writeAscii(chunk, "\",\"content_type\":\"" + CollectionType.PUBLIC_TYPE);
    }
    ByteBufUtil.writeAscii(chunk, isText ? "\",\"value\":" : "\",\"value_base64\":");
    ByteBufUtil.writeAscii(chunk, value.body() == null ? "null" : "\"");
  }
}
