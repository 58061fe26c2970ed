package dev.candor.core.status;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The outcomes of the reads at a set of edges.
 *
 * @param refusedCountsByCause has only positive counts
 * @param refusingNames some of the edges that have refused any
 */
public record ReadCounts(
    long servedCount, SortedMap<String, Long> refusedCountsByCause, List<String> refusingNames) {
  public static final ReadCounts NONE = new ReadCounts(0, new TreeMap<>(), List.of());

  private static final int MAX_NAME_COUNT = 3;

  public long countRefused() {
    return refusedCountsByCause.values().stream().mapToLong(Long::longValue).sum();
  }

  ReadCounts add(ReadCounts other) {
    SortedMap<String, Long> sums = new TreeMap<>(refusedCountsByCause);
    other.refusedCountsByCause.forEach((cause, count) -> sums.merge(cause, count, Long::sum));
    return new ReadCounts(
        servedCount + other.servedCount,
        sums,
        Stream.concat(refusingNames.stream(), other.refusingNames.stream())
            .limit(MAX_NAME_COUNT)
            .toList());
  }

  /** Returns the reads of the edge {@code name} since its totals were {@code earlier}. */
  ReadCounts subtract(ReadCounts earlier, String name) {
    SortedMap<String, Long> differences = new TreeMap<>(refusedCountsByCause);
    differences.replaceAll(
        (cause, count) -> count - earlier.refusedCountsByCause.getOrDefault(cause, 0L));
    differences.values().removeIf(count -> count <= 0);
    return new ReadCounts(
        Math.max(0, servedCount - earlier.servedCount),
        differences,
        differences.isEmpty() ? List.of() : List.of(name));
  }

  static ReadCounts decode(WireReader reader) {
    long servedCount = reader.readVarLong();
    SortedMap<String, Long> counts = new TreeMap<>();
    reader
        .readList(input -> Map.entry(input.readString(), input.readVarLong()))
        .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
    return new ReadCounts(servedCount, counts, reader.readList(WireReader::readString));
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(servedCount);
    writer.writeList(
        List.copyOf(refusedCountsByCause.entrySet()),
        (entry, output) -> {
          output.writeString(entry.getKey());
          output.writeVarLong(entry.getValue());
        });
    writer.writeList(refusingNames, (name, output) -> output.writeString(name));
  }
}
