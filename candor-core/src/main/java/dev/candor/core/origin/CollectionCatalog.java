package dev.candor.core.origin;

import dev.candor.core.collection.CollectionDefinition;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The collection definitions that a shard has committed, and the state of their indexes. Only the
 * commit that has loaded an instance changes it.
 */
public final class CollectionCatalog {
  /** No key that a client can name has this prefix. */
  private static final String CHANGE_PREFIX = "collections:";

  /** The settings from which definitions come. */
  public enum Source {
    ROUTES,
    TABLES;

    static Source of(CollectionDefinition definition) {
      return definition.rows() == null ? ROUTES : TABLES;
    }
  }

  /** One definition and its index. */
  static final class Index {
    /** Is never reused, and begins each of the index's store keys. */
    final long id;

    final CollectionDefinition definition;

    /** When {@link #findRefusal} last changed; the lowest version of its collections. */
    long tick;

    /** The members up to this key are indexed. It is null once all are. */
    @Nullable String lastIndexedKey = "";

    /** The number of withheld members whose collection is unknown. */
    long unknownMemberCount;

    /**
     * Whether it has only the members since a {@link Truncation}, and is read instead of an earlier
     * index of the same definition. That one still has every record, in case the truncation is
     * replaced. A version without truncations drops a successor as a repeated definition.
     */
    boolean isSuccessor;

    Index(long id, CollectionDefinition definition) {
      this.id = id;
      this.definition = definition;
    }

    boolean isIndexed(String memberKey) {
      return lastIndexedKey == null || memberKey.compareTo(lastIndexedKey) <= 0;
    }

    /** Returns why none of its collections can be served, or null. */
    @Nullable String findRefusal() {
      CollectionDefinition.Rows rows = definition.rows();
      if (rows != null && rows.problem() != null) {
        return rows.problem();
      }
      if (lastIndexedKey != null) {
        return "the collection is new or changed, and its members are being indexed";
      }
      return unknownMemberCount == 0
          ? null
          : "a row that may be in the collection is withheld; 'candor status' names it";
    }
  }

  final List<Index> indexes = new ArrayList<>();

  /** The removed indexes that still have records. */
  final List<Long> droppedIds = new ArrayList<>();

  long nextId;

  /**
   * Returns the change that replaces all definitions of {@code source}. It also advances the
   * indexes that are being built or deleted.
   */
  public static Change createChange(Source source, List<CollectionDefinition> definitions) {
    WireWriter writer = new WireWriter();
    writer.writeList(definitions, CollectionDefinition::encode);
    return new Change(CHANGE_PREFIX + source, "", writer.toByteArray());
  }

  /** Returns the source that a change of {@code key} defines, or null if it is no such change. */
  static @Nullable Source parseSource(String key) {
    return key.startsWith(CHANGE_PREFIX)
        ? Source.valueOf(key.substring(CHANGE_PREFIX.length()))
        : null;
  }

  public static CollectionCatalog load(StoreView view) {
    CollectionCatalog catalog = new CollectionCatalog();
    byte[] encoded = view.get(StoreKeys.forCollectionCatalog());
    if (encoded != null) {
      WireReader reader = new WireReader(encoded);
      catalog.nextId = reader.readVarLong();
      catalog.droppedIds.addAll(reader.readList(WireReader::readVarLong));
      for (Index index : reader.readList(CollectionCatalog::decodeIndex)) {
        for (Index earlier : catalog.indexes) {
          index.isSuccessor |= earlier.definition.equals(index.definition);
        }
        catalog.indexes.add(index);
      }
    }
    return catalog;
  }

  /** Returns whether exactly {@code definitions} are those of {@code source}, in any order. */
  public boolean hasDefinitions(Source source, List<CollectionDefinition> definitions) {
    List<CollectionDefinition> own = listDefinitions(source);
    return own.size() == definitions.size() && own.containsAll(definitions);
  }

  public List<CollectionDefinition> listDefinitions(Source source) {
    return indexes.stream()
        .filter(index -> !index.isSuccessor)
        .map(index -> index.definition)
        .filter(definition -> Source.of(definition) == source)
        .toList();
  }

  /** Returns whether an index is being built or deleted. */
  boolean hasWork() {
    return !droppedIds.isEmpty()
        || indexes.stream().anyMatch(index -> index.lastIndexedKey != null);
  }

  /** Returns the index from which {@code key} is read, or null if that is no collection. */
  @Nullable Index findIndex(String key) {
    for (int position = 0; position < indexes.size(); position++) {
      Index index = indexes.get(position);
      if (index.definition.keys().matches(key)) {
        return Objects.requireNonNullElse(findSuccessor(index), index);
      }
    }
    return null;
  }

  @Nullable Index findSuccessor(Index index) {
    for (int position = 0; position < indexes.size(); position++) {
      Index other = indexes.get(position);
      if (other.isSuccessor && other.definition.equals(index.definition)) {
        return other;
      }
    }
    return null;
  }

  void save(Mutations mutations) {
    WireWriter writer = new WireWriter();
    writer.writeVarLong(nextId);
    writer.writeList(droppedIds, (id, output) -> output.writeVarLong(id));
    writer.writeList(indexes, CollectionCatalog::encodeIndex);
    mutations.put(StoreKeys.forCollectionCatalog(), writer);
  }

  private static Index decodeIndex(WireReader reader) {
    Index index = new Index(reader.readVarLong(), CollectionDefinition.decode(reader));
    index.tick = reader.readVarLong();
    index.lastIndexedKey = reader.readOptional(WireReader::readString);
    index.unknownMemberCount = reader.readVarLong();
    return index;
  }

  private static void encodeIndex(Index index, WireWriter writer) {
    writer.writeVarLong(index.id);
    index.definition.encode(writer);
    writer.writeVarLong(index.tick);
    writer.writeOptional(index.lastIndexedKey, (key, output) -> output.writeString(key));
    writer.writeVarLong(index.unknownMemberCount);
  }
}
