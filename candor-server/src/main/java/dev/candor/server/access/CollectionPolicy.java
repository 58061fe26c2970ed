package dev.candor.server.access;

import dev.candor.core.collection.CollectionType;
import dev.candor.core.fill.Value;
import dev.candor.core.read.ReadResult;
import dev.candor.server.config.CollectionRules;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values may be sent under one set of routes. A shard builds a collection from its
 * committed definition, which can show more than the one that these routes were written for.
 * Thread-safe.
 */
public final class CollectionPolicy {
  private final CollectionRules rules;
  private final boolean allowsAnonymous;
  private final Map<String, Optional<String>> reasonsByContentType = new ConcurrentHashMap<>();

  CollectionPolicy(CollectionRules rules, boolean allowsAnonymous) {
    this.rules = rules;
    this.allowsAnonymous = allowsAnonymous;
  }

  /** Returns null unless {@code value} is a collection that these routes would leak. */
  public ReadResult.@Nullable Refused findRefusal(Value value) {
    if (!CollectionType.isCollection(value.contentType())) {
      return null;
    }
    return reasonsByContentType
        .computeIfAbsent(value.contentType(), this::findReason)
        .map(reason -> ReadResult.Refused.forWithheld(Value.createMarker(value.version(), reason)))
        .orElse(null);
  }

  /** The reason names no route or column, because the reader may not know those of the members. */
  private Optional<String> findReason(String contentType) {
    try {
      return rules.permitsDefinition(CollectionType.parseDefinition(contentType), allowsAnonymous)
          ? Optional.empty()
          : Optional.of(
              "the shard's definition of the collection shows more than this node's settings permit; give all nodes the same routes and postgres.tables");
    } catch (RuntimeException e) {
      return Optional.of(
          "the stored content type is reserved for collections; write the key again");
    }
  }
}
