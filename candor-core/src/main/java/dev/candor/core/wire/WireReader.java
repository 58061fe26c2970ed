package dev.candor.core.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link WireWriter} wrote. Truncated or out-of-range input throws {@link
 * MalformedMessageException}, and no length field can allocate more than the input's size.
 */
public final class WireReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public WireReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public WireReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    return buffer[advance(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readVarInt(1) == 1;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    return constants[readVarInt(constants.length - 1)];
  }

  public int readInt() {
    return readByte() | readByte() << 8 | readByte() << 16 | readByte() << 24;
  }

  public long readLong() {
    return Integer.toUnsignedLong(readInt()) | (long) readInt() << Integer.SIZE;
  }

  /** Reads a value in {@code [0, maximum]}. */
  public int readVarInt(int maximum) {
    return (int) readVarLong(maximum);
  }

  /** Reads a value below 2^62, so that the sum of two cannot overflow. */
  public long readVarLong() {
    return readVarLong(Long.MAX_VALUE / 2);
  }

  /** Reads a value in {@code [0, maximum]}. */
  public long readVarLong(long maximum) {
    long value = readLeb128();
    if (value < 0 || value > maximum) {
      throw new MalformedMessageException("value " + value + " is outside [0, " + maximum + "]");
    }
    return value;
  }

  public long readSignedVarLong() {
    long zigzag = readLeb128();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public byte[] readBytes() {
    return readRawBytes(readVarInt(getRemainingBytes()));
  }

  /** As {@link #readBytes}, in an array that has {@code paddingBytes} further zeros. */
  public byte[] readPaddedBytes(int paddingBytes) {
    int length = readVarInt(getRemainingBytes());
    byte[] bytes = new byte[length + paddingBytes];
    System.arraycopy(buffer, advance(length), bytes, 0, length);
    return bytes;
  }

  public byte[] readRawBytes(int length) {
    int offset = advance(length);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  /** Returns a copy of the last {@code length} bytes that were read. */
  public byte[] copyLastBytes(int length) {
    return Arrays.copyOfRange(buffer, position - length, position);
  }

  public void skipBytes(int length) {
    advance(length);
  }

  /** Returns a reader of the next {@code length} bytes, and skips them. */
  public WireReader readSlice(int length) {
    return new WireReader(buffer, advance(length), length);
  }

  public String readString() {
    int length = readVarInt(getRemainingBytes());
    return new String(buffer, advance(length), length, StandardCharsets.UTF_8);
  }

  public <T> @Nullable T readOptional(Function<WireReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  /** Reads a list whose elements take at least one byte each. */
  public <T> List<T> readList(Function<WireReader, T> decoder) {
    int elementCount = readVarInt(getRemainingBytes());
    List<T> elements = new ArrayList<>(Math.min(elementCount, 64));
    for (int index = 0; index < elementCount; index++) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  private long readLeb128() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedMessageException("variable-length integer exceeds 10 bytes");
  }

  /** Skips {@code length} bytes, and returns their offset in the array. */
  public int advance(int length) {
    if (length < 0 || length > getRemainingBytes()) {
      throw new MalformedMessageException(
          "field of " + length + " bytes exceeds the remaining " + getRemainingBytes());
    }
    position += length;
    return position - length;
  }
}
