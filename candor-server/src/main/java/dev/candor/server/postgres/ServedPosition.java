package dev.candor.server.postgres;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.postgres.sql.WalMessage;
import org.jspecify.annotations.Nullable;

/**
 * What a server must have so that a snapshot of it reverts no served row. Unlike {@link
 * Checkpoint#transaction}, it does not advance with the fences, whose loss is harmless.
 *
 * @param changeLsn the stored rows contain no commit that starts above this LSN; 0 if any server
 *     will do
 * @param serverStartTime that of a server process that has those commits, or empty
 * @param isTimelineAmbiguous whether a server may have written other WAL under the stored
 *     timeline's ID, so that a timeline that descends from that ID proves nothing
 */
record ServedPosition(long changeLsn, String serverStartTime, boolean isTimelineAmbiguous) {
  static final ServedPosition NONE = new ServedPosition(0, "");

  ServedPosition(long changeLsn, String serverStartTime) {
    this(changeLsn, serverStartTime, false);
  }

  /** Returns the position of a checkpoint that was stored without one. */
  static ServedPosition estimateFrom(WalMessage.@Nullable Begin transaction) {
    return transaction == null ? NONE : new ServedPosition(transaction.commitLsn(), "");
  }

  static ServedPosition decode(WireReader reader) {
    return new ServedPosition(reader.readLong(), reader.readString(), reader.readBoolean());
  }

  void encode(WireWriter writer) {
    writer.writeLong(changeLsn);
    writer.writeString(serverStartTime);
    writer.writeBoolean(isTimelineAmbiguous);
  }

  ServedPosition withChangeLsn(long newChangeLsn) {
    return new ServedPosition(newChangeLsn, serverStartTime, isTimelineAmbiguous);
  }

  ServedPosition withAmbiguousTimeline() {
    return new ServedPosition(changeLsn, serverStartTime, true);
  }

  /** The followed server has the commits, which ends an ambiguity of the timeline. */
  ServedPosition withServerStartTime(String newStartTime) {
    return new ServedPosition(changeLsn, newStartTime);
  }
}
