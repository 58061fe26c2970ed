package dev.candor.core.collection;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The content type of a collection's value. Between nodes, a parameter carries the definition that
 * the body was built from and the sources of its members, so the node that serves it can compare
 * those with its own settings.
 */
public final class CollectionType {
  /** The type that clients receive. No write may use a type that starts with it. */
  public static final String PUBLIC_TYPE = "application/json; candor=collection";

  private static final String PREFIX = PUBLIC_TYPE + "; definition=";

  private CollectionType() {}

  public static String formatType(CollectionDefinition definition) {
    return formatType(definition, List.of());
  }

  public static String formatType(CollectionDefinition definition, List<RowSource> sources) {
    WireWriter writer = new WireWriter();
    definition.encode(writer);
    sources.forEach(source -> source.encode(writer));
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  public static boolean isCollection(String contentType) {
    return contentType.startsWith(PREFIX);
  }

  /** Reverses {@link #formatType}; throws a {@code RuntimeException} for any other text. */
  public static CollectionDefinition parseDefinition(String contentType) {
    return CollectionDefinition.decode(openParameter(contentType));
  }

  /** As {@link #parseDefinition}, for the sources. */
  public static List<RowSource> parseSources(String contentType) {
    WireReader reader = openParameter(contentType);
    var _ = CollectionDefinition.decode(reader);
    List<RowSource> sources = new ArrayList<>();
    while (reader.getRemainingBytes() > 0) {
      sources.add(RowSource.decode(reader));
    }
    return sources;
  }

  private static WireReader openParameter(String contentType) {
    return new WireReader(Base64.getUrlDecoder().decode(contentType.substring(PREFIX.length())));
  }
}
