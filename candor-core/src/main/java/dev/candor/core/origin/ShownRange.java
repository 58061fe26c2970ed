package dev.candor.core.origin;

import dev.candor.core.collection.MemberTree;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.Arrays;

/**
 * The entries of a collection that are within its limit. It is stored beside the {@link
 * MemberTree}, so that a commit reads as many entries as it changes, and not {@code limit}.
 */
final class ShownRange {
  private final int limit;

  /** The tree has {@link #entryCount} entries up to this one, which it need not contain. */
  private byte[] lastEntry = {};

  private int entryCount;

  /** Creates an empty range, which {@link #fitToLimit} extends. */
  ShownRange(int limit) {
    this.limit = limit;
  }

  static ShownRange decode(int limit, WireReader reader) {
    ShownRange range = new ShownRange(limit);
    range.entryCount = reader.readVarInt(limit);
    range.lastEntry = reader.readBytes();
    return range;
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(entryCount);
    writer.writeBytes(lastEntry);
  }

  boolean isFull() {
    return entryCount == limit;
  }

  boolean contains(byte[] entry) {
    return Arrays.compareUnsigned(entry, lastEntry) <= 0;
  }

  /** {@code countChange} is 1 if the tree has gained {@code entry}, and -1 if it has lost it. */
  void recordChange(byte[] entry, int countChange) {
    entryCount += contains(entry) ? countChange : 0;
  }

  /** Moves the end to the entry number {@code limit} of {@code tree}, or to its last entry. */
  void fitToLimit(MemberTree tree) {
    if (entryCount < limit) {
      tree.scanAbove(
          lastEntry,
          entry -> {
            lastEntry = entry;
            return ++entryCount < limit;
          });
    } else {
      tree.scanDownFrom(
          lastEntry,
          entry -> {
            lastEntry = entry;
            return --entryCount >= limit;
          });
      entryCount = limit;
    }
  }
}
