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
  /** A change rewrites a whole leaf in the replicated log. Shared prefixes about halve this. */
  private static final int MAX_NODE_BYTES = 1_536;

  private static final int MIN_SPLIT_ENTRY_COUNT = 4;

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

  /** The loaded and new nodes. A removed one is empty. */
  private final Map<Long, Node> nodesById = new HashMap<>();

  private Node root = new Node();
  private long nextNodeId;

  /** {@code header} is at the result of {@link #encodeRoot}, or null for an empty tree. */
  public MemberTree(@Nullable WireReader header, LongFunction<byte @Nullable []> storedNodes) {
    this.storedNodes = storedNodes;
    if (header != null) {
      nextNodeId = header.readVarLong();
      root = decodeNode(header);
    }
  }

  public boolean isEmpty() {
    return root.entries.isEmpty();
  }

  public void addEntry(byte[] entry) {
    insertBelow(root, entry);
    if (root.isOverfull()) {
      Node parent = new Node();
      parent.entries.add(new byte[0]);
      parent.childIds.add(addNode(root));
      splitChild(parent, 0);
      root = parent;
    }
  }

  public void removeEntry(byte[] entry) {
    removeBelow(root, entry);
    while (root.childIds.size() == 1) {
      long childId = root.childIds.getFirst();
      root = loadNode(childId);
      Node removed = new Node();
      removed.isChanged = true;
      nodesById.put(childId, removed);
    }
  }

  /** Visits the entries in order, until {@code visitor} returns false. */
  public void scanWhile(Predicate<byte[]> visitor) {
    scanBelow(root, visitor);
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

  private void insertBelow(Node node, byte[] entry) {
    if (node.isLeaf()) {
      int index = node.search(entry);
      if (index < 0) {
        node.entries.add(-index - 1, entry);
        node.isChanged = true;
      }
      return;
    }
    int childIndex = node.findChildIndex(entry);
    Node child = loadNode(node.childIds.get(childIndex));
    insertBelow(child, entry);
    if (child.isOverfull()) {
      splitChild(node, childIndex);
    }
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

  private void removeBelow(Node node, byte[] entry) {
    int index = node.isLeaf() ? node.search(entry) : node.findChildIndex(entry);
    if (!node.isLeaf()) {
      Node child = loadNode(node.childIds.get(index));
      removeBelow(child, entry);
      if (!child.entries.isEmpty()) {
        return;
      }
      node.childIds.remove(index);
    }
    if (index >= 0) {
      node.entries.remove(index);
      node.isChanged = true;
    }
  }

  private boolean scanBelow(Node node, Predicate<byte[]> visitor) {
    for (int index = 0; index < node.entries.size(); index++) {
      if (!(node.isLeaf()
          ? visitor.test(node.entries.get(index))
          : scanBelow(loadNode(node.childIds.get(index)), visitor))) {
        return false;
      }
    }
    return true;
  }

  private long addNode(Node node) {
    node.isChanged = true;
    nodesById.put(nextNodeId, node);
    return nextNodeId++;
  }

  private Node loadNode(long nodeId) {
    return nodesById.computeIfAbsent(
        nodeId, _ -> decodeNode(new WireReader(Objects.requireNonNull(storedNodes.apply(nodeId)))));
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
