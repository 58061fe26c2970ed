package dev.candor.server.postgres;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The relations that were published before the stream's position, or at the session's start. Any
 * other may have been a partition that no {@link CatalogProbe} saw. The stream's thread calls it.
 */
final class PublishedRelations {
  private final Publication publication;
  private final LongSupplier clock;
  private final Set<Long> unlistedOids = new HashSet<>();
  private Set<Long> confirmedOids = Set.of();
  private @Nullable Set<Long> pendingOids;
  private long queryNanos;

  PublishedRelations(Publication publication, LongSupplier clock) {
    this.publication = publication;
    this.clock = clock;
  }

  void loadRelations() throws SQLException {
    confirmedOids = publication.queryRelationOids();
  }

  /** Reads the relations again. They count from the next fence on. */
  void refreshRelations() throws SQLException {
    if (pendingOids == null) {
      pendingOids = publication.queryRelationOids();
      queryNanos = clock.getAsLong();
    }
  }

  /** Called when the stream has delivered every transaction before {@code startNanos}. */
  void applyFence(long startNanos) {
    if (pendingOids != null && queryNanos < startNanos) {
      confirmedOids = pendingOids;
      pendingOids = null;
    }
  }

  /**
   * Returns true for the first change of an unlisted relation. Version 14 goes on streaming a
   * detached partition, whose every write would otherwise cause a copy.
   */
  boolean recordUnlisted(long oid) {
    return !confirmedOids.contains(oid) && unlistedOids.add(oid);
  }
}
