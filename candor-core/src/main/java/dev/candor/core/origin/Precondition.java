package dev.candor.core.origin;

import dev.candor.client.Version;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on the versions that keys have before a request, evaluated in the order of the writes
 * and off the mesh thread. The version of an absent key is null.
 */
public record Precondition(Map<String, Predicate<@Nullable Version>> conditionsByKey) {
  public static final Precondition NONE = new Precondition(Map.of());

  boolean isSatisfiedBy(RecordWriter records) {
    for (var entry : conditionsByKey.entrySet()) {
      if (!entry.getValue().test(records.findVersion(entry.getKey()))) {
        return false;
      }
    }
    return true;
  }
}
