package dev.candor.cli.auditor;

import dev.candor.cli.support.CommandException;
import dev.candor.client.Keys;
import dev.candor.client.Version;
import dev.candor.core.node.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Names the canary keys. Each group of edges has its own, so a key does not change between two
 * rounds of its group, and an edge that loses its stream in that time still has the old value.
 */
record CanaryKeys(String prefix, int shardCount) {
  private static final int MIN_PROBE_COUNT = 4;

  /** If only shard 0 is available, lower counts explain every probe too. */
  private static final int MAX_PROBE_COUNT = 24;

  /**
   * Finds the highest shard count that explains the shards on which some keys are stored.
   *
   * @param writer writes a key, and returns its version or empty if its shard is unavailable
   */
  static CanaryKeys create(String prefix, Function<String, Optional<Version>> writer) {
    List<Integer> counts =
        new ArrayList<>(IntStream.rangeClosed(1, Topology.MAX_SHARD_COUNT).boxed().toList());
    for (int index = 0, probeCount = 0;
        probeCount < (counts.size() > 1 ? MAX_PROBE_COUNT : MIN_PROBE_COUNT);
        index++) {
      String key = prefix + index;
      Optional<Version> version = writer.apply(key);
      if (version.isPresent()) {
        probeCount++;
        counts.removeIf(count -> Keys.getShard(key, count) != version.get().shard());
      }
    }
    if (counts.isEmpty()) {
      throw new CommandException("the route of " + prefix + " must have no placement");
    }
    return new CanaryKeys(prefix, counts.getLast());
  }

  /** Lists the cause and the effect of a group's round. Their shards advance with {@code cycle}. */
  List<String> listKeys(int group, long cycle) {
    int slotCount = Math.max(2, shardCount);
    return IntStream.of(0, 1)
        .mapToObj(offset -> findKey(group, (int) ((2 * (group + cycle) + offset) % slotCount)))
        .toList();
  }

  private String findKey(int group, int slot) {
    return IntStream.iterate(0, salt -> salt + 1)
        .mapToObj(salt -> prefix + group + "-" + slot + "-" + salt)
        .filter(key -> Keys.getShard(key, shardCount) == slot % shardCount)
        .findFirst()
        .orElseThrow();
  }
}
