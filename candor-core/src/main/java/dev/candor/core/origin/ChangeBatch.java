package dev.candor.core.origin;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A list of changes in columns. A body is a range of an array, usually of the request that carried
 * it, so it is copied once: into the commit. Neither the batch nor those arrays may change once it
 * is in a {@link WriteRequest}.
 *
 * <p>{@link #get} copies the body. Code that runs for each key uses the other accessors.
 */
public final class ChangeBatch extends AbstractList<Change> implements RandomAccess {
  private String[] keys;
  private String[] contentTypes;
  private byte[] @Nullable [] bodyArrays;

  /** The offset and the length of each body. */
  private int[] bodyRanges;

  private int size;
  private long estimatedBytes;

  public ChangeBatch(int initialCapacity) {
    keys = new String[initialCapacity];
    contentTypes = new String[initialCapacity];
    bodyArrays = new byte[initialCapacity][];
    bodyRanges = new int[2 * initialCapacity];
  }

  /** Returns {@code changes} as a batch that shares their bodies. */
  public static ChangeBatch of(List<Change> changes) {
    if (changes instanceof ChangeBatch batch) {
      return batch;
    }
    ChangeBatch batch = new ChangeBatch(changes.size());
    changes.forEach(batch::append);
    return batch;
  }

  public void append(Change change) {
    byte[] body = change.body();
    append(change.key(), change.contentType(), body, 0, body == null ? 0 : body.length);
  }

  /** Appends the change at {@code index} of {@code source}. */
  public void append(ChangeBatch source, int index) {
    append(
        source.getKey(index),
        source.getContentType(index),
        source.getBodyArray(index),
        source.getBodyOffset(index),
        source.getBodyLength(index));
  }

  /** Appends a put of a range of {@code bodyArray}, or a delete if that is null. */
  public void append(
      String key, String contentType, byte @Nullable [] bodyArray, int bodyOffset, int bodyLength) {
    if (size == keys.length) {
      int capacity = Math.max(4, 2 * size);
      keys = Arrays.copyOf(keys, capacity);
      contentTypes = Arrays.copyOf(contentTypes, capacity);
      bodyArrays = Arrays.copyOf(bodyArrays, capacity);
      bodyRanges = Arrays.copyOf(bodyRanges, 2 * capacity);
    }
    keys[size] = key;
    contentTypes[size] = contentType;
    bodyArrays[size] = bodyArray;
    bodyRanges[2 * size] = bodyOffset;
    bodyRanges[2 * size + 1] = bodyLength;
    size++;
    estimatedBytes += Change.estimateBytes(key, contentType, bodyLength);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Change get(int index) {
    return new Change(getKey(index), contentTypes[index], toBody(index));
  }

  public String getKey(int index) {
    return keys[Objects.checkIndex(index, size)];
  }

  public List<String> getKeys() {
    return Collections.unmodifiableList(Arrays.asList(keys).subList(0, size));
  }

  public String getContentType(int index) {
    return contentTypes[index];
  }

  /** Returns the array that contains the body, or null for a delete. */
  public byte @Nullable [] getBodyArray(int index) {
    return bodyArrays[index];
  }

  public int getBodyOffset(int index) {
    return bodyRanges[2 * index];
  }

  public int getBodyLength(int index) {
    return bodyRanges[2 * index + 1];
  }

  /** Returns the sum of {@link Change#estimateBytes}. */
  public long estimateBytes() {
    return estimatedBytes;
  }

  /** Returns the body as a whole array, which is a copy unless it is one already. */
  byte @Nullable [] toBody(int index) {
    byte[] array = bodyArrays[index];
    int offset = getBodyOffset(index);
    return array == null || array.length == getBodyLength(index)
        ? array
        : Arrays.copyOfRange(array, offset, offset + getBodyLength(index));
  }
}
