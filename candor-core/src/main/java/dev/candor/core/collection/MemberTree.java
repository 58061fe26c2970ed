package dev.candor.core.collection;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ordered entries of one collection, as a B+ tree whose nodes are values of the store. Every
 * snapshot of the store therefore has the tree of its tick.
 *
 * <p>A range of store keys would be simpler, but an order book deletes at its head, and each read
 * would skip all deletes since the last compaction (journal/collections.md). A node is removed when
 * it is empty, and is never merged.
 */
public final class MemberTree {
  /** About the size of the nodes that one change of a short entry rewrites. */
  public static final int MIN_CHANGE_BYTES = 1 << 10;

  private static final int MAX_SHORT_ENTRY_BYTES = 128;

  /** A node of long entries has two or three, and a change rewrites its leaf and the root. */
  private static final int REWRITTEN_ENTRY_COUNT = 6;

  /** A change rewrites a whole leaf in the replicated log. Shared prefixes about halve this. */
  private static final int MAX_NODE_BYTES = 1_536;

  private static final int MIN_SPLIT_ENTRY_COUNT = 4;

  private static final int MIN_EVICTION_NODE_COUNT = 1_024;

  private static final class Node {
    /** In an inner node, the lower bound of each child. The first bound is not used. */
    final List<byte[]> entries = new ArrayList<>();

    /** Empty in a leaf. */
    final List<Long> childIds = new ArrayList<>();

    boolean isChanged;

    boolean isLeaf() {
      return childIds.isEmpty();
    }

    int search(byte[] entry) {
      return Collections.binarySearch(entries, entry, Arrays::compareUnsigned);
    }

    /** Returns the number of a leaf's entries up to {@code entry}. */
    int countThrough(byte[] entry) {
      int index = search(entry);
      return index >= 0 ? index + 1 : -index - 1;
    }

    int findChildIndex(byte[] entry) {
      int index =
          Collections.binarySearch(
              entries.subList(1, entries.size()), entry, Arrays::compareUnsigned);
      return index >= 0 ? index + 1 : -index - 1;
    }

    boolean isOverfull() {
      int byteCount = 0;
      for (byte[] entry : entries) {
        byteCount += entry.length;
      }
      return byteCount > MAX_NODE_BYTES && entries.size() >= MIN_SPLIT_ENTRY_COUNT;
    }
  }

  private final LongFunction<byte @Nullable []> storedNodes;

  /** The changed nodes, and recently loaded ones. A removed one is empty. */
  private final Map<Long, Node> nodesById = new HashMap<>();

  private Node root = new Node();
  private long nextNodeId;
  private int evictionNodeCount = MIN_EVICTION_NODE_COUNT;

  /** {@code header} is at the result of {@link #encodeRoot}, or null for an empty tree. */
  public MemberTree(@Nullable WireReader header, LongFunction<byte @Nullable []> storedNodes) {
    this.storedNodes = storedNodes;
    if (header != null) {
      nextNodeId = header.readVarLong();
      root = decodeNode(header);
    }
  }

  /** Returns about how many bytes a commit writes for one change of an entry of that size. */
  public static int estimateChangeBytes(int entryBytes) {
    return MIN_CHANGE_BYTES
        + REWRITTEN_ENTRY_COUNT * Math.max(0, entryBytes - MAX_SHORT_ENTRY_BYTES);
  }

  public boolean isEmpty() {
    return root.entries.isEmpty();
  }

  public boolean hasChildNodes() {
    return !root.isLeaf();
  }

  /** Returns false if the tree has {@code entry} already. */
  public boolean addEntry(byte[] entry) {
    evictUnchangedNodes();
    boolean isAdded = insertBelow(root, entry);
    if (root.isOverfull()) {
      Node parent = new Node();
      parent.entries.add(new byte[0]);
      parent.childIds.add(addNode(root));
      splitChild(parent, 0);
      root = parent;
    }
    return isAdded;
  }

  /** Returns false if the tree lacks {@code entry}. */
  public boolean removeEntry(byte[] entry) {
    evictUnchangedNodes();
    boolean isRemoved = removeBelow(root, entry);
    while (root.childIds.size() == 1) {
      long childId = root.childIds.getFirst();
      root = loadNode(childId);
      Node removed = new Node();
      removed.isChanged = true;
      nodesById.put(childId, removed);
    }
    return isRemoved;
  }

  /** Visits the entries in order, until {@code visitor} returns false. */
  public void scanWhile(Predicate<byte[]> visitor) {
    scanAbove(new byte[0], visitor);
  }

  /** Like {@link #scanWhile}, for the entries that follow {@code bound}. */
  public void scanAbove(byte[] bound, Predicate<byte[]> visitor) {
    scanBelow(root, bound, 1, visitor);
  }

  /** Like {@link #scanWhile}, for the entries up to {@code bound}, in descending order. */
  public void scanDownFrom(byte[] bound, Predicate<byte[]> visitor) {
    scanBelow(root, bound, -1, visitor);
  }

  public void encodeRoot(WireWriter writer) {
    writer.writeVarLong(nextNodeId);
    encodeNode(root, writer);
  }

  /** Passes each changed node other than the root to {@code sink}; a removed one as null. */
  public void saveNodes(BiConsumer<Long, byte @Nullable []> sink) {
    WireWriter writer = new WireWriter();
    nodesById.forEach(
        (nodeId, node) -> {
          if (node.isChanged) {
            writer.clear();
            encodeNode(node, writer);
            sink.accept(nodeId, node.entries.isEmpty() ? null : writer.toByteArray());
          }
        });
  }

  private boolean insertBelow(Node node, byte[] entry) {
    if (node.isLeaf()) {
      int index = node.search(entry);
      if (index < 0) {
        node.entries.add(-index - 1, entry);
        node.isChanged = true;
      }
      return index < 0;
    }
    int childIndex = node.findChildIndex(entry);
    Node child = loadNode(node.childIds.get(childIndex));
    boolean isAdded = insertBelow(child, entry);
    if (child.isOverfull()) {
      splitChild(node, childIndex);
    }
    return isAdded;
  }

  private void splitChild(Node parent, int childIndex) {
    Node left = loadNode(parent.childIds.get(childIndex));
    Node right = new Node();
    int middle = left.entries.size() / 2;
    moveTail(left.entries, middle, right.entries);
    if (!left.isLeaf()) {
      moveTail(left.childIds, middle, right.childIds);
    }
    parent.entries.add(childIndex + 1, right.entries.getFirst());
    parent.childIds.add(childIndex + 1, addNode(right));
    left.isChanged = true;
    parent.isChanged = true;
  }

  private boolean removeBelow(Node node, byte[] entry) {
    int index = node.isLeaf() ? node.search(entry) : node.findChildIndex(entry);
    if (!node.isLeaf()) {
      Node child = loadNode(node.childIds.get(index));
      boolean isRemoved = removeBelow(child, entry);
      if (!child.entries.isEmpty()) {
        return isRemoved;
      }
      node.childIds.remove(index);
    }
    if (index >= 0) {
      node.entries.remove(index);
      node.isChanged = true;
    }
    return index >= 0;
  }

  /** {@code step} is 1 or -1. A scan keeps none of the nodes that it reads. */
  private boolean scanBelow(Node node, byte[] bound, int step, Predicate<byte[]> visitor) {
    int firstIndex =
        node.isLeaf() ? node.countThrough(bound) + Math.min(step, 0) : node.findChildIndex(bound);
    for (int index = firstIndex; index >= 0 && index < node.entries.size(); index += step) {
      if (!(node.isLeaf()
          ? visitor.test(node.entries.get(index))
          : scanBelow(readNode(node.childIds.get(index)), bound, step, visitor))) {
        return false;
      }
    }
    return true;
  }

  /** Must not run during an addition or removal, which holds the nodes of its path. */
  private void evictUnchangedNodes() {
    if (nodesById.size() >= evictionNodeCount) {
      nodesById.values().removeIf(node -> !node.isChanged);
      evictionNodeCount = MIN_EVICTION_NODE_COUNT + nodesById.size() * 5 / 4;
    }
  }

  private long addNode(Node node) {
    node.isChanged = true;
    nodesById.put(nextNodeId, node);
    return nextNodeId++;
  }

  private Node loadNode(long nodeId) {
    Node node = readNode(nodeId);
    nodesById.put(nodeId, node);
    return node;
  }

  private Node readNode(long nodeId) {
    Node node = nodesById.get(nodeId);
    return node != null
        ? node
        : decodeNode(new WireReader(Objects.requireNonNull(storedNodes.apply(nodeId))));
  }

  private static <T> void moveTail(List<T> source, int fromIndex, List<T> target) {
    List<T> tail = source.subList(fromIndex, source.size());
    target.addAll(tail);
    tail.clear();
  }

  /** Each entry omits the prefix that it shares with the previous one. */
  private static void encodeNode(Node node, WireWriter writer) {
    writer.writeList(node.childIds, (childId, output) -> output.writeVarLong(childId));
    byte[] previous = {};
    for (byte[] entry : node.entries) {
      int sharedLength = Math.max(0, Arrays.mismatch(previous, entry));
      writer.writeVarLong(sharedLength);
      writer.writeVarLong((long) entry.length - sharedLength);
      writer.writeRawBytes(entry, sharedLength, entry.length - sharedLength);
      previous = entry;
    }
  }

  private static Node decodeNode(WireReader reader) {
    Node node = new Node();
    node.childIds.addAll(reader.readList(WireReader::readVarLong));
    byte[] previous = {};
    while (reader.getRemainingBytes() > 0) {
      int sharedLength = reader.readVarInt(previous.length);
      byte[] suffix = reader.readBytes();
      previous = Arrays.copyOf(previous, sharedLength + suffix.length);
      System.arraycopy(suffix, 0, previous, sharedLength, suffix.length);
      node.entries.add(previous);
    }
    return node;
  }
}
