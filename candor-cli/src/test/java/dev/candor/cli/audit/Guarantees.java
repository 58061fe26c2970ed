package dev.candor.cli.audit;

import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Counts the cases of documented guarantees that a history cannot express. Thread-safe. */
final class Guarantees {
  enum Guarantee {
    /** A conditional write succeeds exactly if its version is the key's current one. */
    CONDITIONAL_WRITE,
    /** A repeat with the same {@code Idempotency-Key} gets the first answer. */
    REPEATED_WRITE,
    /** A write takes effect within 15 s of reaching a node's socket, or never. */
    NO_LATE_WRITE,
    /** The versions in one watch never decrease. */
    WATCH_ORDER,
    /** A directory or node of another cluster is refused, and the log says so. */
    FOREIGN_DATA,
    /** A damaged replica recovers unaided; a damaged single copy recovers or reports the damage. */
    DAMAGE_RECOVERY,
    /** An overloaded edge keeps running, and answers each read with a value or a refusal. */
    OVERLOAD_REFUSAL
  }

  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Guarantee, Long> caseCounts = new EnumMap<>(Guarantee.class);
  private final Map<Guarantee, Long> violationCounts = new EnumMap<>(Guarantee.class);
  private final List<String> examples = new ArrayList<>();

  synchronized void addCase(Guarantee guarantee, boolean holds, String evidence) {
    caseCounts.merge(guarantee, 1L, Long::sum);
    if (!holds && violationCounts.merge(guarantee, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add(
          "violation of " + formatLabel(guarantee) + " at " + Instant.now() + ": " + evidence);
    }
  }

  synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  synchronized Set<Guarantee> getCheckedGuarantees() {
    return Set.copyOf(caseCounts.keySet());
  }

  synchronized String formatTable() {
    Formatter text = new Formatter(Locale.ROOT);
    text.format("%-18s %14s %12s%n", "guarantee", "cases checked", "violations");
    for (Guarantee guarantee : Guarantee.values()) {
      text.format(
          "%-18s %,14d %,12d%n",
          formatLabel(guarantee),
          caseCounts.getOrDefault(guarantee, 0L),
          violationCounts.getOrDefault(guarantee, 0L));
    }
    return text + String.join("\n", examples);
  }

  private static String formatLabel(Guarantee guarantee) {
    return guarantee.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
