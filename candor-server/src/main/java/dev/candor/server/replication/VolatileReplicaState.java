package dev.candor.server.replication;

import dev.candor.core.causal.Position;
import dev.candor.core.delta.Lineage;
import dev.candor.core.node.Replica;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few numbers in a memory-mapped tmpfs file. They survive the process but not a reboot, so unlike
 * a disk they can be lost but not restored to an earlier state. Not thread-safe.
 */
final class VolatileReplicaState {
  /** The IDs of further peers follow all other slots, whose layout outlives an upgrade. */
  private static final int FIRST_PEER_COUNT = 5;

  private static final Logger LOGGER = LoggerFactory.getLogger(VolatileReplicaState.class);
  private static final VarHandle SLOTS = ValueLayout.JAVA_LONG.arrayElementVarHandle();
  private static final int ID_SLOT = 0;
  private static final int TERM_SLOT = 1;
  private static final int ENTRY_TERM_SLOT = 2;
  private static final int ENTRY_INDEX_SLOT = 3;
  private static final int FIRST_PEER_SLOT = 4;
  private static final int HISTORY_SLOT = FIRST_PEER_SLOT + FIRST_PEER_COUNT;
  private static final int SYNCED_TERM_SLOT = HISTORY_SLOT + 1;
  private static final int SYNCED_INDEX_SLOT = HISTORY_SLOT + 2;
  private static final int ACCEPTED_LOSS_SLOT = HISTORY_SLOT + 3;
  private static final int ROLLED_BACK_SLOT = HISTORY_SLOT + 4;
  private static final int MIN_ELECTION_TERM_SLOT = HISTORY_SLOT + 5;
  private static final int MIN_LEADER_TERM_SLOT = HISTORY_SLOT + 6;
  private static final int NO_WRITES_SLOT = HISTORY_SLOT + 7;
  private static final int WRITE_INCARNATION_SLOT = HISTORY_SLOT + 8;
  private static final int WRITE_EPOCH_SLOT = HISTORY_SLOT + 9;
  private static final int WRITE_COUNT_SLOT = HISTORY_SLOT + 10;
  private static final int WRITE_TICK_SLOT = HISTORY_SLOT + 11;
  private static final int SET_VERSION_SLOT = HISTORY_SLOT + 12;
  private static final int FURTHER_PEER_SLOT = HISTORY_SLOT + 13;
  private static final int SLOT_COUNT = FURTHER_PEER_SLOT + Replica.INDEX_COUNT - FIRST_PEER_COUNT;

  private final MemorySegment segment;
  private volatile BooleanSupplier restoreCheck = () -> false;

  private VolatileReplicaState(MemorySegment segment) {
    this.segment = segment;
    if (getId() == 0) {
      discardState();
    }
  }

  /**
   * Maps {@code file} if it is in a tmpfs. Otherwise returns a state that ends with the process.
   */
  static VolatileReplicaState openInTmpfs(Path file) {
    try {
      String type = Files.getFileStore(file.toAbsolutePath().getParent()).type();
      if (!Set.of("tmpfs", "ramfs").contains(type)) {
        throw new IOException(
            "its file system is " + type + ", which can return to an earlier state");
      }
      return open(file);
    } catch (IOException e) {
      LOGGER.warn(
          "Each restart of this origin will count as a reboot of its host, without {}: {}",
          file,
          e.toString());
      return new VolatileReplicaState(MemorySegment.ofArray(new long[SLOT_COUNT]));
    }
  }

  static VolatileReplicaState open(Path file) throws IOException {
    Set<OpenOption> options =
        Set.of(
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS);
    var ownerOnly = PosixFilePermissions.fromString("rw-------");
    try (FileChannel channel =
        FileChannel.open(file, options, PosixFilePermissions.asFileAttribute(ownerOnly))) {
      // Fails on a file that another user has planted.
      Files.setPosixFilePermissions(file, ownerOnly);
      // A write reports a full file system, which an access to the mapping would not.
      int byteCount = SLOT_COUNT * Long.BYTES;
      channel.write(ByteBuffer.allocate(1), byteCount);
      return new VolatileReplicaState(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto()));
    }
  }

  /** Sets the thread-safe source of {@link #mayBeRestored}. */
  void setRestoreCheck(BooleanSupplier check) {
    restoreCheck = check;
  }

  /** Returns whether the machine may have returned to a snapshot of its memory. Thread-safe. */
  boolean mayBeRestored() {
    return restoreCheck.getAsBoolean();
  }

  long getId() {
    return getSlot(ID_SLOT);
  }

  /** Discards obsolete bounds. The new ID voids the votes that they covered. */
  void replaceId() {
    setSlot(ID_SLOT, 0);
    clearBounds();
    setSlot(ID_SLOT, new SecureRandom().nextLong() | 1);
  }

  /** Forgets what the earlier runs stored, as a reboot does. */
  void discardState() {
    replaceId();
    clearAcceptedLossTerm();
    setRolledBack(false);
  }

  /** Returns the term of the bounds, or 0 if there are none. */
  long getTerm() {
    return getSlot(TERM_SLOT);
  }

  @Nullable LogBounds getBounds() {
    long term = getTerm();
    return term == 0
        ? null
        : new LogBounds(
            term, TermIndex.valueOf(getSlot(ENTRY_TERM_SLOT), getSlot(ENTRY_INDEX_SLOT)));
  }

  /** A crash in between leaves at least the lower of the previous entry and the new one. */
  void setBounds(LogBounds bounds) {
    setSlot(ENTRY_INDEX_SLOT, Math.max(getSlot(ENTRY_INDEX_SLOT), bounds.lastEntry().getIndex()));
    setSlot(ENTRY_TERM_SLOT, bounds.lastEntry().getTerm());
    setSlot(ENTRY_INDEX_SLOT, bounds.lastEntry().getIndex());
    setSlot(TERM_SLOT, bounds.term());
  }

  /**
   * Returns the last entry that was on a disk, and so may have been acknowledged. The entry of the
   * bounds may have existed only in a leader's memory.
   */
  TermIndex getSyncedEntry() {
    return TermIndex.valueOf(getSlot(SYNCED_TERM_SLOT), getSlot(SYNCED_INDEX_SLOT));
  }

  /** A crash in between leaves at most {@code entry}. */
  void raiseSyncedEntry(TermIndex entry) {
    if (entry.compareTo(getSyncedEntry()) > 0) {
      setSlot(SYNCED_INDEX_SLOT, entry.getIndex());
      setSlot(SYNCED_TERM_SLOT, entry.getTerm());
    }
  }

  /** Returns the latest version of the {@link ReplicaSet} under which the bounds were raised. */
  long getSetVersion() {
    return getSlot(SET_VERSION_SLOT);
  }

  boolean hasHistory(long historyId) {
    return getSlot(HISTORY_SLOT) == historyId;
  }

  boolean hasStoredSet(long historyId) {
    return hasHistory(historyId) && getSetVersion() > 0;
  }

  void raiseSetVersion(long version) {
    setSlot(SET_VERSION_SLOT, Math.max(version, getSetVersion()));
  }

  void clearSyncedEntry() {
    setSlot(SYNCED_TERM_SLOT, 0);
    setSlot(SYNCED_INDEX_SLOT, 0);
  }

  /** Returns the term up to which an operator has accepted the loss of entries, or 0. */
  long getAcceptedLossTerm() {
    return getSlot(ACCEPTED_LOSS_SLOT);
  }

  void raiseAcceptedLossTerm(long term) {
    setSlot(ACCEPTED_LOSS_SLOT, Math.max(term, getAcceptedLossTerm()));
  }

  /** Returns the term below which a lost majority may have held elections, or 0. */
  long getMinElectionTerm() {
    return getSlot(MIN_ELECTION_TERM_SLOT);
  }

  void setMinElectionTerm(long term) {
    setSlot(MIN_ELECTION_TERM_SLOT, term);
  }

  /** Returns the term below which no leader is followed, or 0. */
  long getMinLeaderTerm() {
    return getSlot(MIN_LEADER_TERM_SLOT);
  }

  void setMinLeaderTerm(long term) {
    setSlot(MIN_LEADER_TERM_SLOT, term);
  }

  /** A later start on a disk from before the acceptance is another loss. */
  void clearAcceptedLossTerm() {
    setSlot(ACCEPTED_LOSS_SLOT, 0);
  }

  /**
   * Lets the next start discard the bounds, unless they cover a {@link #recordWrite}. They would
   * keep the current directories, whose terms are lower, from electing a leader.
   */
  void setRolledBack(boolean isRolledBack) {
    setSlot(ROLLED_BACK_SLOT, isRolledBack ? 1 : 0);
    if (!isRolledBack) {
      setSlot(WRITE_TICK_SLOT, 0);
    }
  }

  /** Returns the last write of the rolled-back store; its position may be unknown. */
  Position getLastWrite() {
    return new Position(
        new Lineage(
            getSlot(WRITE_INCARNATION_SLOT), getSlot(WRITE_EPOCH_SLOT), getSlot(WRITE_COUNT_SLOT)),
        getSlot(WRITE_TICK_SLOT));
  }

  /** A crash in between leaves an unknown position, or within one epoch the previous tick. */
  void setLastWrite(Position position) {
    if (!position.equals(getLastWrite())) {
      if (position.lineage().epoch() != getSlot(WRITE_EPOCH_SLOT)) {
        setSlot(WRITE_TICK_SLOT, 0);
      }
      setSlot(WRITE_INCARNATION_SLOT, position.lineage().incarnation());
      setSlot(WRITE_EPOCH_SLOT, position.lineage().epoch());
      setSlot(WRITE_COUNT_SLOT, position.lineage().writeCount());
      setSlot(WRITE_TICK_SLOT, position.tick());
    }
  }

  /** Returns whether the bounds are of a rolled-back store, and cover no {@link #recordWrite}. */
  boolean isDiscardable() {
    return isRolledBack() && getSlot(NO_WRITES_SLOT) != 0;
  }

  /** Records that the bounds cover a client's write, which this replica may have acknowledged. */
  void recordWrite() {
    setSlot(NO_WRITES_SLOT, 0);
  }

  boolean isRolledBack() {
    return getSlot(ROLLED_BACK_SLOT) != 0;
  }

  private void clearBounds() {
    setSlot(TERM_SLOT, 0);
    setSlot(SET_VERSION_SLOT, 0);
    clearSyncedEntry();
    setSlot(NO_WRITES_SLOT, 1);
  }

  /**
   * Discards the bounds of another history, as after a restore. Precedes any call, on any thread.
   */
  synchronized void setHistoryId(long historyId) {
    long previousId = getSlot(HISTORY_SLOT);
    if (previousId != 0 && previousId != historyId) {
      clearBounds();
      clearAcceptedLossTerm();
    }
    setSlot(HISTORY_SLOT, historyId);
  }

  long getPeerId(int replicaIndex) {
    return getSlot(getPeerSlot(replicaIndex));
  }

  void setPeerId(int replicaIndex, long memoryId) {
    setSlot(getPeerSlot(replicaIndex), memoryId);
  }

  private static int getPeerSlot(int replicaIndex) {
    return replicaIndex < FIRST_PEER_COUNT
        ? FIRST_PEER_SLOT + replicaIndex
        : FURTHER_PEER_SLOT + replicaIndex - FIRST_PEER_COUNT;
  }

  private long getSlot(int slot) {
    return (long) SLOTS.getVolatile(segment, 0L, (long) slot);
  }

  private void setSlot(int slot, long value) {
    SLOTS.setVolatile(segment, 0L, (long) slot, value);
  }
}
