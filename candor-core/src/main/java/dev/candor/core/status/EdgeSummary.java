package dev.candor.core.status;

import dev.candor.core.wire.MalformedMessageException;
import dev.candor.core.wire.TaggedField;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The state of a set of edges, in a size that does not depend on their number. Summaries of
 * disjoint sets merge.
 *
 * @param lapsedCountsByShard the started edges without the lease of each shard
 * @param countsByAgeBucket a histogram of the started edges' lease ages, in buckets of 1/16 octave
 * @param slowestEdges the worst first
 * @param variants the most frequent configurations first
 * @param reads those of each edge's {@link ReadWindow}
 */
public record EdgeSummary(
    Counts counts,
    SortedMap<Integer, Integer> lapsedCountsByShard,
    SortedMap<Integer, Integer> countsByAgeBucket,
    List<EdgeSample> slowestEdges,
    List<Variant> variants,
    ReadCounts reads) {
  public static final int MAX_EDGE_COUNT = 8;
  public static final EdgeSummary EMPTY = merge(List.of());

  private static final int MAX_VARIANT_COUNT = 8;
  private static final int MAX_NAME_COUNT = 3;
  private static final int BUCKETS_PER_OCTAVE = 16;

  /** The ignorable field that has {@link #reads}. */
  private static final int READS_TAG = 1;

  /** Bounds a decoded count, so that no sum overflows. */
  private static final int MAX_COUNT = 1 << 20;

  /**
   * The numbers of edges.
   *
   * @param refusingCount the started edges that lack a lease
   * @param laggingCount those with {@link EdgeSample#hasHighLeaseAge}
   */
  public record Counts(int edgeCount, int startingCount, int refusingCount, int laggingCount) {
    Counts add(Counts other) {
      return new Counts(
          edgeCount + other.edgeCount,
          startingCount + other.startingCount,
          refusingCount + other.refusingCount,
          laggingCount + other.laggingCount);
    }
  }

  /** The edges with one configuration. {@code names} has some of them. */
  public record Variant(Configuration configuration, int edgeCount, List<String> names) {
    Variant add(Variant other) {
      return new Variant(
          configuration,
          edgeCount + other.edgeCount,
          names.size() >= MAX_NAME_COUNT
              ? names
              : Stream.concat(names.stream(), other.names.stream()).limit(MAX_NAME_COUNT).toList());
    }
  }

  public EdgeSummary {
    // The JSON of 0.10.0 has none.
    reads = Objects.requireNonNullElse(reads, ReadCounts.NONE);
  }

  public static EdgeSummary create(EdgeSample edge, Configuration configuration) {
    return create(edge, configuration, ReadCounts.NONE);
  }

  public static EdgeSummary create(EdgeSample edge, Configuration configuration, ReadCounts reads) {
    boolean isStarting = edge.phase() == EdgeSample.Phase.STARTING;
    SortedMap<Integer, Integer> lapsedCounts = new TreeMap<>();
    SortedMap<Integer, Integer> ageCounts = new TreeMap<>();
    if (!isStarting) {
      edge.lapsedShards().forEach(shard -> lapsedCounts.put(shard, 1));
      double octaves = Math.log(Math.max(1, edge.leaseAgeMicros() / 1e3)) / Math.log(2);
      ageCounts.put((int) Math.round(BUCKETS_PER_OCTAVE * octaves), 1);
    }
    return new EdgeSummary(
        new Counts(
            1, isStarting ? 1 : 0, edge.refusesReads() ? 1 : 0, edge.hasHighLeaseAge() ? 1 : 0),
        lapsedCounts,
        ageCounts,
        List.of(edge),
        List.of(new Variant(configuration, 1, List.of(edge.name()))),
        reads);
  }

  public static EdgeSummary merge(List<EdgeSummary> parts) {
    Counts counts = new Counts(0, 0, 0, 0);
    SortedMap<Integer, Integer> lapsedCounts = new TreeMap<>();
    SortedMap<Integer, Integer> ageCounts = new TreeMap<>();
    List<EdgeSample> edges = new ArrayList<>();
    Map<Configuration, Variant> variants = new LinkedHashMap<>();
    for (EdgeSummary part : parts) {
      counts = counts.add(part.counts);
      part.lapsedCountsByShard.forEach(
          (key, count) -> lapsedCounts.merge(key, count, Integer::sum));
      part.countsByAgeBucket.forEach((key, count) -> ageCounts.merge(key, count, Integer::sum));
      edges.addAll(part.slowestEdges);
      part.variants.forEach(
          variant -> variants.merge(variant.configuration, variant, Variant::add));
    }
    return new EdgeSummary(
        counts,
        lapsedCounts,
        ageCounts,
        edges.stream().sorted(EdgeSample.WORST_FIRST).limit(MAX_EDGE_COUNT).toList(),
        variants.values().stream()
            .sorted(Comparator.comparingInt(variant -> -variant.edgeCount))
            .limit(MAX_VARIANT_COUNT)
            .toList(),
        parts.stream().map(EdgeSummary::reads).reduce(ReadCounts.NONE, ReadCounts::add));
  }

  /** Returns the median lease age within 2.2%, at least 1 ms; NaN without a started edge. */
  public double computeMedianMillis() {
    int remainingCount = Math.ceilDiv(counts.edgeCount - counts.startingCount, 2);
    for (Map.Entry<Integer, Integer> bucket : countsByAgeBucket.entrySet()) {
      remainingCount -= bucket.getValue();
      if (remainingCount <= 0) {
        return Math.pow(2, (double) bucket.getKey() / BUCKETS_PER_OCTAVE);
      }
    }
    return Double.NaN;
  }

  static EdgeSummary decode(WireReader reader) {
    return new EdgeSummary(
        new Counts(readCount(reader), readCount(reader), readCount(reader), readCount(reader)),
        readHistogram(reader),
        readHistogram(reader),
        reader.readList(EdgeSample::decode),
        reader.readList(
            in ->
                new Variant(
                    Configuration.decode(in), readCount(in), in.readList(WireReader::readString))),
        decodeReads(reader));
  }

  /** Reads the tagged fields that end the message, all of which are ignorable. */
  private static ReadCounts decodeReads(WireReader reader) {
    ReadCounts reads = ReadCounts.NONE;
    while (reader.getRemainingBytes() > 0) {
      TaggedField field = TaggedField.decode(reader);
      if (field.tag() == READS_TAG) {
        reads = ReadCounts.decode(new WireReader(field.value().array()));
      } else if (!field.isIgnorable()) {
        throw new MalformedMessageException("a summary has the unknown field " + field.tag());
      }
    }
    return reads;
  }

  void encode(WireWriter writer) {
    writer.writeVarLong(counts.edgeCount);
    writer.writeVarLong(counts.startingCount);
    writer.writeVarLong(counts.refusingCount);
    writer.writeVarLong(counts.laggingCount);
    writeHistogram(lapsedCountsByShard, writer);
    writeHistogram(countsByAgeBucket, writer);
    writer.writeList(slowestEdges, EdgeSample::encode);
    writer.writeList(
        variants,
        (variant, out) -> {
          variant.configuration.encode(out);
          out.writeVarLong(variant.edgeCount);
          out.writeList(variant.names, (name, _) -> out.writeString(name));
        });
    if (!reads.equals(ReadCounts.NONE)) {
      WireWriter field = new WireWriter();
      reads.encode(field);
      new TaggedField(READS_TAG, ByteBuffer.wrap(field.toByteArray())).encode(writer);
    }
  }

  private static int readCount(WireReader reader) {
    return reader.readVarInt(MAX_COUNT);
  }

  private static SortedMap<Integer, Integer> readHistogram(WireReader reader) {
    SortedMap<Integer, Integer> histogram = new TreeMap<>();
    for (int remainingCount = readCount(reader); remainingCount > 0; remainingCount--) {
      histogram.put(readCount(reader), readCount(reader));
    }
    return histogram;
  }

  private static void writeHistogram(SortedMap<Integer, Integer> histogram, WireWriter writer) {
    writer.writeVarLong(histogram.size());
    histogram.forEach(
        (key, count) -> {
          writer.writeVarLong(key);
          writer.writeVarLong(count);
        });
  }
}
