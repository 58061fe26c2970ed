package dev.candor.core.origin;

import dev.candor.client.Version;
import dev.candor.core.fill.Fill;
import dev.candor.core.fill.ShardReader;
import dev.candor.core.fill.Value;
import dev.candor.core.origin.values.SealedChanges;
import dev.candor.core.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one commit with their key IDs and versions, in columns. A change is first
 * appended, and then applied, in the same order. Only a key's last change of a tick is ever read,
 * so a hot key costs one record and one push a commit.
 *
 * <p>The commit thread fills an instance. Once its tick is sealed, the mesh thread reads it.
 */
final class CommitChanges implements SealedChanges {
  static final int NONE = -1;

  /** A put's bytes beside its key, content type and body, unless its version is unusually large. */
  private static final int RECORD_OVERHEAD_BYTES = 28;

  private final ChangeBatch changes;
  private final KeyIndex.Lookups lookups;
  private final int[] keyIds;
  private final Version[] versions;
  private final boolean[] isVisible;

  /** The content types of pushes that have a {@link RowSources source}; empty if none has. */
  private @Nullable String[] sourcedTypes = {};

  /** The store keys of all changes, and the offset at which each begins. */
  private final WireWriter recordKeys;

  private final int[] recordKeyOffsets;

  /** A linear-probing table of each key's last applied change, as its index plus 1. */
  private final int[] lastIndexes;

  /** Creates an empty list, to which at most {@code capacity} changes are appended. */
  CommitChanges(int capacity, KeyIndex keyIndex) {
    changes = new ChangeBatch(capacity);
    lookups = keyIndex.createLookups(capacity);
    keyIds = new int[capacity];
    versions = new Version[capacity];
    isVisible = new boolean[capacity];
    recordKeys = new WireWriter(32 * capacity);
    recordKeyOffsets = new int[capacity + 1];
    lastIndexes = new int[4 * Integer.highestOneBit(capacity | 1)];
  }

  /** Appends the changes of one request, and hashes their keys. */
  void append(ChangeBatch batch, Version version) {
    for (int batchIndex = 0; batchIndex < batch.size(); batchIndex++) {
      int index = changes.size();
      changes.append(batch, batchIndex);
      versions[index] = version;
      StoreKeys.writeRecordKey(batch.getKey(batchIndex), recordKeys);
      recordKeyOffsets[index + 1] = recordKeys.size();
      lookups.addKey(recordKeys.getBuffer(), recordKeyOffsets[index], getRecordKeyLength(index));
    }
  }

  /** Makes the change at {@code index} the last one of its key, and hides the previous one. */
  void markApplied(int index, int keyId) {
    int slot = findSlot(getKey(index), lookups.getHash(index));
    if (lastIndexes[slot] != 0) {
      isVisible[lastIndexes[slot] - 1] = false;
    }
    lastIndexes[slot] = index + 1;
    keyIds[index] = keyId;
    isVisible[index] = true;
  }

  /** Returns the index of the last applied change of {@code key}, or {@link #NONE}. */
  int findLastIndex(String key, long hash) {
    return lastIndexes[findSlot(key, hash)] - 1;
  }

  /** Returns the lookups of the keys, which have the indexes of their changes. */
  KeyIndex.Lookups getLookups() {
    return lookups;
  }

  boolean isDelete(int index) {
    return changes.getBodyArray(index) == null;
  }

  Change getChange(int index) {
    return changes.get(index);
  }

  int getKeyId(int index) {
    return keyIds[index];
  }

  Version getVersion(int index) {
    return versions[index];
  }

  void setVersion(int index, Version version) {
    versions[index] = version;
  }

  /** Gives the push of a put the content type that a read finds. */
  void applySources(int index, RowSources sources) {
    sourcedTypes = sourcedTypes.length == 0 ? new String[size()] : sourcedTypes;
    sourcedTypes[index] = sources.findContentType(getKey(index), changes.getContentType(index));
  }

  /** Excludes the change from pushes. Must follow {@link #putRecords}. */
  void hide(int index) {
    isVisible[index] = false;
  }

  /** Stores each key's last change if it is a put, with room for {@code trailingBytes} more. */
  void putRecords(Mutations mutations, int trailingBytes) {
    long byteCount = trailingBytes;
    for (int index = 0; index < size(); index++) {
      if (isVisible[index] && !isDelete(index)) {
        byteCount += RECORD_OVERHEAD_BYTES + getRecordKeyLength(index);
        byteCount += changes.getContentType(index).length() + changes.getBodyLength(index);
      }
    }
    mutations.reserve(Math.toIntExact(byteCount));
    WireWriter header = new WireWriter();
    String contentType = "";
    byte[] contentTypeBytes = {};
    for (int index = 0; index < size(); index++) {
      if (!isVisible[index] || isDelete(index)) {
        continue;
      }
      if (!contentType.equals(changes.getContentType(index))) {
        contentType = changes.getContentType(index);
        contentTypeBytes = contentType.getBytes(StandardCharsets.UTF_8);
      }
      header.clear();
      KeyRecord.encode(keyIds[index], versions[index].tick(), versions[index].index(), header);
      header.writeBytes(contentTypeBytes);
      int bodyLength = changes.getBodyLength(index);
      WireWriter value =
          mutations.beginPut(
              recordKeys.getBuffer(),
              recordKeyOffsets[index],
              getRecordKeyLength(index),
              header.size() + bodyLength);
      value.writeRawBytes(header.getBuffer(), 0, header.size());
      value.writeRawBytes(
          Objects.requireNonNull(changes.getBodyArray(index)),
          changes.getBodyOffset(index),
          bodyLength);
    }
  }

  @Override
  public int size() {
    return changes.size();
  }

  @Override
  public String getKey(int index) {
    return changes.getKey(index);
  }

  @Override
  public boolean isVisible(int index) {
    return isVisible[index];
  }

  @Override
  public int estimateFillBytes(int index) {
    return Fill.estimateBytes(getKey(index), getContentType(index), changes.getBodyLength(index));
  }

  @Override
  public Fill createFill(int index) {
    Value value = new Value(versions[index], getContentType(index), changes.toBody(index));
    return new Fill(
        getKey(index),
        new ShardReader.StoredVersion(keyIds[index], value, versions[index].tick()),
        false);
  }

  private String getContentType(int index) {
    String sourcedType = sourcedTypes.length == 0 ? null : sourcedTypes[index];
    if (sourcedType != null) {
      return sourcedType;
    }
    return isDelete(index) ? "" : changes.getContentType(index);
  }

  private int getRecordKeyLength(int index) {
    return recordKeyOffsets[index + 1] - recordKeyOffsets[index];
  }

  private int findSlot(String key, long hash) {
    int mask = lastIndexes.length - 1;
    for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
      int index = lastIndexes[slot] - 1;
      if (index == NONE || (lookups.getHash(index) == hash && getKey(index).equals(key))) {
        return slot;
      }
    }
  }
}
