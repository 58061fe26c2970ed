package dev.candor.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One edit of a collection in a watch's {@code changes} event. Edges create them, and {@link Watch}
 * applies them.
 *
 * @param index the position among the members, after the earlier splices
 * @param remove the number of members that it removes there
 * @param insert the JSON text of the members that it then inserts there
 */
public record Splice(int index, int remove, List<String> insert) {
  /** Returns edits that turn one JSON array into another, in linear time. */
  public static List<Splice> compareArrays(byte[] previousArray, byte[] currentArray) {
    List<String> previous = JsonText.splitArray(previousArray);
    List<String> current = JsonText.splitArray(currentArray);
    Map<String, Integer> previousCounts = countTexts(previous);
    Map<String, Integer> currentCounts = countTexts(current);
    List<Splice> splices = new ArrayList<>();
    int previousIndex = 0;
    int currentIndex = 0;
    while (previousIndex < previous.size() || currentIndex < current.size()) {
      int previousStart = previousIndex;
      int currentStart = currentIndex;
      while (previousIndex < previous.size() || currentIndex < current.size()) {
        String removed = previousIndex < previous.size() ? previous.get(previousIndex) : null;
        String inserted = currentIndex < current.size() ? current.get(currentIndex) : null;
        if (removed != null && removed.equals(inserted)) {
          break;
        }
        // A text that is in surplus on one side has no partner on the other.
        if (inserted != null
            && (removed == null
                || currentCounts.getOrDefault(inserted, 0)
                    > previousCounts.getOrDefault(inserted, 0))) {
          currentCounts.merge(current.get(currentIndex++), -1, Integer::sum);
        } else {
          previousCounts.merge(previous.get(previousIndex++), -1, Integer::sum);
        }
      }
      if (previousIndex > previousStart || currentIndex > currentStart) {
        splices.add(
            new Splice(
                currentStart,
                previousIndex - previousStart,
                current.subList(currentStart, currentIndex)));
      } else {
        previousCounts.merge(previous.get(previousIndex++), -1, Integer::sum);
        currentCounts.merge(current.get(currentIndex++), -1, Integer::sum);
      }
    }
    return splices;
  }

  static byte[] applySplices(byte[] array, List<Splice> splices) {
    List<String> members = JsonText.splitArray(array);
    for (Splice splice : splices) {
      members.subList(splice.index, splice.index + splice.remove).clear();
      members.addAll(splice.index, splice.insert);
    }
    return ("[" + String.join(",", members) + "]").getBytes(StandardCharsets.UTF_8);
  }

  private static Map<String, Integer> countTexts(List<String> texts) {
    Map<String, Integer> counts = new HashMap<>();
    texts.forEach(text -> counts.merge(text, 1, Integer::sum));
    return counts;
  }
}
