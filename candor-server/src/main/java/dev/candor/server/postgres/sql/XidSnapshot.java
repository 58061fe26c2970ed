package dev.candor.server.postgres.sql;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * The result of {@code pg_current_snapshot()}, with the 32-bit transaction IDs of the WAL.
 *
 * @param xmin the first ID that was still running
 * @param xmax the first ID that had not completed
 */
public record XidSnapshot(int xmin, int xmax, Set<Integer> runningXids) {
  /** Returns SQL for the status of the 32-bit ID {@code xid}, widened to the nearest 64-bit one. */
  public static String formatStatus(String xid) {
    return "pg_xact_status((SELECT lowest + (("
        + xid
        + " - lowest) & 4294967295) FROM (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8 - 2147483648) range(lowest))::text::xid8)";
  }

  public static XidSnapshot queryCurrent(SqlConnection connection) throws SQLException {
    return parse(connection.queryText("SELECT pg_current_snapshot()"));
  }

  /** Parses {@code XMIN:XMAX:XID,XID}. */
  public static XidSnapshot parse(String text) {
    List<Integer> xids =
        Arrays.stream(text.split("[:,]")).map(xid -> (int) Long.parseLong(xid)).toList();
    return new XidSnapshot(xids.get(0), xids.get(1), Set.copyOf(xids.subList(2, xids.size())));
  }

  /** Returns whether every transaction that has ended in {@code other} has ended in this one. */
  public boolean covers(XidSnapshot other) {
    return xmax - other.xmax >= 0 && runningXids.stream().noneMatch(other::isVisible);
  }

  /** Returns whether the snapshot shows the committed transaction {@code xid}. */
  public boolean isVisible(int xid) {
    return xid - xmax < 0 && !runningXids.contains(xid);
  }
}
