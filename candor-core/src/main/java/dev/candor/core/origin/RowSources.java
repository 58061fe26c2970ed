package dev.candor.core.origin;

import dev.candor.core.collection.RowSource;
import dev.candor.core.collection.WildcardPattern;
import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowSource} of each private table of a shard. It is added to a row when that is read or
 * pushed, so a change rewrites no record. It raises the table's versions instead. Immutable.
 */
public final class RowSources {
  static final RowSources NONE = new RowSources(List.of());

  /** No key that a client can name has this form. */
  private static final String CHANGE_KEY = "sources:";

  private final List<RowSource> sources;
  private final List<String> contentTypes;

  private RowSources(List<RowSource> sources) {
    this.sources = sources;
    contentTypes = sources.stream().map(RowSource::formatType).toList();
  }

  /** Returns the change that replaces all sources. */
  public static Change createChange(List<RowSource> sources) {
    WireWriter writer = new WireWriter();
    writer.writeList(sources, RowSource::encode);
    return new Change(CHANGE_KEY, "", writer.toByteArray());
  }

  public static List<RowSource> loadSources(StoreView view) {
    return WithheldKeys.load(view).getSources().sources;
  }

  /** Returns the sources that {@code change} sets, or null if it is no such change. */
  static @Nullable RowSources parseChange(Change change) {
    return change.key().equals(CHANGE_KEY)
        ? decode(new WireReader(Objects.requireNonNull(change.body())))
        : null;
  }

  static RowSources decode(WireReader reader) {
    return new RowSources(reader.readList(RowSource::decode));
  }

  void encode(WireWriter writer) {
    writer.writeList(sources, RowSource::encode);
  }

  boolean isEmpty() {
    return sources.isEmpty();
  }

  /** Returns the content type under which other nodes receive a record of {@code storedType}. */
  String findContentType(String key, String storedType) {
    for (int index = 0; index < sources.size(); index++) {
      if (sources.get(index).keys().matches(key) && storedType.equals(RowSource.PUBLIC_TYPE)) {
        return contentTypes.get(index);
      }
    }
    return storedType;
  }

  /** Returns the sources of any keys of {@code keys}. */
  List<RowSource> listOverlapping(WildcardPattern keys) {
    return sources.stream().filter(source -> keys.overlaps(source.keys())).toList();
  }

  /** Returns the patterns whose source differs in {@code other}. */
  List<WildcardPattern> listChangedPatterns(RowSources other) {
    return Stream.concat(sources.stream(), other.sources.stream())
        .filter(source -> !sources.contains(source) || !other.sources.contains(source))
        .map(RowSource::keys)
        .distinct()
        .toList();
  }
}
