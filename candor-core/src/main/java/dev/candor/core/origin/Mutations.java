package dev.candor.core.origin;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The puts and deletes of one commit, in order. Each is encoded as a byte (1 for a put, 0 for a
 * delete), the length-prefixed key and, for a put, the length-prefixed value.
 */
public final class Mutations {
  private final WireWriter writer = new WireWriter();
  private int count;
  private boolean changesKeys;

  public void put(byte[] key, byte[] value) {
    beginPut(key, 0, key.length, value.length).writeRawBytes(value, 0, value.length);
  }

  /** Puts the current contents of {@code value}. */
  public void put(byte[] key, WireWriter value) {
    beginPut(key, 0, key.length, value.size()).writeRawBytes(value.getBuffer(), 0, value.size());
  }

  /** Returns the writer to which the caller must append exactly {@code valueLength} bytes. */
  WireWriter beginPut(byte[] keyArray, int keyOffset, int keyLength, int valueLength) {
    add(true, keyArray, keyOffset, keyLength);
    writer.writeVarLong(valueLength);
    return writer;
  }

  public void delete(byte[] key) {
    add(false, key, 0, key.length);
  }

  /** Allocates {@code byteCount} further bytes at once. */
  void reserve(int byteCount) {
    writer.reserve(byteCount);
  }

  void putOrDelete(byte[] key, byte @Nullable [] value) {
    if (value == null) {
      delete(key);
    } else {
      put(key, value);
    }
  }

  /** Records that this commit changes clients' keys, and not only the shard's own records. */
  public void markKeyChanges() {
    changesKeys = true;
  }

  public boolean changesKeys() {
    return changesKeys;
  }

  public int getCount() {
    return count;
  }

  int getByteCount() {
    return writer.size();
  }

  public ByteBuffer getEncoded() {
    return ByteBuffer.wrap(writer.getBuffer(), 0, writer.size());
  }

  /** Visits each key with its value, or with null for a delete. */
  public void forEach(BiConsumer<byte[], byte @Nullable []> visitor) {
    WireReader reader = new WireReader(writer.getBuffer(), 0, writer.size());
    while (reader.getRemainingBytes() > 0) {
      boolean isPut = reader.readBoolean();
      visitor.accept(reader.readBytes(), isPut ? reader.readBytes() : null);
    }
  }

  private void add(boolean isPut, byte[] keyArray, int keyOffset, int keyLength) {
    count++;
    writer.writeBoolean(isPut);
    writer.writeVarLong(keyLength);
    writer.writeRawBytes(keyArray, keyOffset, keyLength);
  }
}
