package dev.candor.server.origin;

import dev.candor.client.Version;
import dev.candor.core.origin.Change;
import dev.candor.core.origin.ChangeBatch;
import dev.candor.core.origin.Precondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The lines of a batch, a purge or a single-key write.
 *
 * @param conditionsByIndex has only the lines with a condition, and at most one for a key
 */
record ConditionalBatch(ChangeBatch changes, Map<Integer, KeyCondition> conditionsByIndex) {
  ConditionalBatch() {
    this(new ChangeBatch(0), new HashMap<>());
  }

  /** Creates a batch without conditions. */
  ConditionalBatch(List<Change> changes) {
    this(ChangeBatch.of(changes), Map.of());
  }

  static ConditionalBatch of(Change change, KeyCondition condition) {
    return new ConditionalBatch(
        ChangeBatch.of(List.of(change)),
        condition.equals(KeyCondition.NONE) ? Map.of() : Map.of(0, condition));
  }

  void append(Change change, KeyCondition condition) {
    changes.append(change);
    setLastCondition(condition);
  }

  int size() {
    return changes.size();
  }

  List<String> getKeys() {
    return changes.getKeys();
  }

  KeyCondition getCondition(int index) {
    return conditionsByIndex.isEmpty()
        ? KeyCondition.NONE
        : conditionsByIndex.getOrDefault(index, KeyCondition.NONE);
  }

  Precondition createPrecondition() {
    if (conditionsByIndex.isEmpty()) {
      return Precondition.NONE;
    }
    Map<String, Predicate<@Nullable Version>> conditionsByKey = new HashMap<>();
    conditionsByIndex.forEach(
        (index, condition) -> conditionsByKey.put(changes.getKey(index), condition));
    return new Precondition(conditionsByKey);
  }

  /** Returns the lines whose key satisfies {@code keyFilter}. They share this batch's bodies. */
  ConditionalBatch selectLines(Predicate<String> keyFilter) {
    ConditionalBatch selected = new ConditionalBatch();
    for (int index = 0; index < size(); index++) {
      if (keyFilter.test(changes.getKey(index))) {
        selected.appendLine(this, index);
      }
    }
    return selected;
  }

  /** Returns the lines of each shard that has any. They share this batch's bodies. */
  Map<Integer, ConditionalBatch> splitByShard(ToIntFunction<String> placement) {
    int[] shards = new int[size()];
    boolean isOneShard = true;
    for (int index = 0; index < shards.length; index++) {
      shards[index] = placement.applyAsInt(changes.getKey(index));
      isOneShard &= shards[index] == shards[0];
    }
    if (isOneShard && shards.length > 0) {
      return Map.of(shards[0], this);
    }
    Int2ObjectHashMap<ConditionalBatch> parts = new Int2ObjectHashMap<>();
    for (int index = 0; index < shards.length; index++) {
      parts
          .computeIfAbsent(shards[index], (int _) -> new ConditionalBatch())
          .appendLine(this, index);
    }
    return new HashMap<>(parts);
  }

  private void appendLine(ConditionalBatch source, int index) {
    changes.append(source.changes, index);
    setLastCondition(source.getCondition(index));
  }

  private void setLastCondition(KeyCondition condition) {
    if (!condition.equals(KeyCondition.NONE)) {
      conditionsByIndex.put(size() - 1, condition);
    }
  }
}
