package dev.candor.core.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growable, reusable buffer that writes the primitives of the wire format. */
public final class WireWriter {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] buffer;
  private int size;

  public WireWriter() {
    this(256);
  }

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal, so the order of such an enum's constants is part of the wire format. */
  @SuppressWarnings("EnumOrdinal")
  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  /** Writes 4 bytes, little-endian. */
  public void writeInt(int value) {
    writeLowBytes(value, Integer.BYTES);
  }

  /** Writes 8 bytes, little-endian. */
  public void writeLong(long value) {
    writeLowBytes(value, Long.BYTES);
  }

  /** Writes the lowest {@code byteCount} bytes of {@code value}, little-endian, with one store. */
  public void writeLowBytes(long value, int byteCount) {
    reserve(Long.BYTES);
    LONGS.set(buffer, size, value);
    size += byteCount;
  }

  /** Writes a non-negative value as LEB128. */
  public void writeVarLong(long value) {
    reserve(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  /** Writes any value as zigzag LEB128. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes {@code bytes} after their length. */
  public void writeBytes(byte[] bytes) {
    writeVarLong(bytes.length);
    writeRawBytes(bytes, 0, bytes.length);
  }

  public void writeRawBytes(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes {@code text} as UTF-8, without its length. Allocates nothing if it is ASCII. */
  public void writeRawString(String text) {
    reserve(text.length());
    int characterBits = 0;
    for (int index = 0; index < text.length(); index++) {
      characterBits |= text.charAt(index);
      buffer[size + index] = (byte) text.charAt(index);
    }
    if (characterBits < 0x80) {
      size += text.length();
    } else {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      writeRawBytes(bytes, 0, bytes.length);
    }
  }

  public <T> void writeOptional(@Nullable T value, BiConsumer<T, WireWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
  }

  public <T> void writeList(List<T> elements, BiConsumer<T, WireWriter> encoder) {
    writeVarLong(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int size() {
    return size;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /** Removes the bytes after the first {@code newSize}. */
  public void truncate(int newSize) {
    size = Math.min(size, newSize);
  }

  public void clear() {
    size = 0;
  }

  /** Ensures that {@code byteCount} more bytes fit the backing array. */
  public void reserve(int byteCount) {
    if (buffer.length - size < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + byteCount));
    }
  }
}
