package dev.candor.server.config;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the patterns of a list that match a key, in a time that depends on the key's segments and
 * not on the length of the list. It is a trie of segments. A key follows a node's literal child and
 * its wildcard child, so it visits one node for each distinct pattern prefix that matches it.
 * Immutable.
 */
public final class PatternIndex {
  private static final int NONE = Integer.MAX_VALUE;

  private static final class Node {
    /** The segment that leads here from the parent. */
    final String segment;

    /** The lowest pattern index in this subtree. */
    final int minIndex;

    /** The ascending indexes of the patterns that end here, without and with a final {@code **}. */
    final int[] exactIndexes;

    final int[] suffixIndexes;

    /** A hash table with linear probing, because a {@code Map} would need a substring as key. */
    final @Nullable Node[] literalChildren;

    final @Nullable Node wildcardChild;

    /** Takes the ascending {@code indexes} of the patterns that share {@code depth} segments. */
    Node(String segment, List<PathPattern> patterns, List<Integer> indexes, int depth) {
      this.segment = segment;
      minIndex = indexes.isEmpty() ? NONE : indexes.getFirst();
      List<Integer> exact = new ArrayList<>();
      List<Integer> suffix = new ArrayList<>();
      List<Integer> wildcard = new ArrayList<>();
      Map<String, List<Integer>> literals = new HashMap<>();
      for (int index : indexes) {
        PathPattern pattern = patterns.get(index);
        List<String> segments = pattern.getSegments();
        if (segments.size() == depth) {
          (pattern.matchesSuffix() ? suffix : exact).add(index);
        } else if (PathPattern.isWildcard(segments.get(depth))) {
          wildcard.add(index);
        } else {
          literals.computeIfAbsent(segments.get(depth), _ -> new ArrayList<>()).add(index);
        }
      }
      exactIndexes = exact.stream().mapToInt(Integer::intValue).toArray();
      suffixIndexes = suffix.stream().mapToInt(Integer::intValue).toArray();
      wildcardChild = wildcard.isEmpty() ? null : new Node("*", patterns, wildcard, depth + 1);
      literalChildren = new Node[4 * Integer.highestOneBit(literals.size())];
      literals.forEach(
          (literal, group) ->
              literalChildren[findSlot(literal, 0, literal.length())] =
                  new Node(literal, patterns, group, depth + 1));
    }

    @Nullable Node findLiteralChild(String key, int start, int end) {
      return literalChildren.length == 0 ? null : literalChildren[findSlot(key, start, end)];
    }

    /** Returns the slot of the segment {@code key[start, end)}, or the empty slot for it. */
    private int findSlot(String key, int start, int end) {
      int hash = 0;
      for (int offset = start; offset < end; offset++) {
        hash = (hash + key.charAt(offset)) * 0x9E3779B1;
      }
      int mask = literalChildren.length - 1;
      for (int slot = hash >>> Integer.numberOfLeadingZeros(mask); ; slot = (slot + 1) & mask) {
        Node child = literalChildren[slot];
        if (child == null
            || (child.segment.length() == end - start && key.startsWith(child.segment, start))) {
          return slot;
        }
      }
    }
  }

  private final Node root;

  public PatternIndex(List<PathPattern> patterns) {
    root = new Node("", patterns, IntStream.range(0, patterns.size()).boxed().toList(), 0);
  }

  /** Returns the index of the first pattern that matches {@code key}, or -1. Does not allocate. */
  public int findFirst(String key) {
    int index = search(root, key, 0, NONE, null);
    return index == NONE ? -1 : index;
  }

  /** Adds the index of each pattern that matches {@code key} to {@code matches}. */
  public void collectMatches(String key, BitSet matches) {
    var _ = search(root, key, 0, NONE, matches);
  }

  /**
   * Returns the lowest of {@code bestIndex} and the matches in {@code node}'s subtree. With {@code
   * matches}, it adds them to that set instead, and so skips no subtree.
   *
   * @param offset of the slash before the key's next segment
   */
  private static int search(
      @Nullable Node node, String key, int offset, int bestIndex, @Nullable BitSet matches) {
    if (node == null || node.minIndex >= bestIndex) {
      return bestIndex;
    }
    int best = recordMatches(node.suffixIndexes, bestIndex, matches);
    if (offset == key.length()) {
      return recordMatches(node.exactIndexes, best, matches);
    }
    if (node.literalChildren.length == 0 && node.wildcardChild == null) {
      return best;
    }
    int end = PathPattern.findSegmentEnd(key, offset);
    best = search(node.findLiteralChild(key, offset + 1, end), key, end, best, matches);
    return end == offset + 1 ? best : search(node.wildcardChild, key, end, best, matches);
  }

  private static int recordMatches(int[] indexes, int bestIndex, @Nullable BitSet matches) {
    if (matches == null) {
      return indexes.length == 0 ? bestIndex : Math.min(bestIndex, indexes[0]);
    }
    for (int index : indexes) {
      matches.set(index);
    }
    return bestIndex;
  }
}
