package dev.candor.server.postgres.catalog;

import dev.candor.server.postgres.sql.SourceException;
import dev.candor.server.postgres.sql.SqlConnection;
import dev.candor.server.postgres.sql.WalMessage;
import dev.candor.server.postgres.sql.XidSnapshot;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables whose partition a written relation may have been without a {@link DdlMessage},
 * as with {@code event_triggers = off}. The stream's thread calls it.
 *
 * <p>ATTACH and DETACH exclude the writers of a relation and of its partitions, make the server
 * describe those again, and update its rows in {@code pg_class} and {@code pg_attribute}. If one of
 * these rows is older than a change, or from the relation's creation, the relation had its current
 * parent at that change.
 */
public final class PartitionAncestry {
  /**
   * Reads a whole partition tree, since one query for each partition would stall the stream. OFFSET
   * keeps the planner from scanning whole catalogs.
   */
  private static final String TREE_QUERY =
      """
      WITH RECURSIVE ancestors(oid) AS (
          SELECT ?::oid UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = ancestors.oid),
        tree(oid) AS (
          SELECT oid FROM ancestors UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid)
      SELECT c.oid, (SELECT inhparent FROM pg_inherits WHERE inhrelid = c.oid AND relispartition),
        age(c.xmin) NOT BETWEEN 0 AND max_age OR EXISTS (
        SELECT FROM pg_attribute a WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
          AND (age(a.xmin) NOT BETWEEN 0 AND max_age
            OR a.xmin = (SELECT xmin FROM pg_attribute WHERE attrelid = c.oid AND attnum = -1)) OFFSET 0)
      FROM age(?::text::xid) max_age, tree,
        LATERAL (SELECT oid, xmin, relispartition FROM pg_class WHERE oid = tree.oid OFFSET 0) c
      """;

  /**
   * @param parentOid 0 unless the relation is a partition
   * @param isStable whether it had that parent, or none, at the stream's position
   */
  private record Link(long parentOid, boolean isStable) {}

  private final SqlConnection connection;
  private final LongSupplier clock;
  private final Map<Long, WalMessage.Relation> checkedByOid = new HashMap<>();

  /** Read after the last poll, and therefore after the current transaction. */
  private final Map<Long, Link> linksByOid = new HashMap<>();

  /** Every transaction below this ID ended before the stream's position. */
  private int horizonXid;

  private @Nullable Integer pendingHorizonXid;
  private long pendingNanos;

  public PartitionAncestry(SqlConnection connection, LongSupplier clock) {
    this.connection = connection;
    this.clock = clock;
  }

  /** The server decodes no change with a catalog from before the slot's {@code catalog_xmin}. */
  public void loadHorizon(String slotName) throws SQLException {
    List<Long> xids =
        connection.queryRows(
            "SELECT catalog_xmin FROM pg_replication_slots WHERE slot_name = ? AND catalog_xmin IS NOT NULL",
            row -> row.getLong(1),
            slotName);
    if (xids.isEmpty()) {
      throw new SourceException("the slot " + slotName + " was dropped or invalidated");
    }
    horizonXid = xids.getFirst().intValue();
  }

  public void applyPoll(XidSnapshot snapshot) {
    linksByOid.clear();
    if (pendingHorizonXid == null) {
      pendingHorizonXid = snapshot.xmin();
      pendingNanos = clock.getAsLong();
    }
  }

  /** Called when the stream has delivered every transaction before {@code startNanos}. */
  public void applyFence(long startNanos) {
    if (pendingHorizonXid != null && pendingNanos < startNanos) {
      horizonXid = pendingHorizonXid;
      pendingHorizonXid = null;
    }
  }

  /**
   * Returns true for the first change under a description. A message that attached the relation
   * does not exempt it, since it may have been moved again without one.
   */
  @SuppressWarnings("ReferenceEquality") // Each description is a new object.
  public boolean recordChange(WalMessage.Relation relation) {
    return checkedByOid.put(relation.oid(), relation) != relation;
  }

  /**
   * Returns false if {@code leafOid} was no partition of {@code table} at the current change.
   *
   * @param ownersByOid the tables that serve {@code leafOid} after that change, and so had it then
   */
  public boolean mayHaveBelonged(
      long leafOid, TableSchema table, Map<Long, TableSignature> ownersByOid) throws SQLException {
    if (!linksByOid.containsKey(leafOid)) {
      connection
          .queryRows(
              TREE_QUERY,
              row -> Map.entry(row.getLong(1), new Link(row.getLong(2), row.getBoolean(3))),
              leafOid,
              Integer.toUnsignedString(horizonXid))
          .forEach(entry -> linksByOid.put(entry.getKey(), entry.getValue()));
    }
    boolean isStable = true;
    for (long oid = leafOid; oid != 0; ) {
      Link link = linksByOid.get(oid);
      if (link == null || oid == table.getOid()) {
        return true;
      }
      TableSignature owner = ownersByOid.get(oid);
      // An owner's signature covers its partitions, and with its columns its own attachment.
      isStable =
          owner == null
              ? isStable && link.isStable
              : link.isStable || owner.columnsHash() == owner.confirmed().columnsHash();
      oid = link.parentOid;
    }
    return !isStable;
  }
}
