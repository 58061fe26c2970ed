package dev.candor.server.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.candor.core.node.ReplicaSet;
import dev.candor.core.origin.Mutations;
import dev.candor.core.wire.WireReader;
import dev.candor.server.store.DataDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One log entry: part of the encoded {@link Mutations} of a commit. Ratis limits the size of an
 * entry, so a large commit takes several, and is applied with the last.
 *
 * @param term the term whose state the commit was built on
 */
record CommitFragment(
    long term,
    boolean isFirst,
    boolean isLast,
    boolean changesKeys,
    int mutationCount,
    ByteString data) {
  static final int MAX_DATA_BYTES = 2 << 20;
  private static final int HEADER_BYTES = Long.BYTES + 2 + Integer.BYTES;
  private static final int FIRST_FLAG = 1;
  private static final int COMPRESSED_FLAG = 2;
  private static final int CHANGES_KEYS_FLAG = 4;

  /** Less data would save only a packet or two; see journal/origin-write-path.md. */
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  /** The {@code mutationCount} of an entry whose data is a {@link ReplicaSet}. */
  private static final int REPLICA_SET_COUNT = -1;

  /** Returns an entry that may come between the fragments of a commit. */
  static CommitFragment fromReplicaSet(ReplicaSet set) {
    return new CommitFragment(
        set.term(), true, true, true, REPLICA_SET_COUNT, ByteString.copyFrom(set.toByteArray()));
  }

  /** Returns the set that this entry holds in place of mutations, or null. */
  @Nullable ReplicaSet findReplicaSet() {
    return mutationCount == REPLICA_SET_COUNT
        ? ReplicaSet.decode(new WireReader(data.toByteArray()))
        : null;
  }

  /** Loads Zstandard's native library through {@code directory}, since /tmp may be noexec. */
  static void loadLibrary(DataDirectory directory) {
    Native.load(directory.getRoot().toFile());
    // The first call links its functions, which would delay a commit by over 100 ms.
    var _ = Zstd.decompress(Zstd.compress(new byte[1], 1));
  }

  static List<CommitFragment> split(long term, Mutations mutations) {
    ByteString data = UnsafeByteOperations.unsafeWrap(mutations.getEncoded());
    List<CommitFragment> fragments = new ArrayList<>();
    for (int start = 0; start < data.size(); start += MAX_DATA_BYTES) {
      int end = Math.min(data.size(), start + MAX_DATA_BYTES);
      fragments.add(
          new CommitFragment(
              term,
              start == 0,
              end == data.size(),
              mutations.changesKeys(),
              mutations.getCount(),
              data.substring(start, end)));
    }
    return fragments;
  }

  /**
   * Returns null for Ratis's own entries, and for a fragment that was appended in a later term than
   * it was built in, since another leader may have written in between.
   */
  static @Nullable CommitFragment decode(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      return null;
    }
    ByteString encoded = entry.getStateMachineLogEntry().getLogData();
    ByteBuffer header = encoded.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
    long term = header.getLong();
    if (term != entry.getTerm()) {
      return null;
    }
    int flags = header.get();
    ByteString data = encoded.substring(HEADER_BYTES);
    if ((flags & COMPRESSED_FLAG) != 0) {
      data = UnsafeByteOperations.unsafeWrap(Zstd.decompress(data.toByteArray()));
    }
    return new CommitFragment(
        term,
        (flags & FIRST_FLAG) != 0,
        header.get() == 1,
        (flags & CHANGES_KEYS_FLAG) != 0,
        header.getInt(),
        data);
  }

  /** Returns {@link Mutations#changesKeys} of an entry's commit, without decoding its data. */
  static boolean changesKeys(LogEntryProto entry) {
    ByteString encoded = entry.getStateMachineLogEntry().getLogData();
    return encoded.size() >= HEADER_BYTES && (encoded.byteAt(Long.BYTES) & CHANGES_KEYS_FLAG) != 0;
  }

  ByteString encode() {
    boolean isCompressed = data.size() >= MIN_COMPRESSED_BYTES;
    byte[] body = isCompressed ? Zstd.compress(data.toByteArray(), 1) : data.toByteArray();
    return UnsafeByteOperations.unsafeWrap(
        ByteBuffer.allocate(HEADER_BYTES + body.length)
            .putLong(term)
            .put(
                (byte)
                    ((isFirst ? FIRST_FLAG : 0)
                        | (isCompressed ? COMPRESSED_FLAG : 0)
                        | (changesKeys ? CHANGES_KEYS_FLAG : 0)))
            .put((byte) (isLast ? 1 : 0))
            .putInt(mutationCount)
            .put(body)
            .array());
  }
}
