package dev.candor.server.postgres;

import dev.candor.core.wire.WireReader;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.postgres.sql.WalMessage;
import java.util.ArrayList;
import java.util.List;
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
 * @param aborts in WAL order, the last {@link #ABORT_COUNT} before {@code changeLsn}, and as many
 *     of the first and of the last after it
 */
record ServedPosition(
    long changeLsn, String serverStartTime, boolean isTimelineAmbiguous, List<Abort> aborts) {
  static final ServedPosition NONE = new ServedPosition(0, "");

  private static final int ABORT_COUNT = 3;

  /**
   * A transaction that the {@link FenceWriter} rolled back before the fence at {@code fenceLsn}. It
   * is aborted on every server with that fence. A server that was restored from an earlier backup
   * has not assigned {@code xid}, or has assigned it to a transaction that most likely committed.
   */
  record Abort(long xid, long fenceLsn) {}

  ServedPosition(long changeLsn, String serverStartTime) {
    this(changeLsn, serverStartTime, false, List.of());
  }

  /** Returns the position of a checkpoint that was stored without one. */
  static ServedPosition estimateFrom(WalMessage.@Nullable Begin transaction) {
    return transaction == null ? NONE : new ServedPosition(transaction.commitLsn(), "");
  }

  /** 0.11.0 ignores and omits {@code aborts}. */
  static ServedPosition decode(WireReader reader) {
    return new ServedPosition(
        reader.readLong(),
        reader.readString(),
        reader.readBoolean(),
        reader.getRemainingBytes() == 0
            ? List.of()
            : reader.readList(input -> new Abort(input.readVarLong(), input.readLong())));
  }

  void encode(WireWriter writer) {
    writer.writeLong(changeLsn);
    writer.writeString(serverStartTime);
    writer.writeBoolean(isTimelineAmbiguous);
    writer.writeList(
        aborts,
        (abort, output) -> {
          output.writeVarLong(abort.xid);
          output.writeLong(abort.fenceLsn);
        });
  }

  ServedPosition withChangeLsn(long newChangeLsn) {
    return new ServedPosition(
        newChangeLsn,
        serverStartTime,
        isTimelineAmbiguous,
        aborts.size() <= ABORT_COUNT
            ? aborts
            : List.copyOf(aborts.subList(aborts.size() - ABORT_COUNT, aborts.size())));
  }

  ServedPosition withAbort(Abort abort) {
    List<Abort> updated = new ArrayList<>(aborts);
    if (updated.stream().filter(other -> other.fenceLsn > changeLsn).count() >= 2 * ABORT_COUNT) {
      updated.remove(updated.size() - ABORT_COUNT);
    }
    updated.add(abort);
    return new ServedPosition(
        changeLsn, serverStartTime, isTimelineAmbiguous, List.copyOf(updated));
  }

  ServedPosition withAmbiguousTimeline() {
    return new ServedPosition(changeLsn, serverStartTime, true, aborts);
  }

  /** The followed server has the commits, which ends an ambiguity of the timeline. */
  ServedPosition withServerStartTime(String newStartTime) {
    return new ServedPosition(changeLsn, newStartTime, false, aborts);
  }

  /**
   * Returns the IDs that are aborted on a server whose history leaves this one at {@code forkLsn}.
   */
  List<Long> listAbortedXids(long forkLsn) {
    return aborts.stream().filter(abort -> abort.fenceLsn < forkLsn).map(Abort::xid).toList();
  }
}
