package dev.candor.server.postgres;

import dev.candor.core.origin.Change;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The last change of each key for one write. Each is weighed once, since that reads the store. */
final class WeighedChanges {
  /** A replaced change is not written. Its conversion costs as much as writing 1/8 of its bytes. */
  private static final int REPLACED_BYTES_DIVISOR = 8;

  private record WeighedChange(Change change, long byteCount) {}

  private final ToLongFunction<Change> weigher;
  private final Map<String, WeighedChange> changesByKey = new LinkedHashMap<>();
  private long byteCount;

  WeighedChanges(ToLongFunction<Change> weigher) {
    this.weigher = weigher;
  }

  boolean isEmpty() {
    return changesByKey.isEmpty();
  }

  /** Returns the weight of the changes, and of those that they have replaced. */
  long getByteCount() {
    return byteCount;
  }

  @Nullable Change findChange(String key) {
    WeighedChange weighed = changesByKey.get(key);
    return weighed == null ? null : weighed.change;
  }

  void putChange(Change change) {
    var added = new WeighedChange(change, weigher.applyAsLong(change));
    WeighedChange replaced = changesByKey.put(change.key(), added);
    byteCount += added.byteCount;
    if (replaced != null) {
      byteCount += replaced.change.estimateBytes() / REPLACED_BYTES_DIVISOR - replaced.byteCount;
    }
  }

  void removeChanges(Predicate<String> keyFilter) {
    for (var iterator = changesByKey.values().iterator(); iterator.hasNext(); ) {
      WeighedChange weighed = iterator.next();
      if (keyFilter.test(weighed.change.key())) {
        byteCount -= weighed.byteCount;
        iterator.remove();
      }
    }
  }

  /** Removes all changes, and returns them in a mutable list. */
  List<Change> takeChanges() {
    List<Change> taken = new ArrayList<>(changesByKey.size());
    changesByKey.values().forEach(weighed -> taken.add(weighed.change));
    changesByKey.clear();
    byteCount = 0;
    return taken;
  }
}
