package dev.candor.server.status;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** Formats the counts and lists of findings. */
final class Phrases {
  /** Puts region-2 before region-10. */
  static final Comparator<String> BY_NAME =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private static final int MAX_LISTED_NAME_COUNT = 4;

  private Phrases() {}

  static String formatCount(int count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  static String formatList(String noun, List<?> items) {
    String prefix = noun.isEmpty() ? "" : noun + (items.size() == 1 ? " " : "s ");
    return prefix + formatList(items, items.size());
  }

  /** Lists the first of {@code items}, which may themselves be only some of {@code totalCount}. */
  static String formatList(List<?> items, int totalCount) {
    List<String> listed =
        items.stream().limit(MAX_LISTED_NAME_COUNT).map(Object::toString).toList();
    return String.join(", ", listed)
        + (totalCount > listed.size() ? " and " + (totalCount - listed.size()) + " more" : "");
  }

  static String formatMillis(double millis) {
    return millis < 10_000 ? Math.round(millis) + " ms" : Math.round(millis / 1e3) + " s";
  }
}
